package adminclient

import (
	"context"
	"errors"
	"syscall"
	"time"

	"connectrpc.com/connect"
)

const (
	retryDelay = 50 * time.Millisecond
	// lateAttemptDivisor makes an attempt late if it starts in the last tenth of the timeout. A server shortens its own
	// timeouts to the deadline, so a late attempt can fail at an earlier step than the one that blocks the call.
	lateAttemptDivisor = 10
)

// CallWithRetries repeats call while it is shed or fails in a retryable way, for up to timeout. It then
// returns the last error that the timeout has not caused.
func CallWithRetries(ctx context.Context, timeout time.Duration, call func(ctx context.Context) error) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	lateWindow := time.Until(deadline) / lateAttemptDivisor
	for {
		isLate := time.Until(deadline) < lateWindow
		err := call(ctx)
		if !IsRetryable(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return err
		}
		if lastErr == nil || !isLate && ctx.Err() == nil {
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
