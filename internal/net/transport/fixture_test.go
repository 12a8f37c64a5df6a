package transport

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	testTimeout = 20 * time.Second
	// silencePeriod is how long a test waits to conclude that nothing arrives.
	silencePeriod = 100 * time.Millisecond
)

func startLoop(t *testing.T, config LoopConfig) *Loop {
	config.Logger = slog.New(slog.DiscardHandler)
	loop, err := NewLoop(config)
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// startServer serves handler on a new loop, which advertises the listener's address.
func startServer(t *testing.T, config LoopConfig, handler event.Handler) (loop *Loop, address string) {
	listener, err := Listen("127.0.0.1:0", config.Credentials)
	require.NoError(t, err)
	t.Cleanup(listener.Close)
	config.Address = listener.Addr().String()
	loop = startLoop(t, config)
	listener.Serve([]*Loop{loop}, []event.Handler{handler})
	return loop, config.Address
}

func createCredentials(t *testing.T) (node, client *certs.Credentials) {
	directory := t.TempDir()
	require.NoError(t, certs.CreateAuthority(directory))
	issue := func(role string) *certs.Credentials {
		require.NoError(t, certs.Issue(directory, role))
		credentials, err := certs.Load(directory, role)
		require.NoError(t, err)
		return credentials
	}
	return issue(certs.RoleNode), issue(certs.RoleClient)
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, node, client *certs.Credentials)) {
	t.Run("plaintext", func(t *testing.T) { test(t, nil, nil) })
	t.Run("TLS", func(t *testing.T) {
		node, client := createCredentials(t)
		test(t, node, client)
	})
}

// recorder is a handler that passes its events to the test goroutine.
type recorder struct {
	messages    chan *wire.Message
	closeErrors chan error
	// respond, if set, runs on the loop for each message.
	respond func(conn event.Conn, message *wire.Message)
}

func newRecorder(respond func(event.Conn, *wire.Message)) *recorder {
	return &recorder{messages: make(chan *wire.Message, 1<<16), closeErrors: make(chan error, 1<<10), respond: respond}
}

func (r *recorder) HandleMessage(conn event.Conn, message *wire.Message) {
	if r.respond != nil {
		r.respond(conn, message)
	}
	r.messages <- message
}

func (r *recorder) HandleClose(_ event.Conn, err error) { r.closeErrors <- err }

func (r *recorder) requireSilence(t *testing.T) {
	t.Helper()
	time.Sleep(silencePeriod)
	require.Empty(t, r.messages)
	require.Empty(t, r.closeErrors)
}

func echoMessage(conn event.Conn, message *wire.Message) { conn.Send(message) }

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

// newMessage returns a message whose payload depends on callID.
func newMessage(callID uint64, payloadBytes int) *wire.Message {
	value := make([]byte, payloadBytes)
	for index := range value {
		value[index] = byte(uint64(index) + callID)
	}
	return &wire.Message{CallId: callID, Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: value}}}
}

func dialAndSend(loop *Loop, address string, handler event.Handler, messages ...*wire.Message) (conn event.Conn) {
	loop.Run(func() {
		conn = loop.Dial(address, event.AnyNode, handler)
		for _, message := range messages {
			conn.Send(message)
		}
	})
	return conn
}

func dialTCP(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

// dialRaw returns a plaintext connection after the preambles.
func dialRaw(t *testing.T, address string) net.Conn {
	conn := dialTCP(t, address)
	_, err := offerPreamble(conn, preamble{})
	require.NoError(t, err)
	return conn
}

func encodeFrame(t testing.TB, message *wire.Message) []byte {
	frame, err := appendFrame(nil, message, &bufferPool{})
	require.NoError(t, err)
	return frame
}

func readMessage(t *testing.T, reader io.Reader) *wire.Message {
	var decoder frameDecoder
	for buffer := make([]byte, 1); ; {
		_, err := io.ReadFull(reader, buffer)
		require.NoError(t, err)
		message, _, err := decoder.decode(buffer, &bufferPool{}, &rpc.Decoder{})
		require.NoError(t, err)
		if message != nil {
			return message
		}
	}
}
