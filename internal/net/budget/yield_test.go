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

// See journal/bugs/handshakes-starve-event-loops.md.
func TestKnownBugBacklogOfTLSHandshakesFillsTheRunQueue(t *testing.T) {
	const maxBacklogCount, acceptableRunnableCount = 50, 8
	// A slow system call lets the runtime empty the run queue, so one backlog may not show the bug.
	for range maxBacklogCount {
		if measureRunnableHandshakes(t) > acceptableRunnableCount {
			return
		}
	}
	t.Fatalf("the bug is gone: at most %d handshakes were runnable at once", acceptableRunnableCount)
}

// measureRunnableHandshakes accepts a backlog, and returns the most goroutines of it that were runnable at once.
func measureRunnableHandshakes(t *testing.T) (maxRunnableCount int32) {
	const record, connectionCount = "\x16\x03\x01\x00\x02ab", 100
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
		maxRunnableCount = max(maxRunnableCount, runnableCount.Add(1))
		goroutines.Go(func() { runnableCount.Add(-1) })
	}
	return maxRunnableCount
}
