package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// One of the 200 cells that hold 40 trillion objects and serve 6 million operations per second.
const (
	productionCellCount  = 200
	productionStoreCount = 12
	productionRangeCount = 1880
	productionRangeBytes = 12 << 30
	productionDiskBytes  = 7680e9
)

// productionCell is cell 1 of a fleet whose other cells accept every range.
type productionCell struct {
	*modelCell
	otherCells []*wire.CellUsage
	// lastColdID is the highest ID of the ranges with which the cell began. coldCopyCount counts their moves and migrations.
	lastColdID    uint64
	coldCopyCount int
}

func newProductionCell() *productionCell {
	c, random := &productionCell{modelCell: newModelCell(1, productionStoreCount, 3)}, rand.New(rand.NewPCG(1, 0))
	for index := range uint32(productionRangeCount) {
		stores, factor := []uint32{1 + 3*(index%4), 2 + 3*(index/4%4), 3 + 3*(index/16%4)}, 0.5+random.Float64()
		c.addRange(Load{Reads: 6.6 * factor, Writes: 2.4 * factor, SizeBytes: productionRangeBytes}, stores...).Leader = stores[index%3]
	}
	c.lastColdID = c.lastRangeID
	c.updateDisks()
	for cell := range uint32(productionCellCount - 1) {
		usage := Assess(&c.Summary).Usage
		usage.Cell = cell + 2
		c.otherCells = append(c.otherCells, usage)
	}
	return c
}

func (c *productionCell) updateDisks() {
	usage := Assess(&c.Summary).Nodes
	for index := range c.Stores {
		store := &c.Stores[index]
		store.CapacityBytes, store.AvailableBytes = productionDiskBytes, productionDiskBytes-usage[store.ID].SizeBytes
	}
}

func (c *productionCell) pairCells() {
	c.updateDisks()
	pairing := PairCells(append(slices.Clone(c.otherCells), Assess(&c.Summary).Usage), c.Policy)
	c.Total, c.MigrationTargets, c.LoadTargets = pairing.Total, pairing.SpaceTargets[1], pairing.LoadTargets[1]
}

// runUntilStable returns the number of plans that copied a range.
func (c *productionCell) runUntilStable(t *testing.T) (copyingPlanCount int) {
	for range 1000 {
		c.pairCells()
		actions := c.runPlan(t)
		if len(actions) == 0 {
			return copyingPlanCount
		}
		copies := slices.DeleteFunc(actions, func(action Action) bool { return action.Kind != Move && action.Kind != MigrateOut })
		copyingPlanCount += min(1, len(copies))
		for _, action := range copies {
			if action.Range.ID <= c.lastColdID {
				c.coldCopyCount++
			}
			if action.Kind == MigrateOut {
				addToCellUsage(c.otherCells[action.Cell-2], c.removeRange(action.Range.ID).Load, 1)
			}
		}
	}
	require.FailNow(t, "placement did not stop", "actions by kind: %v", c.actionCounts)
	return 0
}

// addFlood adds the parts of a flooded range, as its leader has split it.
func (c *productionCell) addFlood(writesPerSecond float64, partCount int, partBytes uint64) (parts []*Range) {
	for range partCount {
		parts = append(parts, c.addRange(Load{Writes: writesPerSecond / float64(partCount), SizeBytes: partBytes}, 1, 2, 3))
	}
	return parts
}

func (c *productionCell) setCPUCount(cpuCount int) {
	for index := range c.Stores {
		c.Stores[index].CPUCount = cpuCount
	}
}

func TestIndivisibleLoadCopiesNothing(t *testing.T) {
	for _, writesPerSecond := range []float64{0, 2000, 25_000, 200_000, 1_000_000} {
		t.Run(fmt.Sprint(writesPerSecond), func(t *testing.T) {
			t.Parallel()
			c := newProductionCell()
			c.addFlood(writesPerSecond, 1, 2*mebibyte)
			require.Zero(t, c.runUntilStable(t))
			require.Zero(t, c.actionCounts[Split]+c.actionCounts[ChangeWitnesses])
		})
	}
}

func TestFloodSpreadsInItsCellAndMovesNoColdRange(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	c.addFlood(200_000, 14, 2*mebibyte)
	require.LessOrEqual(t, c.runUntilStable(t), 2)
	require.Zero(t, c.coldCopyCount+c.actionCounts[MigrateOut])
	require.Less(t, c.getMaxUtilization(), highUtilization)
	c.requireDistinctZones(t)
}

func TestRangesThatAFloodHasLeftStayInTheirStores(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	for _, part := range c.addFlood(200_000, 14, 2*mebibyte) {
		part.IsCooling = true
	}
	require.Zero(t, c.runUntilStable(t))
}

