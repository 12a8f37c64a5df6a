// Package offheap maps memory for large pointer-free tables, which the garbage collector neither
// scans nor counts toward its target.
package offheap

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// leadBytes is how much is kept resident beyond the used part, once that is a huge page or more.
	leadBytes = 16 << 20
)

// Region is an anonymous mapping that is used from its low end. It asks for huge pages, which spare
// a random access most of its page walk.
//
// The first touch of a huge page takes several milliseconds in a virtual machine. So that no event
// loop pays this, a goroutine faults pages in ahead of their use. That has no other effect.
type Region struct {
	// Bytes is zeroed, and valid until Close.
	Bytes []byte

	// populatedBytes is the prefix that has been handed to populate.
	populatedBytes atomic.Int64
	// limitBytes bounds that prefix.
	limitBytes atomic.Int64
	// mutex orders populate and Release with SetLimit and Close.
	mutex    sync.Mutex
	isClosed bool
}

// Map returns a region of size bytes, none of which is resident yet.
func Map(size int) (*Region, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	// A small table stays in small pages, and a kernel without huge pages is only slower.
	_ = unix.Madvise(memory[min(hugePageBytes, size):], unix.MADV_HUGEPAGE)
	r := &Region{Bytes: memory}
	r.limitBytes.Store(int64(size))
	return r, nil
}

// MarkUsed reports that the first usedBytes are in use. It is safe for concurrent use.
func (r *Region) MarkUsed(usedBytes int) {
	start := r.populatedBytes.Load()
	end := min(int64(usedBytes+leadBytes)&^(hugePageBytes-1), r.limitBytes.Load())
	if usedBytes >= hugePageBytes/2 && start < end && r.populatedBytes.CompareAndSwap(start, end) {
		go r.populate(start, end)
	}
}

func (r *Region) populate(start, end int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// One page per call, because the call blocks the process's other changes to its mappings.
	for end = min(end, r.limitBytes.Load()); start < end && !r.isClosed; start += hugePageBytes {
		_ = unix.Madvise(r.Bytes[start:min(start+hugePageBytes, end)], unix.MADV_POPULATE_WRITE) // or the first touch does it
	}
}

// Release returns the whole pages of part to the system, in the background. part is a slice of Bytes
// that is never used again.
func (r *Region) Release(part []byte) {
	pageBytes := os.Getpagesize()
	part = part[min(len(part), -int(uintptr(unsafe.Pointer(unsafe.SliceData(part))))&(pageBytes-1)):]
	go func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.isClosed {
			_ = unix.Madvise(part[:len(part)&^(pageBytes-1)], unix.MADV_DONTNEED) // or the pages stay resident
		}
	}()
}

// SetLimit returns the pages from limitBytes on to the system, and faults none of them in until a later call raises
// the limit. limitBytes is a multiple of the page size. It must not run concurrently with MarkUsed.
func (r *Region) SetLimit(limitBytes int) {
	if previous := r.limitBytes.Swap(int64(limitBytes)); previous > int64(limitBytes) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.populatedBytes.Store(min(r.populatedBytes.Load(), int64(limitBytes)))
		_ = unix.Madvise(r.Bytes[limitBytes:], unix.MADV_DONTNEED) // or the pages stay resident
	}
}

// Close unmaps the region. It is idempotent.
func (r *Region) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed {
		r.isClosed = true
		_ = unix.Munmap(r.Bytes) // fails only for an address that is not mapped
	}
}
