package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// Call sends request on a new connection and waits for the reply, for rpc.DefaultTimeout if ctx
// has no deadline. A reply whose body is a wire.Error is returned like any other: the error result
// means that no reply arrived. Call must not be called on the loop.
func Call(ctx context.Context, loop *Loop, address string, request *wire.Message) (*wire.Message, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(rpc.DefaultTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	request = request.CloneVT()
	request.CallId = 1
	request.TimeoutMilliseconds = uint32(min(max(1, time.Until(deadline).Milliseconds()), math.MaxUint32))

	results := make(callHandler, 1)
	var conn event.Conn
	loop.Post(func() {
		conn = loop.Dial(address, event.AnyNode, results)
		conn.Send(request)
	})
	defer loop.Post(func() { conn.Close() })

	var result callResult
	select {
	case result = <-results:
	case <-ctx.Done():
		result.err = ctx.Err()
	case <-loop.ctx.Done():
		result.err = ErrLoopClosed
	}
	if result.err != nil {
		return nil, fmt.Errorf("call %s: %w", address, result.err)
	}
	return result.reply, nil
}

type callResult struct {
	reply *wire.Message
	err   error
}

// callHandler receives at most one result, because it closes the connection with the first.
type callHandler chan callResult

func (h callHandler) HandleMessage(conn event.Conn, message *wire.Message) {
	switch {
	case message.CallId != 0:
		h <- callResult{reply: message}
	case message.GetError() != nil:
		h <- callResult{err: errors.New(message.GetError().Message)}
	default:
		return
	}
	conn.Close()
}

func (h callHandler) HandleClose(_ event.Conn, err error) { h <- callResult{err: err} }
