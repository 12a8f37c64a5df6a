package budget

import (
	"context"
	"io"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testCapacityBytes = 16 << 20
	pageBytes         = 256 << 10
)

// fixture is a budget that records its evictions. Its test must run in a synctest bubble.
type fixture struct {
	*Budget
	t       *testing.T
	evicted chan string
}

func runWithBudget(t *testing.T, config Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		config.CapacityBytes, config.StallTimeout = testCapacityBytes, time.Second
		test(&fixture{New(config), t, make(chan string, 1000)})
	})
}

func (f *fixture) open(name string, fixedBytes int) *Lease {
	lease, err := f.Open(netip.Addr{}, fixedBytes, func() { f.evicted <- name })
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		lease.Release(int(lease.requestBytes.Load()))
		lease.Close()
	})
	return lease
}

func (f *fixture) requireEvictionsAfter(delay time.Duration, expected ...string) {
	f.t.Helper()
	time.Sleep(delay)
	var actual []string
	for len(f.evicted) > 0 {
		actual = append(actual, <-f.evicted)
	}
	require.Equal(f.t, expected, actual)
}

func TestLargeHoldersAreRefusedFirst(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		var holders []*Lease
		for range 10 {
			holders = append(holders, f.open("holder", 0))
		}
		for range 100 {
			for _, holder := range holders {
				holder.TryReserve(pageBytes)
			}
		}
		require.Greater(f.t, f.GetUsage().UsedBytes, testCapacityBytes/4*3)
		require.Less(f.t, f.GetUsage().UsedBytes, testCapacityBytes)
		require.True(f.t, f.open("newcomer", 0).TryReserve(pageBytes))
		f.requireEvictionsAfter(time.Minute) // The requests wait for the node, not for their clients.
	})
}

func TestSmallRequestNeedsNoHeadroomForPages(t *testing.T) {
	const capacityBytes, freeBytes, httpRequestBytes = 32 << 20, 512 << 10, 20 << 10
	b := New(Config{CapacityBytes: capacityBytes})
	heavy, light := b.NewPeerLease(), b.NewPeerLease()
	heavy.Reserve(capacityBytes - freeBytes)
	require.True(t, light.TryReserve(httpRequestBytes))
	light.Release(httpRequestBytes)
	heavy.Release(capacityBytes - freeBytes)
}

func TestBacklogOfPagesLeavesMemoryForGets(t *testing.T) {
	const capacityBytes, getBytes, getCount = 128 << 20, 1 << 10, 12_000
	for _, connectionCount := range []int{4, 100} {
		b, leases := New(Config{CapacityBytes: capacityBytes}), []*Lease(nil)
		for range connectionCount {
			leases = append(leases, b.NewPeerLease())
		}
		for index := range capacityBytes / pageBytes {
			leases[index%connectionCount].TryReserve(2 * pageBytes)
		}
		require.Greater(t, b.GetUsage().UsedBytes, capacityBytes/2)
		for index := range getCount {
			require.True(t, leases[index%connectionCount].TryReserve(getBytes), "get %d of %d connections", index, connectionCount)
		}
		for _, lease := range leases {
			lease.Release(int(lease.requestBytes.Load()))
		}
	}
}

func TestEveryByteIsReturned(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 1}, func(f *fixture) {
		lease := f.open("only", 1000)
		sizes := []int{1, 2047, 5000, 900, pageBytes}
		for _, size := range sizes {
			require.True(f.t, lease.TryReserve(size))
			lease.SetBufferBytes(size)
		}
		require.InDelta(f.t, 1000+7948+2*pageBytes, f.GetUsage().UsedBytes, requestUnitBytes)
		lease.Close()
		lease.Close()
		for _, size := range sizes {
			lease.Release(size)
		}
		require.Equal(f.t, Usage{CapacityBytes: testCapacityBytes}, f.GetUsage())
	})
}

func TestStalledConnectionsAreEvictedOnlyWhileTheBudgetIsLow(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		f.open("idle", 1000)
		for name, byteCount := range map[string]int{"small": 1 << 20, "large": 3 << 20} {
			lease := f.open(name, 0)
			lease.SetBufferBytes(byteCount)
			lease.SetBlockedSince(time.Now())
		}
		f.requireEvictionsAfter(time.Minute)

		recent := f.open("recent", 0)
		recent.SetBufferBytes(9 << 20)
		recent.SetBlockedSince(time.Now())
		f.requireEvictionsAfter(time.Second/2, "large")
		f.requireEvictionsAfter(time.Minute) // The evicted connection's memory is about to return.
	})
}

