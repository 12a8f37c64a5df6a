package adminclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

type failingTransport struct{ cause error }

func (f failingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, &net.OpError{Op: "read", Err: f.cause}
}

func TestBrokenConnectionIsRetriedAndCancellationIsNot(t *testing.T) {
	for cause, isRetried := range map[error]bool{syscall.ECONNRESET: true, syscall.EPIPE: true, context.Canceled: false} {
		admin := zephyrv1connect.NewAdminServiceClient(&http.Client{Transport: failingTransport{cause}}, "http://cache")
		callCount := 0
		err := CallWithRetries(t.Context(), time.Minute, func(ctx context.Context) (err error) {
			if callCount++; callCount == 1 {
				_, err = admin.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
			}
			return err
		})
		require.Equal(t, isRetried, err == nil, "cause %v, result %v", cause, err)
	}
}

func TestLateAttemptDoesNotHideTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepTimeout = 4 * time.Second
		err := CallWithRetries(t.Context(), time.Minute, func(ctx context.Context) error {
			if deadline, _ := ctx.Deadline(); time.Until(deadline) <= stepTimeout {
				return connect.NewError(connect.CodeUnavailable, errors.New("the first step had no time"))
			}
			time.Sleep(stepTimeout)
			return connect.NewError(connect.CodeUnavailable, errors.New("the second step is blocked"))
		})
		require.ErrorContains(t, err, "the second step is blocked")
	})
}
