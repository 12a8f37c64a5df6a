package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// This file derives Raft configurations from descriptors.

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
func (r *replica) hasUnappliedConfiguration() bool {
	for d, isCommitted := range r.log.listDescriptors(r.descriptor()) {
		if isCommitted && !hasSameRaftMembers(d, r.descriptor()) {
			return true
		}
	}
	return false
}

// memberIndex holds what each Raft message needs from the applied descriptor. Following the
// descriptor's pointers would cost several CPU cache misses.
type memberIndex struct {
	addresses      []memberAddress
	hasAbsentVoter bool
	storage        [minReplicaCount]memberAddress
}

type memberAddress struct{ replicaID, storeID uint32 }

func (m *memberIndex) update(d *wire.Descriptor) {
	m.addresses, m.hasAbsentVoter = m.storage[:0], slices.ContainsFunc(d.Replicas, (*wire.Replica).GetIsAbsent)
	for _, member := range d.Replicas {
		m.addresses = append(m.addresses, memberAddress{member.Id, member.Store.Id})
	}
}

// findStoreID returns 0 if the descriptor has no replica with replicaID.
func (m *memberIndex) findStoreID(replicaID uint32) uint32 {
	for _, address := range m.addresses {
		if address.replicaID == replicaID {
			return address.storeID
		}
	}
	return 0
}
