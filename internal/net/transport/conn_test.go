package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func TestMessagesArriveInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		_, address := startServer(t, LoopConfig{Credentials: node}, newRecorder(echoMessage))
		var expected []*wire.Message
		for index, size := range []int{0, 1, maxRecordBytes, MaxMessageBytes - 20, 100, 3 << 20, 5} {
			expected = append(expected, newMessage(uint64(index), size))
		}
		replies := newRecorder(nil)
		dialAndSend(startLoop(t, LoopConfig{Credentials: client}), address, replies, expected...)
		for index, message := range expected {
			require.True(t, message.EqualVT(receiveValue(t, replies.messages)), "message %d", index)
		}
	})
}

func TestIterationUsesOneWritePerConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		requests, metrics := newRecorder(nil), NewMetrics(nil)
		_, address := startServer(t, LoopConfig{Credentials: node}, requests)
		loop := startLoop(t, LoopConfig{Credentials: client, Metrics: metrics})
		dialAndSend(loop, address, newRecorder(nil), slices.Repeat([]*wire.Message{newMessage(1, 10)}, 100)...)
		for range 100 {
			receiveValue(t, requests.messages)
		}
		loop.Run(func() {}) // Ends the iteration that records the metrics.
		require.EqualValues(t, 100, testutil.ToFloat64(metrics.sentMessages))
		require.EqualValues(t, 1, testutil.ToFloat64(metrics.writes))
	})
}

func TestHeldMessageLeavesWithTheNextOrAtItsDeadline(t *testing.T) {
	server := newRecorder(nil)
	_, address := startServer(t, LoopConfig{}, server)
	loop := startLoop(t, LoopConfig{})
	conn := dialAndSend(loop, address, newRecorder(nil), newMessage(1, 0))
	require.EqualValues(t, 1, receiveValue(t, server.messages).CallId)

	loop.Run(func() { conn.SendWithin(newMessage(2, 0), time.Hour) })
	server.requireSilence(t)
	loop.Run(func() { conn.Send(newMessage(3, 0)) })
	loop.Run(func() {})
	loop.Run(func() {
		conn.SendWithin(newMessage(4, 0), time.Hour)
		conn.SendWithin(newMessage(5, 0), time.Millisecond)
	})
	for callID := 2; callID <= 5; callID++ {
		require.EqualValues(t, callID, receiveValue(t, server.messages).CallId)
	}
}

func TestPacingDelaysOnlyInboundConnections(t *testing.T) {
	requests, replies := newRecorder(nil), newRecorder(nil)
	paced, pacedAddress := startServer(t, LoopConfig{}, requests)
	other, otherAddress := startServer(t, LoopConfig{}, newRecorder(echoMessage))
	paced.Run(func() { paced.intake.RecordRead(paced.Now()+time.Hour, 1) })

	dialAndSend(other, pacedAddress, newRecorder(nil), newMessage(1, 0))
	dialAndSend(paced, otherAddress, replies, newMessage(2, 0))
	require.EqualValues(t, 2, receiveValue(t, replies.messages).CallId)
	requests.requireSilence(t)
	paced.Run(func() { paced.intake = batching.Intake{} })
	require.EqualValues(t, 1, receiveValue(t, requests.messages).CallId)
}

func TestOnlyConnectionsThatShareAReadStartThePacing(t *testing.T) {
	requests := newRecorder(nil)
	paced, address := startServer(t, LoopConfig{Intake: batching.CacheIntake}, requests)
	client := startLoop(t, LoopConfig{})
	conns := make([]event.Conn, 2)
	for index := range conns {
		conns[index] = dialAndSend(client, address, newRecorder(nil), newMessage(1, 0))
		receiveValue(t, requests.messages)
	}
	sendTogether := func(senders ...event.Conn) (interval time.Duration) {
		paced.Run(func() { // The loop reads nothing until all requests are in its sockets.
			client.Run(func() {
				for _, conn := range senders {
					conn.Send(newMessage(2, 0))
				}
			})
			client.Run(func() {})
		})
		for range senders {
			receiveValue(t, requests.messages)
		}
		paced.Run(func() { interval = paced.GetPacingInterval() })
		return interval
	}
	require.Zero(t, sendTogether(conns[0], conns[0]))
	require.Positive(t, sendTogether(conns...))
}

