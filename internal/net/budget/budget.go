// Package budget bounds the memory and the file descriptors that connections make a node hold.
//
// Each connection has a [Lease] on a [Budget]. Memory that waits for the node, such as a request in
// flight, is reserved before it is used, and the request is refused if it does not fit. Memory that
// waits for the remote end, such as an unread reply or half a frame, cannot be refused. It is
// charged, and when the budget runs low it is taken back by closing its connection.
//
// All types are safe for concurrent use. journal/client-limits.md has the measurements.
package budget

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reclaimInterval is how often a budget that is low looks for connections to close.
const reclaimInterval = 10 * time.Millisecond

// Config configures a Budget.
type Config struct {
	// CapacityBytes can be exceeded by an eighth before connections that have not stalled are closed.
	CapacityBytes      int
	MaxConnectionCount int
	// StallTimeout is how long a connection may be idle or blocked before others can displace it.
	StallTimeout time.Duration
	// ProtectedCount connections are never displaced for being idle. If every connection takes longer
	// than StallTimeout, some therefore still finish.
	ProtectedCount int
	// DisplacesSurplus lets a new connection displace an active one of the source that has the most.
	DisplacesSurplus bool
}

// Budget is the memory and the number of connections that its leases share.
type Budget struct {
	config Config
	// origin is the zero point of the leases' times. It is in the past, so that they are positive.
	origin             time.Time
	isReclaimScheduled atomic.Bool
	// hasRefused is set from a call of Lease.ReportShortage until the next reclaimMemory.
	hasRefused atomic.Bool
	// movedBytes is the sum of the oversized requests.
	movedBytes atomic.Int64
	// usedBytes is the sum of the leases' fixed bytes, buffers and whole request units.
	usedBytes                   atomic.Int64
	refusalCount, evictionCount atomic.Int64
	// leaseClosed wakes an Accept that waits for capacity.
	leaseClosed chan struct{}
	// handshakeShare and deferralEnd belong to the caller of Accept.
	deferralEnd    time.Time
	handshakeShare handshakeShare

	// openMutex is taken before mutex, so that an event loop which closes a lease waits for one call of Open at
	// most. Behind thousands, it would close connections more slowly than their clients dial again.
	openMutex sync.Mutex

	mutex sync.Mutex
	// leases holds the open leases, including evicted ones whose owner has yet to close them.
	leases  map[*Lease]struct{}
	sources map[netip.Addr]*source
	// These sum over the leases that are neither evicted nor closed.
	connectionCount, protectedCount, fixedBytes int
	// extendedTimeout replaces a shorter StallTimeout until extensionEnd. See [Lease.FinishHandshake].
	extendedTimeout, extensionEnd time.Duration
	// departedStallCount sums the stallCount of the sources that have left since a handshake last finished.
	departedStallCount int
}

// New returns a budget without leases.
func New(config Config) *Budget {
	return &Budget{
		config: config, origin: time.Now().Add(-time.Hour), leaseClosed: make(chan struct{}, 1),
		leases: map[*Lease]struct{}{}, sources: map[netip.Addr]*source{}, handshakeShare: handshakeShare{yield: yieldProcessor},
	}
}

// Open admits a connection from address that needs fixedBytes for as long as it is open. If the budget has
// no space, it evicts the connections that have stalled longest, or else as DisplacesSurplus permits, and
// fails if there are none. Fixed bytes may take three quarters of the capacity, which leaves the rest to requests.
//
// evict must close the connection, and soon the lease. It must neither block nor call the budget.
func (b *Budget) Open(address netip.Addr, fixedBytes int, evict func()) (*Lease, error) {
	b.openMutex.Lock()
	defer b.openMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.connectionCount >= b.config.MaxConnectionCount || b.fixedBytes+fixedBytes > b.config.CapacityBytes/4*3 {
		victim, delay := b.findLongestStalled()
		if delay > 0 {
			victim = nil
		}
		if victim == nil && b.config.DisplacesSurplus {
			victim = b.findSurplusConnection(address)
		}
		if victim == nil {
			b.refusalCount.Add(1)
			return nil, fmt.Errorf("the node has reached its limit with %d active connections", b.connectionCount)
		}
		b.evict(victim)
	}
	l := &Lease{budget: b, source: b.getSource(address), fixedBytes: fixedBytes, evict: evict, isProtected: b.protectedCount < b.config.ProtectedCount}
	l.RecordActivity(time.Now())
	b.leases[l] = struct{}{}
	b.countLease(l, 1)
	b.addBytes(fixedBytes)
	return l, nil
}

// NewPeerLease returns a lease for the requests of another node. It counts as no connection, and is
// never evicted.
func (b *Budget) NewPeerLease() *Lease { return &Lease{budget: b} }

// Usage is the state of a budget.
type Usage struct {
	UsedBytes, CapacityBytes, ConnectionCount int
	// RefusalCount counts connections and reservations. Like EvictionCount, it only rises.
	RefusalCount, EvictionCount int
}

// GetUsage returns the current state.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Usage{
		UsedBytes: int(b.usedBytes.Load()), CapacityBytes: b.config.CapacityBytes, ConnectionCount: b.connectionCount,
		RefusalCount: int(b.refusalCount.Load()), EvictionCount: int(b.evictionCount.Load()),
	}
}

