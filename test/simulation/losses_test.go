package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestLossOfUnreportedVoterCountsUntilItIsReplaced(t *testing.T) {
	s := newScript(t, Options{StoreCount: 4})
	route, stores := s.getRoute(), s.GetNodes(1, RoleStore)
	spare := stores[slices.IndexFunc(stores, func(n *Node) bool { return routing.FindReplicaOnStore(route.Range, n.GetID()) == nil })]
	s.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetHeartbeat().GetStore() == nil })
	placement := &wire.Reconfigure{Stores: []*wire.Member{s.getLeader().GetMember(), s.getFollowers()[0].GetMember(), spare.GetMember()}}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(route, placement, done) }).GetError())
	s.RunFor(100 * time.Millisecond)
	require.Nil(t, routing.FindReplicaOnStore(s.getRoute().Range, spare.GetID()), "the move was reported")

	require.True(t, s.losses.checkLossBudget())
	s.losses.recordLoss(spare.GetID())
	spare.Wipe()
	require.False(t, s.losses.checkLossBudget())

	s.SetFilter(s.inspectPacket)
	spare.Start()
	require.True(t, s.RunUntil(s.losses.checkLossBudget, time.Minute))
}
