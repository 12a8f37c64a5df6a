package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestCanceledCallKeepsItsConcurrencySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, callCount = 2, 5
		var startedCount atomic.Int64
		canFinish := make(chan struct{})
		handler := connect.NewUnaryHandler("/Service/Call",
			func(ctx context.Context, _ *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
				startedCount.Add(1)
				select {
				case <-ctx.Done():
				case <-canFinish:
				}
				return connect.NewResponse(&zephyrv1.GetStatusResponse{}), nil
			}, WithConcurrencyLimits(limit, nil))
		startCalls := func(ctx context.Context) {
			for range callCount {
				request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/Service/Call", bytes.NewReader(nil))
				request.Header.Set("Content-Type", "application/proto")
				go handler.ServeHTTP(httptest.NewRecorder(), request)
			}
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		startCalls(ctx)
		cancel()
		startCalls(t.Context())
		require.EqualValues(t, limit, startedCount.Load())
		close(canFinish)
		synctest.Wait()
		require.EqualValues(t, limit+callCount, startedCount.Load())
	})
}
