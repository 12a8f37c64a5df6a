package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// This file derives Raft configurations from descriptors.

// MinVoterCount is the smallest number of voters that tolerates a failure.
const MinVoterCount = 3

const (
	roleVoter    = wire.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = wire.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = wire.ReplicaRole_REPLICA_ROLE_INCOMING
	roleOutgoing = wire.ReplicaRole_REPLICA_ROLE_OUTGOING
)

func isJoint(d *wire.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(member *wire.Replica) bool {
		return member.Role == roleIncoming || member.Role == roleOutgoing
	})
}

func getRaftMembers(d *wire.Descriptor) []raft.Member {
	members := make([]raft.Member, len(d.Replicas))
	for index, member := range d.Replicas {
		members[index] = raft.Member{
			ID:         member.Id,
			IsOldVoter: member.Role == roleVoter || member.Role == roleOutgoing,
			IsNewVoter: member.Role == roleVoter || member.Role == roleIncoming,
		}
	}
	return members
}

func hasSameRaftMembers(a, b *wire.Descriptor) bool {
	return slices.EqualFunc(a.Replicas, b.Replicas, func(a, b *wire.Replica) bool { return a.Id == b.Id && a.Role == b.Role })
}

func hasSameVoters(a, b *wire.Descriptor) bool {
	listVoters := func(d *wire.Descriptor) []raft.Member {
		return slices.DeleteFunc(getRaftMembers(d), func(member raft.Member) bool { return !member.IsOldVoter && !member.IsNewVoter })
	}
	return slices.Equal(listVoters(a), listVoters(b))
}

// onlyRemovesVoters reports whether next has other quorums than d, and no voter that d lacks.
func onlyRemovesVoters(d, next *wire.Descriptor) bool {
	return !hasSameVoters(d, next) && !slices.ContainsFunc(next.Replicas, func(member *wire.Replica) bool {
		return routing.IsVoter(member) && !routing.IsVoter(routing.FindReplica(d, member.Id))
	})
}

// hasUnappliedConfiguration reports whether the replica knows that Raft's members are outdated. One that
// cannot apply its log disregards learners, which change no quorum.
func (r *Replica) hasUnappliedConfiguration() bool {
	isSame := hasSameRaftMembers
	if r.needsSnapshot {
		isSame = hasSameVoters
	}
	for d, isCommitted := range r.log.listDescriptors(r.GetDescriptor()) {
		if isCommitted && !isSame(d, r.GetDescriptor()) {
			return true
		}
	}
	return false
}
