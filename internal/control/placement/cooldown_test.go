package placement

import (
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
