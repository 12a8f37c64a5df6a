package goheap

import (
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// TouchHeap faults in the next byteCount bytes of the heap, as garbage on huge pages. In a virtual machine that is
// slower than a load generator allocates, which would start its run with a backlog.
func TouchHeap(byteCount int64) {
	const chunkBytes = 32 << 20
	var group sync.WaitGroup
	chunkCount, threadCount := byteCount/chunkBytes, int64(runtime.GOMAXPROCS(0))
	for threadIndex := range threadCount {
		group.Go(func() {
			for chunkIndex := threadIndex; chunkIndex < chunkCount; chunkIndex += threadCount {
				garbage := make([]byte, chunkBytes)
				_ = unix.Madvise(garbage, unix.MADV_HUGEPAGE) // or the pages are small
				for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
					garbage[offset] = 1
				}
				runtime.KeepAlive(garbage)
			}
		})
	}
	group.Wait()
}
