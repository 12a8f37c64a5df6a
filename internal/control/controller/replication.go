package controller

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// isConfigurationPending reports whether d is a joint configuration, or one of its voters has not
// reported a descriptor with the same voters.
//
// A voter that has yet to apply the configuration counts votes by an earlier one, in which a
// replaced store may be needed for a majority. If the leader's disk were lost at that moment, the
// range would have no leader for good, although a majority of its new voters is intact.
func isConfigurationPending(d *wire.Descriptor, findNode func(id uint32) *node) bool {
	return slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			return false
		}
		store := findNode(replica.Store.GetId())
		return replica.Role != wire.ReplicaRole_REPLICA_ROLE_VOTER || store == nil || !haveSameVoters(store.replicas[d.RangeId], d)
	})
}

// haveSameVoters reports whether held, which may be nil, has the voters of d in the same roles.
func haveSameVoters(held, d *wire.Descriptor) bool {
	listVoters := func(d *wire.Descriptor) []*wire.Replica {
		return slices.DeleteFunc(slices.Clone(d.GetReplicas()), func(replica *wire.Replica) bool {
			return replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER
		})
	}
	return held == d || slices.EqualFunc(listVoters(held), listVoters(d), (*wire.Replica).EqualVT)
}

// reviewConfiguration updates the summary of a range after a store has reported its replica.
func (t *rangeTable) reviewConfiguration(rangeID uint64) {
	record := t.find(rangeID)
	if record != nil && t.getSummary(record).IsConfigurationPending != isConfigurationPending(record.route.Range, t.cell.members.find) {
		t.refresh(record)
	}
}
