package goheap

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// 1/heapLeadDivisor of the advised size is kept resident beyond the used part, which is measured once per
	// heapPollInterval.
	heapLeadDivisor  = 64
	heapPollInterval = 100 * time.Millisecond
)

// UseHugePages asks for huge pages for the next sizeBytes of the Go heap. Connections and
// pooled requests are spread over the heap, and with small pages most accesses to them also miss the
// TLB and the caches of the page tables.
//
// The runtime has no setting for this. But it never unmaps its heap, and always allocates at the
// lowest free address, so the advice for one large object applies to the objects that replace it. If
// that changes, or if the kernel has no huge pages, the only effect is on speed. See
// journal/cache-memory-access.md.
func UseHugePages(sizeBytes int) {
	start, end := reserveHugePages(sizeBytes)
	debug.FreeOSMemory()
	if start < end {
		go populateHeap(start, end)
	}
}

// reserveHugePages returns aligned addresses within an object that it never touches.
func reserveHugePages(sizeBytes int) (start, end uintptr) {
	object := make([]byte, sizeBytes)
	_ = unix.Madvise(object, unix.MADV_HUGEPAGE)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(object)))
	return (address + hugePageBytes - 1) &^ (hugePageBytes - 1), (address + uintptr(sizeBytes)) &^ (hugePageBytes - 1)
}

// populateHeap faults pages in ahead of the heap's growth, for the life of the process. The first
// touch of a huge page takes milliseconds in a virtual machine, which an event loop must not pay.
func populateHeap(start, end uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	leadBytes := max(2*hugePageBytes, (end-start)/heapLeadDivisor&^(hugePageBytes-1))
	for populatedEnd := start; ; time.Sleep(heapPollInterval) {
		metrics.Read(samples)
		usedEnd := start
		for _, sample := range samples {
			usedEnd += uintptr(sample.Value.Uint64())
		}
		// The heap shrinks when the runtime returns pages to the system.
		leadEnd := min(usedEnd+leadBytes, end) &^ (hugePageBytes - 1)
		if populatedEnd > leadEnd {
			populatedEnd = max(start, leadEnd-leadBytes)
		}
		for ; populatedEnd < leadEnd; populatedEnd += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, populatedEnd, hugePageBytes, unix.MADV_POPULATE_WRITE) // or the first touch does it
		}
	}
}
