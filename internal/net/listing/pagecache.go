package listing

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// bytesPerEntry is about the mean size of the pages that are worth caching.
	bytesPerEntry = 8 << 10
	// Checkpoints are at least minStepItems or minStepBytes apart, except at the end of a page. A scan does not
	// continue after a shorter step, or a growing directory would get a chunk for each object.
	minStepItems, minStepBytes = 24, 4 << 10
	// Encoding a page's plain objects costs about as much as sending them compactionFactor times, and compactionBaseBytes
	// more. So it is done once that much has been sent again, which at most doubles the cost of the better choice.
	compactionFactor, compactionBaseBytes = 2, 32 << 10
	// Keys, checkpoints and entries have 1/indexDivisor of the memory, and items the rest.
	indexDivisor = 8
	// maxEvictionSteps bounds the entries that one scan examines to make room.
	maxEvictionSteps = 256
)

// PageCache has the encoded pages that are listed repeatedly. A write in its directory invalidates only
// the part of a page from its key on, which [storage.PrefixWatches] tells. So a scan copies the rest without
// reading any record, and a directory that grows at its end is encoded once. journal/list-pages.md has the
// measurements. It is safe for concurrent use, never waits, and serves one engine.
type PageCache struct {
	entries []CachedPage
	blocks  *blockStore
	// maxIndexBytes limits indexBytes, the capacity of all entries' slices.
	maxIndexBytes int64
	indexBytes    atomic.Int64
	// clockHand counts the entries that eviction has examined.
	clockHand atomic.Uint64
}

// Query describes a page of a listing.
type Query struct {
	Watches                      *storage.PrefixWatches
	Prefix, PrefixEnd, Delimiter []byte
	IsSummary                    bool
	// Start has Prefix.
	Start []byte
	// The page ends at the key End, with MaxItems items, or with the item that reaches MaxDecodedBytes.
	End                       []byte
	MaxItems, MaxDecodedBytes int
}

// Progress describes the items of a page so far.
type Progress struct {
	ItemCount, DecodedBytes int
	// NextKey is the lowest key that the items do not cover.
	NextKey []byte
}

// CachedPage is an entry of a PageCache.
type CachedPage struct {
	// isUsed is set by a hit, and protects the entry once.
	isUsed atomic.Bool
	// resentPlainBytes adds up the plainBytes of the hits since the entry last had none.
	resentPlainBytes atomic.Int64
	blocks           *blockStore

	// mutex guards the fields below.
	mutex sync.RWMutex
	// candidate is the hash of the last query that has missed the entry. Its repetition may take the entry.
	candidate uint64
	// keys starts with the query's start and delimiter, and is empty in a free entry. The checkpoints' keys follow.
	keys                                       []byte
	startLength, prefixLength, delimiterLength int
	isSummary                                  bool
	// items and checkpoints were valid when watch was renewed.
	watch       storage.PrefixWatch
	items       blockList
	checkpoints []checkpoint
	// chargedBytes is the entry's share of PageCache.indexBytes.
	chargedBytes int
}

// checkpoint is the Progress of a prefix of the items, whose length is itemsEnd.
type checkpoint struct {
	itemsEnd, itemCount, decodedBytes int32
	// plainBytes is Writer.plainBytes.
	plainBytes int32
	// CachedPage.keys[keyStart:keyEnd] is the next key.
	keyStart, keyEnd int32
}

// NewPageCache returns a cache that keeps about maxBytes at most.
func NewPageCache(maxBytes int64) *PageCache {
	entryCount := max(1, maxBytes/bytesPerEntry)
	c := &PageCache{
		entries: make([]CachedPage, entryCount), blocks: newBlockStore(maxBytes - maxBytes/indexDivisor),
		maxIndexBytes: maxBytes/indexDivisor - entryCount*int64(unsafe.Sizeof(CachedPage{})),
	}
	for index := range c.entries {
		c.entries[index].blocks = c.blocks
	}
	return c
}

func (c *PageCache) findEntry(query *Query) (entry *CachedPage, hash uint64) {
	hash = xxh3.HashSeed(query.Start, uint64(len(query.Prefix))<<32|uint64(len(query.Delimiter)))
	return &c.entries[hash%uint64(len(c.entries))], hash
}

func (p *CachedPage) hasQuery(query *Query) bool {
	return p.isSummary == query.IsSummary && len(p.keys) > 0 && p.prefixLength == len(query.Prefix) &&
		bytes.Equal(p.keys[:p.startLength], query.Start) && bytes.Equal(p.keys[p.startLength:][:p.delimiterLength], query.Delimiter)
}

func (p *CachedPage) getNextKey(c checkpoint) []byte { return p.keys[c.keyStart:c.keyEnd] }

