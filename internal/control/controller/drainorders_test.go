package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestDrainMarkOfDiskFormat1BecomesAnOrder(t *testing.T) {
	record := &wire.MembershipRecord{Members: []*wire.MemberRecord{
		{Id: 1, Node: &wire.Node{Address: "drained"}, IsDraining: true}, {Id: 2, Node: &wire.Node{Address: "live"}},
	}}
	m := newDrainOrders(newMembership(&cellController{environment: &environment{}}, record))
	require.True(t, m.findDrainOrder("drained").GetIsDraining())
	require.Nil(t, m.findDrainOrder("live"))
}
