package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestDialIsHandshakingUntilThePeerAnswers(t *testing.T) {
	loop := startLoop(t, LoopConfig{})
	isHandshaking := func(conn event.Conn) (result bool) {
		loop.Run(func() { result = conn.IsHandshaking() })
		return result
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	unanswered := dialAndSend(loop, listener.Addr().String(), newRecorder(nil))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Eventually(t, func() bool { return isHandshaking(unanswered) }, handshakeTimeout, time.Millisecond)

	_, address := startServer(t, LoopConfig{}, newRecorder(echoMessage))
	events := newRecorder(nil)
	established := dialAndSend(loop, address, events, newMessage(1, 1))
	receiveValue(t, events.messages)
	require.False(t, isHandshaking(established))
}
