package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// HandleLivenessChange reacts to the failure or the return of the store with storeID. A range stays
// quiescent only for as long as no message between its stores can have been lost.
func (r *Replica) HandleLivenessChange(storeID uint32, isLive bool) Actions {
	switch member := routing.FindReplicaOnStore(r.GetDescriptor(), storeID); {
	case member == nil || r.IsStopped():
	case isLive:
		r.handleMemberUp()
	default:
		r.handleMemberDown(member)
	}
	return r.getActions()
}

// handleMemberUp serves a member that may have missed entries, or the leader's quiescence.
func (r *Replica) handleMemberUp() {
	if r.leader != nil {
		r.wake()
	} else if r.leaderID == 0 {
		r.election.failureCount = 0
		r.expectElection()
	}
}

func (r *Replica) handleMemberDown(member *wire.Replica) {
	r.election.cause = causeFailover
	switch {
	case r.leader != nil:
		r.raft.ReportUnreachable(member.Id)
		if routing.IsVoter(member) {
			r.raft.RequestProtection()
		}
		if !r.HasLiveQuorum() {
			r.wake() // to step down
		}
	case r.leaderID == member.Id:
		r.forgetLeader()
		if r.isFirstCandidate() || r.election.hasIgnoredCandidate {
			r.campaign()
		}
	}
}

// HasLiveQuorum reports whether the voters on live stores are a quorum.
func (r *Replica) HasLiveQuorum() bool {
	return r.areAllMembersLive() || routing.HasQuorum(r.GetDescriptor(), r.isLive)
}

func (r *Replica) areAllMembersLive() bool {
	return !slices.ContainsFunc(r.index.addresses, func(member memberAddress) bool { return !r.env.Peers.IsLive(member.storeID) })
}

func (r *Replica) areAllVotersLive() bool {
	return !slices.ContainsFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool { return routing.IsVoter(member) && !r.isLive(member) })
}

func (r *Replica) isLive(member *wire.Replica) bool { return r.env.Peers.IsLive(member.Store.Id) }
