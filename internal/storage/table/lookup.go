package table

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

const (
	// prefetchBatchSize is the number of lookups whose blocks fit the CPU's cache together.
	prefetchBatchSize = 16
	// readBatchSize is the number of lookups whose disk reads overlap.
	readBatchSize = 128
	// These are the usual sizes of what a search reads of an index block, a group and a page.
	indexPrefetchBytes = 384
	groupPrefetchBytes = 128
	pagePrefetchBytes  = 768
)

// Lookup is a point read of the first of several files that has a record of Key.
type Lookup struct {
	Key []byte
	// Files loses its first element whenever that turns out to have no record of Key. So Files[0] is
	// the file of the record or of the error. A file whose bounds exclude Key costs as much as any.
	Files []*File
	// Value is valid once IsDone is set. It is nil if the record is a deletion or there is none.
	Value  []byte
	IsDone bool
	Err    error
}

// TryGet completes the lookups that need no disk read, and skips those that are done or have failed.
// It never waits. It appends the values to buffer, which may be nil, and returns the extended buffer.
func (s *Store) TryGet(lookups []Lookup, buffer []byte) []byte {
	return s.runLookups(lookups, buffer, false)
}

// Get is like TryGet, but each lookup ends with IsDone or Err. It overlaps their disk reads.
func (s *Store) Get(lookups []Lookup, buffer []byte) []byte {
	return s.runLookups(lookups, buffer, true)
}

// stage is the kind of frame that a cursor needs next.
type stage uint8

const (
	stageRoot stage = iota
	stageFilter
	stageIndex
	stagePage
	stageEnd
)

// cursor is a lookup in progress. Each step needs one frame, from the cache or the disk. A batch takes
// each step for all its cursors together, so their misses of the CPU's caches or disk reads overlap.
type cursor struct {
	*Lookup
	file   *File
	stage  stage
	needed extent
	// hash is 0 until a filter needs it.
	hash uint64
	// offset is that of the filter's line, or the first data block that the index block covers.
	offset uint32
	// match is the result of the last level of the index that has been searched.
	match match
	// frame and block are the needed frame's first block in the cache.
	frame blockio.Frame
	block *[blockBytes]byte
}

// lookupBatch is the reusable state of one call.
type lookupBatch struct {
	store   *Store
	values  []byte
	reader  page.Reader
	cursors [readBatchSize]cursor
	active  [readBatchSize]*cursor
	// usedCount is the number of cursors that refer to lookups.
	usedCount int
	// blocked has the cursors that need the disk.
	blocked []*cursor
	reads   []blockio.Read
	buffers []*blockio.Buffer
	// readers has a cursor for each of reads, and readIndexes the read for each of blocked.
	readers     []*cursor
	readIndexes []int
	// isOnLoop means that the caller must not wait for the cache's mutex.
	isOnLoop bool
	queuedLookups
}

var batchPool = sync.Pool{New: func() any { return &lookupBatch{} }}

func (s *Store) runLookups(lookups []Lookup, buffer []byte, mayWait bool) []byte {
	b := s.acquireBatch(buffer)
	b.runLookups(lookups, mayWait)
	return b.release()
}

func (b *lookupBatch) runLookups(lookups []Lookup, mayWait bool) {
	for chunk := range slices.Chunk(lookups, readBatchSize) {
		for b.startLookups(chunk); mayWait && len(b.blocked) > 0; b.finishReads() {
			b.store.disk.ReadBatch(b.prepareReads())
		}
	}
}

func (s *Store) acquireBatch(values []byte) *lookupBatch {
	b := batchPool.Get().(*lookupBatch)
	b.store, b.values, b.blocked, b.isOnLoop = s, values, b.blocked[:0], false
	return b
}

func (b *lookupBatch) release() (values []byte) {
	clear(b.cursors[:b.usedCount])
	values, b.store, b.values, b.usedCount = b.values, nil, nil, 0
	batchPool.Put(b)
	return values
}

