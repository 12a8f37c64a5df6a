package budget

import (
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfTLSHandshakesStaysOutOfTheRunQueue(t *testing.T) {
	// The runtime's global queue can overtake its local one, so more than one handshake may be runnable.
	const record, connectionCount, maxRunnableCount = "\x16\x03\x01\x00\x02ab", 100, 8
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	for range connectionCount {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		_, err = dialed.Write([]byte(record))
		require.NoError(t, err)
	}

	// With one processor and no garbage collection, only the run queue decides when a goroutine starts.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	handshakes := NewForHandshakes(2*connectionCount*handshakeBytes, connectionCount)
	var runnableCount atomic.Int32
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for range connectionCount {
		tcp, lease, err := handshakes.Accept(t.Context(), listener)
		require.NoError(t, err)
		defer tcp.Close()
		defer lease.Close()
		require.LessOrEqual(t, int(runnableCount.Add(1)), maxRunnableCount)
		goroutines.Go(func() { runnableCount.Add(-1) })
	}
}
