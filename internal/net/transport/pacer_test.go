package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatePacer runs p for a second of continuous arrivals. Each iteration takes fixedCost, plus
// requestShare of the time since the previous one. It returns the final interval.
func simulatePacer(p *pacer, fixedCost time.Duration, requestShare float64) time.Duration {
	for now, end := p.lastStart, p.lastStart+time.Second; now < end; {
		start := max(now, p.getNextReadAt())
		now = start + fixedCost + time.Duration(requestShare*float64(start-p.lastReadAt))
		p.recordIteration(start, now, true)
	}
	return p.interval
}

func TestPacingIntervalKeepsTheTargetUtilization(t *testing.T) {
	const fixedCost, maxInterval = 100 * time.Microsecond, 2 * time.Millisecond
	p := &pacer{maxNearInterval: maxInterval}
	require.InEpsilon(t, 10*fixedCost, simulatePacer(p, fixedCost, targetUtilization-0.1), 0.1)
	require.Equal(t, maxInterval, simulatePacer(p, fixedCost, 0.9))
	require.Zero(t, simulatePacer(&pacer{}, fixedCost, 0.9))

	start := p.lastStart + time.Second
	p.recordIteration(start, start+fixedCost, true)
	require.Zero(t, p.interval, "an idle loop is not paced")
}

func TestLongestPacingIntervalFollowsTheRoundTrip(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		0: time.Millisecond, distantRoundTrip: 2 * time.Millisecond, time.Second: 3 * time.Millisecond,
	} {
		p := &pacer{maxNearInterval: time.Millisecond}
		for range 20 * roundTripSmoothing {
			p.recordWrite(roundTrip)
		}
		require.InEpsilon(t, expected, simulatePacer(p, 100*time.Microsecond, 0.9), 0.01)
	}
}
