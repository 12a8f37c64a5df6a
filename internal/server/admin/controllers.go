package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// directoryTimeout is how long the cache's own controller may take before the root is asked.
const directoryTimeout = 2 * time.Second

var errOtherCell = errors.New("the key is moving between cells")

// controllers makes blocking calls through a link.
type controllers struct {
	loop event.Loop
	link *member.Link
}

// call returns the response to control, or a *connect.Error.
func (c controllers) call(ctx context.Context, control *wire.Control, timeout time.Duration) (*wire.ControlResponse, error) {
	if deadline, ok := ctx.Deadline(); ok {
		// The controller's error names a cause, so it should arrive before the deadline.
		timeout = min(timeout, time.Until(deadline)*9/10)
	}
	replies := make(chan *wire.Message, 1)
	c.loop.Post(func() { c.link.Call(control, timeout, func(reply *wire.Message) { replies <- reply }) })
	select {
	case <-ctx.Done():
		return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	case reply := <-replies:
		if failure := reply.GetError(); failure != nil {
			return nil, convertError(failure)
		}
		return reply.GetControlResponse(), nil
	}
}

// listCells reads the directory from the cache's own controller, or else from the root.
func (c controllers) listCells(ctx context.Context, key []byte) (*wire.ListCellsResponse, error) {
	query := &wire.Control_ListCells{ListCells: &wire.ListCells{Key: key}}
	response, err := c.call(ctx, &wire.Control{Cell: c.link.GetCell(), Body: query}, directoryTimeout)
	if err != nil {
		var rootErr error
		if response, rootErr = c.call(ctx, &wire.Control{Body: query}, directoryTimeout); rootErr != nil {
			return nil, err
		}
	}
	return response.GetListCells(), nil
}

func convertError(failure *wire.Error) error {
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
	default:
	}
	return connect.NewError(code, errors.New(failure.Message))
}