func TestStalledOversizedRequestIsEvictedFromAHalfFullBudget(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		uploader := f.open("uploader", 0)
		uploader.RecordProgress(time.Now())
		upload := uploader.MoveRequest(0)
		require.True(t, upload.TryReserveOversized(7<<20))
		uploader.SetBlockedSince(time.Now())
		f.requireEvictionsAfter(time.Minute)

		require.True(t, upload.TryReserveOversized(3<<20))
		uploader.SetBlockedSince(time.Now())
		for range 10 {
			uploader.RecordProgress(time.Now())
			f.requireEvictionsAfter(time.Second / 2)
		}
		f.requireEvictionsAfter(time.Second, "uploader")
		upload.Release(10 << 20)
	})
}

func TestRefusalEvictsStalledConnectionsUntilTheyHoldAnEighth(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		for name, byteCount := range map[string]int{"small": 1 << 20, "medium": 3 << 20, "large": 5 << 20} {
			lease := f.open(name, 0)
			lease.Reserve(byteCount)
			lease.RecordProgress(time.Now())
			lease.SetBlockedSince(time.Now())
		}
		f.requireEvictionsAfter(time.Minute)
		require.False(t, f.open("refused", 0).TryReserve(2<<20))
		f.requireEvictionsAfter(time.Second, "large", "medium")
	})
}

func TestOverdrawnBudgetDoesNotWaitForAStall(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		f.open("busy", 0).Reserve(12 << 20)
		blocked := f.open("blocked", 0)
		blocked.SetBufferBytes(7 << 20)
		blocked.SetBlockedSince(time.Now())
		f.requireEvictionsAfter(2*reclaimInterval, "blocked")
	})
}

func TestNewConnectionDisplacesTheLongestStalled(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 5, ProtectedCount: 1}, func(f *fixture) {
		f.open("protected", 0)
		f.open("waiting for a reply", 0).Reserve(1)
		active := f.open("active", 0)
		f.open("older", 0)
		time.Sleep(time.Millisecond)
		f.open("newer", 0)
		_, err := f.Open(netip.Addr{}, 0, nil)
		require.ErrorContains(f.t, err, "limit with 5 active connections")

		time.Sleep(time.Second)
		active.RecordActivity(time.Now())
		f.open("first", 0)
		f.open("second", 0)
		f.requireEvictionsAfter(0, "older", "newer")
		_, err = f.Open(netip.Addr{}, 0, nil)
		require.Error(f.t, err)
	})
}

func TestSlowHandshakeExtendsTheTimeoutForAWhile(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 1}, func(f *fixture) {
		slow := f.open("slow", 0)
		time.Sleep(2 * time.Second)
		slow.FinishHandshake()
		f.open("next", 0)
		time.Sleep(3 * time.Second)
		_, err := f.Open(netip.Addr{}, 0, nil)
		require.Error(f.t, err)
		time.Sleep(time.Second)
		f.open("last", 0)
		f.requireEvictionsAfter(0, "next")
	})
}

func TestConnectionsLeaveMemoryForRequests(t *testing.T) {
	runWithBudget(t, Config{MaxConnectionCount: 100}, func(f *fixture) {
		lease := f.open("large", testCapacityBytes/4*3)
		_, err := f.Open(netip.Addr{}, 1, nil)
		require.Error(f.t, err)
		require.True(f.t, lease.TryReserve(pageBytes))
	})
}

func TestAcceptInterruptsASilentConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	handshakes := NewForHandshakes(testCapacityBytes, 1)
	var accepted []*net.TCPConn
	for range 2 {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		tcp, _, err := handshakes.Accept(t.Context(), listener)
		require.NoError(t, err)
		defer tcp.Close()
		accepted = append(accepted, tcp)
	}
	_, err = accepted[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 1, handshakes.GetUsage().ConnectionCount)
}

func TestAcceptWaitsUntilEvictedConnectionsAreClosed(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	b := New(Config{CapacityBytes: testCapacityBytes, MaxConnectionCount: 1})
	leases := make([]*Lease, 3) // Each evicts the one before it.
	for index := range leases {
		leases[index], err = b.Open(netip.Addr{}, 1, func() {})
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, _, err = b.Accept(ctx, listener)
	require.ErrorIs(t, err, net.ErrClosed)

	leases[0].Close()
	tcp, _, err := b.Accept(t.Context(), listener)
	require.NoError(t, err)
	require.NoError(t, tcp.Close())
}

func TestAcceptContinuesWhenALeaseCloses(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	b := New(Config{CapacityBytes: testCapacityBytes, MaxConnectionCount: 1, StallTimeout: time.Hour})
	firstLease, err := b.Open(netip.Addr{}, 1, func() {})
	require.NoError(t, err)
	go func() {
		for b.GetUsage().RefusalCount == 0 {
			runtime.Gosched()
		}
		firstLease.Close()
	}()
	tcp, _, err := b.Accept(t.Context(), listener)
	require.NoError(t, err)
	defer tcp.Close()
	require.Equal(t, 1, b.GetUsage().RefusalCount)
}
