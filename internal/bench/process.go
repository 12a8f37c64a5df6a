package bench

import (
	"os"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
	"github.com/zephyrline/zephyr/internal/base/goheap"
)

// readMachineCPUSeconds returns the time for which this machine's CPUs had work, and the part of it that
// the host of a virtual machine took. Both are 0 without /proc.
func readMachineCPUSeconds() (busy, steal float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := files.Stat()
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal, cpu.Steal
}

const (
	// headroomBytesPerOperation spaces collections about 40 seconds apart. A mark phase takes tens of
	// milliseconds at high rates, and must stay well under 1% of the time to stay out of the p99.
	headroomBytesPerOperation = 8 << 10
	// The other interfaces decode each object, and so allocate at least this many times as much.
	blockingGarbageFactor = 4
	minHeadroomBytes      = 64 << 20
	// The headroom is at most the usable memory divided by headroomMemoryDivisor.
	headroomMemoryDivisor = 24
	// The heap, with the checker's table, is expected to stay within heapHeadroomFactor times the headroom.
	heapHeadroomFactor = 4
)

var heapTuning sync.Once

// TuneHeap makes collections rare and gives the heap huge pages. Only the first call of a process has an effect.
func TuneHeap(operationsPerSecond float64, isNative bool) error {
	if !isNative {
		operationsPerSecond *= blockingGarbageFactor
	}
	usableBytes, err := cgroup.GetUsableMemory()
	if err != nil {
		return err
	}
	headroomBytes := min(max(int64(operationsPerSecond*headroomBytesPerOperation), minHeadroomBytes), usableBytes/headroomMemoryDivisor)
	heapTuning.Do(func() {
		goheap.UseHugePages(int(heapHeadroomFactor * headroomBytes))
		goheap.KeepHeadroom(uint64(headroomBytes))
		touchHeap(headroomBytes)
	})
	return nil
}

// touchHeap faults in the next byteCount bytes of the heap. In a virtual machine that is slower than a
// generator allocates, which would start its run with a backlog.
func touchHeap(byteCount int64) {
	const chunkBytes = 4 << 20
	var group sync.WaitGroup
	threadCount := int64(runtime.GOMAXPROCS(0))
	for range threadCount {
		group.Go(func() {
			for range byteCount / chunkBytes / threadCount {
				garbage := make([]byte, chunkBytes)
				for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
					garbage[offset] = 1
				}
				runtime.KeepAlive(garbage)
			}
		})
	}
	group.Wait()
}
