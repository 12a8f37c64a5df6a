package witness

import (
	"runtime"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/offheap"
)

const (
	bucketsPerPage = 32
	pageBytes      = int(unsafe.Sizeof(page{}))
)

// page is the unit in which tables take memory.
type page [bucketsPerPage]bucket

// arena is the memory budget of all tables.
type arena struct {
	region *offheap.Region
	pages  []page
	// Pages from nextUnused on have never been allocated, and those in freePages were returned.
	nextUnused uint32
	freePages  []uint32
}

func newArena(pageCount int) *arena {
	region, err := offheap.Map(pageCount * pageBytes)
	if err != nil {
		// Like any other allocation, this one fails only if the process is out of memory.
		panic("witness: " + err.Error())
	}
	a := &arena{region: region, pages: unsafe.Slice((*page)(unsafe.Pointer(unsafe.SliceData(region.Bytes))), pageCount)}
	runtime.AddCleanup(a, (*offheap.Region).Close, region)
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
	a.region.MarkUsed(int(a.nextUnused) * pageBytes)
	return a.nextUnused - 1
}

func (a *arena) freePage(index uint32) { a.freePages = append(a.freePages, index) }

func (a *arena) isHalfFull() bool { return 2*a.getUsedPageCount() >= len(a.pages) }
