package budget

import (
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfTLSHandshakesDoesNotFillTheRunQueue(t *testing.T) {
	const backlogCount, acceptableRunnableCount = 20, 8
	for range backlogCount {
		require.LessOrEqual(t, measureRunnableHandshakes(t), int32(acceptableRunnableCount))
	}
}

func TestHandshakesKeepTheirShareHoweverLongARoundOfTheRunQueueIs(t *testing.T) {
	const handshakeCount = 1000
	for _, roundTime := range []time.Duration{8 * time.Millisecond, 200 * time.Millisecond} {
		var cpuTime time.Duration
		share := handshakeShare{yield: func() time.Duration {
			cpuTime += roundTime
			return roundTime
		}}
		for range handshakeCount {
			share.awaitTurn()
		}
		require.InEpsilon(t, handshakeCount*cpuTimePerHandshake, cpuTime, 0.25)
	}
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
	handshakes.handshakeShare.yield = func() time.Duration { // Other threads of the test add to the real CPU time.
		yieldProcessor()
		return 0
	}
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
