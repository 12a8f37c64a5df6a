package budget

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var firstAddress, secondAddress = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")

func (f *fixture) openFrom(address netip.Addr) (*Lease, error) {
	var lease *Lease
	f.t.Cleanup(func() { lease.Close() })
	lease, err := f.Open(address, 0, func() { f.evicted <- address.String() })
	return lease, err
}

func TestSourceWithMostConnectionsLocksNobodyOut(t *testing.T) {
	const connectionCount = 2 * guaranteedConnectionCount
	runWithBudget(t, Config{MaxConnectionCount: connectionCount, DisplacesSurplus: true}, func(f *fixture) {
		var leases []*Lease
		for range connectionCount + 1 {
			lease, err := f.openFrom(firstAddress)
			require.NoError(f.t, err)
			leases = append(leases, lease)
		}
		f.requireEvictionsAfter(0, firstAddress.String())

		for _, lease := range leases {
			lease.Reserve(1)
		}
		_, err := f.openFrom(firstAddress)
		require.Error(f.t, err, "a source has ended one of its own requests")
		for range guaranteedConnectionCount {
			_, err = f.openFrom(secondAddress)
			require.NoError(f.t, err)
			f.requireEvictionsAfter(0, firstAddress.String())
		}
		_, err = f.openFrom(secondAddress)
		require.Error(f.t, err)
	})
}

func TestFloodOfStalledHandshakesIsRefusedWithoutWaiting(t *testing.T) {
	const slotCount = 4
	for _, changesAddress := range []bool{false, true} {
		runWithBudget(t, Config{MaxConnectionCount: slotCount}, func(f *fixture) {
			floodAddress := secondAddress
			acceptFrom := func(address netip.Addr) *Lease {
				lease := f.waitForSlot(f.t.Context(), address, false, func() {})
				if lease != nil {
					f.t.Cleanup(lease.Close)
					lease.beginHandshake(time.Second, true)
				}
				return lease
			}
			acceptFromFlood := func() *Lease {
				if changesAddress {
					floodAddress = floodAddress.Next()
				}
				return acceptFrom(floodAddress)
			}
			for range 2 * slotCount {
				require.NotNil(f.t, acceptFromFlood())
			}
			time.Sleep(time.Second)
			if !changesAddress {
				for range slotCount {
					require.NotNil(f.t, acceptFromFlood())
				}
			}

			// Another source waits for a slot unless the flood has many addresses. No flood shortens its time.
			genuine := acceptFrom(firstAddress)
			require.NotNil(f.t, genuine)
			startedAt, refusalCount := time.Now(), 0
			for range 100 {
				if acceptFromFlood() == nil {
					refusalCount++
				}
			}
			require.Equal(f.t, 100-(slotCount-1), refusalCount)
			require.Zero(f.t, time.Since(startedAt))
			require.False(f.t, genuine.isEvicted)

			exempt := f.waitForSlot(f.t.Context(), floodAddress, true, func() {})
			require.NotNil(f.t, exempt)
			exempt.FinishHandshake()
			require.True(f.t, f.isFlooding(floodAddress))

			time.Sleep(time.Second)
			acceptFromFlood().FinishHandshake()
			require.False(f.t, f.isFlooding(floodAddress))
		})
	}
}

func TestQueueTimeCountsUntilTheFirstRecordIsComplete(t *testing.T) {
	const record, queueTime = "\x16\x03\x01\x00\x02ab", 100 * time.Millisecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	handshakes := NewForHandshakes(testCapacityBytes, 3)
	for _, length := range []int{0, 1, len(record) - 1, len(record)} {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		_, err = dialed.Write([]byte(record[:length]))
		require.NoError(t, err)
		time.Sleep(queueTime)
		acceptedAt := time.Since(handshakes.origin)
		tcp, lease, err := handshakes.Accept(t.Context(), listener)
		require.NoError(t, err)
		defer tcp.Close()
		if length < len(record) {
			require.Greater(t, time.Since(handshakes.origin)-lease.getStallStart(), queueTime/2, "%d bytes", length)
		} else {
			require.GreaterOrEqual(t, lease.getStallStart(), acceptedAt)
		}
		lease.Close()
	}
}

func TestConnectionThatHasOutlastedItsQueueTimeIsClosed(t *testing.T) {
	const maxQueueTime = 200 * time.Millisecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	late, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer late.Close()
	time.Sleep(2 * maxQueueTime)
	go func() {
		_, _, _ = NewForHandshakes(testCapacityBytes, 3).AcceptWithExemption(t.Context(), listener, maxQueueTime, func(*net.TCPConn) bool { return true })
	}()
	require.NoError(t, late.SetDeadline(time.Now().Add(time.Minute)))
	_, err = late.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
