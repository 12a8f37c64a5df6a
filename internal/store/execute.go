package store

import (
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// execute passes each action of r to the component that carries it out. The cases here occur with every
// write, in this order.
func (s *Store) execute(r *localReplica, actions replica.Actions) {
	for {
		switch action := actions.Next().(type) {
		case nil:
			if !r.leader.waiveWitnesses() {
				r.setReadable(r.CanRead() && !r.lacksKeys)
				return
			}
			actions = r.leader.HandleWitnessed(r.leader.gate.GetWitnessedIndex())
		case *replica.SaveEntries:
			s.log.saveEntries(r, action.Entries)
		case *replica.AwaitSync:
			if s.log.isSynced(r.lastWrite) {
				actions = s.protection.handleSynced(r, &action.Message)
			} else {
				s.log.deliverAfterSync(r, &action.Message)
			}
		case *replica.Send:
			action.EncodeHeader(s.peers.AddMessage(action.StoreID, action.IsBulk(), action.Message.Entries), r.GetRangeID())
		case *replica.Announce:
			l := r.leader
			s.witnesses.announceEntry(l, action)
			if !l.gate.IsBlocked() { // The entry needs no witness.
				actions = l.HandleWitnessed(action.Index)
			}
		case *replica.SaveHardState:
			s.log.saveHardState(r, action.State, action.MustSync)
		case replica.Apply:
			s.applier.enqueue(r)
		default:
			s.executeRareAction(r, action)
		}
	}
}

func (s *Store) executeRareAction(r *localReplica, action replica.Action) {
	switch action := action.(type) {
	case replica.ResetLog:
		s.log.reset(r, action.Base)
	case replica.AwaitProtection:
		s.protection.addMessage(r, action.Message)

	case replica.HoldVote:
		s.recoveryHost.holdVote(r, action)
	case replica.SendNotice:
		s.peers.SendNotice(action.StoreID, action.Notice)
	case replica.SendRequest:
		s.calls.GetMember(action.Store).Send(wrapStoreRequest(action.Request))
	case replica.SendSnapshot:
		s.sender.Send(r, action.ReplicaID)
	case replica.ConfirmGeneration:
		s.confirmGeneration(r.leader, action)
	case replica.Reply:
		action.Call.Reply(action.Message)
	case replica.Redirect:
		s.replicas.redirect(action.Call, wire.Code_CODE_RANGE_MISMATCH, r.GetRangeID(), action.Keys...)
	case replica.ReportRoute:
		s.reporter.markChanged(r.GetRangeID())

	case replica.FindSplitKey:
		s.load.splitInMiddle(r.leader, action.Call)
	case replica.CompareChecksums:
		s.verifier.compareChecksums(r, action.Call)
	case replica.Destroy:
		s.lifecycle.destroyReplica(r, action.Tombstone)
	case replica.DestroyWhenIdle:
		s.lifecycle.destroyWhenIdle(r, action.Tombstone)

	case replica.StartLeadership:
		s.startLeadership(r, action)
	case replica.EstablishLeadership:
		s.establishLeadership(r.leader)
	case replica.ResumeProposals:
		s.proposer.schedule(r.leader)
		s.replicas.changed.Signal()
	case replica.SetMergeTimer:
		l := r.leader
		s.loop.After(action.Delay, func() { l.execute(l.HandleMergeTimer()) })
	case replica.SetProtectionTimer:
		s.protection.setTimer(r.leader)
	case replica.FinishReadRound:
		s.readIndexBatcher.finishRound(r.leader, action.Result)
	case replica.EndLeadership:
		s.endLeadership(r.leader)

	case replica.StartTicks:
		s.scheduler.add(r)
	case replica.StopServing:
		r.setReadable(false)
		s.recovery.Stop(r.GetRangeID())
		s.reporter.markChanged(r.GetRangeID())
		s.replicas.changed.Signal()
	case replica.ReportDivergence:
		s.logger.Error("a replica has committed entries that its range has lost; it is stopped and keeps its data",
			"range", r.GetRangeID(), "commit_index", r.GetLog().Commit, "leader_term", action.LeaderTerm)
		s.metrics.divergedReplicas.Inc()
		s.reporter.hasDivergedReplica = true
		// On the loop, so that no reset of the identity comes first.
		if err := datadir.MarkDivergence(s.config.getDataConfig(), r.GetRangeID()); err != nil {
			s.logger.Error("recording the diverged replica in the data directory failed", "range", r.GetRangeID(), "error", err)
		}
	case replica.RetireStore:
		s.retire(action.Reason)
	default:
		panic(fmt.Sprintf("range %d returned the unknown action %T", r.GetRangeID(), action))
	}
}
