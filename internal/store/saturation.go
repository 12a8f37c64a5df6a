package store

import (
	"cmp"
	"time"

	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

// baseLatencyPeriod is how long the lowest latency counts at least. It outlasts the relief of a flood.
const baseLatencyPeriod = time.Minute

// saturationMeter measures, for each interval of the loadMonitor, whether writes are at the store's capacity.
//
// It takes their latency beyond the lowest recent one, which leaves out distance and the disk's own speed. The
// admission queue alone would not do: it is empty if the wait is for a CPU, a follower or a witness.
type saturationMeter struct {
	// meanWait is that of the writes which the store has led in the last interval.
	meanWait time.Duration
	// writesPerSecond is the rate at which all replicas together have applied writes in that interval.
	writesPerSecond float64

	appliedCount, ledCount int
	latencySum             time.Duration
	// minLatency is from the period that began at periodStartedAt, and previousMinLatency from the one before. 0 is none.
	minLatency, previousMinLatency, periodStartedAt time.Duration
}

// recordLatency takes the time from the arrival of writeCount writes to their reply.
func (m *saturationMeter) recordLatency(latency time.Duration, writeCount int) {
	m.ledCount += writeCount
	m.latencySum += latency * time.Duration(writeCount)
	m.minLatency = min(cmp.Or(m.minLatency, latency), latency)
}

func (m *saturationMeter) finishInterval(elapsed, now time.Duration) {
	baseLatency := min(m.minLatency, cmp.Or(m.previousMinLatency, m.minLatency))
	m.meanWait = max(0, m.latencySum/time.Duration(max(1, m.ledCount))-baseLatency)
	m.writesPerSecond = float64(m.appliedCount) / max(elapsed, tickInterval).Seconds()
	m.appliedCount, m.ledCount, m.latencySum = 0, 0, 0
	if now-m.periodStartedAt >= baseLatencyPeriod {
		m.minLatency, m.previousMinLatency, m.periodStartedAt = 0, m.minLatency, now
	}
}

// getSaturatedWriteRate returns splitpolicy.Environment.SaturatedWriteRate.
func (m *saturationMeter) getSaturatedWriteRate() float64 {
	if m.meanWait < splitpolicy.MinSaturatedWait {
		return 0
	}
	return m.writesPerSecond
}
