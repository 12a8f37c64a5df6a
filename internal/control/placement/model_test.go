package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	mebibyte       = 1 << 20
	firstWitnessID = 100_000
)

// modelCell is a cell in which every action succeeds before the next plan.
type modelCell struct {
	Summary
	lastRangeID  uint64
	actionCounts map[Kind]int
	// stableUsage is the usage of a cell whose last plan was empty. A fleet round skips such a
	// cell unless it has targets or offers.
	stableUsage *wire.CellUsage
}

// newModelCell returns a cell whose stores have IDs from 1, each on its own machine.
func newModelCell(cell uint32, storeCount, zoneCount int) *modelCell {
	c := &modelCell{Summary: Summary{Cell: cell, ReplicationFactor: 3}, lastRangeID: uint64(cell) << 32, actionCounts: map[Kind]int{}}
	for index := range storeCount {
		c.Stores = append(c.Stores, Node{ID: uint32(index + 1), Machine: fmt.Sprint(index), Zone: fmt.Sprint(index % zoneCount), State: Live})
	}
	c.addWitnesses(3)
	return c
}

func (c *modelCell) addWitnesses(count int) {
	for range count {
		c.Witnesses = append(c.Witnesses, Node{ID: uint32(firstWitnessID + len(c.Witnesses)), State: Live})
	}
}

// addRange appends a range in key order. The first of stores leads it.
func (c *modelCell) addRange(load Load, stores ...uint32) *Range {
	c.lastRangeID++
	r := &Range{ID: c.lastRangeID, NextID: c.lastRangeID + 1, Load: load, Placement: Placement{
		Stores: stores, Leader: stores[0], Witnesses: []uint32{firstWitnessID, firstWitnessID + 1, firstWitnessID + 2},
	}}
	c.Ranges = append(c.Ranges, r)
	return r
}

// drawLoad returns a size of 128 to 512 MiB and a heavy-tailed rate.
func drawLoad(random *rand.Rand) Load {
	rate := 200 * math.Exp(random.NormFloat64())
	return Load{Reads: rate, Writes: rate * random.Float64(), SizeBytes: uint64(128+random.IntN(384)) * mebibyte}
}

// getPlan returns the next plan and counts its actions.
func (c *modelCell) getPlan() []Action {
	c.IsOverloadLasting = true
	for index := range c.Stores {
		c.Stores[index].IsOverloadLasting = true
	}
	actions := Plan(&c.Summary)
	for _, action := range actions {
		c.actionCounts[action.Kind]++
	}
	return actions
}

// runPlan applies one plan, except for its migrations, and returns it.
func (c *modelCell) runPlan(t testing.TB) []Action {
	actions := c.getPlan()
	c.Now += time.Second
	isInvolved := map[uint64]bool{}
	for _, action := range actions {
		r := action.Range
		require.False(t, isInvolved[r.ID] || r.IsBusy, "range %d is not available", r.ID)
		isInvolved[r.ID] = true
		switch action.Kind {
		case Transfer, Move, ChangeWitnesses, MigrateIn:
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(action.Target.Stores))), c.ReplicationFactor)
			require.Contains(t, action.Target.Stores, action.Target.Leader)
			r.Placement = action.Target
			if action.Kind == MigrateIn {
				c.Ranges = append(c.Ranges, r)
			}
		case Split:
			c.splitRange(r)
		case Merge:
			right := c.removeRange(r.NextID)
			require.True(t, isColocated(r, right))
			r.NextID, r.SizeBytes = right.NextID, r.SizeBytes+right.SizeBytes
		case MigrateOut:
		}
	}
	return actions
}

func (c *modelCell) splitRange(r *Range) {
	r.Load = Load{Reads: r.Reads / 2, Writes: r.Writes / 2, SizeBytes: r.SizeBytes / 2}
	right := *r
	c.lastRangeID += 2
	right.ID, r.NextID = c.lastRangeID, c.lastRangeID
	c.Ranges = append(c.Ranges, &right)
}

