package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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
