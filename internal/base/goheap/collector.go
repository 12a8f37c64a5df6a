package goheap

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// A cycle starts once the garbage has a random share of the space up to the heap's goal, in this interval. Replicas
	// allocate alike, and their simultaneous cycles leave a far longer backlog than separate ones. The runtime starts
	// its own cycle at 95% of the way to the memory limit, or earlier if the process allocates very quickly.
	minTriggerShare, maxTriggerShare = 0.84, 0.93
	// The heap is measured about twice in the time that it takes to reach the trigger.
	minCheckInterval, maxCheckInterval = 20 * time.Millisecond, time.Second
	// sweepDelay is enough to sweep the heap after a cycle.
	sweepDelay = 500 * time.Millisecond
)

// Load is a process's work that collections delay.
type Load interface {
	// IsLoaded reports whether there is much of it.
	IsLoaded() bool
	// RunCollection calls collect, on as many CPUs as it can provide.
	RunCollection(collect func())
}

// RunCollector starts the collections of a process while it is loaded, until ctx ends. They are then as rare as
// KeepHeadroom and the memory limit allow, without the one that the runtime forces every two minutes. It does nothing
// unless KeepHeadroom is in effect. journal/gc-pacing.md has the measurements.
func RunCollector(ctx context.Context, load Load) {
	defer setDelegation(false)
	var previous heapState
	triggerShare := drawTriggerShare()
	for interval := maxCheckInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		headroomBytes := setDelegation(load.IsLoaded())
		if headroomBytes == 0 {
			interval = maxCheckInterval
			continue
		}
		current := readHeapState(headroomBytes)
		if current.cycleCount != previous.cycleCount { // objectBytes includes the garbage that has yet to be swept.
			previous, interval = current, sweepDelay
			continue
		}
		if current.getBytesToTrigger(triggerShare) <= 0 {
			load.RunCollection(runtime.GC)
			triggerShare = drawTriggerShare()
		}
		// At the rate of the last interval, the trigger is reached after intervalCount more.
		intervalCount := current.getBytesToTrigger(triggerShare) / (current.allocatedBytes - previous.allocatedBytes + 1)
		previous, interval = current, time.Duration(min(max(float64(interval)*intervalCount/2, float64(minCheckInterval)), float64(maxCheckInterval)))
	}
}

func drawTriggerShare() float64 {
	return minTriggerShare + (maxTriggerShare-minTriggerShare)*rand.Float64()
}

// setDelegation turns GOGC off or on again. It returns the headroom if the caller now starts the cycles, and otherwise 0.
func setDelegation(isDelegated bool) (headroomBytes uint64) {
	pacing.Lock()
	defer pacing.Unlock()
	switch {
	case pacing.headroomBytes == 0 || isDelegated == pacing.isDelegated: // Each change of GOGC stops the world.
	case isDelegated:
		debug.SetGCPercent(-1)
	default:
		debug.SetGCPercent(computeGCPercent(readMetric("/gc/heap/live:bytes"), pacing.headroomBytes))
	}
	if pacing.isDelegated = isDelegated && pacing.headroomBytes != 0; pacing.isDelegated {
		return pacing.headroomBytes
	}
	return 0
}

type heapState struct {
	liveBytes, objectBytes, goalBytes, allocatedBytes float64
	cycleCount                                        uint64
}

// readHeapState requires that GOGC is off, so that the runtime's goal is that of the memory limit.
func readHeapState(headroomBytes uint64) heapState {
	liveBytes := readMetric("/gc/heap/live:bytes")
	goalBytes := min(readMetric("/gc/heap/goal:bytes"), liveBytes+max(headroomBytes, liveBytes*MinGCPercent/100))
	return heapState{
		liveBytes: float64(liveBytes), objectBytes: float64(readMetric("/memory/classes/heap/objects:bytes")),
		goalBytes: float64(goalBytes), allocatedBytes: float64(readMetric("/gc/heap/allocs:bytes")),
		cycleCount: readMetric("/gc/cycles/total:gc-cycles"),
	}
}

func (s heapState) getBytesToTrigger(triggerShare float64) float64 {
	return s.liveBytes + (s.goalBytes-s.liveBytes)*triggerShare - s.objectBytes
}
