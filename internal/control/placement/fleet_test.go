package placement

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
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

// requireFleetBalance compares the bytes and writes per store of each cell with their means.
func requireFleetBalance(t *testing.T, cells []*modelCell, limit float64) {
	var total cellUsage
	var usages []cellUsage
	for _, c := range cells {
		usage := newPlanner(&c.Summary).usage
		usages = append(usages, usage)
		total.storeCount, total.sizeBytes, total.writes = total.storeCount+usage.storeCount, total.sizeBytes+usage.sizeBytes, total.writes+usage.writes
	}
	var deviation float64
	for _, usage := range usages {
		share := float64(usage.storeCount) / float64(total.storeCount)
		deviation = max(deviation, math.Abs(usage.sizeBytes/total.sizeBytes/share-1), math.Abs(usage.writes/total.writes/share-1))
	}
	t.Logf("largest deviation of a cell: %.3f", deviation)
	require.LessOrEqual(t, deviation, limit)
}

func TestOneLargeRangeSpreadsOverEmptyCells(t *testing.T) {
	var cells []*modelCell
	for index := range uint32(10) {
		cells = append(cells, newModelCell(index+1, 3+3*int(index%2), 3))
	}
	cells[0].addRange(Load{Writes: 25_000, SizeBytes: 16 << 30}, 1, 2, 3)
	runFleetUntilStable(t, cells, 500)
	requireFleetBalance(t, cells, 0.15)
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
	require.InDelta(t, 10, len(cells[0].Ranges), 1)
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
	require.Equal(t, 4, cells[1].actionCounts[MigrateIn])
	require.Zero(t, cells[0].actionCounts[MigrateIn])
	requireFleetBalance(t, cells, 0.01)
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
		c.Policy.MinStoreLoad = 1
		for count := 0; index >= emptyCellCount && count < rangesPerCell; count++ {
			c.addRange(drawLoad(random), 1+3*random.Uint32N(4), 2+3*random.Uint32N(4), 3+3*random.Uint32N(4))
		}
		if index%10 == 0 {
			c.Stores[5].State = Dead
		}
		cells = append(cells, c)
	}
	runFleetUntilStable(t, cells, 1000)
	requireFleetBalance(t, cells, 0.15)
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