func TestFloodBeyondTheCellsCapacityMigratesOnlyItsOwnRanges(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	c.setCPUCount(1)
	c.addFlood(400_000, 28, 2*mebibyte)
	c.runUntilStable(t)
	require.Positive(t, c.actionCounts[MigrateOut])
	require.Zero(t, c.coldCopyCount)
	require.Less(t, c.getMaxUtilization(), highUtilization)
}

func TestColdCopiesDelayNoHotRange(t *testing.T) {
	t.Parallel()
	countHotCopies := func(coldCopiesPerStore int) (count int) {
		c, copyCounts := newProductionCell(), map[uint32]int{}
		for _, r := range c.Ranges {
			if copyCounts[r.Leader]++; copyCounts[r.Leader] <= coldCopiesPerStore {
				r.IsBusy, r.IsCopying, r.Target = true, true, &Placement{}
			}
		}
		c.addFlood(200_000, 14, 2*mebibyte)
		c.pairCells()
		c.runPlan(t)
		return c.actionCounts[Move]
	}
	require.GreaterOrEqual(t, countHotCopies(0), 7)
	require.Equal(t, countHotCopies(0), countHotCopies(3))
}

func TestLargeRangeMovesOnlyForEnoughSteadyRelief(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	parts := c.addFlood(200_000, 14, 2<<30)
	for _, part := range parts {
		part.IsFluctuating = true
	}
	require.Zero(t, c.runUntilStable(t))
	for _, part := range parts {
		part.IsFluctuating = false
	}
	for index := range c.Stores {
		c.Stores[index].IsOverloadLasting = false
	}
	require.Empty(t, Plan(&c.Summary))
	c.runUntilStable(t)
	require.Zero(t, c.coldCopyCount)
	require.LessOrEqual(t, c.getMaxUtilization(), highUtilization)
	require.LessOrEqual(t, c.actionCounts[Move], 7, "the moves end at highUtilization")

	// Each range now has a thousandth of the load of stores that are over their capacity.
	c = newProductionCell()
	c.setCPUCount(1)
	for _, r := range c.Ranges {
		r.Reads *= 30
	}
	require.Greater(t, c.getMaxUtilization(), highUtilization)
	require.Zero(t, c.runUntilStable(t))
}

func TestLargeHotRangeIsCutBeforeItMoves(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	streams := c.addFlood(300_000, 2, 4<<30)
	c.runUntil(t, func(action Action) bool {
		require.NotEqual(t, Move, action.Kind)
		return action.Kind == Split && action.Reason == ForLoad && slices.Contains(streams, action.Range)
	})
}

// runUntil applies plans up to the first action that matches.
func (c *productionCell) runUntil(t *testing.T, matches func(Action) bool) {
	for range 100 {
		if c.pairCells(); slices.ContainsFunc(c.runPlan(t), matches) {
			return
		}
	}
	require.FailNow(t, "no action matches", "actions by kind: %v", c.actionCounts)
}

func TestSaturatedStoreIsRelievedBelowItsNominalCapacity(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	c.addFlood(60_000, 4, 2*mebibyte)
	require.Zero(t, c.runUntilStable(t))
	c.Stores[0].IsSaturated = true
	require.Positive(t, c.runUntilStable(t))
	require.Zero(t, c.coldCopyCount)
}

func TestAddedProductionStoresCopyOnlyTheirShare(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	c.Stores, c.otherCells = newModelCell(1, productionStoreCount+3, 3).Stores, nil
	c.runUntilStable(t)
	c.requireBalance(t, 0.11)
	require.LessOrEqual(t, c.coldCopyCount, 3*productionRangeCount*3/(productionStoreCount+3))
	c.requireDistinctZones(t)
}

func TestCellWithMuchFullerDisksGivesUpRanges(t *testing.T) {
	t.Parallel()
	c := newProductionCell()
	for _, other := range c.otherCells {
		other.SizeBytes = other.SizeBytes * 95 / 100
	}
	require.Zero(t, c.runUntilStable(t))
	for _, other := range c.otherCells {
		other.SizeBytes = other.SizeBytes * 90 / 100
	}
	require.Positive(t, c.runUntilStable(t))
	require.Less(t, c.coldCopyCount, productionRangeCount/50)
}

func BenchmarkPlanProductionCell(b *testing.B) {
	c := newProductionCell()
	c.addFlood(200_000, 14, 2*mebibyte)
	c.pairCells()
	for b.Loop() {
		Plan(&c.Summary)
		Assess(&c.Summary)
	}
}
