package replica

import (
	"bytes"
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	// maxUnappliedEntries is how far a follower's state may trail its commit index before its leader stops
	// sending it entries. With Raft's window that bounds the follower's memory, and it slows the leader
	// if a quorum trails. A follower that dropped the entries itself would be sent each several times.
	maxUnappliedEntries = 1024
	// splitGracePeriod is how long a voter of a new range is left to apply the split itself.
	splitGracePeriod = 500 * time.Millisecond
)

// IsBulk reports whether the message belongs on the connection for appends.
func (s *Send) IsBulk() bool { return s.Message.Type == raft.MsgAppend }

// EncodeHeader sets all fields of encoded but its entries.
func (s *Send) EncodeHeader(encoded *wire.RaftMessage, rangeID uint64) {
	message := &s.Message
	encoded.RangeId, encoded.Type, encoded.From, encoded.To = rangeID, uint32(message.Type), message.From, message.To
	encoded.Term, encoded.Position, encoded.Index = message.Term, uint64(message.Position), message.Index
	encoded.Commit, encoded.ReadRound = message.Commit, message.ReadRound
	encoded.IsQuiescing, encoded.IsRejection, encoded.IsTransfer = message.IsQuiescing, message.IsRejection, message.IsTransfer
	encoded.ReplicatedIndex, encoded.UnappliedCount = s.ReplicatedIndex, s.UnappliedCount
}

// decodeMessage appends the entries to buffer. It copies their data, so message can be recycled.
func decodeMessage(message *wire.RaftMessage, buffer []raft.Entry) raft.Message {
	for _, entry := range message.Entries {
		buffer = append(buffer, raft.Entry{Position: routing.Position(entry.Position), Data: bytes.Clone(entry.Data)})
	}
	return raft.Message{
		Type: raft.MessageType(message.Type), From: message.From, To: message.To, Term: message.Term,
		Position: routing.Position(message.Position), Index: message.Index, Commit: message.Commit, ReadRound: message.ReadRound,
		IsQuiescing: message.IsQuiescing, IsRejection: message.IsRejection, IsTransfer: message.IsTransfer, Entries: buffer,
	}
}

// send emits message, unless it could not be of use.
func (r *Replica) send(message *raft.Message) (isSent bool) {
	if len(message.Entries) > 0 && r.leader != nil && r.leader.applyBacklogs[message.To] >= maxUnappliedEntries {
		return false
	}
	storeID, isAppend := r.getStoreID(message.To), message.Type == raft.MsgAppend
	if !r.env.Peers.CanSend(storeID, isAppend) {
		return false
	}
	q := r.acquireQueue()
	action := extend(&q.sends)
	action.StoreID, action.Message = storeID, *message
	if r.leader != nil {
		action.ReplicatedIndex = r.replicatedIndex
	} else {
		action.UnappliedCount = r.countUnappliedEntries()
	}
	r.emit(action)
	if isAppend {
		action.Message.Entries = q.copyEntries(message.Entries)
		r.wake() // until the follower has acknowledged the append
	}
	return true
}

// Receive takes a message that the store with fromStoreID has addressed to this replica. It retains
// no part of message.
func (r *Replica) Receive(fromStoreID uint32, message *wire.RaftMessage) Actions {
	r.recordUnlistedSender(fromStoreID, message.From)
	switch {
	case message.RemovedBy != nil:
		r.Remove(rpc.IncomingCall{}, message.RemovedBy)
	case !r.IsServing():
	case message.IsMissing:
		r.handleMissing(routing.FindReplica(r.GetDescriptor(), message.From))
	case message.IsDestroyed:
		// An outgoing voter is destroyed only after the new configuration has committed, so its
		// half no longer decides anything. Without this, survivors that have not learned of the
		// commit could never elect a leader.
		if routing.FindReplica(r.GetDescriptor(), message.From).GetRole() == roleOutgoing {
			r.receiveFromMember(message)
		}
	case r.index.findStoreID(message.From) == 0 && message.From < r.GetDescriptor().NextReplicaId:
		r.sendRemovalNotice(fromStoreID, message.From)
	case message.AwaitedIndex != 0:
		if r.leader != nil {
			r.leader.addCommitWaiter(commitWaiter{message.From, message.AwaitedIndex})
		}
	default:
		r.receiveFromMember(message)
	}
	return r.getActions()
}

// recordUnlistedSender notes the store of a sender that is newer than the applied descriptor.
func (r *Replica) recordUnlistedSender(storeID, replicaID uint32) {
	if r.index.findStoreID(replicaID) != 0 || replicaID < r.GetDescriptor().NextReplicaId {
		return
	}
	if r.unlistedSenders == nil {
		r.unlistedSenders = map[uint32]uint32{}
	}
	r.unlistedSenders[replicaID] = storeID
}

// NewNoReplicaNotice returns what a store sends in place of the response to request, if its addressee
// is destroyed or else does not exist yet. It returns nil if request expects no response.
func NewNoReplicaNotice(request *wire.RaftMessage, isDestroyed bool) *wire.RaftMessage {
	responseType := raft.MessageType(request.Type).GetResponseType()
	if responseType == 0 {
		return nil
	}
	return &wire.RaftMessage{
		RangeId: request.RangeId, From: request.To, To: request.From, IsMissing: !isDestroyed, IsDestroyed: isDestroyed,
		Type: uint32(responseType), Term: request.Term, ReadRound: request.ReadRound,
		Index: routing.Position(request.Position).Index() + uint64(len(request.Entries)),
	}
}

// handleMissing reacts to a notice that the store of member has no replica of the range.
func (r *Replica) handleMissing(member *wire.Replica) {
	if member == nil {
		return
	}
	r.wake()
	if member.Role == roleLearner || r.env.Clock.Now()-r.createdAt >= splitGracePeriod {
		r.emit(SendSnapshot{member.Id})
	}
}

func (r *Replica) receiveFromMember(encoded *wire.RaftMessage) {
	message := decodeMessage(encoded, r.env.entryBuffer[:0])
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
	r.env.entryBuffer = message.Entries
}

func (r *Replica) receiveFromLeader(message *raft.Message, replicatedIndex uint64) {
	switch {
	case message.Term < r.log.Term:
		r.step(message) // the response deposes the sender
	case r.hasForgottenAcknowledgement(message):
		r.emit(RetireStore{fmt.Sprintf("the disk is an old one: the leader of range %d has its acknowledgement of entry %d, and the log ends at %s",
			r.GetRangeID(), message.Commit, r.log.GetLastPosition())})
	case r.log.isCommitContradicted(message):
		// Nothing replaces or removes a stopped replica, so its data stays for the operator.
		r.emit(ReportDivergence{message.Term})
		r.Stop()
	default:
		r.step(message)
		if replicatedIndex > r.replicatedIndex {
			r.replicatedIndex = replicatedIndex
			r.TruncateLog(replicatedIndex)
		}
		r.handleLeaderContact(message)
	}
}

// hasForgottenAcknowledgement catches a rollback that no durable position has revealed, at which Raft would
// panic. A heartbeat commits only entries that its receiver has acknowledged.
func (r *Replica) hasForgottenAcknowledgement(message *raft.Message) bool {
	return message.Type == raft.MsgHeartbeat && message.Commit > r.log.GetLastIndex()
}
