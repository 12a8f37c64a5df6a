package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The garbage allowed between two collections is this fraction of the node's memory.
	headroomDivisor  = 8
	maxHeadroomBytes = 1 << 30
	// minGCPercent is low because a large heap is mostly tables without pointers, which are cheap to
	// mark and would otherwise count twice against the node's memory.
	minGCPercent = 25
	// baseHeapBytes is the runtime's smallest heap goal, which it scales by GOGC/100.
	baseHeapBytes = 4 << 20
)

// paceGarbageCollection keeps a minimum of headroom above the live heap, unless GOGC is set.
//
// The large tables are off the Go heap, so the live heap can be small while requests allocate
// quickly, and GOGC=100 would then collect several times per second. The runtime has no setting
// for a minimum, so GOGC is set after each cycle. See journal/gc-pacing.md.
func paceGarbageCollection(memoryBytes int64) {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(getHeadroomBytes(memoryBytes))
	}
}

func getHeadroomBytes(memoryBytes int64) uint64 {
	return uint64(min(memoryBytes/headroomDivisor, maxHeadroomBytes))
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
	return int(max(minGCPercent, 100*headroomBytes/max(liveBytes, baseHeapBytes)))
}
