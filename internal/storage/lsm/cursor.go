package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/scratch"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// The unit of these constants is the cost of passing one deleted key.
const (
	seekCost = 64
	// skippedBytesPerCost prices the values that deleted keys hide, which the cursor reads all the same.
	skippedBytesPerCost = 256
	minSkipBytes        = 1 << 20
	// minEmptySpanCost is the cost from which a sequence of deleted keys is remembered. One that has
	// used a span thus extends it once enough further keys are deleted.
	minEmptySpanCost = 2 * seekCost
	// maxPooledValueBytes keeps the buffer of a deduplication blob out of the pool.
	maxPooledValueBytes = 64 << 10
)

// source is a memtable or a run.
type source struct {
	// key is nil at the end. age is the source's index: a lower one has newer records.
	key        []byte
	age        int
	isMemTable bool
	memTable   memtable.Iterator
	run        runCursor
}

func (s *source) seek(target []byte) {
	if s.isMemTable {
		s.memTable.Seek(target)
		s.key = s.memTable.Key
	} else {
		s.key = s.run.seek(target)
	}
}

func (s *source) next() {
	if s.isMemTable {
		s.memTable.Next()
		s.key = s.memTable.Key
	} else {
		s.key = s.run.next()
	}
}

// cursor merges memtables and runs into the newest records of a span. It implements storage.Iterator.
type cursor struct {
	damage *damageSet
	span   storage.Span
	// sources is newest first. Those beyond its length are kept for their buffers.
	sources []*source
	// ordered has the sources that have a key, by key. No two have the same, because the older one
	// moves on. So a step usually costs one comparison, with the second source.
	ordered   []*source
	isStarted bool
	// hasDeletedSpans means that a memtable may hide keys of an older one.
	hasDeletedSpans bool
	// keepsDeletions makes the cursor stop at deleted keys, with a nil value.
	keepsDeletions bool
	// remainingSkips bounds the deleted keys that the cursor passes, unless it is negative. It then also stops
	// once it has loaded remainingSkipBytes of pages to pass them.
	remainingSkips, remainingSkipBytes int
	loadedBytes, maxFieldBytes         int
	// watch, unless it is nil, was started together with the view, and covers span.
	watch *spanWatch
	// firstSkipped is the first of the deleted keys that the cursor is passing.
	firstSkipped, valueBuffer []byte
	loader                    table.PageLoader
	err                       error
}

var cursorPool scratch.Pool[cursor]

// newCursor takes memTables and t newest first.
func (e *Engine) newCursor(memTables []memtable.View, t tree, span storage.Span, options storage.IteratorOptions) *cursor {
	c := cursorPool.Take()
	if c.valueBuffer == nil {
		c.valueBuffer = make([]byte, 0, 512) // An empty value is not nil.
	}
	*c = cursor{
		damage: &e.damage, span: span, remainingSkips: cmp.Or(options.MaxSkipCount, -1), maxFieldBytes: options.MaxFieldBytes,
		remainingSkipBytes: max(options.MaxSkipCount*skippedBytesPerCost, minSkipBytes),
		sources:            c.sources[:0], ordered: c.ordered[:0], firstSkipped: c.firstSkipped, valueBuffer: c.valueBuffer, loader: c.loader,
	}
	for _, view := range memTables {
		s := c.addSource(true)
		s.memTable.View, s.memTable.End, s.memTable.StartOffset = view.LimitTo(span), span.End, 0
		for deleted := range view.SelectDeletedSpans(span) {
			t, c.hasDeletedSpans = t.cutSpan(deleted, allRuns), true
		}
	}
	for _, r := range t {
		if extents := r.selectExtents(span); len(extents) > 0 {
			scan := table.ScanOptions{ExpectedKeyCount: options.ExpectedKeyCount}
			if r.id != baseID { // A delta run has a small share of the keys.
				scan.ExpectedKeyCount = (scan.ExpectedKeyCount + 7) / 8
			}
			c.addSource(false).run.reset(extents, span.End, scan)
		}
	}
	return c
}

func (c *cursor) addSource(isMemTable bool) *source {
	age := len(c.sources)
	if c.sources = slices.Grow(c.sources, 1)[:age+1]; c.sources[age] == nil {
		c.sources[age] = &source{age: age, run: runCursor{loadedBytes: &c.loadedBytes}}
	}
	c.sources[age].isMemTable = isMemTable
	return c.sources[age]
}

// Close implements storage.Iterator.
func (c *cursor) Close() error {
	for _, s := range c.sources {
		s.run.close()
		s.run.extents = nil
	}
	err := c.err
	if cap(c.valueBuffer) <= maxPooledValueBytes {
		cursorPool.Put(c)
	}
	return err
}

