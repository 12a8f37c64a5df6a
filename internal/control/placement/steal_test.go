package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Cell 1 serves less than cell 2, whose writes wait for a moment.
func TestCellOnBusyHostsGivesLoadAwayInsteadOfTakingIt(t *testing.T) {
	cells := []*modelCell{newModelCell(1, 3, 3), newModelCell(2, 3, 3)}
	for index := range 30 {
		cells[min(index/12, 1)].addRange(Load{Reads: 9000, Writes: 2000, SizeBytes: mebibyte}, uint32(1+index%3), uint32(1+(index+1)%3), uint32(1+(index+2)%3))
	}
	for index := range cells[0].Stores {
		cells[0].Stores[index].StealPercent = 60
	}
	cells[0].IsOverloadLasting, cells[1].IsOverloadLasting, cells[1].Stores[0].IsSaturated = true, true, true
	runFleetUntilStable(t, cells, 20)
	require.Zero(t, cells[0].actionCounts[MigrateIn])
	require.Positive(t, cells[1].actionCounts[MigrateIn])
}

func TestCellWithASlowStoreTakesNoLoad(t *testing.T) {
	for _, isUnfit := range []bool{false, true} {
		cells := []*modelCell{newModelCell(1, 3, 3), newModelCell(2, 3, 3)}
		for range 8 {
			cells[0].addRange(Load{Writes: 25_000, SizeBytes: mebibyte}, 1, 2, 3)
		}
		cells[1].addRange(Load{SizeBytes: 8 * mebibyte}, 1, 2, 3)
		cells[1].Stores[2].IsLeaderIneligible = isUnfit
		for range 10 {
			runFleetRound(t, cells)
		}
		hasLoad := slices.ContainsFunc(cells[1].Ranges, func(r *Range) bool { return r.Writes > 0 })
		require.Equal(t, !isUnfit, hasLoad, "IsLeaderIneligible is %t", isUnfit)
	}
}

// Cell 1 is at 40% of its capacity, and has a third more load than cell 2.
func TestWritesThatWaitForAnImpairedStoreMoveNoRange(t *testing.T) {
	for name, impairStore := range map[string]func(*Node){
		"none":      func(*Node) {},
		"busy host": func(store *Node) { store.StealPercent = busyHostStealPercent },
		"slow disk": func(store *Node) { store.IsLeaderIneligible = true },
	} {
		cells := []*modelCell{newModelCell(1, 3, 3), newModelCell(2, 3, 3)}
		for index := range 70 {
			cells[index/40].addRange(Load{Reads: 3000, Writes: 800, SizeBytes: mebibyte}, uint32(1+index%3), uint32(1+(index+1)%3), uint32(1+(index+2)%3))
		}
		cells[0].IsOverloadLasting, cells[0].Stores[0].IsSaturated = true, true
		impairStore(&cells[0].Stores[1])
		for range 5 {
			runFleetRound(t, cells)
		}
		require.Equal(t, name == "none", cells[1].actionCounts[MigrateIn] > 0, "impairment: %s", name)
	}
}
