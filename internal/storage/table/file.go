package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// File is a finished file. It is safe for concurrent use. Its owner ends all reads before Close.
type File struct {
	Metadata
	// root is nil until it is loaded.
	root atomic.Pointer[rootIndex]
	// firstCacheKey is the key of block 0.
	firstCacheKey blockio.Key
	store         *Store
	source        blockio.File
}

// rootIndex holds a small root itself, so that one prefetch loads it.
type rootIndex struct {
	// filterHints has one element per block of the filter.
	filterHints []blockio.BlockHint
	index
	memory [168]byte
}

// OpenFile returns the file that metadata describes, without accessing it.
func (s *Store) OpenFile(metadata Metadata) *File {
	return s.openPath(s.options.FS.PathJoin(s.options.Directory, FormatName(metadata.Number)), metadata)
}

func (s *Store) openPath(path string, metadata Metadata) *File {
	return &File{Metadata: metadata, firstCacheKey: blockio.Key(s.fileCount.Add(1)) << 32, store: s, source: blockio.File{Path: path}}
}

// Close releases the memory and the descriptor of the file. It is idempotent.
func (f *File) Close() {
	f.store.cache.Remove(f.firstCacheKey, int(f.rootStart))
	f.store.disk.CloseFile(&f.source)
	if root := f.root.Swap(nil); root != nil {
		f.store.addRootBytes(-len(root.index))
	}
}

// Remove closes and deletes the file.
func (f *File) Remove() error {
	f.Close()
	return f.store.options.FS.Remove(f.source.Path)
}

// EstimateOffset returns the bytes of the pages before the one that may have key. That is 0 up to
// FirstKey and GetDataSize above LastKey, for which it reads nothing.
func (f *File) EstimateOffset(key []byte) (int64, error) {
	block, err := f.findStartBlock(key)
	return int64(block) * blockBytes, err
}

// EstimateEndOffset is like EstimateOffset, but includes the page that may have key. So no record below key lies beyond it.
func (f *File) EstimateEndOffset(key []byte) (int64, error) {
	blocks, err := f.findPage(key)
	return int64(blocks.start+blocks.count) * blockBytes, err
}

func (f *File) findStartBlock(key []byte) (uint32, error) {
	blocks, err := f.findPage(key)
	return blocks.start, err
}

// findPage returns no blocks up to FirstKey and above LastKey.
func (f *File) findPage(key []byte) (extent, error) {
	if bytes.Compare(key, f.FirstKey) <= 0 {
		return extent{}, nil
	}
	if bytes.Compare(key, f.LastKey) > 0 {
		return extent{start: f.indexStart}, nil
	}
	return f.searchIndexes(func(x index, _ uint32, matchedBytes int) match { return x.findKey(key, matchedBytes) })
}

// FindKeyAtOffset returns the first key of the page at offset, or of the nearest one. It may be the
// key of a deletion.
func (f *File) FindKeyAtOffset(offset int64) ([]byte, error) {
	block := uint32(min(max(offset, 0)/blockBytes, int64(f.indexStart-1)))
	blocks, err := f.searchIndexes(func(x index, firstBlock uint32, _ int) match { return match{ordinal: x.findBlock(block - firstBlock)} })
	if err != nil {
		return nil, err
	}
	var pages PageIterator
	pages.Open(f, f.FirstKey, ScanOptions{})
	defer pages.Close()
	encoded, err := pages.moveToBlock(blocks.start)
	if err != nil {
		return nil, err
	}
	var reader page.Reader
	if reader.ResetLazily(encoded) != nil || !reader.Next() {
		return nil, f.wrapError(blocks.start, page.ErrCorrupt)
	}
	return bytes.Clone(reader.Key()), nil
}

// GetCachedShare estimates the share of the pages that are in the cache, from a sample.
func (f *File) GetCachedShare() float64 {
	sampleCount, cachedCount := min(uint64(f.indexStart), 64), 0
	for sample := range sampleCount {
		if f.store.cache.Find(f.getCacheKey(uint32(sample*uint64(f.indexStart)/sampleCount))) != 0 {
			cachedCount++
		}
	}
	return float64(cachedCount) / float64(sampleCount)
}

// searchIndexes applies search to the root and to the index block that it selects, and returns the
// blocks of the page. firstBlock and matchedBytes belong to the index's first entry.
func (f *File) searchIndexes(search func(x index, firstBlock uint32, matchedBytes int) match) (extent, error) {
	if err := f.loadRoot(); err != nil {
		return extent{}, err
	}
	root := f.root.Load().index
	outer := search(root, 0, 0)
	block, start := f.indexStart+outer.ordinal, root.getExtent(outer.ordinal).start
	var found extent
	visit := func(data frame) {
		inner := index(data.getPayload())
		found = inner.getExtent(search(inner, start, outer.matchedBytes).ordinal)
		found.start += start
	}
	cache, key := f.store.cache, f.getCacheKey(block)
	if data, pinned := cache.Pin(key, cache.Find(key), true); data != nil {
		visit(data[:])
		cache.Unpin(pinned)
		return found, nil
	}
	err := f.readFrame(extent{block, 1}, visit)
	return found, err
}

