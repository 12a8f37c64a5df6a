package replica

import (
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// raftHost turns the effects of a replica's raft.Node into actions.
type raftHost struct{ *Replica }

func (r raftHost) SaveEntries(entries []raft.Entry) {
	r.log.recordChanges(entries)
	r.recordSkip(entries)
	r.outbox.addSaveEntries(entries)
}

func (r raftHost) SaveHardState(mustSync bool) { r.outbox.addSaveHardState(r.log.HardState, mustSync) }

func (r raftHost) Send(message raft.Message) bool { return r.send(&message) }

func (r raftHost) SendAfterSync(message raft.Message) { r.outbox.addAwaitSync(&message) }

func (r raftHost) SendSnapshot(to uint32) { r.outbox.add(SendSnapshot{to}) }

func (r raftHost) IsIgnored(id uint32) bool { return r.isIgnored(id) }

// HandleSynced takes the message of an [AwaitSync] or [AwaitProtection] action.
func (r *Replica) HandleSynced(message *raft.Message) Actions {
	if message.Type == raft.MsgVoteResponse && !message.IsRejection && message.Term == r.log.Term {
		r.election.recordVote(message.IsUnprotected)
	}
	if message.Type == raft.MsgVoteResponse && !message.IsRejection && !r.IsStopped() && recovery.MustHoldVote(message.Term, r.log.GetPosition(r.log.Commit)) {
		r.outbox.add(HoldVote{r.getStoreID(message.To), *message})
		return r.getActions()
	}
	return r.DeliverMessage(message)
}

// DeliverMessage passes a message of the replica to its addressee, which may be the replica itself.
func (r *Replica) DeliverMessage(message *raft.Message) Actions {
	if message.To == r.id {
		r.step(message)
	} else if !r.IsStopped() {
		r.send(message)
	}
	return r.getActions()
}

// HandleSnapshotSent takes the result of a [SendSnapshot] action.
func (r *Replica) HandleSnapshotSent(replicaID uint32, isInstalled bool) Actions {
	if !r.IsStopped() {
		r.raft.FinishSnapshot(replicaID, isInstalled)
		r.wake()
	}
	return r.getActions()
}

func (r *Replica) step(message *raft.Message) {
	if !r.IsStopped() {
		r.raft.Step(*message)
		r.handleRaftChanges()
	}
}

// handleRaftChanges brings the replica in line with the role and the commit index of its node.
func (r *Replica) handleRaftChanges() {
	if r.raft.GetLeaderID() != r.leaderID {
		r.updateRole()
	}
	if l := r.leader; l != nil {
		l.sendCommitNotices()
		l.finishReadRound()
		l.startProtectionTimer()
	}
	if index := r.log.GetApplicableIndex(); index > r.applicableIndex {
		r.applicableIndex = index
		r.outbox.add(Apply{})
	}
}

// updateRole starts or ends the leadership to match the node's new leader.
func (r *Replica) updateRole() {
	r.leaderID = r.raft.GetLeaderID()
	r.endLeadership()
	if r.raft.IsLeader() {
		r.startLeadership()
	}
	r.outbox.add(ReportRoute{})
	if r.leaderID == 0 {
		r.expectElection()
		return
	}
	r.election = electionTimer{}
	r.ResetLeaderTimeout()
	r.wake()
}
