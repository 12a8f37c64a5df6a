package adminclient

import (
	"context"
	"errors"
	"syscall"
	"time"

	"connectrpc.com/connect"
)

const retryDelay = 50 * time.Millisecond

// CallWithRetries repeats call while it is shed or fails in a retryable way, for up to timeout. It then
// returns the last error that the timeout has not caused.
func CallWithRetries(ctx context.Context, timeout time.Duration, call func(ctx context.Context) error) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := call(ctx)
		if !IsRetryable(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return lastErr
		case <-time.After(retryDelay):
		}
	}
}

// IsRetryable reports whether a call that returned err may succeed if it is repeated. Connect reports a
// broken connection as canceled.
func IsRetryable(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeDeadlineExceeded ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
