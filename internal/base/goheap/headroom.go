// Package goheap tunes the Go heap of a process that serves or sends many small requests.
package goheap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

func adjustGCPercent(headroomBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), headroomBytes))
	// The next cycle finds this object unreachable. It holds a pointer, so that the allocator
	// does not combine it with a live one.
	runtime.AddCleanup(new(*byte), adjustGCPercent, headroomBytes)
}

func computeGCPercent(liveBytes, headroomBytes uint64) int {
	return int(max(MinGCPercent, 100*headroomBytes/max(liveBytes, baseHeapBytes)))
}
