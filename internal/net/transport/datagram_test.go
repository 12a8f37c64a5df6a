package transport

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// datagramServer echoes messages, by datagram if they allow it.
type datagramServer struct {
	*recorder
	listener          *Listener
	loops             []*Loop
	address           string
	faults            *Faults
	clientCredentials *certs.Credentials
}

func startDatagramServer(t *testing.T, host string, loopCount int) *datagramServer {
	node, client := createCredentials(t)
	s := &datagramServer{recorder: newRecorder(echoMessage), faults: NewFaults(), clientCredentials: client}
	for range loopCount {
		s.loops = append(s.loops, startLoop(t, LoopConfig{Credentials: node, Faults: s.faults}))
	}
	for attempt := 1; s.listener == nil; attempt++ {
		listener, err := Listen(net.JoinHostPort(host, "0"), node)
		if err != nil && host == "::1" {
			t.Skip("no IPv6 loopback address:", err)
		}
		require.NoError(t, err)
		t.Cleanup(listener.Close)
		if err = listener.OfferDatagrams(s.loops); err == nil {
			s.listener, s.address = listener, listener.Addr().String()
		}
		require.Less(t, attempt, maxBindAttempts, err)
	}
	s.listener.Serve(s.loops, slices.Repeat([]event.Handler{s.recorder}, loopCount))
	return s
}

// datagramClient is one dialed connection.
type datagramClient struct {
	*recorder
	t          *testing.T
	loop       *Loop
	conn       *conn
	faults     *Faults
	lastCallID uint64
}

// dialEchoServer returns an established connection that has not probed yet.
func dialEchoServer(t *testing.T, address string, credentials *certs.Credentials) *datagramClient {
	c := &datagramClient{recorder: newRecorder(nil), t: t, faults: NewFaults()}
	c.loop = startLoop(t, LoopConfig{Credentials: credentials, Faults: c.faults})
	c.conn = dialAndSend(c.loop, address, c.recorder).(*conn)
	c.requireStreamEcho()
	return c
}

// dialThroughRelay returns a connection whose path is usable, and a server that has recorded nothing.
func dialThroughRelay(t *testing.T) (*datagramClient, *relay, *datagramServer) {
	server := startDatagramServer(t, "127.0.0.1", 1)
	network := startRelay(t, server.address)
	client := dialEchoServer(t, network.address, server.clientCredentials)
	client.loop.Run(func() { client.conn.datagrams.segmentBytes = maxDatagramBytes }) // the smallest MTU
	receiveValue(t, server.messages)
	client.waitForPath(true)
	return client, network, server
}

func (c *datagramClient) tryDatagrams() (isUsable bool) {
	c.loop.Run(func() { isUsable = c.conn.TryDatagrams() })
	return isUsable
}

func (c *datagramClient) waitForPath(isUsable bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.tryDatagrams() == isUsable }, testTimeout, time.Millisecond)
}

func (c *datagramClient) newCall(payloadBytes int, mayBeLost bool) *wire.Message {
	c.lastCallID++
	message := newMessage(c.lastCallID, payloadBytes)
	message.MayBeLost = mayBeLost
	return message
}

// sendOnPath sends messages in one iteration in which the path is usable, and returns the number of
// datagrams that they took.
func (c *datagramClient) sendOnPath(messages ...*wire.Message) (datagramCount uint32) {
	c.t.Helper()
	require.Eventually(c.t, func() (isSent bool) {
		c.loop.Run(func() {
			if isSent = c.conn.TryDatagrams(); isSent {
				previousNumber := c.conn.datagrams.sentNumber
				for _, message := range messages {
					c.conn.Send(message)
				}
				c.conn.flush()
				datagramCount = c.conn.datagrams.sentNumber - previousNumber
			}
		})
		return isSent
	}, testTimeout, time.Millisecond)
	return datagramCount
}

func (c *datagramClient) requireEchoes(expected ...*wire.Message) {
	c.t.Helper()
	for _, message := range expected {
		actual := receiveValue(c.t, c.messages)
		require.Equal(c.t, message.CallId, actual.CallId)
		require.Equal(c.t, message.GetGetReply().GetValue(), actual.GetGetReply().GetValue())
	}
}

func (c *datagramClient) requireStreamEcho() {
	c.t.Helper()
	message := c.newCall(10, false)
	c.loop.Run(func() { c.conn.Send(message) })
	c.requireEchoes(message)
}

func (c *datagramClient) requireDatagramEcho() {
	c.t.Helper()
	message := c.newCall(10, true)
	require.EqualValues(c.t, 1, c.sendOnPath(message))
	c.requireEchoes(message)
}

func sendEmptyReply(conn event.Conn, message *wire.Message) {
	conn.Send(&wire.Message{CallId: message.CallId, MayBeLost: message.MayBeLost})
}

