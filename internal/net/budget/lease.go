package budget

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// Requests count in whole units, so that a connection with few in flight writes nothing that other
	// threads share. A connection's fixed bytes cover the remainder.
	requestUnitBytes = 2 << 10
	// A reservation needs free memory of heldFactor times what its connection holds, and requestFactor
	// times its own size. As the budget fills, the largest holders and the largest requests are
	// therefore refused first, and one connection gets at most a third.
	heldFactor, requestFactor = 2, 4
	// LargeRequestBytes is the size from which a request needs headroomFactor times its size instead, but only 1/headroomDivisor
	// of the capacity beyond smallBudgetBytes. Pages wait for their memory, so a backlog of them would take all of it, and gets
	// would be refused. Smaller requests are exempt, because each HTTP request starts with the same reservation.
	LargeRequestBytes                                 = 128 << 10
	headroomFactor, headroomDivisor, smallBudgetBytes = 128, 5, 16 << 20
	// Once only the headroom of a page is free, the accounts that hold little still divide 1/lightHolderDivisor of it.
	lightHolderDivisor = 16
)

// Lease is one connection's part of a budget. A nil *Lease has no limit.
type Lease struct {
	budget      *Budget
	source      *source
	fixedBytes  int
	evict       func()
	isProtected bool
	// isExempt is set before AcceptWithExemption returns the lease.
	isExempt bool
	// These are guarded by budget.mutex. hasFirstRecord is set by Accept.
	isEvicted, hasFirstRecord bool

	// origin is set for a result of MoveRequest, whose requestBytes also count in the movedBytes of origin.
	origin *Lease

	requestBytes, bufferBytes, movedBytes atomic.Int64
	// These are durations since budget.origin. blockedAt is 0 unless the connection is blocked.
	// progressAt is 0 unless its owner calls RecordProgress.
	activeAt, blockedAt, progressAt atomic.Int64
}

// TryReserve reports whether a request may use byteCount more bytes. If so, the caller must
// Release them, even after Close.
func (l *Lease) TryReserve(byteCount int) bool {
	if l == nil {
		return true
	}
	if !l.isAlreadyReserved(byteCount) && heldFactor*l.getHeldBytes()+l.budget.getHeadroomBytes(byteCount) > l.budget.getFreeBytes() {
		l.budget.refusalCount.Add(1)
		l.ReportShortage()
		return false
	}
	l.Reserve(byteCount)
	return true
}

// TryReserveUncontended is like TryReserve while half of the budget is free, and the connection has less than about half
// of its share. Otherwise it returns how much more the connection may reserve without taking the headroom of a page.
func (l *Lease) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	if l != nil && !l.isAlreadyReserved(byteCount) {
		budgetFreeBytes, heldBytes := l.budget.getFreeBytes(), l.getHeldBytes()
		spareBytes := budgetFreeBytes - heldFactor*heldBytes - requestFactor*byteCount
		freeBytes = max(spareBytes-l.budget.config.CapacityBytes/headroomDivisor, spareBytes/lightHolderDivisor) / (heldFactor + 1)
		if freeBytes < heldBytes || 2*budgetFreeBytes < l.budget.config.CapacityBytes {
			return freeBytes + byteCount, false
		}
	}
	l.Reserve(byteCount)
	return 0, true
}

// IsOversized reports whether a request of byteCount can exceed the share of a connection that has no other.
func (l *Lease) IsOversized(byteCount int) bool {
	return l != nil && byteCount > l.budget.config.CapacityBytes/8
}

// MoveRequest moves reservedBytes to a new lease, so that an oversized request takes nothing of the connection's share.
func (l *Lease) MoveRequest(reservedBytes int) *Lease {
	moved := &Lease{budget: l.budget, origin: l}
	moved.Reserve(reservedBytes)
	l.Release(reservedBytes)
	return moved
}

// TryReserveOversized is TryReserve for a result of MoveRequest. It can take all memory that leaves the budget above low.
func (l *Lease) TryReserveOversized(byteCount int) bool {
	if byteCount > l.budget.getFreeBytes()-l.budget.getLowBytes() {
		l.budget.refusalCount.Add(1)
		l.ReportShortage()
		return false
	}
	l.Reserve(byteCount)
	return true
}

