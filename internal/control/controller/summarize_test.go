package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// A StatusCollector summarizes such members inside a cache.
func TestMembersWithoutAControllerCanBeSummarized(t *testing.T) {
	members := &membership{}
	for index, role := range []wire.NodeRole{wire.NodeRole_NODE_ROLE_STORE, wire.NodeRole_NODE_ROLE_WITNESS} {
		members.nodes = append(members.nodes, newNode(&wire.MemberRecord{Id: uint32(index + 1), Node: &wire.Node{Role: role}}, 0))
	}
	stores, witnesses := members.summarize()
	require.Len(t, stores, 1)
	require.Len(t, witnesses, 1)
}
