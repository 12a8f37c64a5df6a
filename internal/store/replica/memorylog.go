package replica

import (
	"iter"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// memoryLog is the log of one replica. It keeps each entry until all replicas have it. Its base is
// never above the applied position. The log on disk is read only at boot.
type memoryLog struct {
	raft.Log
	// changes holds the descriptor changes among the entries.
	changes []loggedChange
	// lastUnloadedIndex is that of the last entry that was unloaded at the start. Such entries are
	// truncated once they are applied, so a member that lacks one gets a snapshot.
	lastUnloadedIndex uint64
	// lastInheritedIndex is the last index at the start. The data of each entry above it is from the EntryPool.
	lastInheritedIndex uint64
	// maxAdminIndex is at least the index of each admin entry.
	maxAdminIndex uint64
}

type loggedChange struct {
	index uint64
	*wire.Change
}

// newMemoryLog reconciles a recovered log, which may be nil, with the applied position. It keeps
// the entries only if they continue the applied state, and reports whether it did.
func newMemoryLog(recovered *raftlog.Recovered, applied routing.Position) (log memoryLog, isContinued bool) {
	var state raft.HardState
	base, entries := applied, []raft.Entry(nil)
	if recovered != nil {
		state.Term, state.Vote = recovered.Term, recovered.Vote
		isContinued = recovered.ContainsPosition(applied)
		if isContinued {
			state.Commit, base, entries = recovered.Commit, recovered.Base, recovered.Entries
		}
	}
	if state.Term < applied.Term() {
		state.Term, state.Vote = applied.Term(), 0
	}
	state.Commit = max(state.Commit, applied.Index())
	log.Log = raft.NewLog(state, base, entries)
	log.lastInheritedIndex = log.GetLastIndex()
	log.recordChanges(entries)
	for _, entry := range entries {
		if entry.IsUnloaded() {
			log.lastUnloadedIndex = entry.Position.Index()
		}
	}
	log.Truncate(min(log.lastUnloadedIndex, applied.Index()))
	return log, isContinued
}

// recordChanges must be called with the entries that have been appended.
func (l *memoryLog) recordChanges(entries []raft.Entry) {
	for _, entry := range entries {
		index := entry.Position.Index()
		l.changes = slices.DeleteFunc(l.changes, func(c loggedChange) bool { return c.index >= index })
		if !IsAdminEntry(entry) {
			continue
		}
		l.maxAdminIndex = max(l.maxAdminIndex, index)
		if change := MustDecodeCommand(entry).GetChange(); change != nil {
			l.changes = append(l.changes, loggedChange{index, change})
		}
	}
}

// listDescriptors yields applied, and then the descriptors that will replace it if the whole log
// commits. With each comes whether it is committed.
func (l *memoryLog) listDescriptors(applied *wire.Descriptor) iter.Seq2[*wire.Descriptor, bool] {
	return func(yield func(*wire.Descriptor, bool) bool) {
		current, isRunning := applied, yield(applied, true)
		for _, change := range l.changes {
			if isRunning && change.BaseGeneration == current.Generation {
				current = change.Range
				isRunning = yield(current, change.index <= l.Commit)
			}
		}
	}
}

// findWitnesses returns the witnesses of witnessEpoch. If no descriptor from applied on has that epoch, it
// returns none, because the entry will be rejected.
func (l *memoryLog) findWitnesses(applied *wire.Descriptor, witnessEpoch uint32) []*wire.Member {
	for d := range l.listDescriptors(applied) {
		if d.WitnessEpoch == witnessEpoch {
			return d.Witnesses
		}
	}
	return nil
}

// isAbsent reports whether a descriptor from applied on records the voter with replicaID as absent.
func (l *memoryLog) isAbsent(applied *wire.Descriptor, replicaID uint32) bool {
	for d := range l.listDescriptors(applied) {
		if routing.FindReplica(d, replicaID).GetIsAbsent() {
			return true
		}
	}
	return false
}

// needsAbsentVoters reports whether recovery.NeedsAbsentVoters holds for a descriptor from applied on.
func (l *memoryLog) needsAbsentVoters(applied *wire.Descriptor, isLost func(store *wire.Member) bool) bool {
	for d := range l.listDescriptors(applied) {
		if recovery.NeedsAbsentVoters(d, isLost) {
			return true
		}
	}
	return false
}

// hasForgottenAcknowledgement catches a rollback that no durable position has revealed, at which Raft would
// panic. A heartbeat commits only entries that its receiver has acknowledged.
func (l *memoryLog) hasForgottenAcknowledgement(message *raft.Message) bool {
	return message.Type == raft.MsgHeartbeat && message.Commit > l.GetLastIndex()
}

// isCommitContradicted reports whether an append has another entry than this log at a committed
// index. Raft rules that out, unless a quorum has lost entries.
func (l *memoryLog) isCommitContradicted(message *raft.Message) bool {
	position := message.Position
	if message.Type != raft.MsgAppend || position.Index() > l.Commit {
		return false
	}
	if count := min(uint64(len(message.Entries)), l.Commit-position.Index()); count > 0 {
		position = message.Entries[count-1].Position
	}
	if position.Index() < l.GetBase().Index() {
		return position.Term() > l.GetBase().Term()
	}
	return !l.Contains(position)
}

// Truncate forgets the entries up to index.
func (l *memoryLog) Truncate(index uint64) {
	l.Log.Truncate(index)
	l.changes = slices.DeleteFunc(l.changes, func(c loggedChange) bool { return c.index <= index })
}