// countUsable returns the number of checkpoints within the limits of query that cover no key from unchangedEnd on.
func (p *CachedPage) countUsable(query *Query, unchangedEnd []byte) int {
	count, end := len(p.checkpoints), storage.GetMinKey(query.End, unchangedEnd)
	for count > 0 && (int(p.checkpoints[count-1].itemCount) > query.MaxItems || bytes.Compare(p.getNextKey(p.checkpoints[count-1]), end) > 0) {
		count--
	}
	// A full page resumes directly after its last item, unless the listing ends with it.
	if count > 1 && int(p.checkpoints[count-2].itemCount) == query.MaxItems && !bytes.Equal(p.getNextKey(p.checkpoints[count-1]), query.PrefixEnd) {
		count--
	}
	return count
}

func (p *CachedPage) completesPage(query *Query, c checkpoint) bool {
	return int(c.itemCount) >= query.MaxItems || int(c.decodedBytes) >= query.MaxDecodedBytes || bytes.Equal(p.getNextKey(c), query.End)
}

// isCompactionDue reports whether the plain objects up to c should be encoded before they are sent again.
func (p *CachedPage) isCompactionDue(c checkpoint) bool {
	return c.plainBytes > 0 && p.resentPlainBytes.Load() >= compactionFactor*int64(c.plainBytes)+compactionBaseBytes
}

// compactItems encodes the plain objects of each step, and leaves all items in w, which is empty. EndUpdate stores them.
func (p *CachedPage) compactItems(w *Writer) {
	count := slices.IndexFunc(p.checkpoints, func(c checkpoint) bool { return c.plainBytes > 0 })
	start := int(p.getCheckpoint(count).itemsEnd)
	w.items, p.items.length = p.blocks.appendBytes(w.items, &p.items, 0, start), start
	for index := count; index < len(p.checkpoints); index++ {
		c := &p.checkpoints[index]
		w.cachedItems = p.blocks.appendBytes(w.cachedItems[:0], &p.items, start, int(c.itemsEnd))
		w.addCompacted(w.cachedItems)
		start, c.itemsEnd, c.plainBytes = int(c.itemsEnd), int32(len(w.items)), 0
	}
	p.resentPlainBytes.Store(0)
}

// copyItems completes w, which has the first items or none, and sets progress to c.
func (p *CachedPage) copyItems(w *Writer, c checkpoint, progress *Progress) {
	w.items, w.plainBytes = p.blocks.appendBytes(w.items, &p.items, len(w.items), int(c.itemsEnd)), int(c.plainBytes)
	if c.plainBytes > 0 {
		p.resentPlainBytes.Add(int64(c.plainBytes))
	}
	*progress = Progress{int(c.itemCount), int(c.decodedBytes), append(progress.NextKey[:0], p.getNextKey(c)...)}
	if !p.isUsed.Load() {
		p.isUsed.Store(true)
	}
}

// TryCopyPage adds the whole page of query to w, which is empty, and sets progress. Otherwise, or if the page
// exceeds maxBytes, it changes neither.
func (c *PageCache) TryCopyPage(query *Query, maxBytes int, w *Writer, progress *Progress) bool {
	p, _ := c.findEntry(query)
	if !p.mutex.TryRLock() {
		return false
	}
	defer p.mutex.RUnlock()
	if !p.hasQuery(query) {
		return false
	}
	w.unchangedEnd = query.Watches.AppendUnchangedEnd(&p.watch, w.unchangedEnd[:0], query.Prefix)
	count := p.countUsable(query, w.unchangedEnd)
	if count == 0 {
		return false
	}
	last := p.checkpoints[count-1]
	if !p.completesPage(query, last) || int(last.itemsEnd) > maxBytes || p.isCompactionDue(last) {
		return false
	}
	p.copyItems(w, last, progress)
	return true
}

// BeginUpdate returns the entry that takes the page of query, or nil. The scan then opens its view, calls Resume,
// calls AddCheckpoint after each step, and calls EndUpdate whatever happens.
func (c *PageCache) BeginUpdate(query *Query, w *Writer) *CachedPage {
	p, hash := c.findEntry(query)
	if !p.mutex.TryLock() {
		return nil
	}
	if !p.hasQuery(query) {
		if p.candidate != hash || p.isUsed.Load() {
			p.isUsed.Store(p.isUsed.Load() && p.candidate != hash)
			p.candidate = hash
			p.mutex.Unlock()
			return nil
		}
		p.keys = append(append(p.keys[:0], query.Start...), query.Delimiter...)
		p.startLength, p.prefixLength, p.delimiterLength = len(query.Start), len(query.Prefix), len(query.Delimiter)
		p.isSummary, p.watch = query.IsSummary, storage.PrefixWatch{}
	}
	w.unchangedEnd = query.Watches.RenewWatch(&p.watch, w.unchangedEnd[:0], query.Prefix)
	p.truncate(p.countUsable(query, w.unchangedEnd))
	return p
}