func getMissedDatagramCount(loop *Loop) float64 {
	return testutil.ToFloat64(loop.config.Metrics.missedDatagrams)
}

func getSentDatagramCount(loop *Loop) float64 {
	loop.Run(func() {}) // The metrics are updated at the end of an iteration.
	loop.Run(func() {})
	return testutil.ToFloat64(loop.config.Metrics.sentDatagrams)
}

func TestDatagramsReachTheLoopOfTheirConnection(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			const loopCount, clientsPerLoop, callCount = 3, 3, 5
			server := startDatagramServer(t, host, loopCount)
			for range loopCount * clientsPerLoop {
				client := dialEchoServer(t, server.address, server.clientCredentials)
				require.False(t, client.tryDatagrams(), "no probe has been answered")
				for range callCount {
					client.requireDatagramEcho()
				}
			}
			for _, loop := range server.loops {
				require.GreaterOrEqual(t, getSentDatagramCount(loop), float64(clientsPerLoop*(1+callCount)))
			}
		})
	}
}

func TestDatagramPortIsNotShared(t *testing.T) {
	server := startDatagramServer(t, "127.0.0.1", 2)
	sockets, err := listenForDatagrams(server.address, 2)
	require.ErrorIs(t, err, unix.EADDRINUSE)
	require.Empty(t, sockets)
}

func TestOnlySmallOutputThatMayBeLostIsADatagram(t *testing.T) {
	client, _, _ := dialThroughRelay(t)
	fullPayloadBytes := maxDatagramFrameBytes
	for len(encodeFrame(t, client.newCall(fullPayloadBytes, true))) > maxDatagramFrameBytes {
		fullPayloadBytes--
	}
	for name, test := range map[string]struct {
		messages      []*wire.Message
		datagramCount uint32
	}{
		"the largest":             {[]*wire.Message{client.newCall(fullPayloadBytes, true)}, 1},
		"one byte more":           {[]*wire.Message{client.newCall(fullPayloadBytes+1, true)}, 0},
		"two small":               {[]*wire.Message{client.newCall(10, true), client.newCall(10, true)}, 1},
		"two datagrams":           {[]*wire.Message{client.newCall(10, true), client.newCall(700, true), client.newCall(700, true)}, 2},
		"too large together":      {[]*wire.Message{client.newCall(700, true), client.newCall(700, true), client.newCall(700, true)}, 0},
		"without MayBeLost":       {[]*wire.Message{client.newCall(10, false)}, 0},
		"after one that must not": {[]*wire.Message{client.newCall(10, false), client.newCall(10, true)}, 0},
	} {
		require.Equal(t, test.datagramCount, client.sendOnPath(test.messages...), name)
		client.requireEchoes(test.messages...)
	}
}

func TestRepliesShareADatagramAsLargeAsThePathAndTheDialerAllow(t *testing.T) {
	server := startDatagramServer(t, "127.0.0.1", 1)
	client := dialEchoServer(t, server.address, server.clientCredentials)
	client.waitForPath(true)
	var accepted *conn
	server.loops[0].Run(func() {
		connections := server.loops[0].conns.bySocket
		accepted = connections[slices.IndexFunc(connections, func(c *conn) bool { return c != nil })]
	})
	for _, test := range []struct {
		segmentBytes, expectedCount int
		version                     clusterversion.Version
	}{{accepted.datagrams.segmentBytes, 1, clusterversion.V5}, {1448, 2, clusterversion.V5}, {8948, 2, clusterversion.V4}} {
		messages := []*wire.Message{client.newCall(1000, true), client.newCall(1000, true)}
		server.loops[0].Run(func() {
			accepted.datagrams.segmentBytes, accepted.decoder.senderVersion = test.segmentBytes, test.version
			previousNumber := accepted.datagrams.sentNumber
			accepted.Send(messages[0])
			accepted.Send(messages[1])
			accepted.flush()
			assert.EqualValues(t, test.expectedCount, accepted.datagrams.sentNumber-previousNumber, "%+v", test)
		})
		client.requireEchoes(messages...)
	}
}

func TestInvalidDatagramsDeliverNothing(t *testing.T) {
	client, network, server := dialThroughRelay(t)
	server.loops[0].Run(func() { server.respond = sendEmptyReply }) // An echo would equal a reflection.
	network.setFilter(func(datagram []byte, _ bool, forward, reflect func([]byte)) {
		for index := range datagram {
			damaged := slices.Clone(datagram)
			damaged[index] ^= 0x80
			forward(damaged)
			forward(datagram[:index])
		}
		forward(append(slices.Clone(datagram), 0))
		forward(append(slices.Clone(datagram), make([]byte, maxDatagramBytes)...))
		reflect(datagram)
		forward(datagram)
		forward(datagram)
	})
	for range 3 {
		require.EqualValues(t, 1, client.sendOnPath(client.newCall(10, true)))
		client.requireEchoes(&wire.Message{CallId: client.lastCallID})
		require.Equal(t, client.lastCallID, receiveValue(t, server.messages).CallId)
		client.requireSilence(t)
		server.requireSilence(t)
	}
	require.Zero(t, getMissedDatagramCount(client.loop)+getMissedDatagramCount(server.loops[0]))
	server.loops[0].Run(func() { server.respond = echoMessage })
	client.requireStreamEcho()
}

