package store

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// maxUnappliedEntries is how far a follower's state may trail its commit index before its leader stops
// sending it entries. With maxInflightBytes that bounds the follower's memory, and it slows the leader
// if a quorum trails. A follower that dropped the entries itself would be sent each several times.
const maxUnappliedEntries = 1024

func (r *replica) countUnappliedEntries() uint64 {
	return r.log.commit - min(r.log.commit, r.getApplied().Index())
}

func (r *replica) send(message *raftpb.Message) {
	encoded := &wire.RaftMessage{
		Type: uint32(message.GetType()), To: uint32(message.GetTo()), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
	}
	for _, entry := range message.GetEntries() {
		encoded.Entries = append(encoded.Entries, &wire.RaftEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: uint32(entry.GetType()), Data: entry.GetData(),
		})
	}
	if r.sendEncoded(encoded) && message.GetType() == raftpb.MsgApp {
		r.wake() // the append wakes the follower, which then expects heartbeats
	}
}

func (r *replica) sendEncoded(message *wire.RaftMessage) (isSent bool) {
	message.RangeId, message.From = r.getRangeID(), r.id
	if r.leader != nil {
		message.ReplicatedIndex = r.replicatedIndex
	} else {
		message.UnappliedCount = r.countUnappliedEntries()
	}
	return r.store.peers.send(r.getStoreID(message.To), message)
}

func decodeRaftMessage(message *wire.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: new(raftpb.MessageType(message.Type)), From: new(uint64(message.From)), To: new(uint64(message.To)),
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
	}
	for _, entry := range message.Entries {
		decoded.Entries = append(decoded.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: new(raftpb.EntryType(entry.Type)), Data: entry.Data,
		})
	}
	return decoded
}

// handleRaftMessage finds the addressee of a message from another store.
func (s *Store) handleRaftMessage(fromStoreID uint32, message *wire.RaftMessage) {
	r := s.replicas.get(message.RangeId)
	switch {
	case r == nil || r.id > message.To:
		s.answerForAbsentReplica(fromStoreID, message, r != nil || s.replicas.tombstones[message.RangeId] >= message.To)
	case r.id < message.To:
		// The store was removed from the range and added again.
		r.destroyWhenIdle(r.id)
	default:
		r.recordUnlistedSender(fromStoreID, message.From)
		if !r.canCampaign() {
			s.recovery.AddContact(message.RangeId, s.peers.byID[fromStoreID].member)
		}
		if r.isActive() || message.RemovedBy != nil {
			r.receive(fromStoreID, message)
		}
	}
}

// recordUnlistedSender notes the store of a sender that is newer than the applied descriptor.
func (r *replica) recordUnlistedSender(storeID, replicaID uint32) {
	if replicaID < r.descriptor().NextReplicaId {
		return
	}
	if r.unlistedSenders == nil {
		r.unlistedSenders = map[uint32]uint32{}
	}
	r.unlistedSenders[replicaID] = storeID
}

// answerForAbsentReplica sends a notice in place of the response to a request.
func (s *Store) answerForAbsentReplica(fromStoreID uint32, request *wire.RaftMessage, isDestroyed bool) {
	responseType, isRequest := responseTypes[raftpb.MessageType(request.Type)]
	if !isRequest {
		return
	}
	if !isDestroyed {
		s.preVotes.add(fromStoreID, request)
	}
	s.peers.send(fromStoreID, &wire.RaftMessage{
		RangeId: request.RangeId, From: request.To, To: request.From, IsMissing: !isDestroyed, IsDestroyed: isDestroyed,
		Type: uint32(responseType), Term: request.Term, Index: request.Index + uint64(len(request.Entries)), Context: request.Context,
	})
}

var responseTypes = map[raftpb.MessageType]raftpb.MessageType{
	raftpb.MsgApp: raftpb.MsgAppResp, raftpb.MsgHeartbeat: raftpb.MsgHeartbeatResp,
	raftpb.MsgPreVote: raftpb.MsgPreVoteResp, raftpb.MsgVote: raftpb.MsgVoteResp,
}

func (r *replica) receive(fromStoreID uint32, message *wire.RaftMessage) {
	d := r.descriptor()
	sender := routing.FindReplica(d, message.From)
	switch {
	case message.RemovedBy != nil:
		r.handleRemove(call{}, message.RemovedBy)
	case message.IsMissing:
		r.handleMissing(sender)
	case message.IsDestroyed:
		// An outgoing voter is destroyed only after the new configuration has committed, so its
		// half no longer decides anything. Without this, survivors that have not learned of the
		// commit could never elect a leader.
		if sender.GetRole() == roleOutgoing {
			r.step(decodeRaftMessage(message))
		}
	case sender == nil && message.From < d.NextReplicaId:
		r.store.sendRemovalNotice(fromStoreID, message.From, d)
	case message.AwaitedIndex != 0:
		if r.leader != nil && sender != nil {
			r.leader.addCommitWaiter(commitWaiter{message.From, message.AwaitedIndex})
		}
	default:
		r.receiveFromMember(message)
	}
}

func (r *replica) receiveFromMember(message *wire.RaftMessage) {
	decoded := decodeRaftMessage(message)
	switch decoded.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.receiveFromLeader(message, decoded)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.From == r.leaderID {
			r.forgetLeader()
		}
		if len(message.Context) > 0 && message.Term > r.log.term {
			r.election.isTransferVote = true // Raft sets the context of no other vote request
		}
		r.wake() // a leader answers with heartbeats, and a follower starts to expect them
		if r.isVoteFenced(message) {
			return
		}
		r.step(decoded)
		if r.leaderID == 0 && decoded.GetType() == raftpb.MsgVote {
			r.expectElection() // leave the candidate time to win
		}
	case raftpb.MsgTimeoutNow:
		r.drainReady()
		r.election.transfer, r.election.transferIndex = decoded, r.log.commit
		r.acceptTransfer()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if r.leader != nil {
			r.leader.recordApplyBacklog(message.From, message.UnappliedCount)
		}
		r.step(decoded)
	default:
		// Proposals and ReadIndex requests are never forwarded, and snapshots travel apart.
	}
}

func (r *replica) receiveFromLeader(message *wire.RaftMessage, decoded *raftpb.Message) {
	if message.Term < r.log.term {
		r.step(decoded) // the response deposes the sender
		return
	}
	if r.hasForgottenAcknowledgement(message) {
		r.store.retire(fmt.Sprintf("the disk is an old one: the leader of range %d has its acknowledgement of entry %d, and the log ends at %s",
			r.getRangeID(), message.Commit, r.log.getLastPosition()))
		return
	}
	if r.log.isCommitContradicted(message) {
		r.isolateDivergedLog(message)
		return
	}
	r.step(decoded)
	r.replicatedIndex = max(r.replicatedIndex, message.ReplicatedIndex)
	r.truncateLog()
	if message.Quiesce {
		r.drainReady()
	}
	r.resetLeaderTimeout()
	r.wake()
	if message.Quiesce && r.leaderID == message.From && r.log.getLastIndex() == message.Commit && len(r.waitingReads) == 0 {
		r.isAwake = false
	}
}

// hasForgottenAcknowledgement catches a rollback that no mark has revealed, at which Raft would
// panic. A heartbeat commits only entries that its receiver has acknowledged.
func (r *replica) hasForgottenAcknowledgement(message *wire.RaftMessage) bool {
	return raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat && message.Commit > r.log.getLastIndex()
}
