package lsm

import (
	"cmp"
	"math"
	"math/bits"
	"runtime"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

const (
	defaultMemoryBytes   = 256 << 20
	defaultMemTableBytes = 64 << 20
	// maxMemTableCount is the number of full memtables at which commits stall.
	maxMemTableCount = 3
	// maxBufferBytes covers the read-ahead and the output of a flush, a merge and a few copies.
	maxBufferBytes = 16 << 20
	// Each further step of a merge takes stepBufferBytes, and needs memoryBytesPerStep and two CPUs.
	stepBufferBytes, memoryBytesPerStep = 12 << 20, 256 << 20
	maxAuxiliaryStepCount               = 7
	// debtBytesPerMemoryByte gives a tenth of the memory to filters, which have about 1.3% of their files' size.
	debtBytesPerMemoryByte = 8
	// maxDelayPerByte is in nanoseconds, and still lets a megabyte per second pass.
	maxDelayPerByte = 1000
)

// limits is the sizes and bounds that follow from the options.
type limits struct {
	zones storage.Zones
	// sharedBytes is the memory for the memtables and the cache together.
	sharedBytes   int64
	memTableBytes int64
	minFileBytes  int64
	// minRunCount is the result of getRunCount for a small delta.
	minRunCount int
	// maxStepCount is the number of steps of merges that may run at once.
	maxStepCount int
	// Under load, the debt may reach a share of the base between these two.
	minDebtShare, maxDebtShare float64
	manifestSlackBytes         int64
	// watchCount is the size of the storage.PrefixWatches, which take up to 0.2% of the memory.
	watchCount int
}

func computeLimits(options storage.Options) limits {
	memoryBytes := cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	l := limits{
		zones:         options.Zones,
		sharedBytes:   memoryBytes - min(memoryBytes/16, maxBufferBytes),
		memTableBytes: min(cmp.Or(options.MemTableBytes, defaultMemTableBytes), memoryBytes/6),
		maxStepCount:  1, minRunCount: 6, minDebtShare: 1.0 / 8, maxDebtShare: 1.0 / 3, manifestSlackBytes: 1 << 20,
		watchCount: int(min(memoryBytes>>15+1, 1<<17)),
	}
	if options.IsDeterministic || options.IsReadOnly {
		// A short simulation reaches every kind of merge.
		l.memTableBytes, l.minRunCount, l.manifestSlackBytes = min(l.memTableBytes, 64<<10), 3, 4<<10
	} else {
		cpuCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU()) // A store raises GOMAXPROCS above its CPUs.
		auxiliaryCount := min(memoryBytes/memoryBytesPerStep, int64(cpuCount-1)/2, maxAuxiliaryStepCount)
		l.maxStepCount, l.sharedBytes = 1+int(auxiliaryCount), l.sharedBytes-auxiliaryCount*stepBufferBytes
	}
	l.minFileBytes = min(max(l.memTableBytes/4, 4*pageBytes), 8<<20)
	return l
}

// getCacheBytes returns what remains for the cache. The second memtable is counted from the start.
func (l limits) getCacheBytes(memTableBytes, lentBytes int64) int64 {
	return max(l.sharedBytes-lentBytes-max(memTableBytes, 2*int64(memtable.GetMemoryBytes(int(l.memTableBytes)))), l.sharedBytes/16)
}

// getDebtShare returns the share of a base of baseBytes that the debt may reach under load. More debt
// means less rewriting, but larger filters.
func (l limits) getDebtShare(baseBytes int64) float64 {
	return min(max(float64(debtBytesPerMemoryByte*l.sharedBytes)/float64(baseBytes+1), l.minDebtShare), l.maxDebtShare)
}

// getRunCount returns the number of delta runs above which some are merged with each other. A delta of
// thousands of flushes would be rewritten too often with the few runs that suit a small one.
func (l limits) getRunCount(deltaBytes int64) int {
	return min(max(bits.Len64(uint64(deltaBytes/l.memTableBytes)), l.minRunCount), l.minRunCount*5/3)
}

// getCommitDelay slows down a flood that the merges cannot follow, so that reads need not search ever
// more runs. The delay doubles with every two runs, so it finds the speed of the merges on any
// machine. A stall at a fixed number of runs would last for a whole merge.
func (l limits) getCommitDelay(runCount, byteCount int) time.Duration {
	excessRunCount := runCount - 2*l.minRunCount
	if excessRunCount <= 0 {
		return 0
	}
	return time.Duration(min(math.Exp2(float64(excessRunCount)/2), maxDelayPerByte) * float64(byteCount))
}
