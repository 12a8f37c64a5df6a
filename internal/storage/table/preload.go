package table

import (
	"errors"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

// ErrCacheFull ends a preload, which displaces nothing from the cache.
var ErrCacheFull = errors.New("the cache has no free memory")

// PreloadIndexes reads the root, the index and the filter into free memory of the cache. It calls
// reportWork after each block, and stops at an error of that.
func (f *File) PreloadIndexes(reportWork func(byteCount int) error) error {
	if !f.store.cache.HasFreeSpace() {
		return ErrCacheFull
	}
	if err := f.loadRoot(); err != nil {
		return err
	}
	buffer := blockio.AcquireBuffer(maxReadAheadBlocks)
	defer buffer.Release()
	for block := f.indexStart; block < f.rootStart; {
		if f.store.cache.Find(f.getCacheKey(block)) != 0 {
			block++
			continue
		}
		blocks := buffer.Bytes[:min(f.rootStart-block, maxReadAheadBlocks)*blockBytes]
		if err := f.readBlocks(block, blocks); err != nil {
			return err
		}
		for data := range slices.Chunk(blocks, blockBytes) {
			if err := f.verifyFrame(block, data); err != nil {
				return err
			}
			if err := f.preloadFrame(block, data, f.getPriority(block), reportWork); err != nil {
				return err
			}
			block++
		}
	}
	return nil
}

// PreloadPages is like PreloadIndexes, for the pages.
func (f *File) PreloadPages(reportWork func(byteCount int) error) error {
	if f.GetCachedShare() == 1 {
		return nil
	}
	var pages PageIterator
	pages.Open(f, nil, ScanOptions{})
	defer pages.Close()
	for {
		if encoded, err := pages.Next(); encoded == nil {
			return err
		}
		if err := f.preloadFrame(pages.currentStart, pages.current, blockio.IfSpaceIsFree, reportWork); err != nil {
			return err
		}
	}
}

func (f *File) preloadFrame(start uint32, data frame, priority blockio.Priority, reportWork func(int) error) error {
	if !f.store.cache.HasFreeSpace() {
		return ErrCacheFull
	}
	f.store.cache.Insert(f.getCacheKey(start), data, priority)
	return reportWork(len(data))
}
