package admission

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/intmap"
)

// The shares of a contended budget, as multiples or fractions of its free capacity.
const (
	// A lone account can use 80% of the capacity, and n heavy accounts leave 1/(4n+1) of it to the others.
	accountFactor = 4
	// groupFactor bounds the background work of all accounts together, and likewise the stalled work.
	groupFactor = 8
	// Once all stalled work has stalledFactor, the divisors bound that of one destination, and that of one account there.
	stalledFactor, destinationDivisor, stalledAccountDivisor = 2, 2, 4
)

// PageStallAge is when a page stalls if nothing else tells whether its range answers. Until then it holds the memory of a full page.
const PageStallAge = 100 * time.Millisecond

// Holder names the share of a FairBudget that work counts against.
type Holder struct {
	Account uint32
	// Destination identifies the range or cell that stalled work waits for. It is ignored unless IsStalled is set.
	Destination uint32
	Class       Class
	// CanWait marks work that waits for its part of the budget, and so fills whatever share it has. The account's other work,
	// which would be refused, has a share of its own.
	CanWait bool
	// IsStalled marks work whose destination does not answer.
	IsStalled bool
}

func (h Holder) getKey() uint64 {
	if h.IsStalled {
		return uint64(h.Destination)<<32 | uint64(h.Account)
	}
	key := uint64(h.Class)<<32 | uint64(h.Account)
	if h.CanWait {
		key |= 1 << 40
	}
	return key
}

// Holding is a part of a FairBudget.
type Holding struct {
	Holder
	Cost int
}

// StallFunc is how the owner of a FairBudget learns that its request with index waits for destination. It returns the result of
// TryStall, and does not block. Once it has returned true, further calls for that request change nothing.
type StallFunc func(index int, destination uint32) bool

// FairBudget bounds a resource that work holds until it ends, such as memory. Its rule is that work holds only the share
// of its own account, and of its own destination.
//
// While a fifth of the capacity stays free, it admits all work. Beyond that it is contended, and uses dynamic thresholds,
// like a switch with shared buffers: a holder is admitted while it holds less than a multiple of the free capacity. As the
// budget fills, the thresholds fall, so the largest holders are refused first. An account that holds nothing is refused only
// when no capacity is free. The total exceeds the capacity by less than one request's cost, so a request that costs more
// than the whole capacity can still run.
//
// Work starts in the share of its account. If its destination does not answer, it moves to the share of that destination
// with TryStall, or its owner ends it. So an outage takes neither the whole budget, however many accounts it affects, nor an
// account's share for other destinations.
//
// The zero value has no capacity of its own, and divides that of a Memory.
type FairBudget struct {
	capacity int
	// totalCost is the sum of runningCosts and stalledCosts. backgroundCost is a part of the first sum, and stalledCost the second.
	totalCost, backgroundCost, stalledCost int
	// These two are indexed by Holder.getKey, and destinationCosts sums the second by Holder.Destination.
	runningCosts, stalledCosts, destinationCosts intmap.Map[int]
}

// GetFilledCapacity returns the capacity at which a FairBudget admits just cost from a lone account.
func GetFilledCapacity(cost int) int { return cost + cost/accountFactor }

// NewFairBudget returns a budget with nothing in flight.
func NewFairBudget(capacity int) *FairBudget {
	return &FairBudget{capacity: capacity}
}

// GetUncontendedCapacity returns the total up to which b admits all work.
func (b *FairBudget) GetUncontendedCapacity() int { return b.capacity - b.capacity/(accountFactor+1) }

// TryAcquire reports whether the work of holding may start. If so, the caller must later Release its cost, at once or in parts.
func (b *FairBudget) TryAcquire(holding Holding) bool {
	if b.totalCost+holding.Cost > b.GetUncontendedCapacity() && !b.HasShare(holding, b.capacity-b.totalCost) {
		return false
	}
	b.addCost(holding.Holder, holding.Cost)
	return true
}

// IsHeavy reports whether holder has at least half of the mean cost of the holders that have not stalled.
func (b *FairBudget) IsHeavy(holder Holder) bool {
	return 2*b.GetCost(holder)*b.runningCosts.Len() >= b.totalCost-b.stalledCost
}

// GetCost returns what holder holds.
func (b *FairBudget) GetCost(holder Holder) int { return b.getCosts(holder).Get(holder.getKey()) }

// Charge is like TryAcquire for work that is running already.
func (b *FairBudget) Charge(holding Holding) { b.addCost(holding.Holder, holding.Cost) }

// Release ends work that was admitted.
func (b *FairBudget) Release(holding Holding) { b.addCost(holding.Holder, -holding.Cost) }

// TryStall replaces holding, which was admitted, by cost in the share of destination. It changes nothing if that share is full.
func (b *FairBudget) TryStall(holding *Holding, destination uint32, cost int) bool {
	b.Release(*holding)
	stalled := Holding{holding.GetStalledHolder(destination), cost}
	if !b.TryAcquire(stalled) {
		b.addCost(holding.Holder, holding.Cost)
		return false
	}
	*holding = stalled
	return true
}

// IsEmpty reports whether all cost has been released.
func (b *FairBudget) IsEmpty() bool { return b.totalCost == 0 }

// GetStalledHolder returns the holder of the work of h that waits for destination.
func (h Holder) GetStalledHolder(destination uint32) Holder {
	return Holder{Account: h.Account, Destination: destination, Class: h.Class, IsStalled: true}
}

func (b *FairBudget) getCosts(holder Holder) *intmap.Map[int] {
	if holder.IsStalled {
		return &b.stalledCosts
	}
	return &b.runningCosts
}

// HasShare applies the thresholds of a contended resource with freeCost, which may be another than the capacity of b.
func (b *FairBudget) HasShare(holding Holding, freeCost int) bool {
	heldCost := b.GetCost(holding.Holder)
	if heldCost > 0 {
		freeCost -= max(holding.Cost-1, 0) // Otherwise one large request could take what is left for the other accounts.
	}
	switch {
	case holding.IsStalled && b.stalledCost < stalledFactor*freeCost:
		return true
	case holding.IsStalled:
		destinationCost := b.destinationCosts.Get(uint64(holding.Destination))
		return stalledAccountDivisor*heldCost < freeCost && destinationDivisor*destinationCost < freeCost && b.stalledCost < groupFactor*freeCost
	case holding.Class == ClassBackground && b.backgroundCost >= groupFactor*freeCost:
		return false
	default:
		return heldCost < accountFactor*freeCost
	}
}

func (b *FairBudget) addCost(holder Holder, cost int) {
	costs, key := b.getCosts(holder), holder.getKey()
	heldCost := costs.Get(key) + cost
	if heldCost < 0 {
		panic("admission: a holder released more cost than it acquired")
	}
	costs.Set(key, heldCost)
	b.totalCost += cost
	if holder.IsStalled {
		b.stalledCost += cost
		b.destinationCosts.Set(uint64(holder.Destination), b.destinationCosts.Get(uint64(holder.Destination))+cost)
	} else if holder.Class == ClassBackground {
		b.backgroundCost += cost
	}
}
