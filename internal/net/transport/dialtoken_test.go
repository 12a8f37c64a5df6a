package transport

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

func TestTokenOfAClusterPassesOnce(t *testing.T) {
	node, client := createCredentials(t)
	foreignNode, _ := createCredentials(t)
	listener, err := Listen("127.0.0.1:0", node)
	require.NoError(t, err)
	defer listener.Close()
	acceptDial := func(config LoopConfig) *net.TCPConn {
		dialAndSend(startLoop(t, config), listener.Addr().String(), newRecorder(nil))
		return acceptWithInput(t, listener)
	}
	require.True(t, listener.hasNewToken(acceptDial(LoopConfig{Credentials: client})))
	require.False(t, listener.hasNewToken(acceptDial(LoopConfig{Credentials: foreignNode, Address: "foreign"})))
	genuine := acceptDial(LoopConfig{Credentials: node, Address: "node"})
	require.True(t, listener.hasNewToken(genuine))

	recorded := make([]byte, maxRecordBytes)
	count, err := genuine.Read(recorded)
	require.NoError(t, err)
	_, err = dialTCP(t, listener.Addr().String()).Write(recorded[:count])
	require.NoError(t, err)
	require.False(t, listener.hasNewToken(acceptWithInput(t, listener)))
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
			input += node.NewDialToken()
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
	var leases []*budget.Lease
	for index := range 3 {
		tcp, lease, err := handshakes.AcceptWithExemption(t.Context(), listener.tcp, time.Hour, listener.hasNewToken)
		require.NoError(t, err)
		require.NoError(t, tcp.Close())
		if leases = append(leases, lease); index == 1 {
			leases[0].Close()
			leases[1].Close()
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

// The relay stands for a proxy or NAT, behind which the dialers have the flood's address.
func TestFloodOfHandshakesRefusesNoNodeOrClientAtItsAddress(t *testing.T) {
	const slotCount, floodCount = 4, 2000
	node, client := createCredentials(t)
	listener, err := Listen("127.0.0.1:0", node)
	require.NoError(t, err)
	defer listener.Close()
	handshakes := budget.NewForHandshakes(1<<20, slotCount)
	listener.SetLimits(Limits{Handshakes: handshakes})
	server := newRecorder(nil)
	listener.Serve([]*Loop{startLoop(t, LoopConfig{Credentials: node})}, []event.Handler{server})

	recordingEnd, helloEnd := net.Pipe()
	go func() {
		_ = tls.Client(helloEnd, &tls.Config{ServerName: "localhost", NextProtos: []string{client.NewDialToken()}}).Handshake()
	}()
	hello := make([]byte, maxRecordBytes)
	length, err := recordingEnd.Read(hello)
	require.NoError(t, err)
	require.NoError(t, recordingEnd.Close())
	go func() {
		for index := 0; index < floodCount && t.Context().Err() == nil; index++ {
			if conn, err := net.Dial("tcp", listener.Addr().String()); err == nil {
				_, _ = conn.Write(hello[:length])
				go func() {
					_, _ = io.Copy(io.Discard, conn) // until the listener closes it
					_ = conn.Close()
				}()
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	require.Eventually(t, func() bool { return handshakes.GetUsage().EvictionCount >= 2*slotCount }, time.Minute, time.Millisecond)

	for _, config := range []LoopConfig{{Credentials: node, Address: "node"}, {Credentials: client}, {Credentials: client}} {
		dialer := newRecorder(nil)
		dialAndSend(startLoop(t, config), startRelay(t, listener.Addr().String()).address, dialer, &wire.Message{CallId: 1})
		select {
		case <-server.messages:
		case err := <-dialer.closeErrors:
			require.NoError(t, err)
		}
	}
}
