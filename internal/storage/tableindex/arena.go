package tableindex

import (
	"slices"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/offheap"
)

const cacheLineBytes = 64

// extent is the bytes in [start, end) of an arena.
type extent struct{ start, end int }

// arena holds the arrays of all tables in huge pages. A lookup touches one slot per level, and in the
// small pages of the Go heap each costs a page walk, which a prefetch does not overlap.
//
// It uses the lowest free extent that fits, so its pages are reused and stay few. When it is full, or
// in its zero value, arrays come from the Go heap.
type arena struct {
	region *offheap.Region
	// free is in ascending order, and no two extents touch.
	free []extent
}

func newArena(size int) arena {
	region, err := offheap.Map(size)
	if err != nil {
		return arena{}
	}
	return arena{region: region, free: []extent{{0, size}}}
}

// arenaElement has no pointers, which the garbage collector would not see.
type arenaElement interface{ byte | uint32 | run }

func getExtentBytes[T arenaElement](count int) int {
	return (count*int(unsafe.Sizeof(*new(T))) + cacheLineBytes - 1) &^ (cacheLineBytes - 1)
}

// allocateArray returns count zero elements, which are valid until freeArray or close.
func allocateArray[T arenaElement](a *arena, count int) []T {
	size := getExtentBytes[T](count)
	index := slices.IndexFunc(a.free, func(e extent) bool { return e.end-e.start >= size })
	if index < 0 || count == 0 {
		return make([]T, count)
	}
	array := unsafe.Slice((*T)(unsafe.Pointer(&a.region.Bytes[a.free[index].start])), count)
	if a.free[index].start += size; a.free[index].start == a.free[index].end {
		a.free = slices.Delete(a.free, index, index+1)
	}
	clear(array)
	return array
}

func cloneArray[T arenaElement](a *arena, source []T) []T {
	array := allocateArray[T](a, len(source))
	copy(array, source)
	return array
}

// freeArray requires that array is a whole result of allocateArray or empty, and that nothing reads it.
func freeArray[T arenaElement](a *arena, array []T) {
	if a.region == nil || len(array) == 0 {
		return
	}
	offset := uintptr(unsafe.Pointer(&array[0])) - uintptr(unsafe.Pointer(&a.region.Bytes[0]))
	if offset >= uintptr(len(a.region.Bytes)) {
		return // It is in the Go heap.
	}
	freed := extent{int(offset), int(offset) + getExtentBytes[T](len(array))}
	first, _ := slices.BinarySearchFunc(a.free, freed.start, func(e extent, start int) int { return e.start - start })
	last := first
	if first > 0 && a.free[first-1].end == freed.start {
		first, freed.start = first-1, a.free[first-1].start
	}
	if last < len(a.free) && a.free[last].start == freed.end {
		last, freed.end = last+1, a.free[last].end
	}
	a.free = slices.Replace(a.free, first, last, freed)
}

func (a *arena) close() {
	if a.region != nil {
		a.region.Close()
	}
	*a = arena{}
}