// startLookups takes at most readBatchSize lookups as far as the cache allows.
func (b *lookupBatch) startLookups(lookups []Lookup) {
	active := b.active[:0]
	b.usedCount = max(b.usedCount, len(lookups))
	for index := range lookups {
		if lookup := &lookups[index]; !lookup.IsDone && lookup.Err == nil {
			b.cursors[index] = cursor{Lookup: lookup}
			b.cursors[index].prefetchFilters(b.store.cache)
			active = append(active, &b.cursors[index])
		}
	}
	for _, c := range active {
		c.startFile()
	}
	b.runFromCache(active)
}

// runFromCache advances each cursor until it ends or is in blocked. It overwrites cursors.
func (b *lookupBatch) runFromCache(cursors []*cursor) {
	cache, hasEnded := b.store.cache, func(c *cursor) bool { return c.stage == stageEnd }
	b.blocked = b.blocked[:0]
	for active := range slices.Chunk(slices.DeleteFunc(cursors, hasEnded), prefetchBatchSize) {
		for len(active) > 0 {
			for _, c := range active {
				c.findFrame(cache)
			}
			for _, c := range active {
				c.pinFrame(cache)
			}
			remaining := active[:0]
			for _, c := range active {
				if !b.stepFromCache(c) {
					b.blocked = append(b.blocked, c)
				} else if c.stage != stageEnd {
					remaining = append(remaining, c)
				}
			}
			active = remaining
		}
	}
}

func (c *cursor) findFrame(cache *blockio.Cache) {
	if c.frame = cache.Find(c.file.getCacheKey(c.needed.start)); c.frame == 0 {
		return
	}
	switch block := cache.PrefetchFrame(c.frame); c.stage {
	case stageFilter:
		prefetch.ForRead(&block[c.offset])
	case stageIndex:
		prefetch.BytesForRead(block, indexPrefetchBytes)
	default:
		prefetch.BytesForRead(block, pagePrefetchBytes)
	}
}

// pinFrame sets block to the first block of the needed frame, if that is cached.
func (c *cursor) pinFrame(cache *blockio.Cache) {
	if c.block, c.frame = cache.Pin(c.file.getCacheKey(c.needed.start), c.frame, true); c.block != nil {
		c.prepareStep(c.block[:])
	}
}

// stepFromCache ends the pin, and reports whether the needed frame was cached.
func (b *lookupBatch) stepFromCache(c *cursor) bool {
	if c.block == nil {
		return false
	}
	defer b.store.cache.Unpin(c.frame)
	if c.stage == stageFilter {
		b.store.cache.SetHint(&c.file.root.Load().filterHints[c.needed.start-c.file.filterStart], c.frame)
	}
	if c.needed.count == 1 {
		b.step(c, c.block[:])
		return true
	}
	buffer := blockio.AcquireBuffer(int(c.needed.count))
	defer buffer.Release()
	isCached := c.file.copyFromCache(buffer.Bytes, c.needed.start, true)
	if isCached {
		b.step(c, buffer.Bytes)
	}
	return isCached
}

// prepareReads returns a read for the frame of each blocked cursor, once for all that need it.
func (b *lookupBatch) prepareReads() []blockio.Read {
	b.readers, b.readIndexes = b.readers[:0], b.readIndexes[:0]
	for _, c := range b.blocked {
		index := slices.IndexFunc(b.readers, func(other *cursor) bool { return other.needed == c.needed && other.file == c.file })
		if index < 0 {
			buffer := blockio.AcquireBuffer(int(c.needed.count))
			index, b.readers = len(b.readers), append(b.readers, c)
			b.reads, b.buffers = append(b.reads, c.file.newRead(c.needed.start, buffer.Bytes)), append(b.buffers, buffer)
		}
		b.readIndexes = append(b.readIndexes, index)
	}
	return b.reads
}

// finishReads advances each blocked cursor from the result of its read, until it ends or is blocked again.
func (b *lookupBatch) finishReads() {
	for index, c := range b.readers {
		if read := &b.reads[index]; read.Err != nil {
			read.Err = c.file.wrapError(c.needed.start, read.Err)
		} else {
			read.Err = c.file.admitFrame(c.needed.start, read.Data, b.isOnLoop)
		}
	}
	for position, c := range b.blocked {
		if read := &b.reads[b.readIndexes[position]]; read.Err != nil {
			c.Err, c.stage = read.Err, stageEnd
		} else {
			c.prepareStep(read.Data)
			b.step(c, read.Data)
		}
	}
	for _, buffer := range b.buffers {
		buffer.Release()
	}
	clear(b.reads)
	clear(b.buffers)
	b.reads, b.buffers = b.reads[:0], b.buffers[:0]
	b.runFromCache(append(b.active[:0], b.blocked...))
}

