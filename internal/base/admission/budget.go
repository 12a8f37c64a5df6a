package admission

import "github.com/zephyrline/zephyr/internal/base/intmap"

// headroomFactor is how many times the free capacity one account may hold. A lone account can use
// 80% of the capacity, and n heavy accounts leave 1/(4n+1) of it to the others.
const headroomFactor = 4

// FairBudget bounds the memory of work that no Queue holds, and shares it among accounts.
//
// It uses a dynamic threshold, like a switch with shared buffers: an account is admitted while it
// holds less than a multiple of the free capacity. As the budget fills, the threshold falls, so
// the accounts that hold the most are refused first, and an account that holds nothing is refused
// only when no capacity is free. The total exceeds the capacity by less than one request's cost,
// so a request that costs more than the whole capacity can still run.
type FairBudget struct {
	capacity  int
	totalCost int             // the sum of heldCosts
	heldCosts intmap.Map[int] // by account
}

// GetFilledCapacity returns the capacity at which a FairBudget admits just cost from a lone account.
func GetFilledCapacity(cost int) int { return cost + cost/headroomFactor }

// NewFairBudget returns a budget with nothing in flight.
func NewFairBudget(capacity int) *FairBudget {
	return &FairBudget{capacity: capacity}
}

// TryAcquire reports whether account may start work of the given cost. If so, the caller must
// later call Release with the same arguments.
func (b *FairBudget) TryAcquire(account uint32, cost int) bool {
	heldCost := b.heldCosts.Get(uint64(account))
	freeCost := b.capacity - b.totalCost
	if heldCost > 0 {
		freeCost -= max(cost-1, 0) // Otherwise one large request could take what is left for the other accounts.
	}
	if heldCost >= headroomFactor*freeCost {
		return false
	}
	b.heldCosts.Set(uint64(account), heldCost+cost)
	b.totalCost += cost
	return true
}

// Release ends work that was admitted.
func (b *FairBudget) Release(account uint32, cost int) {
	heldCost := b.heldCosts.Get(uint64(account))
	if cost > heldCost {
		panic("admission: an account released more cost than it acquired")
	}
	b.heldCosts.Set(uint64(account), heldCost-cost)
	b.totalCost -= cost
}

// IsEmpty reports whether all cost has been released.
func (b *FairBudget) IsEmpty() bool { return b.totalCost == 0 }
