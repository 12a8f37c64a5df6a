package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFairBudgetAdmitsLightAccountAmongHeavyOnes(t *testing.T) {
	for _, heavyCount := range []uint32{1, 3, 20} {
		budget := NewFairBudget(1000)
		for range 1000 {
			for account := range heavyCount {
				budget.TryAcquire(account, 1)
			}
		}
		require.GreaterOrEqual(t, budget.totalCost, 800)
		require.False(t, budget.TryAcquire(0, 1))
		for range 5 {
			require.True(t, budget.TryAcquire(heavyCount, 1))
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
		if g := (grant{random.Uint32N(500), 1 + random.IntN(maxCost)}); budget.TryAcquire(g.account, g.cost) {
			grants = append(grants, g)
		} else {
			budget.Release(grants[0].account, grants[0].cost)
			grants = grants[1:]
		}
		require.Less(t, budget.totalCost, capacity+maxCost)
	}
	for _, g := range grants {
		budget.Release(g.account, g.cost)
	}
	require.Zero(t, budget.heldCosts.Len())
	require.True(t, budget.TryAcquire(1, 10*capacity), "an idle budget admits any cost")
}

func TestLargeRequestsOfOneAccountLeaveCapacityToOthers(t *testing.T) {
	for cost := 1; cost < 256; cost++ {
		budget := NewFairBudget(256)
		for range 256 {
			budget.TryAcquire(1, cost)
		}
		require.True(t, budget.TryAcquire(2, 1), "cost %d", cost)
	}
}
