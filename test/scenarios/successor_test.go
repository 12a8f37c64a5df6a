package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The move asks for a leader that could commit nothing, and would hand the range back after a second.
func TestOutgoingLeaderChoosesASuccessorThatReachesTheWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	_, cutOff, healthy := s.getReplicas(leftKey)
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		s.SetPartition(cutOff.Address, witness.Address, true)
	}
	s.RunFor(settleDelay)
	route := s.getRoute(leftKey)
	transfers := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == route.Range.RangeId && m.hasType(raft.MsgTimeoutNow) })
	move := &wire.Reconfigure{Stores: getMembers([]*node{cutOff, healthy, s.getSpareStores(leftKey)[0]}), LeaderStoreId: cutOff.GetID()}
	s.requireSuccess(s.startReconfiguration(route, move, callTimeout))
	s.RunFor(settleDelay)
	require.True(t, transfers.hasMatched())
	for _, transfer := range transfers.raftMessages {
		require.False(t, transfer.isTo(cutOff))
	}
	s.putValue(leftKey)
}
