package pebbleengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateWork returns the bytes per second of work that sleeps as p tells it and is otherwise
// limited to 1 GB/s.
func simulateWork(p *pacer, committedBytesPerSecond float64) float64 {
	const duration, stepBytes = 20 * time.Second, 32 << 10
	workBytes := 0
	for elapsed := time.Duration(0); elapsed < duration; workBytes += stepBytes {
		p.committedBytes.Store(int64(committedBytesPerSecond * elapsed.Seconds()))
		if delay := p.reserveTime(time.Unix(1_800_000_000, 0).Add(elapsed), stepBytes); delay >= minSleep {
			elapsed += delay
		}
		if elapsed += stepBytes * time.Nanosecond; elapsed < time.Second {
			workBytes = 0
		}
	}
	return float64(workBytes) / (duration - time.Second).Seconds()
}

func TestPacerFollowsCommitRateAndBacklog(t *testing.T) {
	const commitRate, unlimitedRate = 20e6, 1e9
	require.InEpsilon(t, workPerCommittedByte*commitRate, simulateWork(&pacer{}, commitRate), 0.02)
	require.InEpsilon(t, minWorkBytesPerSecond, simulateWork(&pacer{}, 1e6), 0.02)
	require.InEpsilon(t, unlimitedRate, simulateWork(&pacer{}, 0), 0.02)

	backlogged := &pacer{}
	backlogged.sublevelCount.Store(normalSublevelCount + 2)
	require.InEpsilon(t, 2*workPerCommittedByte*commitRate, simulateWork(backlogged, commitRate), 0.02)

	awaited := &pacer{}
	awaited.suspend()
	require.InEpsilon(t, unlimitedRate, simulateWork(awaited, commitRate), 0.02)
}