func TestRoleComesFromCertificate(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		_, address := startServer(t, LoopConfig{Credentials: node}, newRecorder(func(conn event.Conn, request *wire.Message) {
			conn.Send(&wire.Message{CallId: request.CallId, HopCount: uint32(conn.Role())})
		}))
		reply, err := Call(context.Background(), startLoop(t, LoopConfig{Credentials: client}), address, newMessage(0, 0))
		require.NoError(t, err)
		expected := event.RoleClient
		if client == nil {
			expected = event.RoleAny
		}
		require.EqualValues(t, expected, reply.HopCount)
	})
}

// fragmentingConn writes in small pieces, so that the peer reads partial TLS records.
type fragmentingConn struct {
	net.Conn
	isEnabled bool
}

func (c *fragmentingConn) Write(data []byte) (int, error) {
	if !c.isEnabled {
		return c.Conn.Write(data)
	}
	for piece := range slices.Chunk(data, 3) {
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
		time.Sleep(time.Millisecond)
	}
	return len(data), nil
}

func TestTLSHandlesPipelinedAndPartialRecords(t *testing.T) {
	node, client := createCredentials(t)
	requests := newRecorder(echoMessage)
	_, address := startServer(t, LoopConfig{Credentials: node}, requests)
	config := client.ClientConfig()
	config.ServerName = "localhost"
	tcp := &fragmentingConn{Conn: dialTCP(t, address)}
	conn := tls.Client(tcp, config)

	_, err := conn.Write(append([]byte("ZPHR\x00\x04\x00"+string(make([]byte, identityBytes))), encodeFrame(t, newMessage(1, 10))...))
	require.NoError(t, err)
	_, err = readPreamble(conn)
	require.NoError(t, err)
	require.EqualValues(t, 1, readMessage(t, conn).CallId)

	tcp.isEnabled = true
	_, err = conn.Write(encodeFrame(t, newMessage(2, 10)))
	require.NoError(t, err)
	require.EqualValues(t, 2, readMessage(t, conn).CallId)

	_, err = tcp.Conn.Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...))
	require.NoError(t, err)
	require.ErrorContains(t, receiveValue(t, requests.closeErrors), "bad record MAC")
}

func TestInvalidFrameClosesOnlyItsConnection(t *testing.T) {
	requests := newRecorder(echoMessage)
	_, address := startServer(t, LoopConfig{}, requests)
	healthy := dialRaw(t, address)
	for expected, frame := range map[string][]byte{
		"frame of 16777217 bytes exceeds the limit of 16777216": {1, 0, 0, 1},
		"malformed frame of 2 bytes":                            {0, 0, 0, 2, 0x22, 0x7f},
	} {
		conn := dialRaw(t, address)
		_, err := conn.Write(frame)
		require.NoError(t, err)
		failure := readMessage(t, conn).GetError()
		require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, failure.GetCode())
		require.Contains(t, failure.Message, expected)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.ErrorContains(t, receiveValue(t, requests.closeErrors), expected)
	}
	_, err := healthy.Write(encodeFrame(t, newMessage(7, 1)))
	require.NoError(t, err)
	require.EqualValues(t, 7, readMessage(t, healthy).CallId)
}

func TestHandshakeFailuresNameTheCause(t *testing.T) {
	node, client := createCredentials(t)
	_, foreignClient := createCredentials(t)
	_, tlsAddress := startServer(t, LoopConfig{Credentials: node}, newRecorder(nil))
	_, plaintextAddress := startServer(t, LoopConfig{}, newRecorder(nil))
	for _, test := range []struct {
		credentials       *certs.Credentials
		address, expected string
	}{
		{nil, tlsAddress, "may require TLS"},
		{client, plaintextAddress, "does not look like a TLS handshake"},
		{foreignClient, tlsAddress, "unknown authority"},
		{nil, "127.0.0.1", "missing port"},
		{nil, "127.0.0.1:0", "refused"},
	} {
		_, err := Call(context.Background(), startLoop(t, LoopConfig{Credentials: test.credentials}), test.address, newMessage(0, 0))
		require.ErrorContains(t, err, test.expected)
	}
	_, err := Listen(plaintextAddress, nil)
	require.ErrorContains(t, err, "address already in use")
}