func TestDatagramOfAnotherConnectionDeliversNothing(t *testing.T) {
	server := startDatagramServer(t, "127.0.0.1", 1)
	first := dialEchoServer(t, server.address, server.clientCredentials)
	second := dialEchoServer(t, server.address, server.clientCredentials)
	receiveValue(t, server.messages)
	receiveValue(t, server.messages)
	first.waitForPath(true)

	// A delayed datagram names another connection once the server has reused the descriptor.
	var secondID pathID
	second.loop.Run(func() { secondID = second.conn.datagrams.id })
	first.loop.Run(func() {
		first.conn.datagrams.id = secondID
		first.conn.sendDatagram(encodeFrame(t, first.newCall(10, true)))
	})
	server.requireSilence(t)
	second.requireDatagramEcho()
}

func TestPartialFrameInADatagramClosesTheConnection(t *testing.T) {
	frame := encodeFrame(t, newMessage(1, 10))
	for _, length := range []int{1, frameHeaderBytes, len(frame) - 1} {
		client, _, server := dialThroughRelay(t)
		client.loop.Run(func() { client.conn.sendDatagram(frame[:length]) })
		require.ErrorIs(t, receiveValue(t, server.closeErrors), errPartialDatagram)
		require.Empty(t, server.messages)
	}
}

func TestGapPausesThePath(t *testing.T) {
	for name, isRequestLate := range map[string]bool{"late request": true, "late reply": false} {
		t.Run(name, func(t *testing.T) {
			client, network, server := dialThroughRelay(t)
			var delayed []byte
			network.setFilter(func(datagram []byte, isFromDialer bool, forward, _ func([]byte)) {
				switch {
				case isFromDialer != isRequestLate || len(datagram) == datagramHeaderBytes+datagramTagBytes:
					forward(datagram)
				case delayed == nil:
					delayed = datagram
				default:
					network.setFilter(forwardDatagram)
					forward(datagram)
					forward(delayed)
				}
			})
			client.sendOnPath(client.newCall(10, true))
			receiver := server.loops[0]
			if !isRequestLate {
				receiver = client.loop
				receiveValue(t, server.messages) // Otherwise both replies could share a datagram.
			}
			// The handler runs in the iteration that has found the gap.
			isUsable := make(chan bool, 1)
			receiver.Run(func() {
				recorder := map[bool]*recorder{true: server.recorder, false: client.recorder}[isRequestLate]
				respond := recorder.respond
				recorder.respond = func(from event.Conn, message *wire.Message) {
					isUsable <- from.(*conn).datagrams.isUsable(receiver.now)
					if recorder.respond = respond; respond != nil {
						respond(from, message)
					}
				}
			})
			client.requireDatagramEcho()
			require.False(t, receiveValue(t, isUsable))
			require.InDelta(t, 1, getMissedDatagramCount(receiver), 0)
			client.requireSilence(t)

			client.requireStreamEcho()
			require.Eventually(t, func() bool {
				previousCount := getSentDatagramCount(server.loops[0])
				client.requireDatagramEcho()
				return getSentDatagramCount(server.loops[0]) > previousCount
			}, testTimeout, 10*time.Millisecond)
		})
	}
}

func TestBlockedDatagramsLeaveTheStream(t *testing.T) {
	server := startDatagramServer(t, "127.0.0.1", 1)
	network := startRelay(t, server.address)
	network.setFilter(dropDatagram)
	client := dialEchoServer(t, network.address, server.clientCredentials)
	requireFallback := func() {
		require.Never(t, client.tryDatagrams, silencePeriod, time.Millisecond)
		client.requireStreamEcho()
	}
	requireFallback()

	network.setFilter(forwardDatagram)
	client.requireDatagramEcho()

	network.setFilter(dropDatagram)
	require.EqualValues(t, 1, client.sendOnPath(client.newCall(10, true)))
	client.waitForPath(false)
	requireFallback()
}

// The replies to a batch of writes are datagrams, although the batch is too large for one.
func TestDialerNoticesLostRepliesToCallsInTheStream(t *testing.T) {
	client, network, server := dialThroughRelay(t)
	server.loops[0].Run(func() { server.respond = sendEmptyReply })
	network.setFilter(dropDatagram)
	require.Zero(t, client.sendOnPath(client.newCall(2*maxDatagramBytes, true)))
	client.waitForPath(false)
}

