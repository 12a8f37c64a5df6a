package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// lateContext has a deadline, but is not done at it, like a context whose timer waits for a CPU.
type lateContext struct {
	context.Context //nolint:containedctx // It is a context.
	deadline        time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

// See journal/bugs/client-starts-expired-calls.md.
func TestCallThatExpiresBeforeTheLoopReadsItIsNotSent(t *testing.T) {
	const timeout = 100 * time.Millisecond
	var arrivalCount atomic.Int32
	c := dialCache(t, func(*wire.Message) *wire.Message {
		arrivalCount.Add(1)
		return rpc.NewError(wire.Code_CODE_NOT_FOUND, "no such key")
	})
	release := make(chan struct{})
	c.BlockLoops(release)
	ctx := lateContext{t.Context(), time.Now().Add(timeout)}
	time.AfterFunc(2*timeout, func() { close(release) })
	_, err := c.Get(ctx, client.GetRequest{Bucket: "clips", Key: "a"})
	require.ErrorIs(t, err, client.ErrDeadlineExceeded)
	require.Zero(t, arrivalCount.Load())
}