func (f *File) loadRoot() error {
	if f.root.Load() != nil {
		return nil
	}
	return f.readFrame(f.getRootExtent(), func(frame) {})
}

func (f *File) getCacheKey(block uint32) blockio.Key { return f.firstCacheKey + blockio.Key(block) }

func (f *File) getRootExtent() extent { return extent{f.rootStart, f.blockCount - f.rootStart} }

// copyFromCache fills data with the blocks from start, and reports whether all were cached.
func (f *File) copyFromCache(data []byte, start uint32, isUse bool) bool {
	for ; len(data) > 0; data, start = data[blockBytes:], start+1 {
		if !f.store.cache.CopyBlock(data, f.getCacheKey(start), isUse) {
			return false
		}
	}
	return true
}

func (f *File) newRead(start uint32, data []byte) blockio.Read {
	return blockio.Read{File: &f.source, Offset: int64(start) * blockBytes, Data: data}
}

// readBlocks fills data from the disk, and does not verify it.
func (f *File) readBlocks(start uint32, data []byte) error {
	reads := []blockio.Read{f.newRead(start, data)}
	if f.store.disk.ReadBatch(reads); reads[0].Err != nil {
		return f.wrapError(start, reads[0].Err)
	}
	return nil
}

// readFrame reads a frame from the disk, admits it and lends it to visit.
func (f *File) readFrame(blocks extent, visit func(frame)) error {
	buffer := blockio.AcquireBuffer(int(blocks.count))
	defer buffer.Release()
	data := buffer.Bytes
	err := f.readBlocks(blocks.start, data)
	if err == nil {
		err = f.admitFrame(blocks.start, data, false)
	}
	if err == nil {
		visit(data)
	}
	return err
}

var (
	errChecksum      = errors.New("the checksum does not match")
	errOtherMetadata = errors.New("the metadata differs from the expected metadata")
)

func (f *File) verifyFrame(start uint32, data frame) error {
	if !data.isValid(f.ID, start) {
		return f.wrapError(start, errChecksum)
	}
	return nil
}

// admitFrame verifies a frame from the disk, and keeps it in memory. With isOnLoop it may omit a block instead of waiting.
func (f *File) admitFrame(start uint32, data frame, isOnLoop bool) error {
	if err := f.verifyFrame(start, data); err != nil {
		return err
	}
	switch {
	case start < f.rootStart && isOnLoop:
		f.store.cache.TryInsert(f.getCacheKey(start), data, f.getPriority(start))
	case start < f.rootStart:
		f.store.cache.Insert(f.getCacheKey(start), data, f.getPriority(start))
	case !bytes.HasSuffix(data, f.appendTrailer(nil)):
		return f.wrapError(start, errOtherMetadata)
	default:
		payload := data.getPayload()
		f.setRoot(payload[4:][:binary.LittleEndian.Uint32(payload)])
	}
	return nil
}

// getPriority takes a block that a request has read.
func (f *File) getPriority(block uint32) blockio.Priority {
	switch {
	case block >= f.filterStart:
		return blockio.Filter
	case block >= f.indexStart:
		return blockio.Essential
	}
	return blockio.Probation
}

func (f *File) setRoot(encoded []byte) {
	root := &rootIndex{filterHints: make([]blockio.BlockHint, f.rootStart-f.filterStart)}
	if root.index = append(root.memory[:0], encoded...); f.root.CompareAndSwap(nil, root) {
		f.store.addRootBytes(len(root.index))
	}
}

// appendTrailer appends the last bytes of the file: its metadata and their length.
func (f *File) appendTrailer(buffer []byte) []byte {
	extended := f.Append(buffer)
	return binary.LittleEndian.AppendUint32(extended, uint32(len(extended)-len(buffer)))
}

// wrapError marks cause as corruption, unless it is a failure to access the file.
func (f *File) wrapError(block uint32, cause error) error {
	if errors.Is(cause, fs.ErrNotExist) || errors.Is(cause, io.ErrUnexpectedEOF) || errors.Is(cause, page.ErrCorrupt) ||
		errors.Is(cause, errChecksum) || errors.Is(cause, errOtherMetadata) || errors.Is(cause, blockio.ErrBadSector) {
		return fmt.Errorf("%w: block %d of %s: %w", storage.ErrCorrupt, block, f.source.Path, cause)
	}
	return fmt.Errorf("read block %d of %s: %w", block, f.source.Path, cause)
}
