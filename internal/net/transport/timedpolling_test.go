package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimedPollingFollowsTheRateOfInput(t *testing.T) {
	config := TimedPolling{Interval: 200 * time.Microsecond, MaxInputGap: 600 * time.Microsecond}
	poller, disabled, now := newTimedPoller(config), newTimedPoller(TimedPolling{}), time.Second
	recordInputs := func(count int, gap time.Duration) {
		for range count {
			now += gap
			poller.recordInput(now)
			disabled.recordInput(now)
		}
	}
	recordInputs(10, 50*time.Microsecond)
	require.False(t, poller.isPolling(now), "after the messages of a single request")
	recordInputs(1000, time.Millisecond)
	require.False(t, poller.isPolling(now), "below the rate of MaxInputGap")
	recordInputs(1000, 300*time.Microsecond)
	require.True(t, poller.isPolling(now))
	require.False(t, disabled.isPolling(now))
	require.False(t, poller.isPolling(now+maxEmptyPollCount*config.Interval), "after the input has stopped")
}
