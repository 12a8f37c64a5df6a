package httpapi

import (
	"sync/atomic"
	"time"
)

// longRunQueueCount is the number of calls that need a CPU from which only a burst of replies can have made them so many.
const longRunQueueCount = 2 * maxActiveCount

// runQueueMeter measures how long the calls that the backend has answered together keep the CPUs. The backend's loop and the
// calls in the gate's queue wait for that long too, but no grant shows it. journal/http-gate.md has the measurements.
type runQueueMeter struct {
	// longSince is when the run queue has reached longRunQueueCount, or 0 if calls have been able to start since.
	longSince atomic.Int64
	// periodCount counts the periods that have ended, and lastDuration is the length of the last. Both need the gate's mutex.
	periodCount  uint32
	lastDuration time.Duration
}

// recordLongQueue may be called on any goroutine.
func (m *runQueueMeter) recordLongQueue(now time.Duration) { m.longSince.CompareAndSwap(0, int64(now)) }

func (m *runQueueMeter) isLong() bool { return m.longSince.Load() != 0 }

// recordShortQueue requires isLong.
func (m *runQueueMeter) recordShortQueue(now time.Duration) {
	m.periodCount, m.lastDuration = m.periodCount+1, now-time.Duration(m.longSince.Swap(0))
}

// getWait returns the length of the current or the last period, if a call that has started at periodCount has met it. The wait of
// the call's own reply would be 0 for the first of each burst, so that no queue would count as standing.
func (m *runQueueMeter) getWait(periodCount uint32, now time.Duration) (wait time.Duration) {
	if longSince := time.Duration(m.longSince.Load()); longSince != 0 {
		wait = now - longSince
	}
	if m.periodCount != periodCount {
		wait = max(wait, m.lastDuration)
	}
	return wait
}