// getCheckpoint returns the state after count checkpoints.
func (p *CachedPage) getCheckpoint(count int) checkpoint {
	if count == 0 {
		return checkpoint{keyEnd: int32(p.startLength + p.delimiterLength)}
	}
	return p.checkpoints[count-1]
}

func (p *CachedPage) truncate(count int) {
	last := p.getCheckpoint(count)
	p.checkpoints, p.items.length, p.keys = p.checkpoints[:count], int(last.itemsEnd), p.keys[:last.keyEnd]
	if last.plainBytes == 0 {
		p.resentPlainBytes.Store(0)
	}
}

func isShortStep(from checkpoint, itemCount, itemsEnd int) bool {
	return itemCount-int(from.itemCount) < minStepItems && itemsEnd-int(from.itemsEnd) < minStepBytes
}

// Resume adds the cached items that equal those of the scan's view to w, which is empty, and advances progress.
// It reports whether they are the whole page.
func (p *CachedPage) Resume(query *Query, w *Writer, progress *Progress) (isComplete bool) {
	// The view may have batches that followed BeginUpdate.
	w.unchangedEnd = query.Watches.AppendUnchangedEnd(&p.watch, w.unchangedEnd[:0], query.Prefix)
	count := p.countUsable(query, w.unchangedEnd)
	isComplete = count > 0 && p.completesPage(query, p.checkpoints[count-1])
	for !isComplete && count > 0 && isShortStep(p.getCheckpoint(count-1), int(p.checkpoints[count-1].itemCount), int(p.checkpoints[count-1].itemsEnd)) {
		count--
	}
	if p.truncate(count); count == 0 {
		return false
	}
	if p.isCompactionDue(p.checkpoints[count-1]) {
		p.compactItems(w)
	}
	p.copyItems(w, p.checkpoints[count-1], progress)
	return isComplete
}

// AddCheckpoint lets a later scan continue at progress, unless w has yet to encode some of its items. It skips a
// short step unless isFinal is set. p may be nil.
func (p *CachedPage) AddCheckpoint(w *Writer, progress *Progress, isFinal bool) {
	if p == nil || w.recordCount > 0 {
		return
	}
	last := p.getCheckpoint(len(p.checkpoints))
	if isFinal || !isShortStep(last, progress.ItemCount, len(w.items)) {
		p.keys = append(p.keys, progress.NextKey...)
		p.checkpoints = append(p.checkpoints, checkpoint{
			int32(len(w.items)), int32(progress.ItemCount), int32(progress.DecodedBytes), int32(w.plainBytes), last.keyEnd, int32(len(p.keys)),
		})
	}
}

// EndUpdate stores the items of w up to the last checkpoint, if there is room, and releases p.
func (c *PageCache) EndUpdate(p *CachedPage, w *Writer) {
	defer p.mutex.Unlock()
	byteCount := cap(p.keys) + cap(p.checkpoints)*int(unsafe.Sizeof(checkpoint{})) + cap(p.items.indexes)*int(unsafe.Sizeof(uint32(0)))
	if byteCount != p.chargedBytes {
		c.indexBytes.Add(int64(byteCount - p.chargedBytes))
		p.chargedBytes = byteCount
	}
	if itemsEnd := int(p.getCheckpoint(len(p.checkpoints)).itemsEnd); !c.tryMakeRoom(p, itemsEnd) {
		c.freeEntry(p)
	} else if itemsEnd > p.items.length {
		c.blocks.extendList(&p.items, w.items[p.items.length:itemsEnd])
	}
}

// tryMakeRoom evicts entries by the CLOCK algorithm, until the cache is within its limit and updated has blocks for itemsEnd bytes.
func (c *PageCache) tryMakeRoom(updated *CachedPage, itemsEnd int) bool {
	for range maxEvictionSteps {
		if c.indexBytes.Load() <= c.maxIndexBytes && c.blocks.tryResize(&updated.items, itemsEnd) {
			return true
		}
		p := &c.entries[c.clockHand.Add(1)%uint64(len(c.entries))]
		wasUsed := p.isUsed.Swap(false)
		if !wasUsed && p.mutex.TryLock() {
			c.freeEntry(p)
			p.mutex.Unlock()
		}
	}
	return false
}

func (c *PageCache) freeEntry(p *CachedPage) {
	c.indexBytes.Add(-int64(p.chargedBytes))
	c.blocks.tryResize(&p.items, 0)
	p.keys, p.items, p.checkpoints, p.chargedBytes = nil, blockList{}, nil, 0
}
