package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/witness"
)

// applyFinisher does what follows the work of the applier.
type applyFinisher struct {
	*resources
	applier           *applier
	proposer          *proposer
	load              *loadMonitor
	reads             *readServer
	compactor         *compactor
	reporter          *reporter
	announcer         *witness.Announcer
	preVotes          *preVoteBuffer
	lifecycle         *replicaLifecycle
	verifier          *verifier
	witnesses         *witnessCoordinator
	handleRaftMessage func(fromStoreID uint32, message *wire.RaftMessage)
}

// finishApplyTask answers the writes among entries, and tells the replica its new state.
func (f *applyFinisher) finishApplyTask(task *applyTask, entries []jobEntry) {
	r, last := task.replica, &entries[len(entries)-1]
	r.published.PublishApplied(last.outcome.State)
	f.reads.source.RecordAppliedWrites(r.published, task.writeCount)
	f.proposer.rounds.RecordApplied(task.writeCount)
	f.load.saturation.appliedCount += task.writeCount
	f.compactor.countDeletes(r, task.deleteCount, task.deletedKeyBytes)
	if task.isAdmin {
		f.finishAdminEntry(r, last.command, last.outcome, task.absorbed)
	} else {
		for index := range entries {
			if entry := &entries[index]; entry.proposal != nil && task.leader == r.leader {
				f.proposer.finishWrites(task.leader, entry.Position, &entry.outcome)
			} else if r.leader != nil {
				f.load.changes.markUnknown(r.leader)
			}
		}
		r.execute(r.HandleWritesApplied(last.outcome.State))
	}
	if r.leader != nil {
		f.proposer.schedule(r.leader)
	}
}

func (f *applyFinisher) finishAdminEntry(r *localReplica, command *wire.Command, outcome apply.Outcome, absorbed *localReplica) {
	if command.Change != nil && !outcome.IsRejected {
		f.adoptChange(r, outcome, absorbed)
	}
	if outcome.IsImportRefused {
		r.HandleImportRefused()
	}
	r.execute(r.HandleAdminEntryApplied(outcome.State))
	if command.GetImport().GetRestore() != nil {
		f.reporter.markChanged(r.GetRangeID())
	}
	if r.leader != nil && (command.Change != nil || command.Import != nil) {
		f.load.changes.markUnknown(r.leader)
	}
	if command.ComputesChecksum {
		f.verifier.computeChecksum(r)
	}
	if r.leader != nil { // The next admin entry would otherwise take the turn of the waiting writes.
		f.proposer.proposeWrites(r.leader)
	}
}

// adoptChange brings the store in line with a descriptor change that r has applied and has yet to learn of.
func (f *applyFinisher) adoptChange(r *localReplica, outcome apply.Outcome, absorbed *localReplica) {
	f.lifecycle.retainMembers(outcome.State.Range)
	f.lifecycle.releaseMembers(r.GetDescriptor())
	if absorbed != nil {
		f.lifecycle.forgetReplica(absorbed, replica.RangeTombstone)
		f.metrics.merges.Inc()
	}
	if len(outcome.Children) > 0 {
		f.startChildren(r, outcome.State.Range, outcome.Children)
	}
	if r.leader != nil {
		f.load.markResized(r.leader)
		if !haveSameWitnesses(r.GetDescriptor(), outcome.State.Range) {
			f.witnesses.sendBaseline(r.leader, outcome.State.Range)
		}
	}
}

// handleApplyDamage lets a snapshot replace the state of r, if the damage may be in its range. The
// replica keeps its log and its vote, and the store its other replicas.
func (f *applyFinisher) handleApplyDamage(task *applyTask, damage *storage.SpanError) {
	if task.absorbed != nil {
		f.lifecycle.restartReplica(task.absorbed)
	}
	switch r := task.replica; {
	case r.IsStopped():
	case apply.GetOwnerSpan(damage.Span).Overlaps(apply.GetSpan(r.GetDescriptor())):
		f.abandonLogApplication(r)
	default:
		f.applier.schedule(r)
	}
}

// abandonLogApplication requires that no worker has the state of r.
func (f *applyFinisher) abandonLogApplication(r *localReplica) {
	r.apply.phase = applyEnded
	f.lifecycle.awaitSnapshot(r)
}

func (f *applyFinisher) tick() {
	if f.applier.isDeadlocked() {
		for _, r := range f.applier.blocked {
			if !r.NeedsSnapshot() && f.replicas.lacksAbsorbedReplica(r) {
				f.logger.Warn("a merge lacks its frozen replica, so a snapshot replaces the range", "range", r.GetRangeID())
				f.abandonLogApplication(r)
			}
		}
	}
	f.applier.tick()
}

// handleUnknownEntry stops the application of a replica's log. The replica keeps its log and its vote, and the
// store its other replicas. It continues after an upgrade, or from a snapshot that this release can read.
func (f *applyFinisher) handleUnknownEntry(task *applyTask) {
	f.logger.Error("a replica has stopped at an entry of a later release", "range", task.replica.GetRangeID(), "error", task.unknownEntryError)
	if task.absorbed != nil {
		f.lifecycle.restartReplica(task.absorbed)
	}
	f.abandonLogApplication(task.replica)
}

// startChildren starts the replicas of a split that has left parent with the descriptor d.
func (f *applyFinisher) startChildren(parent *localReplica, d *wire.Descriptor, children []*wire.RangeState) {
	if parent.leader != nil {
		f.metrics.splits.Inc()
		f.logger.Info("split a range", "range", d.RangeId, "at", keys.Format(d.EndKey), "new_ranges", len(children))
		f.load.divide(parent.leader, children)
		f.announcer.OfferHistory(d)
	}
	for _, childState := range children {
		child := f.lifecycle.addReplica(childState, nil, f.replicas.getConstraintOfNewReplica(childState.Range))
		child.execute(child.StartFirstElection(&parent.Replica))
		f.preVotes.deliverTo(child, f.handleRaftMessage)
	}
}
