package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
)

// A fixed limit below the live heap would make the runtime collect without pause. So the limit leaves
// 1/minGarbageDivisor of the live heap for garbage. That heap is the lowest of liveSampleCount cycles,
// because a cycle also counts as live whatever was allocated while it ran.
const (
	minGarbageDivisor = 8
	liveSampleCount   = 32
)

// The runtime's limit is soft, so 1/overshootDivisor of the memory is left for bursts of allocation.
const overshootDivisor = 6

// memoryLimiter sets the runtime's memory limit after each garbage collection.
type memoryLimiter struct {
	// limitBytes is the runtime's current limit.
	maxBytes, limitBytes int64
	// borrowedBytes is memory that a storage engine has left to the heap.
	borrowedBytes atomic.Int64
	liveBytes     [liveSampleCount]int64
	cycleCount    int
}

// start makes the runtime collect earlier and return free pages as its memory nears
// maxBytes, unless GOMEMLIMIT is set. Garbage thereby uses what the budgets leave unused.
func (l *memoryLimiter) start(maxBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		l.maxBytes = maxBytes - maxBytes/overshootDivisor
		l.adjustLimit()
	}
}

func (l *memoryLimiter) adjustLimit() {
	readBytes := func(name string) int64 {
		samples := []metrics.Sample{{Name: name + ":bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64())
	}
	overheadBytes := readBytes("/memory/classes/total") -
		readBytes("/memory/classes/heap/objects") - readBytes("/memory/classes/heap/free") - readBytes("/memory/classes/heap/released")
	if limit := l.recordCycle(readBytes("/gc/heap/live"), overheadBytes); limit != l.limitBytes { // The call stops the world.
		l.limitBytes = limit
		debug.SetMemoryLimit(limit)
	}
	runtime.AddCleanup(new(*byte), (*memoryLimiter).adjustLimit, l) // after the next cycle, as in adjustGCPercent
}

// recordCycle returns the limit. overheadBytes is the runtime's memory outside heap objects.
func (l *memoryLimiter) recordCycle(liveBytes, overheadBytes int64) int64 {
	l.liveBytes[l.cycleCount%liveSampleCount] = liveBytes
	l.cycleCount++
	lowestBytes := slices.Min(l.liveBytes[:])
	return max(l.maxBytes+l.borrowedBytes.Load(), overheadBytes+lowestBytes+lowestBytes/minGarbageDivisor)
}
