package client_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func TestPartialAcknowledgementNeverClaimsThatNothingChanged(t *testing.T) {
	var requestCount atomic.Int64
	c := dialCache(t, func(*wire.Message) *wire.Message {
		if requestCount.Add(1) > 1 {
			return rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "shed")
		}
		return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{}}}
	})
	entries := slices.Repeat([]client.GarbageEntry{{Bucket: "clips", Object: client.Object{Key: "a", Version: 1}}}, 2500)
	entries[2499].Object.Version = 0
	err := c.AckGarbage(t.Context(), client.AckGarbageRequest{Entries: entries})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "entries[2499]")
	require.Zero(t, requestCount.Load())

	require.ErrorIs(t, c.AckGarbage(t.Context(), client.AckGarbageRequest{Entries: entries[:2499]}), client.ErrUnavailable)
}
