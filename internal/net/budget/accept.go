package budget

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handshakeBytes is the goroutine and the TLS state of a connection that is not yet established.
	handshakeBytes = 32 << 10
	// handshakeStallTimeout is above the round trip between any two machines of a cluster.
	handshakeStallTimeout = 250 * time.Millisecond
	// maxFloodQueueTime is well below the time after which a dialer gives up.
	maxFloodQueueTime = 500 * time.Millisecond
	deferralTime      = time.Second
	// maxUnsentBytes lets the kernel accept a full LIST page at once.
	maxUnsentBytes = 256 << 10
)

// NewForHandshakes returns a budget for the connections of one port that are not yet established.
func NewForHandshakes(capacityBytes, maxConnectionCount int) *Budget {
	slotCount := min(maxConnectionCount, capacityBytes/4*3/handshakeBytes)
	return New(Config{
		CapacityBytes: capacityBytes, MaxConnectionCount: slotCount, StallTimeout: handshakeStallTimeout, ProtectedCount: slotCount / 4,
	})
}

// Accept returns the next connection of listener, once the budget has space for its handshake. Later
// ones meanwhile wait in the kernel, where they take no descriptor. An eviction fails the
// connection's reads and writes, after which the caller closes it and the lease. Calls must not overlap.
func (b *Budget) Accept(ctx context.Context, listener *net.TCPListener) (*net.TCPConn, *Lease, error) {
	return b.AcceptWithExemption(ctx, listener, math.MaxInt64, func(*net.TCPConn) bool { return false })
}

// AcceptWithExemption is like Accept, but never refuses a connection as part of a flood if isExempt accepts it.
// It closes the connections that have waited for over maxQueueTime.
func (b *Budget) AcceptWithExemption(
	ctx context.Context, listener *net.TCPListener, maxQueueTime time.Duration, isExempt func(*net.TCPConn) bool,
) (*net.TCPConn, *Lease, error) {
	for b.awaitEvictedConnections(ctx); ctx.Err() == nil; b.awaitEvictedConnections(ctx) {
		tcp, err := acceptLiveConnection(listener)
		if err != nil {
			return nil, nil, err
		}
		b.deferAccepts(listener, b.isFlooding(GetSourceAddress(tcp)))
		if lease := b.admitHandshake(ctx, tcp, maxQueueTime, isExempt(tcp)); lease != nil {
			age, hasFirstRecord := inspectSocket(tcp)
			if hasFirstRecord { // Otherwise the connection needs no CPU yet, and there is no backlog or it has stalled.
				b.handshakeShare.awaitTurn()
			}
			lease.beginHandshake(age, hasFirstRecord)
			return tcp, lease, nil
		}
		_ = tcp.Close() // nothing was written
	}
	return nil, nil, net.ErrClosed
}

// awaitEvictedConnections returns once at most a quarter as many are still open as the budget has slots. Each keeps its
// descriptor and its memory until its goroutine runs, which a node that is short of CPU would let Accept outpace.
func (b *Budget) awaitEvictedConnections(ctx context.Context) {
	for b.countEvictedLeases() > max(1, b.config.MaxConnectionCount/4) && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-b.leaseClosed:
		}
	}
}

func (b *Budget) countEvictedLeases() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.leases) - b.connectionCount
}

// deferAccepts makes listener yield only connections that have input, from the start of a flood until deferralTime after
// it. A connection would otherwise be refused before the token that exempts it has arrived.
func (b *Budget) deferAccepts(listener *net.TCPListener, isFlooding bool) {
	wasDeferring, seconds := !b.deferralEnd.IsZero(), 0
	if isFlooding {
		b.deferralEnd, seconds = time.Now().Add(deferralTime), 1
	} else if time.Now().After(b.deferralEnd) {
		b.deferralEnd = time.Time{}
	}
	if raw, err := listener.SyscallConn(); err == nil && wasDeferring == b.deferralEnd.IsZero() {
		// Without the option, a dialer needs more attempts.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, seconds) })
	}
}

