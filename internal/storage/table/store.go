// Package table writes and reads immutable sorted files of checksummed pages.
//
// A file has its pages, then index blocks, then filter blocks, then a root that indexes the index
// blocks. The root is loaded by the first read, and stays on the heap. All other blocks share one
// cache, in which filters outrank indexes, and those outrank pages. FORMAT.md describes the encoding.
//
// An error that a missing, truncated, altered or outdated file causes wraps storage.ErrCorrupt.
package table

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

const defaultMaxOpenFiles = 4096

// Options configures a Store.
type Options struct {
	FS        vfs.FS
	Directory string
	// CacheBytes limits the memory for pages, indexes and filters.
	CacheBytes int64
	// MaxCacheBytes is the highest argument of SetCacheLimit. The default is CacheBytes.
	MaxCacheBytes int64
	// MaxOpenFiles limits the descriptors for reads. The default is 4,096. They never exceed half of
	// the process's limit.
	MaxOpenFiles int
}

// Store has the cache and the descriptors that the files of one directory share. It is safe for
// concurrent use, and starts no goroutine.
type Store struct {
	options Options
	disk    *blockio.Disk
	cache   *blockio.Cache
	// fileCount gives each File its own keys in the cache.
	fileCount    atomic.Uint32
	spareWriters chan *writerMemory

	mutex      sync.Mutex
	limitBytes int64
	// rootBytes is the size of the loaded roots. The cache leaves space for its peak, so that it does
	// not shrink and grow with every merge.
	rootBytes, peakRootBytes int64
}

// NewStore accesses no file.
func NewStore(options Options) (*Store, error) {
	cache, err := blockio.NewCache(max(options.CacheBytes, options.MaxCacheBytes))
	if err != nil {
		return nil, err
	}
	s := &Store{options: options, cache: cache, disk: blockio.NewDisk(options.FS, cmp.Or(options.MaxOpenFiles, defaultMaxOpenFiles))}
	s.spareWriters = make(chan *writerMemory, spareWriterCount)
	s.SetCacheLimit(options.CacheBytes)
	return s, nil
}

// Close releases the memory and descriptors of all files. No other call may be in progress or follow.
func (s *Store) Close() {
	s.disk.Close()
	s.cache.Close()
}

// SetCacheLimit changes Options.CacheBytes, and returns once the memory above it is released.
func (s *Store) SetCacheLimit(limitBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limitBytes = limitBytes
	s.cache.SetLimit(s.limitBytes - s.peakRootBytes)
}

// GetIndexCapacity returns the most bytes of indexes and filters that the cache keeps at its current limit.
func (s *Store) GetIndexCapacity() int64 { return s.cache.GetEssentialCapacity() }

func (s *Store) addRootBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rootBytes += int64(byteCount); s.rootBytes > s.peakRootBytes {
		s.peakRootBytes = s.rootBytes
		s.cache.SetLimit(s.limitBytes - s.peakRootBytes)
	}
}

// Statistics describes the disk reads and the memory of a Store.
type Statistics struct {
	blockio.DiskStatistics
	// PageBytes and IndexBytes are the cached data. IndexBytes includes filters and roots.
	PageBytes, IndexBytes int64
	// ResidentBytes is all memory that counts against the limit.
	ResidentBytes int64
}

// GetStatistics returns the current sizes and the totals since NewStore.
func (s *Store) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cache := s.cache.GetStatistics()
	return Statistics{
		DiskStatistics: s.disk.GetStatistics(),
		PageBytes:      cache.BlockBytes - cache.EssentialBytes,
		IndexBytes:     cache.EssentialBytes + s.rootBytes,
		ResidentBytes:  cache.ResidentBytes + s.rootBytes,
	}
}