func (b *Budget) getFreeBytes() int { return b.config.CapacityBytes - int(b.usedBytes.Load()) }

func (b *Budget) getLowBytes() int { return b.config.CapacityBytes / 4 }

func (b *Budget) isLow() bool { return b.getFreeBytes() < b.getLowBytes() }

func (b *Budget) isHalfFull() bool { return 2*b.getFreeBytes() < b.config.CapacityBytes }

// hasShortage reports whether a half-full budget has refused a request, or has an oversized one, which leaves no memory to the next.
func (b *Budget) hasShortage() bool {
	return b.hasRefused.Load() || b.movedBytes.Load() > 0 && b.isHalfFull()
}

func (b *Budget) addBytes(byteCount int) {
	if b.usedBytes.Add(int64(byteCount)); byteCount > 0 {
		b.scheduleReclaim()
	}
}

func (b *Budget) scheduleReclaim() {
	if (b.isLow() || b.hasShortage()) && !b.isReclaimScheduled.Load() && !b.isReclaimScheduled.Swap(true) {
		time.AfterFunc(reclaimInterval, func() {
			b.reclaimMemory()
			b.isReclaimScheduled.Store(false)
			b.scheduleReclaim()
		})
	}
}

// reclaimMemory evicts connections that have been blocked for StallTimeout, until the budget is no
// longer low, and in a shortage until those without any progress hold at most an eighth of it. It evicts others only if the
// capacity is exceeded, or if buffers leave no space for requests. Blocked connections go first, and among equals the largest.
func (b *Budget) reclaimMemory() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	type candidate struct {
		lease                  *Lease
		rank                   int
		heldBytes, bufferBytes int
		lacksProgress          bool
	}
	const stalledRank, blockedRank, otherRank = 0, 1, 2
	var candidates []candidate
	now, freeBytes, connectionBytes := time.Since(b.origin), b.getFreeBytes(), b.fixedBytes
	hasShortage, stalledBytes := b.hasShortage(), 0
	b.hasRefused.Store(false)
	for l := range b.leases {
		c := candidate{l, otherRank, l.getHeldBytes() + int(l.movedBytes.Load()), int(l.bufferBytes.Load()), false}
		if l.isEvicted {
			freeBytes += l.fixedBytes + c.heldBytes
			continue
		}
		if blockedAt := time.Duration(l.blockedAt.Load()); blockedAt != 0 {
			if c.rank = blockedRank; now-blockedAt >= b.config.StallTimeout {
				progressAt := time.Duration(l.progressAt.Load())
				c.rank, c.lacksProgress = stalledRank, progressAt != 0 && now-progressAt >= b.config.StallTimeout
			}
		}
		if c.lacksProgress {
			stalledBytes += c.heldBytes
		}
		candidates, connectionBytes = append(candidates, c), connectionBytes+c.bufferBytes
	}
	slackBytes := b.config.CapacityBytes / 8
	isOverLimit := func() bool { return freeBytes < -slackBytes || connectionBytes > b.config.CapacityBytes-slackBytes }
	if !isOverLimit() {
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.rank != stalledRank })
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Or(x.rank-y.rank, y.heldBytes-x.heldBytes) })
	for _, c := range candidates {
		if isOverLimit() || c.rank == stalledRank && freeBytes < b.getLowBytes() || c.lacksProgress && hasShortage && stalledBytes > slackBytes {
			if b.evict(c.lease); c.lacksProgress {
				stalledBytes -= c.heldBytes
			}
			freeBytes += c.lease.fixedBytes + c.heldBytes
			connectionBytes -= c.lease.fixedBytes + c.bufferBytes
		}
	}
}

// findLongestStalled returns the connection that has been idle or blocked longest, and the time until
// it may be evicted. Without such a connection, the delay is that of one which stalls now.
func (b *Budget) findLongestStalled() (victim *Lease, delay time.Duration) {
	now := time.Since(b.origin)
	earliest := now
	for l := range b.leases {
		if stalledAt := l.getStallStart(); !l.isEvicted && stalledAt != 0 && stalledAt <= earliest {
			victim, earliest = l, stalledAt
		}
	}
	return victim, max(earliest+b.config.StallTimeout, min(earliest+b.extendedTimeout, b.extensionEnd)) - now
}

func (b *Budget) evict(l *Lease) {
	if l.isEvicted = true; l.hasFirstRecord {
		l.source.stallCount++
	}
	b.countLease(l, -1)
	b.evictionCount.Add(1)
	l.evict()
}

func (b *Budget) countLease(l *Lease, sign int) {
	b.connectionCount += sign
	b.fixedBytes += sign * l.fixedBytes
	if l.source.connectionCount += sign; l.source.connectionCount > 0 {
		b.sources[l.source.address] = l.source
	} else {
		delete(b.sources, l.source.address)
		b.departedStallCount, l.source.stallCount = b.departedStallCount+l.source.stallCount, 0
	}
	if l.isProtected {
		b.protectedCount += sign
	}
}
