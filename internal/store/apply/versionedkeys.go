package apply

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/versionedkeys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// addVersionedKeys adds the keys of writes to state.VersionedBounds before any is evaluated, because one group of lookups serves many.
func (b *Batch) addVersionedKeys(state *wire.RangeState, writes []*wire.Write) error {
	versioned := versionedkeys.Set(state.VersionedBounds)
	for _, write := range writes {
		if write.Arguments != nil && writeop.MayStartHistory(write) {
			versioned = versioned.AddKey(write.Key)
		}
	}
	return b.setVersionedKeys(state, versioned)
}

func (b *Batch) setVersionedKeys(state *wire.RangeState, versioned versionedkeys.Set) error {
	if slices.EqualFunc(versioned, state.VersionedBounds, bytes.Equal) {
		return nil
	}
	state.VersionedBounds = versioned
	return b.replaceRange(state)
}

// getReads returns the cost of write, with the reads that it needs in a range whose keys with a history are in versioned.
func getReads(write *wire.Write, versioned versionedkeys.Set) writeop.Cost {
	cost := writeop.Decode(write).GetCost()
	if len(versioned) > 0 && (cost.RequiresNoHistory || cost.UsesEnqueuedLocations) && versioned.Contains(write.Key) {
		cost.ReadsPrevious, cost.ReadsHistory = true, true
	}
	return cost
}