// prepareStep reads the start of the needed frame, and prefetches the part that step will read.
func (c *cursor) prepareStep(data frame) {
	if c.stage == stageIndex {
		x := index(data[headerBytes:])
		c.match = x.findGroup(c.Key, c.match.matchedBytes)
		prefetch.BytesForRead(unsafe.SliceData(x.getGroup(c.match.ordinal)), groupPrefetchBytes)
	}
}

// step consumes the needed frame.
func (b *lookupBatch) step(c *cursor, data frame) {
	switch c.stage {
	case stageFilter:
		if (*filterLine)(data[c.offset:]).mayContain(c.hash) {
			c.searchRoot()
		} else {
			c.skipFile()
		}
	case stageRoot:
		c.startFile()
	case stageIndex:
		x := index(data[headerBytes:])
		found := x.getExtent(x.searchGroup(c.Key, c.match).ordinal)
		c.requestFrame(stagePage, extent{c.offset + found.start, found.count})
	default:
		b.searchPage(c, data)
	}
}

func (b *lookupBatch) searchPage(c *cursor, data frame) {
	values, result, err := b.reader.Find(data[headerBytes:], c.Key, b.values)
	switch {
	case err != nil:
		c.Err, c.stage = c.file.wrapError(c.needed.start, err), stageEnd
	case result == page.Absent:
		c.skipFile()
	case result == page.Deleted:
		c.finish(nil)
	case len(values) == len(b.values):
		c.finish([]byte{})
	default:
		c.finish(slices.Clip(values[len(b.values):]))
		b.values = values
	}
}

func (c *cursor) finish(value []byte) { c.Value, c.IsDone, c.stage = value, true, stageEnd }

func (c *cursor) skipFile() {
	c.Files = c.Files[1:]
	c.startFile()
}

// prefetchFilters prepares startFile for all files. The key is usually in the last, which has no filter.
func (c *cursor) prefetchFilters(cache *blockio.Cache) {
	for _, file := range c.Files {
		switch root := file.root.Load(); {
		case root == nil:
		case file.filterStart == file.rootStart:
			prefetch.ForRead(root)
		default:
			block, offset := c.locateFilterLine(file)
			cache.PrefetchHintedLine(&root.filterHints[block], offset)
		}
	}
}

func (c *cursor) locateFilterLine(file *File) (block, offset uint32) {
	if c.hash == 0 {
		c.hash = hashKey(c.Key)
	}
	return locateFilterLine(c.hash, file.rootStart-file.filterStart)
}

// startFile moves to the first of the files that no hinted filter excludes.
func (c *cursor) startFile() {
	var line filterLine
	for ; len(c.Files) > 0; c.Files = c.Files[1:] {
		c.file = c.Files[0]
		root := c.file.root.Load()
		if root == nil {
			// The root proves that this is the expected file, so it precedes the filter.
			c.requestFrame(stageRoot, c.file.getRootExtent())
			return
		}
		if c.file.filterStart != c.file.rootStart {
			block, offset := c.locateFilterLine(c.file)
			isCopied := c.file.store.cache.CopyHintedLine((*[lineBytes]byte)(&line), &root.filterHints[block], offset)
			if !isCopied {
				c.offset = offset
				c.requestFrame(stageFilter, extent{c.file.filterStart + block, 1})
				return
			}
			if !line.mayContain(c.hash) {
				continue
			}
		}
		c.searchRoot()
		return
	}
	c.finish(nil)
}

func (c *cursor) searchRoot() {
	root := c.file.root.Load().index
	c.match = root.findKey(c.Key, 0)
	c.offset = root.getExtent(c.match.ordinal).start
	c.requestFrame(stageIndex, extent{c.file.indexStart + c.match.ordinal, 1})
}

func (c *cursor) requestFrame(next stage, needed extent) {
	c.stage, c.needed = next, needed
	c.file.store.cache.PrefetchKey(c.file.getCacheKey(needed.start))
}
