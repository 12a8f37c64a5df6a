package witness

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	bucketsPerPage = 32
	pageBytes      = int(unsafe.Sizeof(page{}))
)

// page is the unit in which tables take memory.
type page [bucketsPerPage]bucket

// arena is the memory budget of all tables. It lies outside the Go heap, so it does not raise the
// collector's target, and the kernel backs it only as pages are first used.
type arena struct {
	pages []page
	// Pages from nextUnused on have never been allocated, and those in freePages were returned.
	nextUnused uint32
	freePages  []uint32
}

func newArena(pageCount int) *arena {
	size := pageCount * pageBytes
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		// Like any other allocation, this one fails only if the process is out of memory.
		panic("witness: map the table memory: " + err.Error())
	}
	// Huge pages save a TLB miss per lookup. Not every kernel has them.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	a := &arena{pages: unsafe.Slice((*page)(unsafe.Pointer(unsafe.SliceData(memory))), pageCount)}
	runtime.AddCleanup(a, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return a
}

func (a *arena) getUsedPageCount() int { return int(a.nextUnused) - len(a.freePages) }

func (a *arena) isFull() bool { return a.getUsedPageCount() == len(a.pages) }

// allocatePage returns the index of a zeroed page. The arena must not be full.
func (a *arena) allocatePage() uint32 {
	if last := len(a.freePages) - 1; last >= 0 {
		index := a.freePages[last]
		a.freePages = a.freePages[:last]
		a.pages[index] = page{}
		return index
	}
	a.nextUnused++
	return a.nextUnused - 1
}

func (a *arena) freePage(index uint32) { a.freePages = append(a.freePages, index) }
