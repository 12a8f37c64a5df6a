package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestRequestOnAnIdleConnectionDelaysTheNextAcknowledgement(t *testing.T) {
	server := newRecorder(func(event.Conn, *wire.Message) {})
	_, address := startServer(t, LoopConfig{}, server)
	loop := startLoop(t, LoopConfig{})
	dialed := dialAndSend(loop, address, newRecorder(echoMessage), newMessage(1, 1)).(*conn)
	receiveValue(t, server.messages)
	var isQuickAck int
	var err error
	loop.Run(func() {
		_ = unix.SetsockoptInt(int(dialed.socket), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		server.requireSilence(t) // The kernel's own rule applies to a write soon after the handshake.
		dialed.Send(newMessage(2, 1))
		dialed.flush()
		isQuickAck, err = unix.GetsockoptInt(int(dialed.socket), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	})
	require.NoError(t, err)
	require.Zero(t, isQuickAck)
}