// admitHandshake returns nil for a connection that must be refused. A node that is short of CPU answers a
// flood so slowly that it can always evict a handshake, so the time in the kernel's queue needs a limit of its own.
// An eighth of the slots is still given out, because only a finished handshake ends the refusals.
func (b *Budget) admitHandshake(ctx context.Context, tcp *net.TCPConn, maxQueueTime time.Duration, isExempt bool) *Lease {
	address := GetSourceAddress(tcp)
	if !isExempt && b.isFlooding(address) && b.GetUsage().ConnectionCount > b.config.MaxConnectionCount/8 {
		maxQueueTime = maxFloodQueueTime
	}
	if age, _ := inspectSocket(tcp); age > maxQueueTime {
		b.refusalCount.Add(1)
		return nil
	}
	return b.waitForSlot(ctx, address, isExempt, func() { Interrupt(tcp) })
}

// waitForSlot returns nil if ctx ends, or unless isExempt, if no slot is free and address is flooding.
func (b *Budget) waitForSlot(ctx context.Context, address netip.Addr, isExempt bool, evict func()) *Lease {
	for ctx.Err() == nil {
		if lease, err := b.Open(address, handshakeBytes, evict); err == nil {
			lease.isExempt = isExempt
			return lease
		} else if !isExempt && b.isFlooding(address) {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-b.leaseClosed:
		case <-time.After(b.getEvictionDelay()):
		}
	}
	return nil
}

// isFlooding reports whether address has stalled a whole budget of handshakes after their first record, and
// finished none. The stalls of departed sources count for every address, so that changing it does not help.
//
// Nothing tells a replayed ClientHello from a client's before it is answered. If they all waited for a slot, the
// kernel's queue would outlast every dialer's timeout. A dialer that is refused at once tries again, and some
// attempt gets a slot.
func (b *Budget) isFlooding(address netip.Addr) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getSource(address).stallCount+b.departedStallCount >= b.config.MaxConnectionCount
}

// beginHandshake counts the connection's age, which it has spent in the kernel's queue, as a stall unless it
// was probably waiting for the node. A queue full of stalled connections must not take a StallTimeout for each.
func (l *Lease) beginHandshake(age time.Duration, hasFirstRecord bool) {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	if l.hasFirstRecord = hasFirstRecord; !hasFirstRecord {
		l.RecordActivity(time.Now().Add(-age))
	}
}

// getEvictionDelay returns the time after which a connection can first have stalled for long enough.
func (b *Budget) getEvictionDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, delay := b.findLongestStalled()
	return delay
}

// FinishHandshake closes the lease of a handshake that a trusted sender has completed. For a while,
// others may then take twice as long. When thousands of clients start at once all handshakes are
// slow, and evicting them would only make them start again.
func (l *Lease) FinishHandshake() {
	b := l.budget
	b.mutex.Lock()
	if !l.isExempt { // An exempt handshake also finishes during a flood.
		l.source.stallCount, b.departedStallCount = 0, 0
	}
	now := time.Since(b.origin)
	if timeout := 2 * (now - time.Duration(l.activeAt.Load())); timeout > b.extendedTimeout || now >= b.extensionEnd {
		b.extendedTimeout, b.extensionEnd = timeout, now+timeout
	}
	b.mutex.Unlock()
	l.Close()
}

// Interrupt fails the pending and later reads and writes of tcp. Unlike Close it does not wait for
// them, and unlike a deadline it cannot be undone.
func Interrupt(tcp *net.TCPConn) {
	// These fail only if the connection has already ended. Without lingering, closing frees the unsent output.
	_ = tcp.SetLinger(0)
	_ = tcp.CloseRead()
	_ = tcp.CloseWrite()
}

// LimitUnsentOutput keeps the kernel from buffering megabytes for a client that does not read. Those
// count against the node's cgroup, and would hide the client from the budget.
func LimitUnsentOutput(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // Without it the budget still holds.
}

// inspectSocket returns the age of a connection that has been neither read nor written, and whether its
// input is more than a proper prefix of a TLS handshake record.
func inspectSocket(tcp *net.TCPConn) (age time.Duration, hasFirstRecord bool) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err != nil {
				return
			}
			var header [5]byte // The type, the version and the length.
			requiredBytes := uint64(len(header))
			if _, _, _ = unix.Recvfrom(int(fd), header[:], unix.MSG_PEEK); header[0] == handshakeRecordType {
				requiredBytes += uint64(binary.BigEndian.Uint16(header[3:]))
			}
			age, hasFirstRecord = time.Duration(info.Last_data_sent)*time.Millisecond, info.Bytes_received >= requiredBytes
		})
	}
	return age, hasFirstRecord
}
