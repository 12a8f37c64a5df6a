// Package goheap tunes the Go heap of a process that serves or sends many small requests.
package goheap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// MinGCPercent is low because a large heap is mostly tables without pointers, which are cheap to
	// mark and would otherwise count twice against the process's memory.
	MinGCPercent = 25
	// baseHeapBytes is the runtime's smallest heap goal, which it scales by GOGC/100.
	baseHeapBytes = 4 << 20
)

// KeepHeadroom allows at least headroomBytes of garbage between two collections, unless GOGC is set.
// A process calls it at most once.
//
// The live heap can be small while requests allocate quickly, and GOGC=100 would then collect several
// times per second. The runtime has no setting for a minimum, so GOGC is set after each cycle. See
// journal/gc-pacing.md.
func KeepHeadroom(headroomBytes uint64) {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(headroomBytes)
	}
}

// pacing orders the changes of the collector's settings.
var pacing struct {
	sync.Mutex
	// headroomBytes is 0 unless KeepHeadroom is in effect.
	headroomBytes uint64
	// isDelegated is set while a collector starts the cycles, and GOGC is off.
	isDelegated bool
	// PostponeCollection has replaced GOGC and memoryLimit until the runtime has completed resumeCycle, unless that is 0.
	resumeCycle uint64
	memoryLimit int64
}

// PostponeCollection collects now, and next after about garbageBytes of allocations. That also suspends the
// collection that the runtime forces every two minutes. It does nothing unless KeepHeadroom is in effect, and
// the process must not change its memory limit meanwhile.
func PostponeCollection(garbageBytes uint64) {
	pacing.Lock()
	defer pacing.Unlock()
	if pacing.headroomBytes == 0 {
		return
	}
	debug.SetGCPercent(-1)
	runtime.GC()
	if pacing.resumeCycle == 0 {
		pacing.memoryLimit = debug.SetMemoryLimit(-1)
	}
	pacing.resumeCycle = readMetric("/gc/cycles/total:gc-cycles") + 1
	usedBytes := readMetric("/memory/classes/total:bytes") -
		readMetric("/memory/classes/heap/free:bytes") - readMetric("/memory/classes/heap/released:bytes")
	debug.SetMemoryLimit(min(pacing.memoryLimit, int64(usedBytes+garbageBytes)))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func adjustGCPercent(headroomBytes uint64) {
	pacing.Lock()
	defer pacing.Unlock()
	pacing.headroomBytes = headroomBytes
	if !pacing.isDelegated && readMetric("/gc/cycles/total:gc-cycles") >= pacing.resumeCycle {
		debug.SetGCPercent(computeGCPercent(readMetric("/gc/heap/live:bytes"), headroomBytes))
		if pacing.resumeCycle != 0 {
			pacing.resumeCycle = 0
			debug.SetMemoryLimit(pacing.memoryLimit)
		}
	}
	// The next cycle finds this object unreachable. It holds a pointer, so that the allocator
	// does not combine it with a live one.
	runtime.AddCleanup(new(*byte), adjustGCPercent, headroomBytes)
}

func computeGCPercent(liveBytes, headroomBytes uint64) int {
	return int(max(MinGCPercent, 100*headroomBytes/max(liveBytes, baseHeapBytes)))
}
