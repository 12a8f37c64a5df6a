package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// slowHandshakeLoop dials connections whose handshakes last until handshakeEnd.
type slowHandshakeLoop struct {
	event.Loop
	handshakeEnd time.Duration
}

type slowHandshakeConn struct {
	event.Conn
	loop slowHandshakeLoop
}

func (l slowHandshakeLoop) Dial(address string, nodeID uint32, handler event.Handler) event.Conn {
	return slowHandshakeConn{l.Loop.Dial(address, nodeID, handler), l}
}

func (c slowHandshakeConn) IsHandshaking() bool { return c.loop.Now() < c.loop.handshakeEnd }

func TestSilenceCausesANewDialOnlyAfterTheHandshake(t *testing.T) {
	const reconnectDelay, handshakeDuration = 2 * time.Second, 4 * time.Second
	world := simloop.NewWorld(1)
	server, client := world.StartProcess("server"), world.StartProcess("client")
	server.Listen(simloop.HandlerFunc(func(event.Conn, *wire.Message) {}))
	peer := rpc.NewPeer(slowHandshakeLoop{client, client.Now() + handshakeDuration}, "server")
	peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, time.Minute, func(*wire.Message) {})

	world.RunFor(handshakeDuration + reconnectDelay/2)
	require.NoError(t, peer.GetLastError())
	require.False(t, peer.CheckResponsiveness())
	world.RunFor(reconnectDelay)
	require.ErrorContains(t, peer.GetLastError(), "no response")
}
