package transport

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

// acceptWithInput returns the next connection of listener once it is readable.
func acceptWithInput(t *testing.T, listener *Listener) *net.TCPConn {
	tcp, err := listener.tcp.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = tcp.Close() })
	raw, err := tcp.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
		return err == nil
	}))
	return tcp
}

func TestOnlyTheSocketOfANodeHasItsToken(t *testing.T) {
	node, client := createCredentials(t)
	foreignNode, _ := createCredentials(t)
	listener, err := Listen("127.0.0.1:0", node)
	require.NoError(t, err)
	defer listener.Close()
	acceptDial := func(config LoopConfig) *net.TCPConn {
		dialAndSend(startLoop(t, config), listener.Addr().String(), newRecorder(nil))
		return acceptWithInput(t, listener)
	}
	require.False(t, listener.hasNodeToken(acceptDial(LoopConfig{Credentials: client})))
	require.False(t, listener.hasNodeToken(acceptDial(LoopConfig{Credentials: foreignNode, Address: "foreign"})))
	genuine := acceptDial(LoopConfig{Credentials: node, Address: "node"})
	require.True(t, listener.hasNodeToken(genuine))

	recorded := make([]byte, maxRecordBytes)
	count, err := genuine.Read(recorded)
	require.NoError(t, err)
	_, err = dialTCP(t, listener.Addr().String()).Write(recorded[:count])
	require.NoError(t, err)
	require.False(t, listener.hasNodeToken(acceptWithInput(t, listener)))
}

func TestLongQueueOfAFloodIsRefusedExceptForNodes(t *testing.T) {
	const emptyRecord, queueTime = "\x16\x03\x01\x00\x00", 700 * time.Millisecond
	node, _ := createCredentials(t)
	listener, err := Listen("127.0.0.1:0", node)
	require.NoError(t, err)
	defer listener.Close()
	sendInput := func(hasToken bool) net.Conn {
		conn, input := dialTCP(t, listener.Addr().String()), emptyRecord
		if hasToken {
			input += node.ComputeSourceToken(conn.LocalAddr().(*net.TCPAddr))
		}
		_, err := conn.Write([]byte(input))
		require.NoError(t, err)
		return conn
	}
	for range 3 {
		sendInput(false)
	}
	queued := []net.Conn{sendInput(false), sendInput(false), sendInput(true)}
	time.Sleep(queueTime)

	// Without a StallTimeout each handshake can evict the last, as on a node that is short of CPU. The second
	// reveals the flood, and the third gets the unused slot all the same.
	handshakes := budget.New(budget.Config{CapacityBytes: 1 << 20, MaxConnectionCount: 1})
	for index := range 3 {
		tcp, lease, err := handshakes.AcceptWithExemption(t.Context(), listener.tcp, listener.hasNodeToken)
		require.NoError(t, err)
		require.NoError(t, tcp.Close())
		if index == 1 {
			lease.Close()
		}
	}
	require.Zero(t, handshakes.GetUsage().RefusalCount)

	listener.SetLimits(Limits{Handshakes: handshakes})
	listener.Serve([]*Loop{startLoop(t, LoopConfig{Credentials: node})}, []event.Handler{newRecorder(nil)})
	for _, conn := range queued {
		_, err := conn.Read(make([]byte, 1))
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	usage := handshakes.GetUsage()
	require.Equal(t, 2, usage.RefusalCount)
	require.Equal(t, 2, usage.EvictionCount)
}
