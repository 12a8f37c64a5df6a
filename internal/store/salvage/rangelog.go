package salvage

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// rangeLog is what all disks have of the log of one range. By Raft's log matching, a position identifies its
// entry and all that precede it, whichever disk has them.
type rangeLog struct {
	// entries have distinct, ascending positions. Several may have the same index.
	entries []raft.Entry
	// previous has, for each known first entry of a term, the position before it.
	previous map[routing.Position]routing.Position
	// committed has positions that a disk has applied, or recorded as committed.
	committed []routing.Position
	// last is the highest position on any disk.
	last routing.Position
	// acknowledged has raftlog.IntactGroup.Acknowledged by replica ID.
	acknowledged map[uint32]routing.Position
	// generations has, by witness epoch, the lowest generation that the range is known to have had in it.
	generations map[uint32]uint64
}

// logPrefix is a set of entries that has the predecessors of each, as far as they are known. It maps a term to
// its last position in the set.
type logPrefix map[uint64]routing.Position

func (p logPrefix) contains(position routing.Position) bool { return position <= p[position.Term()] }

func (s *Salvage) getLog(rangeID uint64) *rangeLog {
	if s.logs[rangeID] == nil {
		s.logs[rangeID] = &rangeLog{
			previous: map[routing.Position]routing.Position{}, acknowledged: map[uint32]routing.Position{}, generations: map[uint32]uint64{},
		}
	}
	return s.logs[rangeID]
}

// addLogs moves the entries of d to s.logs, where each is kept once.
func (s *Salvage) addLogs(d *disk) {
	for id, group := range d.log.Groups {
		l := s.getLog(id.RangeID)
		l.addCommitted(group.Committed...)
		l.acknowledged[id.ReplicaID] = max(l.acknowledged[id.ReplicaID], group.Acknowledged)
		for _, entry := range group.Entries {
			l.addEntry(entry)
		}
		slices.SortStableFunc(l.entries, func(a, b raft.Entry) int { return cmp.Compare(a.Position, b.Position) })
		l.entries = slices.CompactFunc(l.entries, func(a, b raft.Entry) bool { return a.Position == b.Position })
	}
	d.log.Groups = nil
	for _, state := range d.summary.Ranges {
		s.getLog(state.Range.RangeId).addCommitted(routing.Position(state.AppliedPosition))
	}
}

func (l *rangeLog) addEntry(entry raftlog.IntactEntry) {
	l.entries, l.last = append(l.entries, entry.Entry), max(l.last, entry.Position)
	if entry.Previous != 0 && entry.Previous.Term() != entry.Position.Term() {
		l.previous[entry.Position] = entry.Previous
	}
	if replica.IsAdminEntry(entry.Entry) {
		// The base of a change is an applied descriptor, even if the change never commits.
		if command, _ := replica.DecodeCommand(&wire.Command{}, entry.Entry); command.GetChange() != nil {
			l.addGeneration(command.WitnessEpoch, command.Change.BaseGeneration)
		}
	}
}

func (l *rangeLog) addCommitted(positions ...routing.Position) {
	for _, position := range positions {
		l.committed, l.last = append(l.committed, position), max(l.last, position)
	}
}

func (l *rangeLog) addGeneration(witnessEpoch uint32, generation uint64) {
	l.generations[witnessEpoch] = min(cmp.Or(l.generations[witnessEpoch], generation), generation)
}

// getPrefix returns ends and their predecessors.
func (l *rangeLog) getPrefix(ends ...routing.Position) logPrefix {
	prefix := logPrefix{}
	for _, end := range ends {
		prefix[end.Term()] = max(prefix[end.Term()], end)
	}
	for isExtended := true; isExtended; {
		isExtended = false
		for first, previous := range l.previous {
			if prefix.contains(first) && !prefix.contains(previous) {
				prefix[previous.Term()], isExtended = previous, true
			}
		}
	}
	return prefix
}

// getCommitted returns the entries that may follow a state with the descriptor d. They are committed in one of
// three ways:
//
//   - A disk says so.
//   - A quorum of d has synced them, or a later entry, in that entry's own term.
//   - hasAllVoters is set. The log that ends at l.last then has every committed entry, even if a minority of the
//     disks is old. It would win an election, which would commit the others too.
func (l *rangeLog) getCommitted(d *wire.Descriptor, hasAllVoters bool) logPrefix {
	ends := slices.Clone(l.committed)
	for _, end := range l.acknowledged {
		hasEnd := func(member *wire.Replica) bool {
			return l.acknowledged[member.Id] >= end && l.acknowledged[member.Id].Term() == end.Term()
		}
		if routing.HasQuorum(d, hasEnd) {
			ends = append(ends, end)
		}
	}
	if hasAllVoters {
		ends = append(ends, l.last)
	}
	return l.getPrefix(ends...)
}

// findNext returns the entry of prefix that directly follows applied.
func (l *rangeLog) findNext(applied routing.Position, prefix logPrefix) (_ raft.Entry, isFound bool) {
	next := applied + 1
	if !prefix.contains(next) {
		next = 0
		for first, previous := range l.previous {
			if previous == applied && prefix.contains(first) {
				next = max(next, first)
			}
		}
	}
	index, isFound := slices.BinarySearchFunc(l.entries, next, func(entry raft.Entry, position routing.Position) int { return cmp.Compare(entry.Position, position) })
	if !isFound {
		return raft.Entry{}, false
	}
	return l.entries[index], true
}

// hasEndedBefore reports whether witnessEpoch precedes the given generation of another range that shares a key with it.
// A range keeps its bounds throughout an epoch, and applies a write only in the epoch of its entry.
func (l *rangeLog) hasEndedBefore(witnessEpoch uint32, otherGeneration uint64) bool {
	for epoch, generation := range l.generations {
		if epoch >= witnessEpoch && generation <= otherGeneration {
			return true
		}
	}
	return false
}

// isReplaced reports whether the entry at position can never commit, because committed has another one at its index.
func (l *rangeLog) isReplaced(position routing.Position, committed logPrefix) bool {
	for first, previous := range l.previous {
		if committed.contains(first) && previous < position && position < first {
			return true
		}
	}
	return false
}
