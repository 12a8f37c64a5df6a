package routing

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// SortDurablePositions returns the elements of positions by ascending store ID.
func SortDurablePositions(positions map[uint32]*wire.DurableLogPosition) (sorted []*wire.StoreDurablePosition) {
	for _, storeID := range slices.Sorted(maps.Keys(positions)) {
		sorted = append(sorted, &wire.StoreDurablePosition{StoreId: storeID, DurablePosition: positions[storeID]})
	}
	return sorted
}
