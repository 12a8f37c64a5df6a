package bench

import (
	"sync"

	"github.com/prometheus/procfs"

	"github.com/zephyrline/zephyr/internal/base/cgroup"
	"github.com/zephyrline/zephyr/internal/base/goheap"
	"github.com/zephyrline/zephyr/internal/bench/workload"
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
	// headroomBytesPerOperation spaces collections about a minute apart. A mark phase takes tens of
	// milliseconds at high rates, and must stay well under 1% of the time to stay out of the p99.
	headroomBytesPerOperation = 8 << 10
	// The other interfaces decode each object, and so allocate at least this many times as much.
	blockingGarbageFactor = 4
	minHeadroomBytes      = 64 << 20
	// The headroom is at most the usable memory divided by headroomMemoryDivisor.
	headroomMemoryDivisor = 24
	// The heap, with the checker's table, is expected to stay within heapHeadroomFactor times the headroom.
	heapHeadroomFactor = 4

	// garbageBytesPerOperation exceeds what the native interface and the checker allocate for the main workload.
	garbageBytesPerOperation = 200
	// A trial's garbage takes at most the usable memory divided by trialMemoryDivisor. A local cluster takes half.
	trialMemoryDivisor = 4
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
		goheap.TouchHeap(headroomBytes)
	})
	return nil
}

// reserveTrialHeap provides resident memory for all garbage of a trial of load, as far as the machine has it. A collection
// stops the generator's loops for several milliseconds, which would count as latency of the servers.
func reserveTrialHeap(load *workload.Workload) error {
	usableBytes, err := cgroup.GetUsableMemory()
	if err != nil {
		return err
	}
	garbageBytes := int64(load.GetTotalRate() * float64(load.Warmup+load.Duration) * garbageBytesPerOperation)
	garbageBytes = min(garbageBytes+minHeadroomBytes, usableBytes/trialMemoryDivisor)
	goheap.PostponeCollection(uint64(2 * garbageBytes))
	goheap.TouchHeap(garbageBytes)
	goheap.PostponeCollection(uint64(garbageBytes))
	return nil
}
