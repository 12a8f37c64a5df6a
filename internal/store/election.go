package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// The store starts every election: at once when the leader's store fails, and after a timeout when
// a leader whose store is alive goes silent.
const (
	leaderTimeoutTicks = 30
	// retryTicks doubles with each failed campaign, up to maxRetryDoublings times.
	retryTicks        = 3
	maxRetryDoublings = 4
	// transferVoteTicks replaces retryTicks during a transfer. Its one candidate cannot split the
	// vote, so on a busy store an early retry would only start the election over.
	transferVoteTicks = 10
	// transferWaitTicks ends before the leader proposes again. A later campaign would depose it, and
	// then lose for lack of its entries.
	transferWaitTicks = raft.QuorumTicks / 2
)

type electionTimer struct {
	ticksLeft    int
	failureCount int
	// isPlanned marks a campaign after a split or a transfer, which is no failover.
	isPlanned bool
	// isTransferVote means that the replica is the candidate of a transfer, or was asked to vote for it.
	isTransferVote bool
	// isLeaderQuiescent means that the leader has announced the end of its heartbeats.
	isLeaderQuiescent bool
	transfer          *pendingTransfer
}

// pendingTransfer is a MsgTimeoutNow that waits until the replica has the leader's log and has applied
// commitIndex, so that it wins and can take writes at once.
type pendingTransfer struct {
	request     raft.Message
	commitIndex uint64
	ticksLeft   int
}

func (r *replica) setElectionTimeout(ticks int) {
	r.election.ticksLeft = ticks + r.store.loop.Rand().IntN(ticks)
}

func (r *replica) resetLeaderTimeout() { r.setElectionTimeout(leaderTimeoutTicks) }

// expectElection makes the replica campaign soon unless a leader appears.
func (r *replica) expectElection() {
	if r.election.isTransferVote {
		r.setElectionTimeout(transferVoteTicks)
	} else {
		r.setElectionTimeout(retryTicks << min(r.election.failureCount, maxRetryDoublings))
	}
	r.wake()
}

// canSleep reports whether a follower needs no ticks. It may have woken for reads that have ended since.
func (r *replica) canSleep() bool {
	return r.election.isLeaderQuiescent && r.leaderID != 0 && len(r.waitingReads) == 0
}

func (r *replica) tickElection() {
	if transfer := r.election.transfer; transfer != nil {
		if transfer.ticksLeft--; transfer.ticksLeft == 0 {
			r.election.transfer = nil
		}
	}
	if r.canSleep() {
		r.isAwake = false
		r.resetLeaderTimeout()
		return
	}
	if r.election.ticksLeft--; r.election.ticksLeft <= 0 {
		r.election.isPlanned, r.election.isTransferVote = false, false
		r.campaign()
	}
}

// campaign starts a pre-vote. A learner only forgets its leader, and is reported as leaderless.
func (r *replica) campaign() {
	s := r.store
	r.forgetLeader()
	if s.scheduler.campaignBudget == 0 || s.isStopping || !s.isHealthy() || !r.canCampaign() || r.hasUnappliedConfiguration() {
		r.election.ticksLeft = 1
		return
	}
	s.scheduler.campaignBudget--
	r.raft.Campaign()
	r.election.failureCount++
	r.expectElection()
}

// canCampaign reports whether the replica may vote for its own log.
func (r *replica) canCampaign() bool { return r.isActive() && r.log.GetLastPosition() >= r.fence.Floor }

// isVoteFenced reports whether granting a request could contradict what the replica has forgotten.
func (r *replica) isVoteFenced(request *raft.Message) bool {
	return request.Position < r.fence.Floor || request.Type == raft.MsgVote && request.Term <= r.fence.Term
}

// forgetLeader lets the replica grant votes, which it refuses while it has a leader.
func (r *replica) forgetLeader() {
	r.raft.ForgetLeader()
	r.handleRaftChanges()
}

// handlePeerDown reacts to the failure of a store that holds a replica of the range.
func (r *replica) handlePeerDown(member *wire.Replica) {
	r.election.isTransferVote = false
	switch {
	case r.leader != nil:
		r.raft.ReportUnreachable(member.Id)
		if !r.hasLiveQuorum() {
			r.wake() // to step down
		}
	case r.leaderID == member.Id:
		r.forgetLeader()
		if r.isFirstCandidate() {
			r.campaign()
		}
	}
}

// handlePeerUp reacts to the return of a store that holds a replica of the range. That replica
// may have missed entries, or the leader's quiescence.
func (r *replica) handlePeerUp() {
	if r.leader != nil {
		r.wake()
	} else if r.leaderID == 0 {
		r.election.failureCount = 0
		r.expectElection()
	}
}

// isFirstCandidate picks one live voter to campaign without delay, so that votes do not split.
// The choice depends on the range, which spreads a failed store's leaders over the survivors.
func (r *replica) isFirstCandidate() bool {
	var candidates []uint32
	for _, member := range r.descriptor().Replicas {
		if member.Role != roleLearner && r.store.peers.CanLead(member.Store.Id) {
			candidates = append(candidates, member.Id)
		}
	}
	return len(candidates) > 0 && candidates[r.getRangeID()%uint64(len(candidates))] == r.id
}

func (r *replica) areAllMembersLive() bool {
	return !slices.ContainsFunc(r.index.addresses, func(member memberAddress) bool { return !r.store.peers.IsLive(member.storeID) })
}

func (r *replica) hasLiveQuorum() bool {
	return r.areAllMembersLive() ||
		routing.HasQuorum(r.descriptor(), func(member *wire.Replica) bool { return r.store.peers.IsLive(member.Store.Id) })
}

// acceptTransfer steps a waiting MsgTimeoutNow once the replica can campaign.
func (r *replica) acceptTransfer() {
	if transfer := r.election.transfer; transfer != nil && r.log.GetLastPosition() >= transfer.request.Position &&
		r.getApplied().Index() >= transfer.commitIndex && r.canCampaign() && !r.hasUnappliedConfiguration() {
		r.election.transfer, r.election.isPlanned, r.election.isTransferVote = nil, true, true
		r.step(&transfer.request)
	}
}
