package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// newPlacedRange returns a range whose voters have the IDs of their stores.
func newPlacedRange(rangeID, generation uint64, start, end string, storeIDs ...uint32) *wire.Descriptor {
	d := &wire.Descriptor{RangeId: rangeID, Generation: generation, StartKey: []byte(start), EndKey: []byte(end), NextRangeId: rangeID + 1}
	for _, id := range storeIDs {
		d.Replicas = append(d.Replicas, &wire.Replica{Id: id, Store: &wire.Member{Id: id}, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER})
	}
	return d
}

func TestOnlyIssuingCellRevokes(t *testing.T) {
	roster := &wire.Roster{Cell: 1, LastIssuedId: routing.NewNodeID(1, 5), WitnessIds: []uint32{routing.NewNodeID(1, 4)}}
	require.True(t, routing.IsRevoked(roster, routing.NewNodeID(1, 5)))
	require.False(t, routing.IsRevoked(roster, routing.NewNodeID(1, 4)), "listed")
	require.False(t, routing.IsRevoked(roster, routing.NewNodeID(1, 6)), "issued after the roster")
	require.False(t, routing.IsRevoked(nil, routing.NewNodeID(1, 5)), "no roster")
	roster = &wire.Roster{Cell: 2, LastIssuedId: routing.NewNodeID(2, 9)}
	require.False(t, routing.IsRevoked(roster, routing.NewNodeID(1, 5)), "another cell")
}

func TestRangeEndIsExclusive(t *testing.T) {
	d := newPlacedRange(1, 1, "b", "d")
	require.True(t, routing.ContainsKey(d, []byte("b")))
	require.False(t, routing.ContainsKey(d, []byte("d")))
	require.True(t, routing.IsOverlapping(d, newPlacedRange(2, 1, "c", "e")))
	require.False(t, routing.IsOverlapping(d, newPlacedRange(2, 1, "d", "e")))
}

func TestCanMergeNeedsSettledNeighboursOnSameStores(t *testing.T) {
	left := newPlacedRange(1, 1, "a", "b", 1, 2, 3)
	require.True(t, routing.CanMerge(left, newPlacedRange(2, 1, "b", "c", 3, 2, 1)))
	for name, modify := range map[string]func(right *wire.Descriptor){
		"other boundary": func(right *wire.Descriptor) { right.RangeId = 9 },
		"other cell":     func(right *wire.Descriptor) { right.Cell = 2 },
		"other version":  func(right *wire.Descriptor) { right.StateMachineVersion = 5 },
		"other store":    func(right *wire.Descriptor) { right.Replicas[0].Store.Id = 4 },
		"learner":        func(right *wire.Descriptor) { right.Replicas[0].Role = wire.ReplicaRole_REPLICA_ROLE_LEARNER },
		"frozen":         func(right *wire.Descriptor) { right.FrozenFor = &wire.MergeIntent{} },
	} {
		right := newPlacedRange(2, 1, "b", "c", 1, 2, 3)
		modify(right)
		require.False(t, routing.CanMerge(left, right), name)
	}
}

func TestMergeIsAbortedOnlyIfBoundarySurvives(t *testing.T) {
	frozen := newPlacedRange(2, 1, "b", "c")
	frozen.FrozenFor = &wire.MergeIntent{LeftRangeId: 1, LeftGeneration: 5}
	require.False(t, routing.IsMergeAborted(frozen, newPlacedRange(1, 5, "a", "b")))
	require.True(t, routing.IsMergeAborted(frozen, newPlacedRange(1, 6, "a", "b")))
	mergedAndSplitAgain := newPlacedRange(1, 7, "a", "b")
	mergedAndSplitAgain.NextRangeId = 9
	require.False(t, routing.IsMergeAborted(frozen, mergedAndSplitAgain))
}

func TestIsReplicaObsolete(t *testing.T) {
	d := newPlacedRange(2, 5, "b", "d", 1, 2, 3)
	readded := newPlacedRange(2, 8, "b", "d", 1, 2, 3)
	readded.Replicas[0].Id = 5
	require.True(t, routing.IsReplicaObsolete(d, 1, newPlacedRange(2, 6, "b", "d", 2, 3, 4)), "moved away")
	require.True(t, routing.IsReplicaObsolete(d, 1, readded), "moved away and back")
	require.True(t, routing.IsReplicaObsolete(d, 1, newPlacedRange(1, 6, "a", "d", 1, 2, 3)), "merged")
	require.False(t, routing.IsReplicaObsolete(d, 1, newPlacedRange(2, 4, "b", "d", 2, 3, 4)), "older evidence")
	require.False(t, routing.IsReplicaObsolete(d, 1, newPlacedRange(2, 6, "b", "c", 1, 2, 3)), "still a member")
	require.False(t, routing.IsReplicaObsolete(d, 1, newPlacedRange(3, 6, "c", "d", 2, 3, 4)), "a child of a split")
}
