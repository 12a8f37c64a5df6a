package transport

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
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

func TestTimedPollingDoesNotSleepWhileASocketHasInput(t *testing.T) {
	const requestCount = 3
	deliveredCount, countsAtSleep := 0, make(chan int, 1)
	requests := newRecorder(func(event.Conn, *wire.Message) { deliveredCount++ })
	server, address := startLimitedServer(t, nil, newLargeLimits(), requests)
	conn := dialRaw(t, address)
	_, err := conn.Write(encodeFrame(t, newGetCall()))
	require.NoError(t, err)
	receiveValue(t, requests.messages)

	// The requests take two reads.
	frame := encodeFrame(t, &wire.Message{CallId: 1, Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Key: strings.Repeat("k", maxClientReadBytes/2)}}})
	server.Run(func() {
		deliveredCount = 0
		_, err = conn.Write(bytes.Repeat(frame, requestCount))
		server.SetPolling(TimedPolling{Interval: time.Hour, MaxInputGap: time.Hour, IsUseful: func() bool {
			if deliveredCount > 0 && len(countsAtSleep) == 0 {
				countsAtSleep <- deliveredCount
			}
			return false
		}})
		server.timedPoller.meanInputGap = 0
	})
	require.NoError(t, err)
	require.Equal(t, requestCount, receiveValue(t, countsAtSleep))
}
