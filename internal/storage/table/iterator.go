package table

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

const (
	maxReadAheadBlocks = blockio.BufferBytes / blockBytes
	readAheadGrowth    = 4
)

// ScanOptions describes the use of a PageIterator.
type ScanOptions struct {
	// ExpectedKeyCount is about how many records of this file the caller will read. It sizes the first
	// disk read. With 0, the reads are large, and the scan has no effect on the cache.
	ExpectedKeyCount int
}

// PageIterator reads the encoded pages of a file in order. It may be opened again after Close.
//
// A move returns a page, which is valid until the next move, or nil at the end of the file. The
// iterator copies each page out of the cache, so it may be kept for any time.
type PageIterator struct {
	file    *File
	end     []byte
	options ScanOptions

	current frame
	// currentStart and nextStart are the first blocks of the current and the next page.
	currentStart, nextStart uint32
	prefetchedKey           blockio.Key

	buffer *blockio.Buffer
	// window is the blocks in buffer if they are from the disk. They are verified when they are used.
	window extent
	// readAheadCount is the number of blocks of the next disk read.
	readAheadCount uint32

	// preparedStart is the page that PrepareSeek has found, if isPrepared is set.
	preparedStart uint32
	isPrepared    bool

	// boundKey is the last argument of IsPageBelow, and boundStart its page.
	boundKey   []byte
	boundStart uint32
}

// Open positions the iterator before the first page of file. end, which it aliases, only limits the
// read-ahead, and may be nil.
func (it *PageIterator) Open(file *File, end []byte, options ScanOptions) {
	*it = PageIterator{file: file, end: end, options: options, buffer: it.buffer, boundKey: it.boundKey[:0], readAheadCount: maxReadAheadBlocks}
	if keyCount := min(uint64(options.ExpectedKeyCount), file.RecordCount); keyCount > 0 {
		// The first key is in the middle of a page, so the rounding gives half of the scans one more.
		it.readAheadCount = uint32(min(1.5+float64(keyCount)*float64(file.indexStart)/float64(file.RecordCount), maxReadAheadBlocks))
	}
}

// Close releases the iterator's buffer. It is idempotent.
func (it *PageIterator) Close() {
	it.buffer.Release()
	*it = PageIterator{boundKey: it.boundKey[:0]}
}

// Seek moves to the only page that may have key, or to the first if key is below it. All keys of
// the page may be below key, and those of the next page are above it.
func (it *PageIterator) Seek(key []byte) ([]byte, error) {
	start := it.preparedStart
	if !it.isPrepared {
		var err error
		if start, err = it.file.findStartBlock(key); err != nil {
			return nil, err
		}
	}
	if it.isPrepared = false; it.current != nil && start == it.currentStart {
		return it.current.getPayload(), nil
	}
	if it.current != nil && start != it.nextStart && !it.isBulk() {
		// A caller that skips pages may use only one at each position.
		it.readAheadCount = 1
	}
	return it.moveToBlock(start)
}

// PrepareSeek is the first step of the first Seek after Open, which must follow with the same key and reports any error.
func (it *PageIterator) PrepareSeek(key []byte) {
	start, err := it.file.findStartBlock(key)
	if it.preparedStart, it.isPrepared = start, err == nil; it.isPrepared {
		it.file.store.cache.PrefetchKey(it.file.getCacheKey(start))
	}
}

// PageLoader overlaps the first reads of the iterators of one scan. One submission to the disk costs about as much CPU as five reads.
type PageLoader struct {
	iterators []*PageIterator
	reads     []blockio.Read
}

// AddIterator follows PrepareSeek. The reads of a bulk scan are left to it, because together they would delay requests.
func (l *PageLoader) AddIterator(it *PageIterator) {
	if !it.isPrepared || it.preparedStart >= it.file.indexStart || it.isBulk() {
		return
	}
	cache := it.file.store.cache
	if frame := cache.Find(it.file.getCacheKey(it.preparedStart)); frame != 0 {
		prefetch.BytesForRead(cache.PrefetchFrame(frame), pagePrefetchBytes)
	} else if data, err := it.prepareWindow(extent{it.preparedStart, 1}); err == nil {
		l.iterators, l.reads = append(l.iterators, it), append(l.reads, it.file.newRead(it.preparedStart, data))
	}
}

// LoadPages performs the disk reads of the added iterators, which belong to one Store. Seek repeats one that fails.
func (l *PageLoader) LoadPages() {
	if len(l.reads) == 0 {
		return
	}
	l.iterators[0].file.store.disk.ReadBatch(l.reads)
	for index, it := range l.iterators {
		if read := &l.reads[index]; read.Err == nil {
			it.window = extent{it.preparedStart, uint32(len(read.Data) / blockBytes)}
		}
	}
	clear(l.reads)
	l.iterators, l.reads = l.iterators[:0], l.reads[:0]
}

