package httpapi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

// startLimitedServer returns the address of a plaintext server, and its budget for clients.
func startLimitedServer(t *testing.T, config budget.Config) (string, *budget.Budget) {
	mux := http.NewServeMux()
	Register(mux, backendFunc(answerRequest))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server, clients := &http.Server{Handler: mux}, budget.New(config)
	limited := LimitServer(server, listener, budget.NewForHandshakes(1<<20, 10), clients)
	go func() { _ = server.Serve(limited) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.Eventually(t, func() bool { return clients.GetUsage().UsedBytes == 0 }, time.Minute, time.Millisecond)
	})
	return listener.Addr().String(), clients
}

// postJSON sends body on a new connection, which stays open.
func postJSON(t *testing.T, address, procedure, body string) (status int, content string) {
	response, err := (&http.Client{Transport: &http.Transport{}}).Post("http://"+address+procedure, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(received)
}

func TestRequestBeyondTheBudgetIsRefused(t *testing.T) {
	address, _ := startLimitedServer(t, budget.Config{CapacityBytes: 512 << 10, MaxConnectionCount: 10, StallTimeout: time.Hour})
	for procedure, body := range map[string]string{
		zephyrv1connect.MetadataServiceListProcedure: "{}",
		zephyrv1connect.MetadataServicePutProcedure:  "{" + strings.Repeat(" ", 64<<10) + "}",
	} {
		status, content := postJSON(t, address, procedure, body)
		require.Equal(t, http.StatusTooManyRequests, status, content)
		require.Contains(t, content, "share of the node's memory")
	}
	status, content := postJSON(t, address, zephyrv1connect.MetadataServiceListProcedure, `{"max_keys":1}`)
	require.Equal(t, http.StatusOK, status, content)
}

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	address, _ := startLimitedServer(t, budget.Config{CapacityBytes: 8 << 20, MaxConnectionCount: 1, StallTimeout: time.Hour})
	status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
	require.Equal(t, http.StatusOK, status)
	status, content := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Contains(t, content, "limit with 1 active connections")
}

func TestConnectionWithIncompleteBodyIsDisplaced(t *testing.T) {
	address, clients := startLimitedServer(t, budget.Config{CapacityBytes: 8 << 20, MaxConnectionCount: 1})
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "POST "+zephyrv1connect.MetadataServiceGetProcedure+
		" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return clients.GetUsage().UsedBytes > connectionBytes+freeInputBytes }, time.Minute, time.Millisecond)

	require.Eventually(t, func() bool {
		status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
		return status == http.StatusOK
	}, time.Minute, time.Millisecond)
	require.Equal(t, 1, clients.GetUsage().EvictionCount)
}

func TestBodyIsReservedAsItIsRead(t *testing.T) {
	lease := budget.New(budget.Config{CapacityBytes: 512 << 10}).NewPeerLease()
	source := io.NopCloser(strings.NewReader(strings.Repeat(" ", maxRequestBytes)))
	received, err := io.ReadAll(&limitedBody{source, &connection{}, &reservation{lease: lease}})
	require.ErrorContains(t, err, "share of the node's memory")
	require.Less(t, len(received), maxRequestBytes/4)
}