func TestIncompatiblePreambleIsRefused(t *testing.T) {
	metrics := NewMetrics(nil)
	_, address := startServer(t, LoopConfig{Metrics: metrics}, newRecorder(nil))
	for _, header := range []string{"ZPHR\x00\x01\x00", "ZPHR\x00" + string(rune(clusterversion.Latest+1)) + "\x00", "GET / H"} {
		conn := dialTCP(t, address)
		_, err := io.WriteString(conn, header)
		require.NoError(t, err)
		peer, err := readPreamble(conn)
		require.NoError(t, err)
		require.Equal(t, clusterversion.Latest, peer.binaryVersion)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	require.Eventually(t, func() bool { return testutil.ToFloat64(metrics.handshakeFailures) == 3 }, testTimeout, time.Millisecond)
}

func TestCloseFlushesAndSilencesHandler(t *testing.T) {
	requests := newRecorder(func(conn event.Conn, message *wire.Message) {
		conn.Send(message)
		conn.Close()
	})
	_, address := startServer(t, LoopConfig{}, requests)
	replies := newRecorder(nil)
	dialAndSend(startLoop(t, LoopConfig{}), address, replies, newMessage(1, 1), newMessage(2, 1))
	require.EqualValues(t, 1, receiveValue(t, replies.messages).CallId)
	require.ErrorIs(t, receiveValue(t, replies.closeErrors), io.EOF)
	receiveValue(t, requests.messages)
	requests.requireSilence(t)
}

func TestSendEnforcesLimits(t *testing.T) {
	_, address := startServer(t, LoopConfig{}, newRecorder(nil))
	loop, events := startLoop(t, LoopConfig{}), newRecorder(nil)
	oversized := newMessage(1, MaxMessageBytes)
	dialAndSend(loop, address, events, oversized)
	require.ErrorContains(t, receiveValue(t, events.closeErrors), "exceeds the limit of 16777216 bytes")
	dialAndSend(loop, address, events, slices.Repeat([]*wire.Message{newMessage(1, 1<<20)}, 65)...)
	require.ErrorContains(t, receiveValue(t, events.closeErrors), "unsent bytes exceed the limit")

	loop.Run(func() {
		conn := loop.Dial(address, event.AnyNode, events)
		conn.Send(oversized)
		conn.Close() // Suppresses the pending HandleClose.
	})
	events.requireSilence(t)
}

func TestBackedUpInboundConnectionIsNotRead(t *testing.T) {
	largeReply := newMessage(1, 12<<20)
	requests := newRecorder(func(conn event.Conn, _ *wire.Message) { conn.Send(largeReply) })
	_, address := startServer(t, LoopConfig{}, requests)
	conn := dialRaw(t, address)
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(256<<10))
	_, err := conn.Write(encodeFrame(t, newMessage(1, 1)))
	require.NoError(t, err)
	receiveValue(t, requests.messages)
	_, err = conn.Write(encodeFrame(t, newMessage(2, 1)))
	require.NoError(t, err)
	requests.requireSilence(t)

	_, err = io.CopyN(io.Discard, conn, int64(2*len(encodeFrame(t, largeReply))))
	require.NoError(t, err)
	require.EqualValues(t, 2, receiveValue(t, requests.messages).CallId)
}

func TestFloodDoesNotStarveOtherConnections(t *testing.T) {
	_, address := startServer(t, LoopConfig{}, callEchoHandler{})
	flooder, stopped := dialRaw(t, address), make(chan struct{})
	emptyFrames := make([]byte, 1<<20)
	_, err := flooder.Write(emptyFrames)
	require.NoError(t, err)
	go func() {
		defer close(stopped)
		for err := error(nil); err == nil; {
			_, err = flooder.Write(emptyFrames)
		}
	}()
	loop := startLoop(t, LoopConfig{})
	for range 3 {
		_, err := Call(context.Background(), loop, address, &wire.Message{})
		require.NoError(t, err)
	}
	require.NoError(t, flooder.Close())
	<-stopped
}

// callEchoHandler echoes calls and ignores other messages.
type callEchoHandler struct{}

func (callEchoHandler) HandleMessage(conn event.Conn, message *wire.Message) {
	if message.CallId != 0 {
		conn.Send(message)
	}
}

func (callEchoHandler) HandleClose(event.Conn, error) {}

func TestCallEndsWithItsContext(t *testing.T) {
	requests := newRecorder(nil)
	_, address := startServer(t, LoopConfig{}, requests)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { <-requests.messages; cancel() }()
	_, err := Call(ctx, startLoop(t, LoopConfig{}), address, newMessage(0, 0))
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, receiveValue(t, requests.closeErrors), io.EOF)
}
