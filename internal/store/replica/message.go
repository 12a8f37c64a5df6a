package replica

import (
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

const (
	// maxUnappliedEntries is how far a follower's state may trail its commit index before its leader stops
	// sending it entries. With Raft's window that bounds the follower's memory, and it slows the leader
	// if a quorum trails. A follower that dropped the entries itself would be sent each several times.
	maxUnappliedEntries = 1024
	// minUnappliedBytes is the least that a follower may hold unapplied, however many others share its store.
	minUnappliedBytes = 64 << 10
	// splitGracePeriod is how long a voter of a new range is left to apply the split itself.
	splitGracePeriod = 500 * time.Millisecond
)

// send emits message, unless it could not be of use.
func (r *Replica) send(message *raft.Message) (isSent bool) {
	if len(message.Entries) > 0 && r.leader != nil && r.leader.applyBacklogs[message.To] >= maxUnappliedEntries {
		return false
	}
	storeID, isAppend := r.getStoreID(message.To), message.Type == raft.MsgAppend
	isCatchUp := len(message.Entries) > 0 && message.Position.Index() < message.Commit
	if !r.env.Peers.CanSend(storeID, isAppend) || isCatchUp && !r.env.Peers.CanSendCatchUp(storeID) {
		return false
	}
	if isCatchUp && slices.ContainsFunc(message.Entries, raft.Entry.IsUnloaded) {
		return false
	}
	if message.Type == raft.MsgHeartbeat && r.leader != nil && slices.Contains(r.leader.destroyedIDs, message.To) {
		message.Commit = 0
	}
	action := r.outbox.addSend(storeID, message)
	if r.leader != nil {
		action.ReplicatedIndex = r.replicatedIndex
		r.leader.markCommitNotices(action)
	} else {
		action.UnappliedCount = r.getReportedBacklog()
	}
	if isAppend {
		r.wake() // until the follower has acknowledged the append
	}
	return true
}

// getReportedBacklog returns the number of unapplied entries, raised to the one that stops the leader if
// they fill the replica's share of memory. An entry can have anything from 100 bytes to 300 KB.
func (r *Replica) getReportedBacklog() uint64 {
	entryCount := r.countUnappliedEntries()
	if byteCount := r.log.CountCommittedBytes(r.applied.Index()); byteCount > minUnappliedBytes && byteCount > r.env.GetMaxUnappliedBytes() {
		return max(entryCount, maxUnappliedEntries)
	}
	return entryCount
}

// Receive takes a message that the store with fromStoreID has addressed to this replica. It retains
// no part of message.
func (r *Replica) Receive(fromStoreID uint32, message *wire.RaftMessage) Actions {
	r.recordUnlistedSender(fromStoreID, message.From)
	switch {
	case message.RemovedBy != nil:
		r.Remove(rpc.IncomingCall{}, message.RemovedBy)
	case !r.IsServing():
		if raft.MessageType(message.Type) == raft.MsgPreVote {
			r.deferredPreVote = message.CloneVT()
		}
	case message.IsMissing:
		r.handleMissing(routing.FindReplica(r.GetDescriptor(), message.From))
	case message.IsDestroyed:
		// An outgoing voter is destroyed only after the new configuration has committed, so its
		// half no longer decides anything. Without this, survivors that have not learned of the
		// commit could never elect a leader.
		if routing.FindReplica(r.GetDescriptor(), message.From).GetRole() == roleOutgoing {
			if r.leader != nil && !slices.Contains(r.leader.destroyedIDs, message.From) {
				r.leader.destroyedIDs = append(r.leader.destroyedIDs, message.From)
			}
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

// HandleReplicaMissing takes the news that the store with storeID needs a snapshot before it gives evidence.
// Applied state is committed, so a replica that is still recovering may send it.
func (r *Replica) HandleReplicaMissing(storeID uint32) Actions {
	r.handleMissing(routing.FindReplicaOnStore(r.GetDescriptor(), storeID))
	return r.getActions()
}

// handleMissing reacts to a notice that the store of member has no replica of the range.
func (r *Replica) handleMissing(member *wire.Replica) {
	if member == nil {
		return
	}
	r.wake()
	if member.Role == roleLearner || r.env.Clock.Now()-r.createdAt >= splitGracePeriod {
		r.outbox.add(SendSnapshot{member.Id})
	}
}

func (r *Replica) receiveFromMember(encoded *wire.RaftMessage) {
	message := decodeMessage(encoded, r.env.entryBuffer[:0], &r.env.EntryPool)
	if r.isSkipPending() && (message.Type != raft.MsgPreVote || r.HasLiveQuorum()) {
		r.adoptConstraintTerm()
	}
	switch message.Type {
	case raft.MsgAppend, raft.MsgHeartbeat:
		if encoded.PromisesCommitNotice {
			r.awaitedIndex = max(r.awaitedIndex, message.Position.Index()+uint64(len(message.Entries)))
		}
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
		followsSkip := message.IsRejection && recovery.IsSkip(r.log.Term, message.Term)
		r.step(&message)
		if followsSkip { // The sender has only now begun to vote, so the backoff starts again.
			r.handleMemberUp()
		}
	default:
	}
	clear(message.Entries)
	r.env.entryBuffer = message.Entries
}

func (r *Replica) receiveFromLeader(message *raft.Message, replicatedIndex uint64) {
	switch {
	case message.Term < r.log.Term:
		r.step(message) // the response deposes the sender
	case r.log.hasForgottenAcknowledgement(message):
		r.outbox.add(RetireStore{fmt.Sprintf("the disk is an old one: the leader of range %d has its acknowledgement of entry %d, and the log ends at %s",
			r.GetRangeID(), message.Commit, r.log.GetLastPosition())})
	case r.log.isCommitContradicted(message):
		r.stopAsDiverged(message.Term)
	case r.lacksKeys && len(message.Entries) > 0 && r.log.Contains(message.Position) && message.Commit > r.applied.Index():
		// An acknowledgement would count as a copy of the range. Only a leader that has no later state to send needs it.
	default:
		r.omitInapplicableChange(message)
		r.step(message)
		if replicatedIndex > r.replicatedIndex {
			r.replicatedIndex = replicatedIndex
			r.TruncateLog(replicatedIndex)
		}
		r.handleLeaderContact(message)
	}
}
