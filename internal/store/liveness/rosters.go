package liveness

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// rosterTable holds the newest roster of each cell that the store or a peer belongs to.
type rosterTable struct {
	rosters  map[uint32]*wire.Roster
	onChange func()
	// fencedVersion is that of the newest roster that has fenced this store, or 0.
	fencedVersion uint64
}

func newRosterTable(onChange func()) rosterTable {
	return rosterTable{rosters: map[uint32]*wire.Roster{}, onChange: onChange}
}

// IsWitnessRevoked reports whether the roster of its cell has revoked witnessID. A recovery witness has ID 0.
func (t *rosterTable) IsWitnessRevoked(witnessID uint32) bool {
	return witnessID != 0 && routing.IsRevoked(t.rosters[routing.GetIssuingCell(witnessID)], witnessID)
}

// IsWitnessFenced is routing.IsFenced for the newest roster of the witness's cell.
func (t *rosterTable) IsWitnessFenced(witnessID uint32) bool {
	return witnessID != 0 && routing.IsFenced(t.rosters[routing.GetIssuingCell(witnessID)], witnessID)
}

// keepRoster keeps roster, which may be nil, if it is the newest of its cell.
func (t *rosterTable) keepRoster(roster *wire.Roster) {
	if known := t.rosters[roster.GetCell()]; roster != nil && (known == nil || roster.Version > known.Version) {
		t.rosters[roster.Cell] = roster
		t.onChange()
	}
}

// LearnRoster takes a roster of any cell, or nil. A store that a recovery has fenced learns of no
// revocation, because its superseded replicas would then commit without the witnesses that refuse them.
func (t *Tracker) LearnRoster(roster *wire.Roster) {
	if slices.ContainsFunc(roster.GetFencedStoreIds(), t.isSelf) {
		t.fencedVersion = max(t.fencedVersion, roster.Version)
	} else {
		t.keepRoster(roster)
	}
}

// IsFenced reports whether the newest roster of the store's cell says that it may have superseded replicas.
func (t *Tracker) IsFenced() bool { return t.fencedVersion > t.rosters[t.config.Cell].GetVersion() }

// GetLastIssuedID returns the highest node ID that the store's cell is known to have issued, or 0.
func (t *Tracker) GetLastIssuedID() uint32 { return t.rosters[t.config.Cell].GetLastIssuedId() }
