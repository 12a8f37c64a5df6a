package transport

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
)

const (
	maxTickInterval = 2 * batching.MinClientDelay
	// minCallsPerTick is the rate from which ticks save wake-ups.
	minCallsPerTick = 2
	// latencySmoothing is the number of calls that the mean latency averages over.
	latencySmoothing = 64
)

// ticker paces a loop that serves the blocking calls of other goroutines. Each call would wake the loop
// twice, and the wake-ups would cost as much as the rest. So while calls are frequent, and slow enough
// that a tick adds little, the loop runs once per tick and nothing wakes it in between.
// journal/go-client.md has the measurements.
type ticker struct {
	callCount   int
	meanLatency time.Duration
}

// BeginCall records that another goroutine waits for the loop, or the loop for it, until EndCall gets the result.
func (l *Loop) BeginCall() (startedAt time.Duration) {
	l.ticker.callCount++
	return l.now
}

// EndCall records the end of a call.
func (l *Loop) EndCall(startedAt time.Duration) { l.ticker.recordEnd(l.now - startedAt) }

func (t *ticker) recordEnd(latency time.Duration) {
	t.callCount--
	// The cap lets the mean fall quickly after an outage.
	t.meanLatency += (min(latency, 8*batching.LatencyPerClientTick*maxTickInterval) - t.meanLatency) / latencySmoothing
}

// getInterval returns 0 if the loop should wake for each event.
func (t *ticker) getInterval() time.Duration {
	interval := min(t.meanLatency/batching.LatencyPerClientTick, maxTickInterval)
	// By Little's law, calls arrive at callCount per meanLatency.
	if interval < batching.MinClientDelay || time.Duration(t.callCount)*interval < minCallsPerTick*t.meanLatency {
		return 0
	}
	return interval
}
