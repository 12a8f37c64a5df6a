package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLatencyBeyondTheLowestShowsSaturation(t *testing.T) {
	var meter saturationMeter
	var now time.Duration
	runFor := func(duration, latency time.Duration) float64 {
		for end := now + duration; now < end; now += time.Second {
			meter.recordLatency(latency, 100)
			meter.appliedCount += 300
			meter.finishInterval(time.Second, now)
		}
		return meter.getSaturatedWriteRate()
	}
	require.Zero(t, runFor(time.Second, 80*time.Millisecond), "the replicas are far apart")
	require.EqualValues(t, 300, runFor(baseLatencyPeriod, 130*time.Millisecond))
	require.Zero(t, runFor(time.Second, 85*time.Millisecond))
	require.Zero(t, runFor(3*baseLatencyPeriod, 130*time.Millisecond), "the distance has grown")
}
