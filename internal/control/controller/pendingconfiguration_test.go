package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

func TestConfigurationIsPendingUntilEveryVoterHasReportedIt(t *testing.T) {
	const rangeID = 7
	buildDescriptor := func(storeIDs ...uint32) *wire.Descriptor {
		d := &wire.Descriptor{RangeId: rangeID}
		for _, id := range storeIDs {
			d.Replicas = append(d.Replicas, &wire.Replica{Store: &wire.Member{Id: id}, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER})
		}
		return d
	}
	previous, final := buildDescriptor(1, 2, 3), buildDescriptor(1, 2, 4)
	reported := map[uint32]*wire.Descriptor{1: final, 2: previous, 4: final}
	findNode := func(id uint32) *node {
		return &node{replicas: map[uint64]reportedReplica{rangeID: {descriptor: reported[id]}}}
	}
	require.True(t, isConfigurationPending(final, findNode), "store 2 still counts the vote of store 3")

	reported[2] = buildDescriptor(1, 2, 4)
	require.False(t, isConfigurationPending(final, findNode))
}

// All stores work, so only the configuration can make the range under-replicated.
func TestRangeWithAPendingConfigurationIsUnderReplicated(t *testing.T) {
	const rangeID, leaderID, laggingID, replicationFactor = 7, 1, 2, 3
	const voter = wire.ReplicaRole_REPLICA_ROLE_VOTER
	buildReplica := func(storeID uint32, role wire.ReplicaRole) *wire.Replica {
		return &wire.Replica{Store: &wire.Member{Id: storeID}, Role: role}
	}
	buildDescriptor := func(others ...*wire.Replica) *wire.Descriptor {
		return &wire.Descriptor{RangeId: rangeID, Replicas: append(others, buildReplica(leaderID, voter), buildReplica(laggingID, voter))}
	}
	assessRange := func(current, lagging *wire.Descriptor) placement.Health {
		summary := &placement.Range{}
		summary.Stores, summary.Leader = []uint32{leaderID, laggingID, 4}, leaderID
		summarizeReports(summary, &wire.Route{Range: current, LeaderStoreId: leaderID}, func(id uint32) *node {
			reported := reportedReplica{descriptor: current, isLeader: id == leaderID}
			if id == laggingID {
				reported.descriptor = lagging
			}
			return &node{replicas: map[uint64]reportedReplica{rangeID: reported}}
		}, nil)
		return placement.NewTopology(nil, nil).AssessRange(summary, replicationFactor, func(uint32) bool { return true })
	}
	joint := buildDescriptor(buildReplica(3, wire.ReplicaRole_REPLICA_ROLE_OUTGOING), buildReplica(4, wire.ReplicaRole_REPLICA_ROLE_INCOMING))
	final := buildDescriptor(buildReplica(4, voter))
	require.True(t, assessRange(joint, joint).IsUnderReplicated, "the configuration is joint")
	require.True(t, assessRange(final, joint).IsUnderReplicated, "store 2 still counts the vote of store 3")
	require.False(t, assessRange(final, final).IsUnderReplicated)
}
