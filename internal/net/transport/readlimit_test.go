package transport

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestBacklogOfAStallStaysInTheSockets(t *testing.T) {
	const clientCount, callCount = 40, 100
	var (
		loop             *Loop
		firstIterationAt time.Duration
		firstCount       int
	)
	calls := make(chan struct{}, clientCount*callCount)
	loop, address := startLimitedServer(t, nil, newLargeLimits(), &countingHandler{onMessage: func(event.Conn) {
		if firstIterationAt == 0 || firstIterationAt == loop.Now() {
			firstIterationAt, firstCount = loop.Now(), firstCount+1
		}
		calls <- struct{}{}
	}})
	var conns []io.Writer
	frame := encodeFrame(t, newGetCall())
	for range clientCount {
		conn := dialRaw(t, address)
		_, err := conn.Write(frame)
		require.NoError(t, err)
		receiveValue(t, calls)
		conns = append(conns, conn)
	}
	loop.Run(func() {
		firstIterationAt, firstCount = 0, 0
		for _, conn := range conns {
			_, _ = conn.Write(bytes.Repeat(frame, callCount))
		}
	})
	for range clientCount * callCount {
		receiveValue(t, calls)
	}
	require.Less(t, firstCount, baseReadLimit+callCount)
}

func TestReadLimitRisesOnlyWhileABacklogLasts(t *testing.T) {
	var limit readLimit
	now := time.Second
	read := func(offeredCount int) (readCount int) {
		for limit.streamCount < offeredCount && !limit.isReached(limit.streamCount, now) {
			limit.streamCount++
		}
		readCount = limit.streamCount
		limit.finishRead(now)
		now += readLimitPeriod / 2
		return readCount
	}
	for _, factor := range []int{1, 1, 2, 2, 4} {
		require.Equal(t, factor*baseReadLimit, read(1<<20))
		require.True(t, limit.hasLeftInput)
	}
	require.Equal(t, baseReadLimit, read(baseReadLimit))
	require.False(t, limit.hasLeftInput)
	require.Equal(t, 8*baseReadLimit, read(1<<20), "an overload continues through a read that has emptied the sockets")

	read(baseReadLimit - 1)
	require.Equal(t, baseReadLimit, read(1<<20))
}
