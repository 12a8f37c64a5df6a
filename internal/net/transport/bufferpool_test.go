package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferPoolKeepsTheNewest(t *testing.T) {
	var pool bufferPool
	pool.put(make([]byte, maxRetainedBytes+1))
	require.Empty(t, pool.buffers)
	for index := range 2 * maxPooledCount {
		pool.put(make([]byte, minPooledBytes+index))
	}
	require.Nil(t, pool.take(minPooledBytes-1))
	require.Nil(t, pool.take(minPooledBytes+2*maxPooledCount))
	for index := 2*maxPooledCount - 1; index >= maxPooledCount; index-- {
		require.Equal(t, minPooledBytes+index, cap(pool.take(minPooledBytes)))
	}
	require.Nil(t, pool.take(minPooledBytes))
}

func TestBufferPoolReturnsTheSmallestFitIfNoneIsClose(t *testing.T) {
	var pool bufferPool
	for _, factor := range []int{4, 2, 1, 3} {
		pool.put(make([]byte, factor*minPooledBytes))
	}
	require.Equal(t, minPooledBytes, cap(pool.take(minPooledBytes)))
	require.Equal(t, 2*minPooledBytes, cap(pool.take(minPooledBytes)))

	grown := pool.grow([]byte("kept"), minPooledBytes)
	require.Equal(t, "kept", string(grown))
	require.Equal(t, 3*minPooledBytes, cap(grown))
}

// A store keeps log entries that alias their message, and counts only the entries' bytes.
func TestRequestDoesNotRetainPooledBuffer(t *testing.T) {
	requests := newRecorder(nil)
	server, address := startServer(t, LoopConfig{}, requests)
	server.Run(func() { server.RecycleBuffer(make([]byte, maxRetainedBytes)) })
	dialAndSend(startLoop(t, LoopConfig{}), address, newRecorder(nil), newMessage(1, minPooledBytes))
	receiveValue(t, requests.messages)
	var pooled []byte
	server.Run(func() { pooled = server.conns.pool.take(maxRetainedBytes) })
	require.NotNil(t, pooled)
}

func TestBufferPoolDropsTheOldestBeyondMaxBytes(t *testing.T) {
	pool := bufferPool{maxBytes: 10 * minPooledBytes}
	for _, factor := range []int{8, 1, 2, 11, 3} {
		pool.put(make([]byte, factor*minPooledBytes))
	}
	require.Nil(t, pool.take(4*minPooledBytes))
	for factor := 1; factor <= 3; factor++ {
		require.Equal(t, factor*minPooledBytes, cap(pool.take(minPooledBytes)))
	}
	require.Zero(t, pool.byteCount)

	for _, factor := range []int{3, 3, 3, 8} {
		pool.put(make([]byte, factor*minPooledBytes))
	}
	require.NotNil(t, pool.take(8*minPooledBytes), "small buffers keep no large one out")
}
