package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

// hasUnappliedConfiguration reports whether the replica knows that Raft's members are outdated.
func (r *Replica) hasUnappliedConfiguration() bool {
	for d, isCommitted := range r.log.listDescriptors(r.GetDescriptor()) {
		if isCommitted && !hasSameRaftMembers(d, r.GetDescriptor()) {
			return true
		}
	}
	return false
}