func TestAnsweredProbeAllowsTheNextAtOnce(t *testing.T) {
	client, _, _ := dialThroughRelay(t)
	var nextProbeAt time.Duration
	client.loop.Run(func() { nextProbeAt = client.conn.datagrams.nextProbeAt })
	require.Zero(t, nextProbeAt)
}

func TestPeerWithoutDatagramsUsesTheStream(t *testing.T) {
	t.Run("acceptor", func(t *testing.T) {
		runWithAndWithoutTLS(t, func(t *testing.T, node, credentials *certs.Credentials) {
			_, address := startServer(t, LoopConfig{Credentials: node}, newRecorder(echoMessage))
			client := dialEchoServer(t, address, credentials)
			require.False(t, client.tryDatagrams())
			message := client.newCall(10, true)
			client.loop.Run(func() { client.conn.Send(message) })
			client.requireEchoes(message)
			require.Zero(t, getSentDatagramCount(client.loop))
		})
	})
	t.Run("dialer", func(t *testing.T) {
		server := startDatagramServer(t, "127.0.0.1", 1)
		config := server.clientCredentials.ClientConfig()
		config.ServerName = "127.0.0.1"
		stream := tls.Client(dialTCP(t, server.address), config)
		_, err := offerPreamble(stream, preamble{})
		require.NoError(t, err)
		_, err = stream.Write(encodeFrame(t, &wire.Message{CallId: 7, MayBeLost: true}))
		require.NoError(t, err)
		require.EqualValues(t, 7, readMessage(t, stream).CallId, "no path ID precedes the reply")
		require.Zero(t, getSentDatagramCount(server.loops[0]))
	})
}

func TestPartitionStopsDatagrams(t *testing.T) {
	inbound, outbound := Partition{DropInbound: []string{AllPeers}}, Partition{DropOutbound: []string{AllPeers}}
	for name, test := range map[string]struct {
		client, server Partition
		requestArrives bool
	}{
		"client outbound": {client: outbound},
		"server inbound":  {server: inbound},
		"server outbound": {server: outbound, requestArrives: true},
		"client inbound":  {client: inbound, requestArrives: true},
	} {
		t.Run(name, func(t *testing.T) {
			client, _, server := dialThroughRelay(t)
			server.faults.Set(test.server)
			server.loops[0].Run(func() {})
			client.faults.Set(test.client)
			client.loop.Run(func() {
				client.conn.datagrams.unansweredSince = 0 // The path is usable, however slow this test is.
				client.conn.Send(client.newCall(10, true))
			})
			if test.requestArrives {
				receiveValue(t, server.messages)
			}
			client.waitForPath(false)
			require.Never(t, client.tryDatagrams, silencePeriod, time.Millisecond, "a probe was answered")
			client.requireSilence(t)
			server.requireSilence(t)

			client.faults.Set(Partition{})
			server.faults.Set(Partition{})
			client.waitForPath(true)
		})
	}
}

func TestCloseSendsHeldRepliesBeforeTheEndOfTheStream(t *testing.T) {
	client, network, server := dialThroughRelay(t)
	server.loops[0].Run(func() {
		server.respond = func(conn event.Conn, message *wire.Message) {
			conn.SendWithin(message, time.Hour)
			network.setFilter(dropDatagram)
			conn.Close()
		}
	})
	client.requireDatagramEcho()
	require.ErrorIs(t, receiveValue(t, client.closeErrors), io.EOF)
}

func TestKeyLimitClosesTheConnection(t *testing.T) {
	client, _, server := dialThroughRelay(t)
	last := client.newCall(10, true)
	client.loop.Run(func() {
		client.conn.datagrams.sentNumber = maxSequenceNumber - 1
		client.conn.sendDatagram(encodeFrame(t, last))
	})
	client.requireEchoes(last)
	receiveValue(t, server.messages)

	client.loop.Run(func() { client.conn.sendDatagram(encodeFrame(t, client.newCall(10, true))) })
	require.ErrorIs(t, receiveValue(t, client.closeErrors), errDatagramKeyExhausted)
	require.ErrorIs(t, receiveValue(t, server.closeErrors), io.EOF)
	require.False(t, client.tryDatagrams())
	server.requireSilence(t)
}

func TestDatagramSocketsAreClosed(t *testing.T) {
	requireNoLeakedDescriptors(t, func(t *testing.T) {
		server := startDatagramServer(t, "127.0.0.1", 2)
		for _, closeConnection := range []func(*conn){
			(*conn).Close,
			func(c *conn) { c.fail(io.EOF) },
			func(*conn) {}, // The loop closes it.
		} {
			client := dialEchoServer(t, server.address, server.clientCredentials)
			client.requireDatagramEcho()
			client.loop.Run(func() { closeConnection(client.conn) })
		}
	})
}
