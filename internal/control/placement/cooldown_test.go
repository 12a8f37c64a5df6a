package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestSmallRangeLeavesABusyCellForAnIdleOneDuringItsCooldown(t *testing.T) {
	countMigrations := func(targetWrites float64, sizeBytes uint64) (count int) {
		summary := &Summary{Cell: 1, ReplicationFactor: 3, IsOverloadLasting: true}
		stores := []uint32{1, 2, 3}
		for _, id := range stores {
			summary.Stores = append(summary.Stores, Node{ID: id, State: Live, CPUCount: 1})
		}
		for index := range 4 {
			summary.Ranges = append(summary.Ranges, &Range{
				ID: uint64(index + 1), Placement: Placement{Stores: stores, Leader: stores[index%3]},
				Load: Load{Writes: 12_000, SizeBytes: sizeBytes}, MigratableAt: time.Hour,
			})
		}
		summary.LoadTargets = []*wire.CellUsage{{Cell: 2, StoreCount: 3, LoadCapacity: 3 * defaultCPUCapacity, WritesPerSecond: targetWrites}}
		for _, action := range Plan(summary) {
			if action.Kind == MigrateOut {
				count++
			}
		}
		return count
	}
	require.Positive(t, countMigrations(0, 1<<20))
	require.Zero(t, countMigrations(22_000, 1<<20), "a small gain waits for the cooldown")
	require.Zero(t, countMigrations(0, 2*smallRangeBytes))
}

func TestBriefSaturationMovesRangesOnlyFromAnOutlier(t *testing.T) {
	hasMigration := func(otherWrites, targetWrites float64, isLasting bool) bool {
		summary, stores := &Summary{Cell: 1, ReplicationFactor: 3, IsOverloadLasting: isLasting}, []uint32{1, 2, 3}
		for _, id := range stores {
			summary.Stores = append(summary.Stores, Node{ID: id, State: Live, CPUCount: 4, IsSaturated: true})
		}
		for index := range 24 {
			summary.Ranges = append(summary.Ranges, &Range{
				ID: uint64(index + 1), Placement: Placement{Stores: stores, Leader: stores[index%3]}, Load: Load{Writes: 2000, SizeBytes: 40 << 20},
			})
		}
		cells := []*wire.CellUsage{{Cell: 1, WritesPerSecond: 48_000}, {Cell: 2, WritesPerSecond: targetWrites}}
		for cell := range uint32(30) {
			cells = append(cells, &wire.CellUsage{Cell: cell + 3, WritesPerSecond: otherWrites})
		}
		for _, cell := range cells {
			cell.StoreCount, cell.CapacityBytes = 3, 1<<40
		}
		pairing := PairCells(cells, Policy{})
		summary.Total, summary.LoadTargets = pairing.Total, pairing.LoadTargets[1]
		return slices.ContainsFunc(Plan(summary), func(action Action) bool { return action.Kind == MigrateOut })
	}
	require.False(t, hasMigration(34_000, 34_000, false))
	require.False(t, hasMigration(40_000, 0, false), "one idle cell does not make all others outliers")
	require.True(t, hasMigration(34_000, 34_000, true))
	require.True(t, hasMigration(24_000, 24_000, false))
}

func TestLeaderIsNotTransferredDuringItsBackoff(t *testing.T) {
	c := newModelCell(1, 3, 3)
	for range 6 {
		c.addRange(Load{Writes: 2000}, 1, 2, 3).TransferableAt = c.Now + time.Second
	}
	isTransfer := func(action Action) bool { return action.Kind == Transfer }
	require.False(t, slices.ContainsFunc(c.runPlan(t), isTransfer))
	require.True(t, slices.ContainsFunc(c.runPlan(t), isTransfer))
}

func TestCellAcceptsNoMoreLoadThanItServedWhileSaturated(t *testing.T) {
	isAccepted := func(saturatedWrites float64) bool {
		c := newModelCell(1, 3, 3)
		c.addRange(Load{Writes: 5000}, 1, 2, 3)
		c.SaturatedLoad = Load{Writes: saturatedWrites}.getCellUsage(1).load
		c.Offers = []*wire.OfferRange{{
			Load: &wire.RangeLoad{RangeId: 100, WritesPerSecond: 2000}, IsForLoad: true,
			Source: &wire.CellUsage{Cell: 2, StoreCount: 3, WritesPerSecond: 100_000}, Total: &wire.CellUsage{},
		}}
		return slices.ContainsFunc(Plan(&c.Summary), func(action Action) bool { return action.Kind == MigrateIn })
	}
	require.True(t, isAccepted(0))
	require.False(t, isAccepted(6000))
	require.True(t, isAccepted(8000))
}