// GetMaxRequestBytes returns what an oversized request gets on an idle node, whose connections take an eighth of the budget.
func (l *Lease) GetMaxRequestBytes() int {
	if l == nil {
		return math.MaxInt
	}
	return l.budget.config.CapacityBytes/8*7 - l.budget.getLowBytes()
}

func (l *Lease) isAlreadyReserved(byteCount int) bool {
	return int(l.requestBytes.Load())+byteCount < requestUnitBytes
}

// getHeadroomBytes returns the free memory that a reservation of byteCount needs for its size.
func (b *Budget) getHeadroomBytes(byteCount int) int {
	if byteCount < LargeRequestBytes {
		return requestFactor * byteCount
	}
	return max(requestFactor*byteCount, min(headroomFactor*byteCount, (b.config.CapacityBytes-smallBudgetBytes)/headroomDivisor))
}

// Reserve is like TryReserve for memory that is already in use.
func (l *Lease) Reserve(byteCount int) {
	if l == nil {
		return
	}
	if l.origin != nil {
		l.origin.movedBytes.Add(int64(byteCount))
		l.budget.movedBytes.Add(int64(byteCount))
	}
	after := int(l.requestBytes.Add(int64(byteCount)))
	if unitCount := after/requestUnitBytes - (after-byteCount)/requestUnitBytes; unitCount != 0 {
		l.budget.addBytes(unitCount * requestUnitBytes)
	}
}

// ReportShortage records that a request has found no memory, which stalled connections may be holding.
func (l *Lease) ReportShortage() {
	if l != nil && l.budget.isHalfFull() {
		l.budget.hasRefused.Store(true)
		l.budget.scheduleReclaim()
	}
}

// Release ends a reservation.
func (l *Lease) Release(byteCount int) { l.Reserve(-byteCount) }

// SetBufferBytes records the size of the connection's buffers. Its calls must not overlap each other,
// or overlap or follow Close.
func (l *Lease) SetBufferBytes(byteCount int) {
	if l != nil && l.bufferBytes.Load() != int64(byteCount) {
		l.budget.addBytes(byteCount - int(l.bufferBytes.Swap(int64(byteCount))))
	}
}

// RecordActivity records when the connection last delivered a request.
func (l *Lease) RecordActivity(at time.Time) {
	if l != nil {
		l.activeAt.Store(int64(max(1, at.Sub(l.budget.origin))))
	}
}

// RecordProgress records that the remote end has accepted output or sent input, although the connection may stay blocked.
// Only a connection that has such records is evicted before the budget is low.
func (l *Lease) RecordProgress(at time.Time) {
	if l != nil {
		l.progressAt.Store(int64(max(1, at.Sub(l.budget.origin))))
	}
}

// SetBlockedSince records since when the node has waited for the remote end to read its output or to
// complete its input. The zero time means that it does not wait.
func (l *Lease) SetBlockedSince(since time.Time) {
	switch {
	case l == nil:
	case since.IsZero():
		l.blockedAt.Store(0)
	default:
		l.blockedAt.Store(int64(max(1, since.Sub(l.budget.origin))))
	}
}

// IsBudgetLow reports whether the connection should give up the buffers that it keeps for reuse.
func (l *Lease) IsBudgetLow() bool { return l != nil && l.budget.isLow() }

// Close returns the connection's fixed bytes and buffers. It may be called more than once.
func (l *Lease) Close() {
	if l == nil {
		return
	}
	b := l.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addBytes(-int(l.bufferBytes.Swap(0)))
	if _, isOpen := b.leases[l]; !isOpen {
		return
	}
	delete(b.leases, l)
	select {
	case b.leaseClosed <- struct{}{}:
	default:
	}
	if !l.isEvicted {
		b.countLease(l, -1)
	}
	b.addBytes(-l.fixedBytes)
}

func (l *Lease) getHeldBytes() int { return int(l.requestBytes.Load() + l.bufferBytes.Load()) }

// getStallStart returns since when the connection has been blocked or idle, or 0 if it is neither.
func (l *Lease) getStallStart() time.Duration {
	if blockedAt := l.blockedAt.Load(); blockedAt != 0 || l.isProtected || l.requestBytes.Load()+l.movedBytes.Load() > 0 {
		return time.Duration(blockedAt)
	}
	return time.Duration(l.activeAt.Load())
}
