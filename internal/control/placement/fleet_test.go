package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func runFleetUntilStable(t *testing.T, cells []*modelCell, maxRoundCount int) {
	for round := range maxRoundCount {
		if runFleetRound(t, cells) == 0 {
			t.Logf("stable after %d rounds", round)
			return
		}
	}
	require.FailNow(t, "the fleet did not stop", "%d rounds", maxRoundCount)
}

// requireNoEmptyCell requires that each cell has at least minFraction of the mean fill.
func requireNoEmptyCell(t *testing.T, cells []*modelCell, minFraction float64) {
	var usages []*wire.CellUsage
	for _, c := range cells {
		usages = append(usages, Assess(&c.Summary).Usage)
	}
	policy := Policy{}.applyDefaults()
	meanFill := newCellBin(PairCells(usages, policy).Total, policy).getFill()
	for _, usage := range usages {
		require.GreaterOrEqual(t, newCellBin(usage, policy).getFill()/meanFill, minFraction, "cell %d", usage.Cell)
	}
}

func TestOneLargeRangeSpreadsOverEmptyCells(t *testing.T) {
	var cells []*modelCell
	for index := range uint32(10) {
		cells = append(cells, newModelCell(index+1, 3+3*int(index%2), 3))
	}
	cells[0].addRange(Load{Writes: 2500, SizeBytes: 16 << 30}, 1, 2, 3)
	runFleetUntilStable(t, cells, 500)
	requireNoEmptyCell(t, cells, 0.85)
}

func TestBytesStayInTheirCellsDuringABulkLoad(t *testing.T) {
	cells := []*modelCell{newModelCell(1, 3, 3), newModelCell(2, 3, 3), newModelCell(3, 3, 3)}
	for range 30 {
		cells[0].addRange(Load{SizeBytes: 1 << 30}, 1, 2, 3)
	}
	cells[1].Stores[0].IsBulkLoading = true
	runFleetUntilStable(t, cells, 20)
	require.Len(t, cells[0].Ranges, 30)

	cells[1].Stores[0].IsBulkLoading, cells[1].stableUsage = false, nil
	runFleetUntilStable(t, cells, 100)
	requireNoEmptyCell(t, cells, 0.89)
}

func TestFloodSendsItsOwnRangesToTheOtherCell(t *testing.T) {
	cells := []*modelCell{newModelCell(1, 3, 3), newModelCell(2, 3, 3)}
	for index := range 20 {
		cells[index%2].addRange(Load{Reads: 500, Writes: 200, SizeBytes: 8 * mebibyte}, 1, 2, 3)
	}
	flooded := cells[0].addRange(Load{Writes: 200_000}, 1, 2, 3)
	runFleetUntilStable(t, cells, 20)
	require.Zero(t, cells[1].actionCounts[MigrateIn], "nothing moves before the split")

	cells[0].removeRange(flooded.ID)
	for range 8 {
		cells[0].addRange(Load{Writes: 25_000, SizeBytes: mebibyte}, 1, 2, 3)
	}
	cells[0].stableUsage = nil
	runFleetUntilStable(t, cells, 20)
	require.Equal(t, 3, cells[1].actionCounts[MigrateIn])
	require.Len(t, slices.DeleteFunc(slices.Clone(cells[1].Ranges), func(r *Range) bool { return r.Writes < 25_000 }), 3)
	require.Less(t, cells[0].getMaxUtilization(), highUtilization)
	require.Zero(t, cells[0].actionCounts[MigrateIn])
}

func TestFleetOf5000StoresAbsorbsNewCellsAndFailures(t *testing.T) {
	const cellCount, storesPerCell, emptyCellCount, rangesPerCell = 417, 12, 17, 100
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	random := rand.New(rand.NewPCG(1, 0))
	var cells []*modelCell
	for index := range uint32(cellCount) {
		c := newModelCell(index+1, storesPerCell, 3)
		for count := 0; index >= emptyCellCount && count < rangesPerCell; count++ {
			c.addRange(drawLoad(random), 1+3*random.Uint32N(4), 2+3*random.Uint32N(4), 3+3*random.Uint32N(4))
		}
		if index%10 == 0 {
			c.Stores[5].State = Dead
		}
		cells = append(cells, c)
	}
	runFleetUntilStable(t, cells, 1000)
	requireNoEmptyCell(t, cells, 0.85)
	actionCounts := map[Kind]int{}
	for _, c := range cells {
		for kind, count := range c.actionCounts {
			actionCounts[kind] += count
		}
		require.Zero(t, Assess(&c.Summary).UnderReplicatedCount)
		c.requireDistinctZones(t)
	}
	t.Logf("actions %v", actionCounts)
	require.Less(t, actionCounts[MigrateIn], cellCount*rangesPerCell/10, "the empty cells need a twenty-fifth of the ranges")
}

// In a small fleet, a flood adds a large part of its cell's bytes within seconds.
func TestBytesOfAFloodDisplaceNoColdRange(t *testing.T) {
	var cells []*modelCell
	for index := range uint32(8) {
		c := newModelCell(index+1, 3, 3)
		for range 13 {
			c.addRange(Load{Reads: 10, Writes: 20, SizeBytes: 7 * mebibyte}, 1, 2, 3)
		}
		cells = append(cells, c)
	}
	flooded := cells[0].addRange(Load{Writes: 25_000}, 1, 2, 3)
	for range 100 {
		flooded.SizeBytes += 3 * mebibyte
		cells[0].stableUsage = nil
		runFleetRound(t, cells)
	}
	require.Zero(t, cells[0].actionCounts[MigrateOut])
}
