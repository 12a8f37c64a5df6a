package h1server

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	poolSize, serviceTime, callTimeout = 10, 50 * time.Millisecond, time.Second
	poolCapacity                       = poolSize * int(time.Second/serviceTime)
)

// pipeListener has connections in memory, which a synctest bubble needs.
type pipeListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.accepted; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// steadyHandler answers any number of calls after serviceTime, so it never has a reason to refuse one.
type steadyHandler struct{}

func (steadyHandler) TryServe(_ context.Context, request *unary.Request, writer unary.ResponseWriter) bool {
	_, _ = io.Copy(io.Discard, request.Body)
	time.Sleep(serviceTime)
	writer.WriteResponse(&unary.Response{Status: http.StatusOK})
	return true
}

// floodPool offers four times poolCapacity to a pool of connections, and returns the successes of the third second.
// The caller fails a call at once while maxPendingCount are pending.
func floodPool(t *testing.T, maxPendingCount int32) (successCount int) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := pipeListener{accepted: make(chan net.Conn)}, New(&http.Server{}, steadyHandler{})
		go func() { _ = server.Serve(listener) }()
		client := &http.Client{Timeout: callTimeout, Transport: &http.Transport{
			MaxConnsPerHost: poolSize, MaxIdleConnsPerHost: poolSize,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				dialed, accepted := net.Pipe()
				listener.accepted <- accepted
				return dialed, nil
			},
		}}
		var calls sync.WaitGroup
		var pendingCount, totalCount atomic.Int32
		for range 3 {
			countBefore := totalCount.Load()
			for range 4 * poolCapacity {
				if time.Sleep(time.Second / time.Duration(4*poolCapacity)); pendingCount.Load() < maxPendingCount {
					pendingCount.Add(1)
					calls.Go(func() {
						defer pendingCount.Add(-1)
						if response, err := client.Post("http://cache/", "application/json", strings.NewReader("{}")); err == nil {
							totalCount.Add(1)
							_ = response.Body.Close()
						}
					})
				}
			}
			successCount = int(totalCount.Load() - countBefore)
		}
		calls.Wait()
		time.Sleep(callTimeout)
		client.CloseIdleConnections()
		close(listener.accepted)
		require.NoError(t, server.Close())
	})
	return successCount
}

// The pool's queue is first in, first out. Once it is as long as the timeout, each call that leaves it is about to expire.
func TestKnownBugUnboundedWaitForAConnectionLeavesNoGoodput(t *testing.T) {
	require.Less(t, floodPool(t, 1<<30), poolCapacity/10)
}

func TestCallerThatBoundsItsPendingCallsKeepsItsGoodput(t *testing.T) {
	require.Greater(t, floodPool(t, 4*poolSize), poolCapacity*9/10)
}
