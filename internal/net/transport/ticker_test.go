package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopTicksOnlyForFrequentSlowCalls(t *testing.T) {
	for _, test := range []struct {
		callCount         int
		latency, expected time.Duration
	}{
		{1, 10 * time.Millisecond, 0},
		{30, 10 * time.Millisecond, 0},
		{200, time.Millisecond, 0},
		{30, 2400 * time.Microsecond, 300 * time.Microsecond},
		{200, 10 * time.Millisecond, maxTickInterval},
	} {
		state := ticker{callCount: test.callCount}
		for range 20 * latencySmoothing {
			state.callCount++
			state.recordEnd(test.latency)
		}
		require.InDelta(t, test.expected, state.getInterval(), float64(time.Microsecond), "%+v", test)
	}
}

func TestTickingLoopRunsPostedCallbacksAndCloses(t *testing.T) {
	loop, err := NewLoop(LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	loop.Run(func() { loop.ticker.callCount, loop.ticker.meanLatency = 1000, 10*time.Millisecond })
	var first, second time.Duration
	loop.Run(func() {
		first = loop.Now()
		loop.Post(func() { second = loop.Now() })
	})
	loop.Run(func() {})
	require.GreaterOrEqual(t, second-first, maxTickInterval)
}
