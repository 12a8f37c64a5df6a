package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newLimits(config budget.Config) Limits {
	return Limits{Handshakes: budget.NewForHandshakes(1<<20, 4), Clients: budget.New(config), ServesClients: true}
}

func newLargeLimits() Limits {
	return newLimits(budget.Config{CapacityBytes: 1 << 30, MaxConnectionCount: 1000, StallTimeout: time.Hour})
}

// startLimitedServer also offers datagrams, if it has credentials.
func startLimitedServer(t *testing.T, credentials *certs.Credentials, limits Limits, handler event.Handler) (loop *Loop, address string) {
	loop = startLoop(t, LoopConfig{Credentials: credentials})
	for attempt := 1; ; attempt++ {
		listener, err := Listen("127.0.0.1:0", credentials)
		require.NoError(t, err)
		t.Cleanup(listener.Close)
		if err = listener.OfferDatagrams([]*Loop{loop}); err == nil {
			listener.SetLimits(limits)
			listener.Serve([]*Loop{loop}, []event.Handler{handler})
			return loop, listener.Addr().String()
		}
		require.Less(t, attempt, maxBindAttempts, err)
	}
}

func newGetCall() *wire.Message {
	return &wire.Message{CallId: 1, Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{}}}
}

func TestClientFrameIsRefusedBeforeItIsDecoded(t *testing.T) {
	requests := newRecorder(nil)
	_, address := startLimitedServer(t, nil, newLargeLimits(), requests)
	for expected, frame := range map[string][]byte{
		"frame of 65537 bytes exceeds the limit of 65536": binary.BigEndian.AppendUint32(nil, 64<<10+1),
		"does not permit store_batch":                     {0, 0, 0, 3, 15<<3 | 2, 1, 0xff}, // The body is malformed.
	} {
		conn := dialRaw(t, address)
		_, err := conn.Write(frame)
		require.NoError(t, err)
		require.Contains(t, readMessage(t, conn).GetError().GetMessage(), expected)
		require.ErrorContains(t, receiveValue(t, requests.closeErrors), expected)
	}
	require.Empty(t, requests.messages)
}

func TestClientDatagramIsRefusedBeforeItIsDecoded(t *testing.T) {
	node, client := createCredentials(t)
	requests := newRecorder(nil)
	_, address := startLimitedServer(t, node, newLargeLimits(), requests)
	c := &datagramClient{recorder: newRecorder(nil), t: t, loop: startLoop(t, LoopConfig{Credentials: client})}
	c.conn = dialAndSend(c.loop, address, c.recorder).(*conn)
	c.waitForPath(true)
	require.EqualValues(t, 1, c.sendOnPath(c.newCall(1, true)))
	require.Equal(t, wire.Code_CODE_PERMISSION_DENIED, receiveValue(t, c.messages).GetError().GetCode())
	require.Empty(t, requests.messages)
}

func TestClientThatDoesNotReadIsEvicted(t *testing.T) {
	limits, reply := newLimits(budget.Config{CapacityBytes: 4 << 20, MaxConnectionCount: 10, StallTimeout: time.Hour}), newMessage(1, 64<<10)
	requests := newRecorder(func(conn event.Conn, _ *wire.Message) { conn.Send(reply) })
	_, address := startLimitedServer(t, nil, limits, requests)
	healthy, unread := dialRaw(t, address), dialRaw(t, address)
	_, err := unread.Write(bytes.Repeat(encodeFrame(t, newGetCall()), 500))
	require.NoError(t, err)
	require.ErrorIs(t, receiveValue(t, requests.closeErrors), errEvicted)
	require.Less(t, limits.Clients.GetUsage().UsedBytes, 2*clientConnectionBytes)

	_, err = healthy.Write(encodeFrame(t, newGetCall()))
	require.NoError(t, err)
	require.True(t, reply.EqualVT(readMessage(t, healthy)))
}

func TestUnreadRepliesOfAForwardingNodeCountAgainstItsRequests(t *testing.T) {
	const capacityBytes, replyBytes = 32 << 20, 1 << 20
	limits, reply := newLimits(budget.Config{CapacityBytes: capacityBytes, MaxConnectionCount: 10, StallTimeout: time.Hour}), newMessage(1, replyBytes)
	unsentBytes := make(chan int, 1)
	requests := newRecorder(func(conn event.Conn, _ *wire.Message) {
		for conn.BufferedBytes() < capacityBytes && conn.TryReserve(replyBytes) {
			conn.Send(reply)
			conn.Release(replyBytes)
		}
		unsentBytes <- conn.BufferedBytes()
	})
	server, address := startLimitedServer(t, nil, limits, requests)
	faults := NewFaults()
	faults.Set(Partition{DropInbound: []string{address}})
	forwarder := startLoop(t, LoopConfig{Address: "forwarder:1", Faults: faults})
	dialAndSend(forwarder, address, newRecorder(nil), newGetCall())
	require.Less(t, receiveValue(t, unsentBytes), capacityBytes/3)
	server.Run(func() {})
	require.Positive(t, limits.Clients.GetUsage().UsedBytes)

	forwarder.Close()
	require.Error(t, receiveValue(t, requests.closeErrors))
	require.Zero(t, limits.Clients.GetUsage().UsedBytes)
}

