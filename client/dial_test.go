package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// startBusyEndpoint returns an endpoint that closes closedCount connections, passes the next requests to
// handlers, and redirects the later ones to a cache.
func startBusyEndpoint(t *testing.T, closedCount int, handlers ...http.HandlerFunc) string {
	cache := startFakeCache(nil, nil)
	t.Cleanup(cache.close)
	var requestCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if index := int(requestCount.Add(1)) - 1; index < len(handlers) {
			handlers[index](writer, request)
		} else {
			http.Redirect(writer, request, "http://"+cache.endpoint, http.StatusTemporaryRedirect)
		}
	}))
	server.Listener = &closingListener{server.Listener, closedCount}
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func refuseAfter(delay time.Duration, status int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		writer.WriteHeader(status)
	}
}

// closeConnection resets the connection if lingerSeconds is 0.
func closeConnection(lingerSeconds int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_ = conn.(*net.TCPConn).SetLinger(lingerSeconds)
			_ = conn.Close()
		}
	}
}

// closingListener closes its first remainingCount connections unread, which races with their requests.
type closingListener struct {
	net.Listener
	remainingCount int
}

func (l *closingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if l.remainingCount--; err != nil || l.remainingCount < 0 {
			return conn, err
		}
		_ = conn.Close()
	}
}

func TestDialWaitsForBusyEndpointUntilItsDeadline(t *testing.T) {
	otherCluster := startFakeCache(nil, nil)
	t.Cleanup(otherCluster.close)
	otherCluster.setClusterID(0xb2)
	for name, endpoints := range map[string][]string{
		"slow":                        {startBusyEndpoint(t, 0, refuseAfter(rpc.DefaultTimeout+time.Second/10, http.StatusServiceUnavailable))},
		"refusal":                     {startBusyEndpoint(t, 0, refuseAfter(0, http.StatusTooManyRequests))},
		"close":                       {startBusyEndpoint(t, 0, closeConnection(-1))},
		"close before the request":    {startBusyEndpoint(t, 5)},
		"reset":                       {startBusyEndpoint(t, 0, closeConnection(0))},
		"slower than another cluster": {otherCluster.endpoint, startBusyEndpoint(t, 0, refuseAfter(time.Second, http.StatusServiceUnavailable))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c, err := client.Dial(ctx, client.Config{Endpoints: endpoints, ClusterID: "00000000000000a1"})
			require.NoError(t, err)
			require.NoError(t, c.Close())
		})
	}
}
