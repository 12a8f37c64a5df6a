package routing

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// GetEpoch returns that of the system range d, which may be nil. A rebuild starts each epoch one generation gap after the last.
func GetEpoch(d *wire.Descriptor) uint32 { return uint32(CountRecoveries(d.GetGeneration())) }

// IsOfEarlierEpoch reports whether d is a system range that a rebuild has replaced, according to epochs, which may be nil.
func IsOfEarlierEpoch(d *wire.Descriptor, epochs *wire.SystemEpochs) bool {
	if !IsSystem(d) {
		return false
	}
	cell := keys.GetSystemCell(d.StartKey)
	return cell == 0 && GetEpoch(d) < epochs.GetRootEpoch() || cell == epochs.GetCell() && GetEpoch(d) < epochs.GetCellEpoch()
}

// MergeEpochs returns what a node of cell knows from both known and received, which may be nil. It returns known itself if that is all.
func MergeEpochs(cell uint32, known, received *wire.SystemEpochs) *wire.SystemEpochs {
	cellEpoch, rootEpoch := known.GetCellEpoch(), max(known.GetRootEpoch(), received.GetRootEpoch())
	if received.GetCell() == cell {
		cellEpoch = max(cellEpoch, received.GetCellEpoch())
	}
	if cellEpoch == known.GetCellEpoch() && rootEpoch == known.GetRootEpoch() {
		return known
	}
	return &wire.SystemEpochs{Cell: cell, CellEpoch: cellEpoch, RootEpoch: rootEpoch}
}