func TestNodeConnectsPastClientsAndIdleSockets(t *testing.T) {
	node, client := createCredentials(t)
	limits := newLimits(budget.Config{CapacityBytes: 1 << 20, MaxConnectionCount: 1, StallTimeout: time.Hour})
	_, address := startLimitedServer(t, node, limits, callEchoHandler{})
	clientLoop, replies := startLoop(t, LoopConfig{Credentials: client}), newRecorder(nil)
	dialAndSend(clientLoop, address, replies, newGetCall())
	require.NotNil(t, receiveValue(t, replies.messages).GetGet())
	dialAndSend(clientLoop, address, replies)
	refusal := receiveValue(t, replies.messages).GetError()
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, refusal.GetCode())
	require.Contains(t, refusal.Message, "limit with 1 active connections")

	for range 100 {
		dialTCP(t, address)
	}
	_, err := Call(context.Background(), startLoop(t, LoopConfig{Credentials: node}), address, newMessage(1, 1<<20))
	require.NoError(t, err)
	require.GreaterOrEqual(t, limits.Handshakes.GetUsage().EvictionCount, 96)
}

func TestIterationBoundsTheInputOfClientsAndStarvesNone(t *testing.T) {
	requireBoundedIterations(t, newGetCall(), 40, 4000, maxClientWorkBytes/messageWorkBytes)
}

// No client has enough messages to yield its turn.
func TestIterationBoundsTheInputOfManyClientsWithFewMessages(t *testing.T) {
	const keyBytes = 1024
	call := newGetCall()
	call.GetGet().Key = strings.Repeat("k", keyBytes)
	requireBoundedIterations(t, call, 2*maxClientWorkBytes/keyBytes/clientQuantum, clientQuantum-1, maxClientWorkBytes/keyBytes)
}

// requireBoundedIterations allows an iteration maxCount calls, and the rest of one client's.
func requireBoundedIterations(t *testing.T, call *wire.Message, clientCount, callCount, maxCount int) {
	countByIteration, countByConn, done := map[time.Duration]int{}, map[event.Conn]int{}, make(chan int, clientCount)
	var loop *Loop
	handler := &countingHandler{onMessage: func(conn event.Conn) {
		countByIteration[loop.Now()]++
		if countByConn[conn]++; countByConn[conn] == callCount {
			done <- callCount
		}
	}}
	loop, address := startLimitedServer(t, nil, newLargeLimits(), handler)
	var conns []io.Writer
	for range clientCount {
		conns = append(conns, dialRaw(t, address))
	}
	frame := encodeFrame(t, call)
	loop.Run(func() { // All input is then ready in one iteration.
		for _, conn := range conns {
			_, _ = conn.Write(bytes.Repeat(frame, callCount))
		}
	})
	for range clientCount {
		receiveValue(t, done)
	}
	for _, count := range countByIteration {
		require.LessOrEqual(t, count, maxCount+callCount)
	}
}

func TestExpensiveRequestsYieldToOtherClients(t *testing.T) {
	const callCount = 4 * clientQuantum
	countByIteration := map[time.Duration]int{}
	var loop *Loop
	requests := newRecorder(func(event.Conn, *wire.Message) {
		if countByIteration[loop.Now()]++; countByIteration[loop.Now()] == 1 {
			time.Sleep(maxClientDeliveryTime)
		}
	})
	loop, address := startLimitedServer(t, nil, newLargeLimits(), requests)
	var frames []byte
	for index := range callCount {
		call := newGetCall()
		call.CallId = uint64(index + 1)
		frames = append(frames, encodeFrame(t, call)...)
	}
	client := dialRaw(t, address)
	_, err := client.Write(frames)
	require.NoError(t, err)
	require.NoError(t, client.Close())
	for index := range callCount {
		require.EqualValues(t, index+1, receiveValue(t, requests.messages).CallId)
	}
	require.ErrorIs(t, receiveValue(t, requests.closeErrors), io.EOF)
	for _, count := range countByIteration {
		require.LessOrEqual(t, count, clientQuantum)
	}
}

func TestUnreadRepliesAreStoredOnceAndArriveInOrder(t *testing.T) {
	const replyCount, replyBytes = 2000, 8000
	limits, conns := newLargeLimits(), make(chan event.Conn, 1)
	loop, address := startLimitedServer(t, nil, limits, &countingHandler{onMessage: func(conn event.Conn) { conns <- conn }})
	client := dialRaw(t, address)
	_, err := client.Write(encodeFrame(t, newGetCall()))
	require.NoError(t, err)
	conn := receiveValue(t, conns)
	loop.Run(func() {
		for index := range replyCount {
			conn.Send(newMessage(uint64(index), replyBytes))
		}
	})
	require.Less(t, limits.Clients.GetUsage().UsedBytes, replyCount*replyBytes+maxRetainedBytes)
	for index := range replyCount {
		expected := encodeFrame(t, newMessage(uint64(index), replyBytes))
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(client, actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "reply %d", index)
	}
}

type countingHandler struct{ onMessage func(conn event.Conn) }

func (h *countingHandler) HandleMessage(conn event.Conn, _ *wire.Message) { h.onMessage(conn) }

func (*countingHandler) HandleClose(event.Conn, error) {}
