package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

func TestBusyClientReplacesItsConnectionOnlyWhileTheAgeLimitIsEnforced(t *testing.T) {
	for name, test := range map[string]struct {
		isHTTP2       bool
		directBackend Backend
	}{"net/http": {}, "h1server": {directBackend: backendFunc(answerRequest)}, "h2server": {true, backendFunc(answerRequest)}} {
		t.Run(name, func(t *testing.T) {
			var isEnforced atomic.Bool
			var checkCount, dialCount atomic.Int32
			limit := AgeLimit{MeanAge: 10 * time.Millisecond, IsEnforced: func() bool {
				checkCount.Add(1)
				return isEnforced.Load()
			}}
			config := budget.Config{CapacityBytes: 64 << 20, MaxConnectionCount: 1000, StallTimeout: time.Hour}
			address, _ := startServerWithAgeLimit(t, config, limit, backendFunc(answerRequest), test.directBackend)
			transport := &http.Transport{Protocols: &http.Protocols{}, MaxConnsPerHost: 1, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				dialCount.Add(1)
				return (&net.Dialer{}).DialContext(ctx, network, address)
			}}
			defer transport.CloseIdleConnections()
			transport.Protocols.SetHTTP1(!test.isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(test.isHTTP2)
			callUntil := func(counter *atomic.Int32, count int32) {
				for deadline := time.Now().Add(time.Minute); counter.Load() < count; {
					require.True(t, time.Now().Before(deadline))
					response, err := (&http.Client{Transport: transport}).Post(
						"http://"+address+zephyrv1connect.MetadataServicePutProcedure, "application/json", strings.NewReader("{}"))
					require.NoError(t, err)
					_, err = io.Copy(io.Discard, response.Body)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					require.Equal(t, http.StatusOK, response.StatusCode)
				}
			}
			callUntil(&checkCount, 5)
			require.EqualValues(t, 1, dialCount.Load())
			isEnforced.Store(true)
			callUntil(&dialCount, 5)
		})
	}
}
