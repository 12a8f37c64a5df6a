package budget

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptSkipsAbandonedTLSHandshakes(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	sendAndClose := func(firstByte byte) string {
		tcp, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		_, err = tcp.Write([]byte{firstByte})
		require.NoError(t, err)
		require.NoError(t, tcp.SetLinger(60)) // Close then returns once the listener's kernel has seen it.
		require.NoError(t, tcp.Close())
		return tcp.LocalAddr().String()
	}
	sendAndClose(handshakeRecordType)
	plaintextAddress := sendAndClose('G')

	accepted, lease, err := NewForHandshakes(1<<20, 4).Accept(t.Context(), listener)
	require.NoError(t, err)
	defer lease.Close()
	require.Equal(t, plaintextAddress, accepted.RemoteAddr().String())
	require.NoError(t, accepted.Close())
}

func TestCloseDoesNotQueueBehindWaitingConnections(t *testing.T) {
	const waitingCount, settledCount = 1000, 20
	b := New(Config{CapacityBytes: 1 << 20, MaxConnectionCount: 2, ProtectedCount: 1})
	closing, err := b.Open(firstAddress, 0, func() {})
	require.NoError(t, err)
	var isClosed atomic.Bool
	var evictionCount atomic.Int64
	areStarted, isSettled := make(chan struct{}), make(chan struct{})
	// A slow eviction stands for the search among thousands of leases.
	evictSlowly := func() {
		<-areStarted
		if evictionCount.Add(1) == settledCount {
			close(isSettled)
		}
		if !isClosed.Load() {
			time.Sleep(2 * time.Millisecond)
		}
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	for range waitingCount {
		connections.Go(func() { _, _ = b.Open(firstAddress, 0, evictSlowly) })
	}
	close(areStarted)
	<-isSettled
	closing.Close()
	overtakingCount := int(evictionCount.Load())
	isClosed.Store(true)
	require.Less(t, overtakingCount, waitingCount*9/10)
}
