package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newEvenlyOverloadedCell returns a cell over its capacity in which no range has a thousandth of the load.
func newEvenlyOverloadedCell() *productionCell {
	c := newProductionCell()
	c.setCPUCount(1)
	for _, r := range c.Ranges {
		r.Reads *= 30
	}
	c.IsOverloadChronic = true
	return c
}

func TestChronicOverloadMovesLargeRangesUntilItEnds(t *testing.T) {
	t.Parallel()
	c := newEvenlyOverloadedCell()
	initialLoad := Assess(&c.Summary).Load
	require.True(t, Assess(&c.Summary).IsNearCapacity)
	c.runUntilStable(t)
	assessment := Assess(&c.Summary)
	require.False(t, assessment.IsNearCapacity)
	require.Greater(t, assessment.Load/assessment.Usage.LoadCapacity, 0.95*highUtilization, "the moves end at highUtilization")
	require.Less(t, float64(c.coldCopyCount)/productionRangeCount, 1-assessment.Load/initialLoad, "the busiest ranges leave")
}

func TestChronicWaitForAnImpairedStoreMovesNoLargeRange(t *testing.T) {
	t.Parallel()
	c := newEvenlyOverloadedCell()
	c.Stores[0].StealPercent = busyHostStealPercent
	require.Zero(t, c.runUntilStable(t))
}

func TestCopiesForAChronicOverloadLeaveBudgetForAFlood(t *testing.T) {
	t.Parallel()
	c := newEvenlyOverloadedCell()
	for range 3 {
		c.pairCells()
		for _, action := range c.getPlan() {
			if r := action.Range; action.Kind == MigrateOut {
				r.IsBusy, r.IsCopying, r.IsCopyingForLoad, r.Target = true, true, true, &Placement{}
			}
		}
	}
	require.Positive(t, c.actionCounts[MigrateOut])
	parts := c.addFlood(200_000, 14, 2*mebibyte)
	c.pairCells()
	require.GreaterOrEqual(t, len(slices.DeleteFunc(c.getPlan(), func(action Action) bool {
		return action.Kind != MigrateOut && action.Kind != Move || !slices.Contains(parts, action.Range)
	})), len(parts)/2)
}