func (c *modelCell) removeRange(id uint64) *Range {
	index := slices.IndexFunc(c.Ranges, func(r *Range) bool { return r.ID == id })
	r := c.Ranges[index]
	c.Ranges = slices.Delete(c.Ranges, index, index+1)
	return r
}

// runUntilStable returns the number of plans that had actions.
func (c *modelCell) runUntilStable(t testing.TB, maxPlanCount int) int {
	for planCount := range maxPlanCount {
		if len(c.runPlan(t)) == 0 {
			return planCount
		}
	}
	require.FailNow(t, "placement did not stop", "%d plans, actions by kind: %v", maxPlanCount, c.actionCounts)
	return 0
}

// getDeviation returns the largest distance of a live store's fill from the mean, as a fraction of it.
func (c *modelCell) getDeviation() (deviation float64) {
	p := newPlanner(&c.Summary)
	for _, store := range p.stores.live {
		deviation = max(deviation, math.Abs(store.getFill()/p.meanFill-1))
	}
	return deviation
}

func (c *modelCell) getMaxUtilization() float64 {
	return newPlanner(&c.Summary).sortStores((*bin).getUtilization)[0].getUtilization()
}

func (c *modelCell) requireBalance(t testing.TB, limit float64) {
	t.Helper()
	require.LessOrEqual(t, c.getDeviation(), limit)
}

// requireNoEmptyStore requires that each live store has more than minFraction of the mean fill.
func (c *modelCell) requireNoEmptyStore(t testing.TB, minFraction float64) {
	t.Helper()
	p := newPlanner(&c.Summary)
	for _, store := range p.stores.live {
		require.Greater(t, store.getFill()/p.meanFill, minFraction, "store %d", store.ID)
	}
}

func (c *modelCell) requireDistinctZones(t testing.TB) {
	p := newPlanner(&c.Summary)
	for _, r := range c.Ranges {
		require.Zero(t, p.sumConflicts(p.getVoterLimits(), r.Stores), "range %d is on stores %v", r.ID, r.Stores)
	}
}

// runFleetRound pairs the cells, numbered from 1, runs a plan in each and carries out the migrations
// that their targets accept. It returns the number of actions.
func runFleetRound(t testing.TB, cells []*modelCell) (actionCount int) {
	var usages []*wire.CellUsage
	for _, c := range cells {
		if c.stableUsage != nil {
			usages = append(usages, c.stableUsage)
		} else {
			usages = append(usages, Assess(&c.Summary).Usage)
		}
	}
	pairing := PairCells(usages, cells[0].Policy)
	for _, c := range cells {
		c.Total, c.MigrationTargets, c.LoadTargets = pairing.Total, pairing.SpaceTargets[c.Cell], pairing.LoadTargets[c.Cell]
		if c.stableUsage != nil && len(c.MigrationTargets)+len(c.LoadTargets)+len(c.Offers) == 0 {
			continue
		}
		sources := map[uint64]*modelCell{}
		for _, offer := range c.Offers {
			sources[offer.Load.RangeId] = cells[offer.Source.Cell-1]
		}
		actions := c.runPlan(t)
		if c.stableUsage = nil; len(actions) == 0 {
			c.stableUsage = Assess(&c.Summary).Usage
		}
		for _, action := range actions {
			r := action.Range
			switch action.Kind {
			case MigrateOut:
				r.IsBusy, r.Target = true, &Placement{}
				target := cells[action.Cell-1]
				target.Offers = append(target.Offers, &wire.OfferRange{
					Load:   &wire.RangeLoad{RangeId: r.ID, ReadsPerSecond: r.Reads, WritesPerSecond: r.Writes, SizeBytes: r.SizeBytes},
					Source: action.Source, Total: pairing.Total, IsForLoad: action.Reason == ForLoad,
				})
			case MigrateIn:
				sources[r.ID].removeRange(r.ID)
			default:
			}
			actionCount++
		}
		for _, offer := range c.Offers {
			source := sources[offer.Load.RangeId]
			source.stableUsage = nil
			for _, r := range source.Ranges {
				if r.ID == offer.Load.RangeId {
					r.IsBusy, r.Target = false, nil
				}
			}
		}
		c.Offers = nil
	}
	return actionCount
}
