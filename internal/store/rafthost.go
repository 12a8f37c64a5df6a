package store

import (
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// raftHost carries out the effects of a replica's raft.Node.
type raftHost struct{ replica *replica }

func (h raftHost) SaveEntries(entries []raft.Entry) {
	r := h.replica
	r.log.recordChanges(entries)
	r.store.log.saveEntries(r, entries)
}

func (h raftHost) SaveHardState(mustSync bool) {
	h.replica.store.log.saveHardState(h.replica, mustSync)
}

func (h raftHost) Send(message raft.Message) bool { return h.replica.send(&message) }

func (h raftHost) SendAfterSync(message raft.Message) {
	switch r := h.replica; {
	case !r.store.log.isSynced(r.lastWrite):
		r.store.log.deliverAfterSync(r, &message)
	case message.To == r.id:
		r.stepLater(message)
	default:
		r.send(&message)
	}
}

func (h raftHost) SendSnapshot(to uint32) {
	r := h.replica
	r.store.loop.Defer(func() { r.store.sender.request(r, to) })
}

func (h raftHost) IsIgnored(id uint32) bool { return h.replica.isIgnored(id) }

// deliver ends the wait of a message for the log's sync.
func (r *replica) deliver(message *raft.Message) {
	if message.To == r.id {
		r.step(message)
	} else if !r.isStopped {
		r.send(message)
	}
}

func (r *replica) stepLater(message raft.Message) {
	r.store.loop.Defer(func() { r.step(&message) })
}

func (r *replica) step(message *raft.Message) {
	if !r.isStopped {
		r.raft.Step(*message)
		r.handleRaftChanges()
	}
}

// handleRaftChanges brings the replica in line with the role, the entries and the commit index of its node.
func (r *replica) handleRaftChanges() {
	if r.raft.GetLeaderID() != r.leaderID {
		r.updateRole()
	}
	if l := r.leader; l != nil {
		l.announceNewEntries()
		l.broadcastUrgentCommit()
		l.sendCommitNotices()
		l.finishReadRound()
	}
	if r.log.GetApplicableIndex() > r.apply.queuedIndex {
		r.store.applier.enqueue(r)
	}
}

// updateRole starts or ends the leadership to match the node's new leader.
func (r *replica) updateRole() {
	r.leaderID = r.raft.GetLeaderID()
	if r.leader != nil {
		r.leader.end()
	}
	if r.raft.IsLeader() {
		r.startLeadership()
	}
	r.store.reporter.markChanged(r.getRangeID())
	if r.leaderID == 0 {
		r.expectElection()
		return
	}
	r.election = electionTimer{}
	r.resetLeaderTimeout()
	r.wake()
}
