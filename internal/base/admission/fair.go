// Package admission decides which work to refuse under overload. Its types are pure and belong to
// one goroutine.
package admission

import "github.com/zephyrline/zephyr/internal/base/intmap"

// headroomFactor is how many times the free capacity one account may hold. A lone account can use
// 80% of the capacity, and n heavy accounts leave 1/(4n+1) of it to the others.
const headroomFactor = 4

// FairLimiter bounds the cost of in-flight work and shares it among accounts.
//
// It uses a dynamic threshold, like a switch with shared buffers: an account is admitted while it
// holds less than a multiple of the free capacity. As the limiter fills, the threshold falls, so
// the accounts that hold the most are refused first, and an account that holds nothing is refused
// only when no capacity is free. The total exceeds the capacity by less than one request's cost,
// so a request that costs more than the whole capacity can still run.
type FairLimiter struct {
	capacity  int
	totalCost int             // the sum of heldCosts
	heldCosts intmap.Map[int] // by account
}

// GetFilledCapacity returns the capacity at which a FairLimiter admits just cost from a lone account.
func GetFilledCapacity(cost int) int { return cost + cost/headroomFactor }

// NewFairLimiter returns a limiter with nothing in flight.
func NewFairLimiter(capacity int) *FairLimiter {
	return &FairLimiter{capacity: capacity}
}

// TryAcquire reports whether account may start work of the given cost. If so, the caller must
// later call Release with the same arguments.
func (l *FairLimiter) TryAcquire(account uint32, cost int) bool {
	return l.TryAcquireWithin(account, cost, l.capacity)
}

// TryAcquireWithin is TryAcquire for work that is also subject to another limit, of which freeCost is left.
func (l *FairLimiter) TryAcquireWithin(account uint32, cost, freeCost int) bool {
	heldCost := l.heldCosts.Get(uint64(account))
	freeCost = min(freeCost, l.capacity-l.totalCost)
	if heldCost > 0 {
		freeCost -= max(cost-1, 0) // Otherwise one large request could take what is left for the other accounts.
	}
	if heldCost >= headroomFactor*freeCost {
		return false
	}
	l.heldCosts.Set(uint64(account), heldCost+cost)
	l.totalCost += cost
	return true
}

// Acquire records work that must not be refused.
func (l *FairLimiter) Acquire(account uint32, cost int) {
	l.heldCosts.Set(uint64(account), l.heldCosts.Get(uint64(account))+cost)
	l.totalCost += cost
}

// Release ends work that was admitted.
func (l *FairLimiter) Release(account uint32, cost int) {
	heldCost := l.heldCosts.Get(uint64(account))
	if cost > heldCost {
		panic("admission: an account released more cost than it acquired")
	}
	l.heldCosts.Set(uint64(account), heldCost-cost)
	l.totalCost -= cost
}

// IsIdle reports whether account has no work in flight.
func (l *FairLimiter) IsIdle(account uint32) bool { return l.heldCosts.Get(uint64(account)) == 0 }

// SetCapacity changes the capacity. Work that is already in flight is not affected.
func (l *FairLimiter) SetCapacity(capacity int) { l.capacity = capacity }

// GetTotalCost returns the cost of all work in flight.
func (l *FairLimiter) GetTotalCost() int { return l.totalCost }
