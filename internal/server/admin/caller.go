package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const maxConcurrentCalls = 32

var errOtherCell = errors.New("the key is moving between cells")

// caller makes blocking calls through a cache's loop. Its errors are of type *connect.Error.
type caller struct {
	loop        event.Loop
	link        *member.Link
	controllers *member.Caller
}

// newCaller returns a caller that looks for a cell's controller at getSeeds(cell) first.
func newCaller(loop event.Loop, link *member.Link, getSeeds func(cell uint32) []string) caller {
	return caller{loop: loop, link: link, controllers: member.NewCaller(loop, func(cell uint32) []string {
		return slices.Concat(getSeeds(cell), link.GetStoreAddresses())
	})}
}

// callController returns the response to control.
func (c caller) callController(ctx context.Context, control *wire.Control, timeout time.Duration) (*wire.ControlResponse, error) {
	reply, err := c.awaitReply(ctx, timeout, func(timeout time.Duration, done func(*wire.Message)) {
		c.controllers.Call(control, timeout, done)
	})
	return reply.GetControlResponse(), err
}

// callNode sends request on a new connection, so that no earlier failure decides the outcome.
func (c caller) callNode(ctx context.Context, address string, request *wire.Message, timeout time.Duration) (*wire.Message, error) {
	return c.awaitReply(ctx, timeout, func(timeout time.Duration, done func(*wire.Message)) {
		if c.link.GetStoreAddresses() == nil {
			done(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the cache has not found its cluster yet"))
			return
		}
		peer := rpc.NewPeer(c.loop, address)
		peer.Call(request, timeout, func(reply *wire.Message) {
			peer.Close()
			done(reply)
		})
	})
}

func (c caller) callStore(ctx context.Context, address string, request *wire.StoreRequest, timeout time.Duration) (*wire.Message, error) {
	return c.callNode(ctx, address, &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, timeout)
}

func (c caller) awaitReply(
	ctx context.Context, timeout time.Duration, start func(timeout time.Duration, done func(*wire.Message)),
) (*wire.Message, error) {
	// The peer's error names a cause, so it should arrive before the deadline.
	timeout = limitTimeout(ctx, timeout, 0.9)
	replies := make(chan *wire.Message, 1)
	c.loop.Post(func() { start(timeout, func(reply *wire.Message) { replies <- reply.CloneVT() }) })
	select {
	case <-ctx.Done():
		return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	case reply := <-replies:
		if failure := reply.GetError(); failure != nil {
			return nil, ConvertError(failure)
		}
		return reply, nil
	}
}

// limitTimeout returns timeout, or the given fraction of the time that ctx has left if that is less.
func limitTimeout(ctx context.Context, timeout time.Duration, fraction float64) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(timeout, time.Duration(fraction*float64(time.Until(deadline))))
	}
	return timeout
}

// ConvertError returns the *connect.Error for the failure of a native call.
func ConvertError(failure *wire.Error) error {
	code := connect.CodeUnavailable
	switch failure.Code {
	case wire.Code_CODE_RANGE_MISMATCH:
		return connect.NewError(code, fmt.Errorf("%w: %s", errOtherCell, failure.Message))
	case wire.Code_CODE_NOT_FOUND:
		code = connect.CodeNotFound
	case wire.Code_CODE_FAILED_PRECONDITION:
		code = connect.CodeFailedPrecondition
	case wire.Code_CODE_INVALID_ARGUMENT:
		code = connect.CodeInvalidArgument
	case wire.Code_CODE_REPOSITORY_FAILED:
		code = connect.CodeAborted
	default:
	}
	return connect.NewError(code, errors.New(failure.Message))
}

// getMessage returns the text of err without its code.
func getMessage(err error) string {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		return failure.Message()
	}
	return err.Error()
}

// mapConcurrently returns the result of query for each of inputs, in their order.
func mapConcurrently[Input, Result any](inputs []Input, query func(Input) Result) []Result {
	results := make([]Result, len(inputs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, input := range inputs {
		group.Go(func() error {
			results[index] = query(input)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return results
}
