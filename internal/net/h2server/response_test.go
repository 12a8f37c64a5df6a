package h2server

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// The handler itself writes a connection's only response to the socket.
func TestIdleTimeoutEndsAConnectionThatDoesNotReadItsOnlyResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverSocket, clientSocket := net.Pipe()
		defer clientSocket.Close()
		server := newConn(t.Context(), &http.Server{IdleTimeout: time.Minute}, serverSocket, nil, echoHandler{})
		go server.serve("")

		client := &rawClient{http2.NewFramer(clientSocket, clientSocket), t, clientSocket}
		require.NoError(t, client.WriteSettings())
		require.Zero(t, client.countDataBytes())
		synctest.Wait()
		client.sendFields(1, true, ":method", "POST", ":scheme", "http", ":path", "/unary", ":authority", "localhost")

		time.Sleep(2 * time.Minute)
		require.Error(t, client.WritePing(false, [8]byte{}), "the connection is still open")
	})
}