// Seek implements storage.Iterator.
func (c *cursor) Seek(target []byte) (key, value []byte) {
	c.seekSources(target)
	return c.findRecord()
}

// Next implements storage.Iterator.
func (c *cursor) Next() (key, value []byte) {
	c.ordered[0].next()
	c.restoreOrder(0)
	return c.findRecord()
}

func (c *cursor) seekSources(target []byte) {
	if bytes.Compare(target, c.span.End) >= 0 {
		c.ordered = c.ordered[:0]
		return
	}
	if !c.isStarted {
		c.isStarted = true
		c.loadFirstPages(target)
		for _, s := range c.sources {
			s.seek(target)
			c.ordered = slices.Insert(c.ordered, 0, s)
			if c.restoreOrder(0); c.err != nil {
				return
			}
		}
	}
	for len(c.ordered) > 0 && bytes.Compare(c.ordered[0].key, target) < 0 {
		c.ordered[0].seek(target)
		c.restoreOrder(0)
	}
}

// loadFirstPages overlaps the disk reads and the misses of the CPU's caches that the first seek causes in all runs.
func (c *cursor) loadFirstPages(target []byte) {
	for _, s := range c.sources {
		if !s.isMemTable {
			s.run.prepareSeek(target)
		}
	}
	for _, s := range c.sources {
		c.loader.AddIterator(&s.run.pages)
	}
	c.loader.LoadPages()
}

// restoreOrder moves the source at index, whose key has changed, to its position. After an error no
// source remains.
func (c *cursor) restoreOrder(index int) {
	for ordered := c.ordered; ; index++ {
		s := ordered[index]
		if s.key == nil {
			if c.ordered = slices.Delete(ordered, index, index+1); !s.isMemTable && s.run.err != nil {
				c.fail(s, s.run.err)
			}
			return
		}
		if index+1 == len(ordered) {
			return
		}
		other := ordered[index+1]
		order := bytes.Compare(s.key, other.key)
		if order < 0 {
			return
		}
		if order > 0 || s.age > other.age {
			ordered[index], ordered[index+1] = other, s
		}
		if order == 0 {
			ordered[index+1].next()
		}
	}
}

func (c *cursor) fail(s *source, err error) {
	c.ordered, c.err = c.ordered[:0], c.damage.convertReadError(s.run.extents[0], err)
}

// findRecord passes the deleted keys at the current position.
func (c *cursor) findRecord() (key, value []byte) {
	cost := 0
	for ; len(c.ordered) > 0; c.remainingSkips-- {
		if key = c.ordered[0].key; c.remainingSkips == 0 || c.remainingSkips > 0 && c.remainingSkipBytes <= 0 {
			break
		}
		if value = c.getValue(); c.err != nil || value != nil || c.keepsDeletions {
			break
		}
		if cost == 0 && c.watch != nil {
			c.firstSkipped = append(c.firstSkipped[:0], key...)
		}
		c.loadedBytes = 0
		cost += c.skipDeleted(key)
		c.remainingSkipBytes -= c.loadedBytes
	}
	if len(c.ordered) == 0 {
		key = nil
	}
	if cost >= minEmptySpanCost && c.watch != nil && c.err == nil {
		c.watch.addEmptySpan(c.firstSkipped, key)
	}
	return key, value
}

func (c *cursor) skipDeleted(key []byte) (cost int) {
	if c.watch != nil {
		if emptyEnd := c.watch.findEmptyEnd(key); emptyEnd != nil {
			c.seekSources(emptyEnd)
			return seekCost
		}
	}
	c.ordered[0].next()
	c.restoreOrder(0)
	return 1
}

// getValue returns the value of the first source, or nil if its key is deleted.
func (c *cursor) getValue() []byte {
	s := c.ordered[0]
	if s.isMemTable {
		if c.hasDeletedSpans && slices.ContainsFunc(c.sources[:s.age], func(newer *source) bool { return newer.memTable.IsInDeletedSpan(s.key) }) {
			return nil
		}
		return s.memTable.Value
	}
	records := &s.run.records
	if records.IsDelete() {
		return nil
	}
	if c.maxFieldBytes == 0 {
		c.valueBuffer = records.AppendValue(c.valueBuffer[:0])
	} else {
		c.valueBuffer = records.AppendSparseValue(c.valueBuffer[:0], c.maxFieldBytes)
	}
	if err := records.Err(); err != nil {
		c.fail(s, err)
		return nil
	}
	return c.valueBuffer
}
