package httpapi

import (
	"sync"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// largeShares divides the memory of a contended connection among the accounts of its batches and its large requests. The gate
// cannot bound those, because it sees a body only once that has been read, and a batch's operations only once it is decoded.
type largeShares struct {
	mutex  sync.Mutex
	budget admission.FairBudget
}

// largeRequest is the part of a reservation that only a batch or a large request has.
type largeRequest struct {
	// shares is nil until the request has a holder.
	shares *largeShares
	// counted is the part of the reservation that shares counts.
	counted admission.Holding
	// isBatch marks the only call that can need more than the share of a connection on the smallest node. isOversized is
	// set once it does, and has a lease of its own.
	isBatch, isOversized bool
}

// setHolder makes the further memory of r count for the account of work.
func (r *reservation) setHolder(work admission.Work) {
	if r.shares == nil {
		r.shares, r.counted.Holder = &r.conn.gate.largeShares, admission.Holder{Account: work.Account, Class: work.Class}
	}
}

// recordPrefix sets the holder of a large request for path from the start of its body.
func (r *reservation) recordPrefix(path string, prefix []byte) {
	if r == nil || r.conn == nil || callShapes[path] == nil {
		return
	}
	if prefix[0] == 0 { // No message starts like the frame of gRPC.
		prefix = prefix[grpcPrefixBytes:]
	}
	d := callShapes[path].estimateDemand(prefix, prefix[0] == '{', 0)
	d.assignFlow(r.conn, true)
	r.setHolder(d.work)
}

// tryReserveLarge reserves byteCount in the lease of r, which has a holder.
func (r *reservation) tryReserveLarge(byteCount int) (isReserved bool) {
	var freeBytes int
	if !r.isOversized {
		if freeBytes, isReserved = r.lease.TryReserveUncontended(byteCount); isReserved {
			return true
		}
	}
	r.shares.mutex.Lock()
	defer r.shares.mutex.Unlock()
	budget, holding := &r.shares.budget, admission.Holding{Holder: r.counted.Holder, Cost: byteCount}
	isReserved = !r.isOversized && budget.HasShare(holding, freeBytes) && r.lease.TryReserve(byteCount)
	// An account has one oversized request at a time.
	if !isReserved && (r.isOversized || r.isBatch && r.lease.IsOversized(r.getBytes()+byteCount) && budget.GetCost(holding.Holder) == r.counted.Cost) {
		if !r.isOversized {
			r.lease, r.isOversized = r.lease.MoveRequest(r.getBytes()), true
		}
		isReserved = r.lease.TryReserveOversized(byteCount)
	}
	if isReserved {
		budget.Charge(holding)
		r.counted.Cost += byteCount
	}
	return isReserved
}

// limitCountedBytes makes the holder of r count at most byteCount of it.
func (r *reservation) limitCountedBytes(byteCount int) {
	if r != nil && r.counted.Cost > byteCount {
		r.shares.mutex.Lock()
		defer r.shares.mutex.Unlock()
		r.shares.budget.Release(admission.Holding{Holder: r.counted.Holder, Cost: r.counted.Cost - byteCount})
		r.counted.Cost = byteCount
	}
}
