package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// retryDelayHeader carries the retry delay in milliseconds. gRPC clients with a retry policy obey it.
const retryDelayHeader = "Grpc-Retry-Pushback-Ms"

// ReasonHeader carries the reason of failed_precondition: absent, exists or mismatch.
const ReasonHeader = "Zephyr-Reason"

var connectCodes = map[wire.Code]connect.Code{
	wire.Code_CODE_NOT_FOUND:           connect.CodeNotFound,
	wire.Code_CODE_FAILED_PRECONDITION: connect.CodeFailedPrecondition,
	wire.Code_CODE_INVALID_ARGUMENT:    connect.CodeInvalidArgument,
	wire.Code_CODE_RESOURCE_EXHAUSTED:  connect.CodeResourceExhausted,
	wire.Code_CODE_DEADLINE_EXCEEDED:   connect.CodeDeadlineExceeded,
	wire.Code_CODE_PERMISSION_DENIED:   connect.CodePermissionDenied,
}

// convertError maps any code that the API does not define to unavailable, which promises nothing.
func convertError(failure *wire.Error) *connect.Error {
	code := cmp.Or(connectCodes[failure.Code], connect.CodeUnavailable)
	delay := failure.RetryAfterMilliseconds
	if code == connect.CodeResourceExhausted {
		delay = cmp.Or(delay, retryAfterMilliseconds)
	}
	if delay == 0 {
		err := connect.NewError(code, errors.New(failure.Message))
		if reason := method.GetReasonName(failure.Reason); reason != "" {
			err.Meta().Set(ReasonHeader, reason)
		}
		return err
	}
	err := connect.NewError(code, fmt.Errorf("%s; retry after %d ms", failure.Message, delay))
	err.Meta().Set(retryDelayHeader, strconv.Itoa(int(delay)))
	err.Meta().Set("Retry-After", strconv.Itoa(int(delay+999)/1000)) // HTTP counts whole seconds
	return err
}

// convertContextError gives the errors of a context their codes, and returns all others as they are.
// A request's context is canceled when the client closes its sending direction. That client can still
// read the response, and the API does not define the code canceled.
func convertContextError(err error) error {
	switch {
	case errors.Is(err, context.Canceled):
		return connect.NewError(connect.CodeUnavailable, errors.New("the client closed the connection before the reply"))
	case errors.Is(err, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	default:
		return err
	}
}

// interceptContextErrors applies convertContextError. Connect also checks the context before it calls
// the service, so this must be an interceptor.
func interceptContextErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, convertContextError(err)
	}
}
