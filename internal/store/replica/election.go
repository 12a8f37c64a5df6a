package replica

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// ResetLeaderTimeout gives a leader the full timeout to contact the replica.
func (r *Replica) ResetLeaderTimeout() { r.election.setTimeout(leaderTimeoutTicks, r.env.Random) }

// expectElection makes the replica campaign soon unless a leader appears.
func (r *Replica) expectElection() {
	r.election.setTimeout(r.election.getRetryTicks()+r.getElectionSyncTicks(), r.env.Random)
	r.wake()
}

// getElectionSyncTicks returns how long an election may wait for the slowest disk of a live voter. A campaign
// within that time would start it over. The result is 0 for ordinary disks.
func (r *Replica) getElectionSyncTicks() int {
	var latency time.Duration
	for _, member := range r.GetDescriptor().Replicas {
		if member.Role != roleLearner && r.isLive(member) {
			latency = max(latency, r.env.Peers.GetSyncLatency(member.Store.Id))
		}
	}
	return syncsPerElection * int(latency/TickInterval)
}

// HandleEvidenceRequest takes a request for evidence from the store with storeID. Its replica may have just come from a split, so
// earlier campaigns say nothing about the next. Only the first request counts, because the store repeats it.
func (r *Replica) HandleEvidenceRequest(storeID uint32) Actions {
	index := slices.IndexFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool { return member.Store.Id == storeID })
	if index >= 0 && r.IsServing() && r.leaderID == 0 && r.election.failureCount > 0 && r.election.evidenceRequesters&(1<<index) == 0 {
		r.election.evidenceRequesters |= 1 << index
		r.handleMemberUp()
	}
	return r.getActions()
}

func (r *Replica) tickElection(hasWaitingRequests bool) {
	r.election.tickTransfer()
	if r.isLeaderQuiescent() && !hasWaitingRequests {
		r.lifecycle = Quiescent
		r.ResetLeaderTimeout()
	} else if r.election.tickTimeout(r.env.CanProtect) {
		r.campaign()
	}
}

func (r *Replica) isLeaderQuiescent() bool { return r.election.isLeaderQuiescent && r.leaderID != 0 }

// handleLeaderContact follows an append or a heartbeat of the current leader.
func (r *Replica) handleLeaderContact(message *raft.Message) {
	r.ResetLeaderTimeout()
	r.election.hasIgnoredCandidate = false
	// An append without entries says nothing, because the last heartbeat may have overtaken it.
	if message.Type == raft.MsgHeartbeat || len(message.Entries) > 0 {
		r.election.isLeaderQuiescent = message.IsQuiescing && r.log.GetLastIndex() == message.Commit
	}
	if !r.isLeaderQuiescent() {
		r.wake()
	}
	r.acceptTransfer()
}

// campaign starts a pre-vote. A learner only forgets its leader, and is reported as leaderless.
func (r *Replica) campaign() {
	r.forgetLeader()
	if r.isSkipPending() && r.HasLiveQuorum() {
		r.adoptConstraintTerm()
	}
	canStoreLead := r.env.Peers.CanLead(r.storeID) && r.env.Peers.IsLive(r.storeID) && r.canWinElection()
	if r.env.campaignCount >= maxCampaignsPerTick || !canStoreLead || !r.CanCampaign() || r.hasUnappliedConfiguration() || r.isSkipPending() {
		r.election.ticksLeft = 1
		return
	}
	r.env.campaignCount++
	r.raft.Campaign()
	r.election.failureCount++
	r.expectElection()
}

// CanCampaign reports whether the replica may vote for its own log.
func (r *Replica) CanCampaign() bool {
	return !r.IsStopped() && r.constraint.CanCampaign(r.log.GetLastPosition())
}

func (r *Replica) receiveVoteRequest(message *raft.Message) {
	if message.From == r.leaderID {
		r.forgetLeader()
	}
	if message.IsTransfer && message.Term > r.log.Term {
		r.election.cause = causeTransfer
	}
	r.election.isLeaderQuiescent = false
	r.wake() // a leader answers with heartbeats, and a follower starts to expect them
	if !r.constraint.CanVote(message) {
		return
	}
	r.step(message)
	// A candidate retries only after a timeout. So a replica that cannot grant its pre-vote campaigns instead.
	switch {
	case r.leaderID != 0:
		r.election.hasIgnoredCandidate = true
	case message.Type == raft.MsgVote:
		r.expectElection() // leave the candidate time to win
	case message.Term > r.log.Term && message.Position < r.log.GetLastPosition():
		r.campaign()
	case message.Term > r.log.Term: // The request for the vote follows only after the candidate's sync.
		r.election.ticksLeft = max(r.election.ticksLeft, r.getElectionSyncTicks())
	}
}

// forgetLeader lets the replica grant votes, which it refuses while it has a leader.
func (r *Replica) forgetLeader() {
	r.raft.ForgetLeader()
	r.handleRaftChanges()
}

// StartFirstElection follows Start for a range that has split off parent. The parent's leader campaigns
// at once, and the other stores give it time to win.
func (r *Replica) StartFirstElection(parent *Replica) Actions {
	if parent.leader != nil {
		r.election.cause = causeSplit
		r.campaign()
	} else if parent.leaderID != 0 {
		r.election.setTimeout(4*retryTicks, r.env.Random)
	}
	return r.getActions()
}

// isFirstCandidate picks one live voter to campaign without delay, so that votes do not split.
// The choice depends on the range, which spreads a failed store's leaders over the survivors.
func (r *Replica) isFirstCandidate() bool {
	var candidates []uint32
	for _, member := range r.GetDescriptor().Replicas {
		if member.Role != roleLearner && r.env.Peers.CanLead(member.Store.Id) {
			candidates = append(candidates, member.Id)
		}
	}
	return len(candidates) > 0 && candidates[r.GetRangeID()%uint64(len(candidates))] == r.id
}

// acceptTransfer steps a waiting MsgTimeoutNow once the replica can campaign.
func (r *Replica) acceptTransfer() {
	if transfer := r.election.transfer; transfer != nil && r.log.GetLastPosition() >= transfer.request.Position &&
		r.applied.Index() >= transfer.commitIndex && r.CanCampaign() && r.canWinElection() && !r.hasUnappliedConfiguration() {
		r.election.transfer, r.election.cause = nil, causeTransfer
		r.step(&transfer.request)
	}
}
