package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newHolding(account uint32, cost int) Holding {
	return Holding{Holder{Account: account, Class: ClassForeground}, cost}
}

func TestFairBudgetAdmitsLightAccountAmongHeavyOnes(t *testing.T) {
	for _, heavyCount := range []uint32{1, 3, 20} {
		budget := NewFairBudget(1000)
		for range 1000 {
			for account := range heavyCount {
				budget.TryAcquire(newHolding(account, 1))
			}
		}
		require.GreaterOrEqual(t, budget.totalCost, 800)
		require.False(t, budget.TryAcquire(newHolding(0, 1)))
		for range 5 {
			require.True(t, budget.TryAcquire(newHolding(heavyCount, 1)))
		}
	}
}

func TestFairBudgetBoundsTotalAndForgetsIdleAccounts(t *testing.T) {
	const capacity, maxCost = 100, 30
	type grant struct {
		account uint32
		cost    int
	}
	budget, random := NewFairBudget(capacity), rand.New(rand.NewPCG(1, 1))
	var grants []grant
	for range 10000 {
		if g := (grant{random.Uint32N(500), 1 + random.IntN(maxCost)}); budget.TryAcquire(newHolding(g.account, g.cost)) {
			grants = append(grants, g)
		} else {
			budget.Release(newHolding(grants[0].account, grants[0].cost))
			grants = grants[1:]
		}
		require.Less(t, budget.totalCost, capacity+maxCost)
	}
	for _, g := range grants {
		budget.Release(newHolding(g.account, g.cost))
	}
	require.Zero(t, budget.runningCosts.Len())
	require.True(t, budget.TryAcquire(newHolding(1, 10*capacity)), "an idle budget admits any cost")
}

func TestLargeRequestsOfOneAccountLeaveCapacityToOthers(t *testing.T) {
	for cost := 1; cost < 256; cost++ {
		budget := NewFairBudget(256)
		for range 256 {
			budget.TryAcquire(newHolding(1, cost))
		}
		require.True(t, budget.TryAcquire(newHolding(2, 1)), "cost %d", cost)
	}
}

// budgetModel drives a FairBudget, or the reservations of one connection, with work that ends at a time of its own.
type budgetModel struct {
	budget *FairBudget
	// memory is nil if the budget has a capacity.
	memory *modelMemory
	work   []*modelWork
}

type modelWork struct {
	holding          Holding
	reservation      Reservation
	destination      uint32
	stallsAt, endsAt int
}

// modelMemory is contended beyond half of its capacity, like the share of a connection.
type modelMemory struct{ capacity, heldBytes int }

func (m *modelMemory) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return m.capacity - m.heldBytes, 2*(m.heldBytes+byteCount) <= m.capacity && m.TryReserve(byteCount)
}

func (m *modelMemory) TryReserve(byteCount int) bool {
	if m.heldBytes+byteCount > m.capacity {
		return false
	}
	m.heldBytes += byteCount
	return true
}

func (m *modelMemory) Release(byteCount int) { m.heldBytes -= byteCount }

func (m *budgetModel) tryStart(w modelWork) (isStarted bool) {
	if w.reservation.Holder = w.holding.Holder; m.memory == nil {
		isStarted = m.budget.TryAcquire(w.holding)
	} else {
		isStarted = m.budget.TryReserve(m.memory, &w.reservation, w.holding.Cost)
	}
	if isStarted {
		m.work = append(m.work, &w)
	}
	return isStarted
}

// advance ends the work that is due at now, and that which finds no share when it stalls. It returns the number of the latter at destination 0.
func (m *budgetModel) advance(now int) (refusalCount int) {
	m.work = slices.DeleteFunc(m.work, func(w *modelWork) bool {
		if now < w.endsAt {
			if now != w.stallsAt || m.memory == nil && m.budget.TryStall(&w.holding, w.destination, w.holding.Cost) ||
				m.memory != nil && m.budget.TryStallReservation(m.memory, &w.reservation, w.destination) {
				return false
			}
			if w.destination == 0 {
				refusalCount++
			}
		}
		if m.memory == nil {
			m.budget.Release(w.holding)
		} else {
			m.budget.ReleaseReservation(m.memory, w.reservation)
		}
		return true
	})
	return refusalCount
}

// Each seed draws dead destinations that any number of accounts ask for, floods, and background work of many accounts. Each of
// them alone would fill the budget. Account 0 asks for the dead destinations too, and makes a few calls for destination 0,
// of which some wait through an election.
func TestNoOutageOrFloodTakesTheShareOfAQuietAccountAtAHealthyDestination(t *testing.T) {
	const capacity, stepCount, stallAge, timeout, callsPerStep = 20000, 600, 5, 300, 12
	for seed := range uint64(60) {
		random, m := rand.New(rand.NewPCG(seed, 0)), &budgetModel{budget: NewFairBudget(capacity)}
		if seed%2 == 0 {
			m.budget, m.memory = &FairBudget{}, &modelMemory{capacity: capacity}
		}
		deadCount, accountCount := random.Uint32N(7), uint32(1)<<random.IntN(16)
		floodCount, hasBackground, maxCost := random.Uint32N(4), random.IntN(2) == 0, 8+random.IntN(12)
		if deadCount+floodCount == 0 {
			hasBackground = true
		}
		for now := range stepCount {
			quietRefusalCount := m.advance(now)
			for range callsPerStep {
				var offers []modelWork
				cost := maxCost/2 + random.IntN(maxCost/2)
				if deadCount > 0 {
					offers = append(offers, modelWork{
						holding: newHolding(random.Uint32N(accountCount), cost), destination: 1 + random.Uint32N(deadCount), stallsAt: now + stallAge, endsAt: now + timeout,
					})
				}
				if floodCount > 0 {
					offers = append(offers, modelWork{holding: newHolding(1<<20+random.Uint32N(floodCount), cost), endsAt: now + timeout})
				}
				if hasBackground {
					offers = append(offers, modelWork{holding: Holding{Holder{Account: random.Uint32N(1 << 16), Class: ClassBackground}, cost}, endsAt: now + timeout})
				}
				for _, offer := range offers {
					m.tryStart(offer)
				}
			}
			quiet := modelWork{holding: newHolding(1<<21, maxCost), endsAt: now + 1}
			if deadCount > 0 && floodCount == 0 && !hasBackground {
				quiet.holding.Account = 0
				if now%25 == 0 {
					quiet.stallsAt, quiet.endsAt = now+stallAge, now+4*stallAge
				}
			}
			require.True(t, m.tryStart(quiet), "seed %d, step %d", seed, now)
			require.Zero(t, quietRefusalCount, "seed %d, step %d", seed, now)
			require.Less(t, m.budget.totalCost, capacity+maxCost)
		}
		require.Greater(t, len(m.work)*maxCost, capacity/3, "seed %d leaves the budget unused", seed)
		m.advance(stepCount + timeout)
		b := m.budget
		require.Zero(t, b.totalCost|b.backgroundCost|b.stalledCost|b.runningCosts.Len()|b.stalledCosts.Len()|b.destinationCosts.Len())
		require.True(t, m.memory == nil || m.memory.heldBytes == 0)
	}
}

// A program may set the limit of its Go client to its number of goroutines.
func TestWorkWithinTheUncontendedCapacityCanAlwaysStall(t *testing.T) {
	for limit := 1; limit < 100; limit++ {
		budget := NewFairBudget(GetFilledCapacity(limit))
		for range limit {
			holding := newHolding(1, 1)
			require.True(t, budget.TryAcquire(holding) && budget.TryStall(&holding, 1, 1), "limit %d", limit)
		}
	}
}
