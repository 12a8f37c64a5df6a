package store

import (
	"bytes"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// maxUnappliedEntries is how far a follower's state may trail its commit index before its leader stops
// sending it entries. With Raft's window that bounds the follower's memory, and it slows the leader
// if a quorum trails. A follower that dropped the entries itself would be sent each several times.
const maxUnappliedEntries = 1024

func (r *replica) countUnappliedEntries() uint64 {
	return r.log.Commit - min(r.log.Commit, r.getApplied().Index())
}

// send queues message, unless it could not be of use.
func (r *replica) send(message *raft.Message) (isSent bool) {
	if len(message.Entries) > 0 && r.leader != nil && r.leader.applyBacklogs[message.To] >= maxUnappliedEntries {
		return false
	}
	isBulk := message.Type == raft.MsgAppend
	storeID := r.getStoreID(message.To)
	if !r.store.peers.CanSend(storeID, isBulk) {
		return false
	}
	encoded := r.store.peers.AddMessage(storeID, isBulk, message.Entries)
	encoded.RangeId, encoded.Type, encoded.From, encoded.To = r.getRangeID(), uint32(message.Type), message.From, message.To
	encoded.Term, encoded.Position, encoded.Index = message.Term, uint64(message.Position), message.Index
	encoded.Commit, encoded.ReadRound = message.Commit, message.ReadRound
	encoded.IsQuiescing, encoded.IsRejection, encoded.IsTransfer = message.IsQuiescing, message.IsRejection, message.IsTransfer
	if r.leader != nil {
		encoded.ReplicatedIndex = r.replicatedIndex
	} else {
		encoded.UnappliedCount = r.countUnappliedEntries()
	}
	if isBulk {
		r.wake() // until the follower has acknowledged the append
	}
	return true
}

// decodeRaftMessage appends the entries to buffer. It copies their data, so message can be recycled.
func decodeRaftMessage(message *wire.RaftMessage, buffer []raft.Entry) raft.Message {
	for _, entry := range message.Entries {
		buffer = append(buffer, raft.Entry{Position: routing.Position(entry.Position), Data: bytes.Clone(entry.Data)})
	}
	return raft.Message{
		Type: raft.MessageType(message.Type), From: message.From, To: message.To, Term: message.Term,
		Position: routing.Position(message.Position), Index: message.Index, Commit: message.Commit, ReadRound: message.ReadRound,
		IsQuiescing: message.IsQuiescing, IsRejection: message.IsRejection, IsTransfer: message.IsTransfer, Entries: buffer,
	}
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
			s.recovery.AddContact(message.RangeId, s.peers.GetMember(fromStoreID))
		}
		if r.isActive() || message.RemovedBy != nil {
			r.receive(fromStoreID, message)
		}
	}
}

// recordUnlistedSender notes the store of a sender that is newer than the applied descriptor.
func (r *replica) recordUnlistedSender(storeID, replicaID uint32) {
	if r.index.findStoreID(replicaID) != 0 || replicaID < r.descriptor().NextReplicaId {
		return
	}
	if r.unlistedSenders == nil {
		r.unlistedSenders = map[uint32]uint32{}
	}
	r.unlistedSenders[replicaID] = storeID
}

// answerForAbsentReplica sends a notice in place of the response to a request.
func (s *Store) answerForAbsentReplica(fromStoreID uint32, request *wire.RaftMessage, isDestroyed bool) {
	responseType := raft.MessageType(request.Type).GetResponseType()
	if responseType == 0 {
		return
	}
	if !isDestroyed {
		s.preVotes.add(fromStoreID, request)
	}
	s.peers.SendNotice(fromStoreID, &wire.RaftMessage{
		RangeId: request.RangeId, From: request.To, To: request.From, IsMissing: !isDestroyed, IsDestroyed: isDestroyed,
		Type: uint32(responseType), Term: request.Term, ReadRound: request.ReadRound,
		Index: routing.Position(request.Position).Index() + uint64(len(request.Entries)),
	})
}

