package liveness

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// rosterTable holds the newest roster of each cell that the store or a peer belongs to.
type rosterTable struct {
	rosters  map[uint32]*wire.Roster
	onChange func()
}

func newRosterTable(onChange func()) rosterTable {
	return rosterTable{rosters: map[uint32]*wire.Roster{}, onChange: onChange}
}

// IsWitnessRevoked reports whether the roster of its cell has revoked witnessID. A recovery witness has ID 0.
func (t *rosterTable) IsWitnessRevoked(witnessID uint32) bool {
	return witnessID != 0 && routing.IsRevoked(t.rosters[routing.GetIssuingCell(witnessID)], witnessID)
}

// LearnRoster keeps roster, which may be nil, if it is the newest of its cell.
func (t *rosterTable) LearnRoster(roster *wire.Roster) {
	if known := t.rosters[roster.GetCell()]; roster != nil && (known == nil || roster.Version > known.Version) {
		t.rosters[roster.Cell] = roster
		t.onChange()
	}
}
