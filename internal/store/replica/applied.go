package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// GetState returns the applied state, which is immutable.
func (r *Replica) GetState() *wire.RangeState { return r.state }

// GetDescriptor returns the applied descriptor, which is immutable.
func (r *Replica) GetDescriptor() *wire.Descriptor { return r.state.Range }

// GetSummary returns the fields of the descriptor that requests are checked against, without a CPU
// cache miss: RangeId, WitnessEpoch, StartKey, EndKey, FrozenFor, RestoringCell, Witnesses and StateMachineVersion.
// The caller must not retain them.
func (r *Replica) GetSummary() *wire.Descriptor { return &r.index.summary }

// GetApplied returns the position of the last applied entry.
func (r *Replica) GetApplied() routing.Position { return r.applied }

// IsIdle reports whether the replica has applied all committed entries that it can, so that no
// worker has its state or is about to.
func (r *Replica) IsIdle() bool {
	return !r.IsStopped() && (r.countUnappliedEntries() == 0 || r.needsSnapshot)
}

func (r *Replica) countUnappliedEntries() uint64 {
	return r.log.Commit - min(r.log.Commit, r.applied.Index())
}

// HasApplyBacklog reports whether a request would wait long for the replica to apply its committed entries.
func (r *Replica) HasApplyBacklog() bool { return r.countUnappliedEntries() > maxSuccessorBacklog }

// HandleWritesApplied takes the state after a run of entries of which none is an admin entry.
func (r *Replica) HandleWritesApplied(state *wire.RangeState) Actions {
	r.setState(state)
	r.finishApply()
	return r.getActions()
}

// HandleAdminEntryApplied takes the state after one admin entry.
func (r *Replica) HandleAdminEntryApplied(state *wire.RangeState) Actions {
	previous := r.GetDescriptor()
	r.setState(state)
	r.index.update(state.Range)
	if state.Range.Generation != previous.Generation {
		r.adoptDescriptor(previous)
	}
	if r.leader != nil {
		r.leader.finishAdminEntry()
	}
	r.finishApply()
	return r.getActions()
}

func (r *Replica) setState(state *wire.RangeState) {
	r.state, r.applied, r.lacksKeys = state, routing.Position(state.AppliedPosition), state.LacksKeys
}

func (r *Replica) adoptDescriptor(previous *wire.Descriptor) {
	d := r.GetDescriptor()
	r.constraint.ExtendTo(d)
	r.outbox.add(ReportRoute{})
	for _, member := range previous.Replicas {
		if r.leader != nil && routing.FindReplica(d, member.Id) == nil {
			r.sendRemovalNotice(member.Store.Id, member.Id)
		}
	}
	if !hasSameRaftMembers(previous, d) {
		r.unlistedSenders = nil
	}
	r.raft.SetMembers(getRaftMembers(d)) // Also, an absent voter may count again.
	r.handleRaftChanges()
	if r.isRemoved() {
		r.Destroy(d.NextReplicaId - 1)
	}
}

func (r *Replica) finishApply() {
	r.TruncateLog(max(r.replicatedIndex, r.log.lastUnloadedIndex))
	r.acceptTransfer()
	if r.leader != nil {
		r.leader.handleApplied()
	}
}

// TruncateLog forgets the applied entries up to index. A member that lacks one will get a snapshot.
func (r *Replica) TruncateLog(index uint64) {
	index = min(index, r.applied.Index())
	// The successor of a stopped replica shares its entries.
	if afterIndex := max(r.log.GetBase().Index(), r.log.lastInheritedIndex); afterIndex < index && !r.IsStopped() {
		for _, entry := range r.log.GetEntries(afterIndex, index) {
			r.env.EntryPool.retire(entry.Data)
		}
	}
	r.log.Truncate(index)
}