func (r *replica) receive(fromStoreID uint32, message *wire.RaftMessage) {
	switch {
	case message.RemovedBy != nil:
		r.handleRemove(call{}, message.RemovedBy)
	case message.IsMissing:
		r.handleMissing(routing.FindReplica(r.descriptor(), message.From))
	case message.IsDestroyed:
		// An outgoing voter is destroyed only after the new configuration has committed, so its
		// half no longer decides anything. Without this, survivors that have not learned of the
		// commit could never elect a leader.
		if routing.FindReplica(r.descriptor(), message.From).GetRole() == roleOutgoing {
			r.receiveFromMember(message)
		}
	case r.index.findStoreID(message.From) == 0 && message.From < r.descriptor().NextReplicaId:
		r.store.sendRemovalNotice(fromStoreID, message.From, r.descriptor())
	case message.AwaitedIndex != 0:
		if r.leader != nil {
			r.leader.addCommitWaiter(commitWaiter{message.From, message.AwaitedIndex})
		}
	default:
		r.receiveFromMember(message)
	}
}

func (r *replica) receiveFromMember(encoded *wire.RaftMessage) {
	s := r.store
	message := decodeRaftMessage(encoded, s.entryBuffer[:0])
	switch message.Type {
	case raft.MsgAppend, raft.MsgHeartbeat:
		r.receiveFromLeader(&message, encoded.ReplicatedIndex)
	case raft.MsgPreVote, raft.MsgVote:
		r.receiveVoteRequest(&message)
	case raft.MsgTimeoutNow:
		r.election.transfer = &pendingTransfer{request: message, commitIndex: r.log.Commit, ticksLeft: transferWaitTicks}
		r.acceptTransfer()
	case raft.MsgAppendResponse, raft.MsgHeartbeatResponse, raft.MsgPreVoteResponse, raft.MsgVoteResponse:
		if r.leader != nil {
			r.leader.recordApplyBacklog(message.From, encoded.UnappliedCount)
		}
		r.step(&message)
	default:
	}
	clear(message.Entries)
	s.entryBuffer = message.Entries
}

func (r *replica) receiveVoteRequest(message *raft.Message) {
	if message.From == r.leaderID {
		r.forgetLeader()
	}
	if message.IsTransfer && message.Term > r.log.Term {
		r.election.isTransferVote = true
	}
	r.election.isLeaderQuiescent = false
	r.wake() // a leader answers with heartbeats, and a follower starts to expect them
	if r.isVoteFenced(message) {
		return
	}
	r.step(message)
	if r.leaderID == 0 && message.Type == raft.MsgVote {
		r.expectElection() // leave the candidate time to win
	}
}

func (r *replica) receiveFromLeader(message *raft.Message, replicatedIndex uint64) {
	if message.Term < r.log.Term {
		r.step(message) // the response deposes the sender
		return
	}
	if r.hasForgottenAcknowledgement(message) {
		r.store.retire(fmt.Sprintf("the disk is an old one: the leader of range %d has its acknowledgement of entry %d, and the log ends at %s",
			r.getRangeID(), message.Commit, r.log.GetLastPosition()))
		return
	}
	if r.log.isCommitContradicted(message) {
		r.isolateDivergedLog(message.Term)
		return
	}
	r.step(message)
	if replicatedIndex > r.replicatedIndex {
		r.replicatedIndex = replicatedIndex
		r.truncateLog()
	}
	r.resetLeaderTimeout()
	// An append without entries says nothing, because the last heartbeat may have overtaken it.
	if message.Type == raft.MsgHeartbeat || len(message.Entries) > 0 {
		r.election.isLeaderQuiescent = message.IsQuiescing && r.log.GetLastIndex() == message.Commit
	}
	if r.canSleep() {
		r.isAwake = false
	} else {
		r.wake()
	}
	r.acceptTransfer()
}

// hasForgottenAcknowledgement catches a rollback that no mark has revealed, at which Raft would
// panic. A heartbeat commits only entries that its receiver has acknowledged.
func (r *replica) hasForgottenAcknowledgement(message *raft.Message) bool {
	return message.Type == raft.MsgHeartbeat && message.Commit > r.log.GetLastIndex()
}
