package liveness

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// durablePositionTable holds the newest durable position of each store that this one has heard from, or has
// been told of while it verified its disk.
type durablePositionTable struct {
	positions map[uint32]*wire.DurableLogPosition
	// unsavedIDs has the stores whose durable positions have changed since the last SaveDurablePositions.
	unsavedIDs map[uint32]bool
}

func newDurablePositionTable(saved map[uint32]*wire.DurableLogPosition) durablePositionTable {
	t := durablePositionTable{positions: map[uint32]*wire.DurableLogPosition{}, unsavedIDs: map[uint32]bool{}}
	maps.Copy(t.positions, saved)
	return t
}

// GetDurablePosition returns the newest durable position of storeID, or nil.
func (t *durablePositionTable) GetDurablePosition(storeID uint32) *wire.DurableLogPosition {
	return t.positions[storeID]
}

// ListDurablePositions returns all durable positions by ascending store ID.
func (t *durablePositionTable) ListDurablePositions() []*wire.StoreDurablePosition {
	return routing.SortDurablePositions(t.positions)
}

// HasUnsavedDurablePositions reports whether SaveDurablePositions would save any.
func (t *durablePositionTable) HasUnsavedDurablePositions() bool { return len(t.unsavedIDs) > 0 }

// SaveDurablePositions passes each durable position that has changed since the last call to save.
func (t *durablePositionTable) SaveDurablePositions(save func(storeID uint32, position *wire.DurableLogPosition)) {
	for _, storeID := range slices.Sorted(maps.Keys(t.unsavedIDs)) {
		save(storeID, t.positions[storeID])
	}
	clear(t.unsavedIDs)
}

// RecordDurablePosition keeps position if it is the newest of storeID.
func (t *durablePositionTable) RecordDurablePosition(storeID uint32, position *wire.DurableLogPosition) {
	if routing.IsDurablePositionAfter(position, t.positions[storeID]) {
		t.positions[storeID], t.unsavedIDs[storeID] = position, true
	}
}
