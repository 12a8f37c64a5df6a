package httpapi

import (
	"cmp"
	"context"
	"sync"

	"connectrpc.com/connect"
)

// waitingCallBytes is what a call that waits for a slot takes beyond requestBytes, mostly for its deeper stack.
const waitingCallBytes = 64 << 10

// acquireSlot sends to semaphore. It fails if ctx ends first, or if the call cannot reserve the memory to wait.
func acquireSlot(ctx context.Context, semaphore chan<- struct{}) error {
	select {
	case semaphore <- struct{}{}:
		return nil
	default:
	}
	if err := getReservation(ctx).reserve(waitingCallBytes); err != nil {
		return err
	}
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WithConcurrencyLimits runs at most defaultLimit calls of each procedure at once, or as many as limits has
// for it, and makes the others wait. It is for calls that cause far more work than their request is charged
// for. A running call ignores its caller's departure, because that would not end the work.
func WithConcurrencyLimits(defaultLimit int, limits map[string]int) connect.HandlerOption {
	var semaphores sync.Map
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			procedure := request.Spec().Procedure
			stored, _ := semaphores.LoadOrStore(procedure, make(chan struct{}, cmp.Or(limits[procedure], defaultLimit)))
			semaphore := stored.(chan struct{})
			if err := acquireSlot(ctx, semaphore); err != nil {
				return nil, err
			}
			defer func() { <-semaphore }()
			detached := context.WithoutCancel(ctx)
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
				var cancel context.CancelFunc
				detached, cancel = context.WithDeadline(detached, deadline)
				defer cancel()
			}
			return next(detached, request)
		}
	}))
}