// Next moves to the next page.
func (it *PageIterator) Next() ([]byte, error) { return it.moveToBlock(it.nextStart) }

// HasDeletions reports whether the current page has a deletion.
func (it *PageIterator) HasDeletions() bool { return it.current.hasDeletions() }

// IsPageBelow reports whether the index proves that all keys of the current page are below key. It
// searches the index only if key differs from that of the previous call.
func (it *PageIterator) IsPageBelow(key []byte) (bool, error) {
	if !bytes.Equal(key, it.boundKey) {
		start, err := it.file.findStartBlock(key)
		if err != nil {
			return false, err
		}
		it.boundKey, it.boundStart = append(it.boundKey[:0], key...), start
	}
	return it.currentStart < it.boundStart, nil
}

func (it *PageIterator) isBulk() bool { return it.options.ExpectedKeyCount == 0 }

func (it *PageIterator) moveToBlock(start uint32) ([]byte, error) {
	it.current, it.currentStart, it.nextStart = nil, start, start
	if start >= it.file.indexStart {
		return nil, nil
	}
	var data frame
	if start-it.window.start >= it.window.count {
		data = it.copyFromCache(start)
	}
	if data == nil {
		var err error
		if data, err = it.readFromDisk(start); err != nil {
			return nil, err
		}
	}
	it.current, it.nextStart = data, start+data.getBlockCount()
	it.prefetchNextPages()
	return data.getPayload(), nil
}

// prefetchNextPages takes one step for each of the next two pages, from its hash slot to its memory.
func (it *PageIterator) prefetchNextPages() {
	cache, key := it.file.store.cache, it.file.getCacheKey(it.nextStart)
	if it.prefetchedKey != key {
		cache.PrefetchKey(key)
	} else if frame := cache.Find(key); frame != 0 {
		prefetch.BytesForRead(cache.PrefetchFrame(frame), pagePrefetchBytes)
	}
	it.prefetchedKey = key + 1
	cache.PrefetchKey(it.prefetchedKey)
}

// resetBuffer empties the window, and returns space for blockCount blocks.
func (it *PageIterator) resetBuffer(blockCount uint32) []byte {
	it.buffer.Release()
	it.buffer, it.window = blockio.AcquireBuffer(int(blockCount)), extent{}
	return it.buffer.Bytes
}

// copyFromCache returns nil unless all blocks of the page are cached.
func (it *PageIterator) copyFromCache(start uint32) frame {
	for blockCount := uint32(1); ; {
		data := frame(it.resetBuffer(blockCount))
		if !it.file.copyFromCache(data, start, !it.isBulk()) {
			return nil
		}
		if data.getBlockCount() == blockCount {
			return data
		}
		blockCount = data.getBlockCount()
	}
}

// readFromDisk returns the verified page at start from the window, which it fills if necessary.
func (it *PageIterator) readFromDisk(start uint32) (frame, error) {
	for blockCount := uint32(1); ; {
		if start < it.window.start || start+blockCount > it.window.start+it.window.count {
			if err := it.fillWindow(extent{start, blockCount}); err != nil {
				return nil, err
			}
		}
		data := frame(it.buffer.Bytes[int(start-it.window.start)*blockBytes:][:int(blockCount)*blockBytes])
		// The length is not verified yet. A wrong one fails the checksum.
		if claimedCount := data.getBlockCount(); claimedCount > blockCount && claimedCount <= it.file.indexStart-start {
			blockCount = claimedCount
			continue
		}
		if !it.isBulk() {
			return data, it.file.admitFrame(start, data, false)
		}
		return data, it.file.verifyFrame(start, data)
	}
}

// fillWindow reads needed and the blocks after it.
func (it *PageIterator) fillWindow(needed extent) error {
	data, err := it.prepareWindow(needed)
	if err == nil {
		err = it.file.readBlocks(needed.start, data)
	}
	if err == nil {
		it.window = extent{needed.start, uint32(len(data) / blockBytes)}
	}
	return err
}

// prepareWindow empties the window, and returns the memory for needed and the read-ahead.
func (it *PageIterator) prepareWindow(needed extent) ([]byte, error) {
	// The root proves that this is the expected file, even if the scan needs no index.
	if err := it.file.loadRoot(); err != nil {
		return nil, err
	}
	limit := it.file.indexStart
	if it.end != nil && it.readAheadCount > needed.count {
		lastStart, err := it.file.findStartBlock(it.end)
		if err != nil {
			return nil, err
		}
		limit = min(limit, lastStart+1)
	}
	blockCount := max(needed.start+needed.count, min(needed.start+it.readAheadCount, limit)) - needed.start
	it.readAheadCount = min(it.readAheadCount*readAheadGrowth, maxReadAheadBlocks)
	return it.resetBuffer(blockCount), nil
}
