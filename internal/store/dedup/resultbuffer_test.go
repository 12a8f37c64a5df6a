package dedup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestResultBufferIsBoundedAndExpires(t *testing.T) {
	var buffer ResultBuffer
	previous := make([]byte, 1000)
	maxBytes := 2 * getBufferedBytes(previous)
	newWrite := func(hash uint64) *wire.Write {
		return &wire.Write{RequestHashHigh: hash, RequestHashLow: hash, PayloadHashHigh: 1, PayloadHash: 1}
	}
	for _, hash := range []uint64{3, 1, 1} {
		buffer.Add(newWrite(hash), previous, maxBytes)
	}
	require.NotNil(t, buffer.FindResult(newWrite(3)))
	buffer.Expire(0)
	buffer.Add(newWrite(2), previous, maxBytes)
	require.Nil(t, buffer.FindResult(newWrite(3)))
	require.Nil(t, buffer.FindResult(&wire.Write{RequestHashHigh: 1, RequestHashLow: 1, PayloadHashHigh: 2, PayloadHash: 2}))

	buffer.Expire(MinRetention - time.Second)
	require.Equal(t, previous, buffer.FindResult(newWrite(1)).GetPrevious())
	buffer.Expire(MinRetention)
	require.Nil(t, buffer.FindResult(newWrite(1)))
	require.NotNil(t, buffer.FindResult(newWrite(2)))
	buffer.Expire(2 * MinRetention)
	require.Zero(t, buffer.GetMemoryBytes())
}
