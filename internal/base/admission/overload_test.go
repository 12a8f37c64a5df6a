package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadMeter(t *testing.T) {
	var meter OverloadMeter
	var now time.Duration
	runIterations := func(count int, length time.Duration) uint32 {
		for range count {
			now += length
			meter.RecordLateness(length, now)
		}
		return meter.GetPercent()
	}
	require.Zero(t, runIterations(10_000, toleratedLateness/2))
	require.Zero(t, runIterations(1, 100*time.Millisecond), "a short pause")
	runIterations(1, time.Minute)
	require.Zero(t, runIterations(300, time.Millisecond), "soon after a long pause")
	require.InDelta(t, 20, runIterations(1000, 45*time.Millisecond), 1, "slightly late for long")
	require.EqualValues(t, maxOverloadPercent, runIterations(100, 200*time.Millisecond))
	require.InDelta(t, 3, runIterations(8000, time.Millisecond), 1, "after one time constant")

	meter.RecordLateness(0, now+time.Minute)
	require.Zero(t, meter.GetPercent(), "after an idle period")
}
