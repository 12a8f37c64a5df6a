package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file has what follows the work of the applier.

// finishApplyTask answers the writes among entries, and tells the replica its new state.
func (s *Store) finishApplyTask(task *applyTask, entries []jobEntry) {
	r, last := task.replica, &entries[len(entries)-1]
	r.published.PublishApplied(last.outcome.State)
	s.proposer.rounds.RecordApplied(task.writeCount)
	s.load.saturation.appliedCount += task.writeCount
	s.compactor.countDeletes(r, task.deleteCount, task.deletedKeyBytes)
	if task.isAdmin {
		s.finishAdminEntry(r, last.command, last.outcome, task.absorbed)
	} else {
		for index := range entries {
			if entry := &entries[index]; entry.proposal != nil && task.leader == r.leader {
				s.proposer.finishWrites(task.leader, entry.Position, &entry.outcome)
			} else if r.leader != nil {
				s.load.changes.markUnknown(r.leader)
			}
		}
		r.execute(r.HandleWritesApplied(last.outcome.State))
	}
	if r.leader != nil {
		s.proposer.schedule(r.leader)
	}
}

func (s *Store) finishAdminEntry(r *localReplica, command *wire.Command, outcome apply.Outcome, absorbed *localReplica) {
	if command.Change != nil && !outcome.IsRejected {
		s.adoptChange(r, outcome, absorbed)
	}
	if outcome.IsImportRefused {
		r.HandleImportRefused()
	}
	r.execute(r.HandleAdminEntryApplied(outcome.State))
	if command.GetImport().GetRestore() != nil {
		s.reporter.markChanged(r.GetRangeID())
	}
	if r.leader != nil && (command.Change != nil || command.Import != nil) {
		s.load.changes.markUnknown(r.leader)
	}
	if command.ComputesChecksum {
		s.computeChecksum(r)
	}
	if r.leader != nil { // The next admin entry would otherwise take the turn of the waiting writes.
		s.proposer.proposeWrites(r.leader)
	}
}

// adoptChange brings the store in line with a descriptor change that r has applied and has yet to learn of.
func (s *Store) adoptChange(r *localReplica, outcome apply.Outcome, absorbed *localReplica) {
	s.retainMembers(outcome.State.Range)
	s.releaseMembers(r.GetDescriptor())
	if absorbed != nil {
		s.forgetReplica(absorbed, replica.RangeTombstone)
		s.metrics.merges.Inc()
	}
	if len(outcome.Children) > 0 {
		s.startChildren(r, outcome.State.Range, outcome.Children)
	}
	if r.leader != nil {
		s.load.markResized(r.leader)
		if !haveSameWitnesses(r.GetDescriptor(), outcome.State.Range) {
			s.sendBaseline(r.leader, outcome.State.Range)
		}
	}
}

// handleApplyDamage lets a snapshot replace the state of r, if the damage may be in its range. The
// replica keeps its log and its vote, and the store its other replicas.
func (s *Store) handleApplyDamage(task *applyTask, damage *storage.SpanError) {
	if task.absorbed != nil {
		s.restartReplica(task.absorbed)
	}
	switch r := task.replica; {
	case r.IsStopped():
	case apply.GetOwnerSpan(damage.Span).Overlaps(apply.GetSpan(r.GetDescriptor())):
		s.abandonLogApplication(r)
	default:
		s.applier.schedule(r)
	}
}

// abandonLogApplication requires that no worker has the state of r.
func (s *Store) abandonLogApplication(r *localReplica) {
	r.apply.phase = applyEnded
	s.awaitSnapshot(r)
}

func (s *Store) tickApplier() {
	if s.applier.isDeadlocked() {
		for _, r := range s.applier.blocked {
			if !r.NeedsSnapshot() && s.replicas.lacksAbsorbedReplica(r) {
				s.logger.Warn("a merge lacks its frozen replica, so a snapshot replaces the range", "range", r.GetRangeID())
				s.abandonLogApplication(r)
			}
		}
	}
	s.applier.tick()
}
