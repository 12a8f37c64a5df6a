package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// A snapshot or a removal deletes a replica's keys and log. In two cases they may be a last copy, which
// the later descriptor that comes with either reveals:
//
//   - The replica has acknowledged a split and has not learned of its commit. A voter that lags gets the
//     parent by a snapshot, so only the leader's store may have the new range.
//   - The range has skipped the replica as lost, and another voter's disk has lost committed entries.

const (
	// maxSkipPositions bounds Descriptor.SkipPositions.
	maxSkipPositions = 8
	// maxAbsorbedRanges bounds Descriptor.AbsorbedRanges.
	maxAbsorbedRanges = 16
)

// HandleCommittedDescriptor takes a descriptor that another store has applied, of this range or one that
// overlaps it. It must precede the deletion of the replica because of d.
func (r *Replica) HandleCommittedDescriptor(d *wire.Descriptor) Actions {
	if r.IsStopped() {
		return r.getActions()
	}
	committed := r.log.GetPosition(r.log.Commit)
	for _, encoded := range getSkipPositions(d, r.GetRangeID()) {
		if skip := routing.Position(encoded); skip.Term() > committed.Term() && skip.Index() <= committed.Index() {
			r.stopAsDiverged(skip.Term())
			return r.getActions()
		}
	}
	for _, change := range r.log.changes {
		// Range IDs are unique, so only this very entry can have created the child.
		if change.index > r.log.Commit && slices.ContainsFunc(change.Children, func(child *wire.Descriptor) bool {
			return child.RangeId == d.NextRangeId || slices.Contains(d.PendingChildIds, child.RangeId)
		}) {
			r.raft.LearnCommit(change.index)
			r.handleRaftChanges()
			break
		}
	}
	return r.getActions()
}

// getSkipPositions returns the skips that d knows of the range with rangeID.
func getSkipPositions(d *wire.Descriptor, rangeID uint64) []uint64 {
	for _, absorbed := range d.AbsorbedRanges {
		if absorbed.RangeId == rangeID {
			return absorbed.SkipPositions
		}
	}
	if d.RangeId == rangeID {
		return d.SkipPositions
	}
	return nil
}

// absorbSkipPositions adds the skips of right, and of the ranges that it has absorbed, to merged.
func absorbSkipPositions(merged, right *wire.Descriptor) {
	if clusterversion.GetRangeVersion(merged) < clusterversion.V6 {
		return
	}
	absorbed := slices.Concat(merged.AbsorbedRanges, right.AbsorbedRanges)
	if len(right.SkipPositions) > 0 {
		absorbed = append(absorbed, &wire.AbsorbedRange{RangeId: right.RangeId, StartKey: right.StartKey, SkipPositions: right.SkipPositions})
	}
	merged.AbsorbedRanges = absorbed[max(0, len(absorbed)-maxAbsorbedRanges):]
}

// stopAsDiverged leaves the data to the operator, because nothing replaces or removes a stopped replica.
func (r *Replica) stopAsDiverged(leaderTerm uint64) {
	r.isDiverged = true
	r.outbox.add(ReportDivergence{leaderTerm})
	r.Stop()
}

// IsDiverged reports whether the replica has stopped with committed entries that its range has lost.
func (r *Replica) IsDiverged() bool { return r.isDiverged }

// recordSkip notes each of the appended entries that follows the gap in terms of a skip.
func (r *Replica) recordSkip(entries []raft.Entry) {
	firstIndex := entries[0].Position.Index()
	r.skipPositions = slices.DeleteFunc(r.skipPositions, func(skip uint64) bool { return routing.Position(skip).Index() >= firstIndex })
	for _, entry := range entries {
		// A term starts with an entry without data.
		if len(entry.Data) == 0 && recovery.IsSkip(r.log.GetPosition(entry.Position.Index()-1).Term(), entry.Position.Term()) {
			r.skipPositions = mergeSkipPositions(r.skipPositions, []uint64{uint64(entry.Position)})
		}
	}
}

// updateLastCopyEvidence brings the fields of next up to date that HandleCommittedDescriptor reads.
func (r *Replica) updateLastCopyEvidence(next *wire.Descriptor) {
	next.PendingChildIds = slices.DeleteFunc(next.PendingChildIds, r.env.HasHadLeader)
	next.SkipPositions = mergeSkipPositions(next.SkipPositions, r.skipPositions)
}

// mergeSkipPositions returns the newest of both lists, in ascending order.
func mergeSkipPositions(a, b []uint64) []uint64 {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	return merged[max(0, len(merged)-maxSkipPositions):]
}

// publishSkip changes the descriptor for a skip, which nothing else records once the log is truncated.
func (l *Leader) publishSkip() {
	r := l.replica
	if len(r.skipPositions) == 0 || !l.CanPropose() || r.GetSummary().FrozenFor != nil {
		return
	}
	if published := r.GetDescriptor().SkipPositions; slices.Equal(published, mergeSkipPositions(published, r.skipPositions)) {
		r.skipPositions = nil
	} else {
		l.IncrementGeneration(rpc.IncomingCall{})
	}
}

// omitInapplicableChange ends an append before an uncommitted split or removal of voters that the replica may be
// unable to apply. Its acknowledgement would count as a copy of the new ranges, or commit a configuration in
// which it cannot campaign although it has the longest log. A new voter is no such case, because it has the
// state and can send it. The leader sends the entry again.
func (r *Replica) omitInapplicableChange(message *raft.Message) {
	index := slices.IndexFunc(message.Entries, func(entry raft.Entry) bool {
		if !IsAdminEntry(entry) || entry.Position.Index() <= message.Commit {
			return false
		}
		change := MustDecodeCommand(entry).GetChange()
		return change != nil && (len(change.Children) > 0 || onlyRemovesVoters(r.GetDescriptor(), change.Range))
	})
	needsFiles := func(entry raft.Entry) bool {
		return entry.Position.Index() > r.applied.Index() && IsAdminEntry(entry) && MustDecodeCommand(entry).GetImport().GetFiles() != nil
	}
	if index >= 0 && (r.needsSnapshot || slices.ContainsFunc(message.Entries[:index], needsFiles) ||
		slices.ContainsFunc(r.log.GetEntriesAfter(r.applied.Index()), func(entry raft.Entry) bool {
			return entry.Position.Index() <= message.Position.Index() && needsFiles(entry)
		})) {
		clear(message.Entries[index:])
		message.Entries = message.Entries[:index]
	}
}
