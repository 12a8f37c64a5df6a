package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestCloseDuringAPartitionDiscardsTheUndeliveredOutput(t *testing.T) {
	t.Parallel()
	inboundConns := make(chan *conn, 2)
	requests := newRecorder(func(inbound event.Conn, _ *wire.Message) { inboundConns <- inbound.(*conn) })
	server, address := startServer(t, LoopConfig{}, requests)
	client := startLoop(t, LoopConfig{})
	var outbound *conn
	client.Run(func() {
		outbound = client.Dial(address, event.AnyNode, newRecorder(nil)).(*conn)
		outbound.Send(newMessage(1, 1))
	})
	inbound := receiveValue(t, inboundConns)
	receiveValue(t, requests.messages)

	var err error
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	server.Run(func() {
		err = unix.SetsockoptSockFprog(int(inbound.socket), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	require.NoError(t, err)
	client.Run(func() { outbound.Send(newMessage(2, 1)) })
	require.Eventually(t, func() (isRetransmitting bool) {
		client.Run(func() { isRetransmitting = outbound.socket.isRetransmitting() })
		return isRetransmitting
	}, testTimeout, 10*time.Millisecond)
	client.Run(outbound.Close)

	server.Run(func() {
		err = unix.SetsockoptInt(int(inbound.socket), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	require.NoError(t, err)
	select {
	case <-requests.messages:
		t.Fatal("a message arrived after its connection was closed during the partition")
	case <-time.After(time.Second): // The next retransmission would follow within 0.5 s.
	}
}
