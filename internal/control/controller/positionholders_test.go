package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

func TestChooseHolders(t *testing.T) {
	for _, test := range []struct {
		name string
		// stores has the zone and the machine of the stores with the IDs from 1, and a suffix for any other state than live.
		stores               string
		currentIDs, expected []uint32
	}{
		{"six machines", "a1 b2 c3 a4 b5 c6", nil, []uint32{2, 3, 4, 5, 6}},
		{"one zone", "a1 a2 a3 a4 a5 a6 a7", nil, []uint32{2, 3, 4, 5, 6}},
		{"five machines", "a1 b2 c3 a4 b5", nil, nil},
		{"a second store on the machine", "a1 b2 c3 a1 b5 c6", nil, nil},
		{"two holders on one machine", "a1 b2 c3 a4 b2 c6", nil, nil},
		{"three holders in another zone", "a1 b2 a3 b4 a5 b6", nil, nil},
		{"spread over zones", "a1 a2 a3 a4 b5 b6 c7 c8", nil, []uint32{2, 5, 6, 7, 8}},
		{"current holders stay", "a1 b2 c3 a4 b5 c6 a7", []uint32{2, 3, 5, 6, 7}, []uint32{2, 3, 5, 6, 7}},
		{"a dead store is not added", "a1 b2 c3-dead a4 b5 c6", nil, nil},
		{"a dead zone stays", "a1 b2 c3-dead a4 b5 c6-dead", []uint32{2, 3, 4, 5, 6}, []uint32{2, 3, 4, 5, 6}},
		{"a dead holder is replaced", "a1 b2 c3-dead a4 b5 c6 c7", []uint32{2, 3, 4, 5, 6}, []uint32{2, 4, 5, 6, 7}},
		{"an unreachable holder is replaced", "a1 b2 c3-unreachable a4 b5 c6 c7", []uint32{2, 3, 4, 5, 6}, []uint32{2, 4, 5, 6, 7}},
		{"an unreachable holder stays without a spare store", "a1 b2 c3-unreachable a4 b5 c6", []uint32{2, 3, 4, 5, 6}, []uint32{2, 3, 4, 5, 6}},
		{"an unreachable store is not added", "a1 b2 c3-dead a4 b5 c6 c7-unreachable", []uint32{2, 3, 4, 5, 6}, []uint32{2, 3, 4, 5, 6}},
		{"a store in maintenance is not added", "a1 b2 c3-dead a4 b5 c6 c7-maintenance", []uint32{2, 3, 4, 5, 6}, []uint32{2, 3, 4, 5, 6}},
		{"a draining holder is dropped", "a1 b2 c3-draining a4 b5 c6", []uint32{2, 3, 4, 5, 6}, nil},
	} {
		var nodes []*node
		for index, store := range strings.Fields(test.stores) {
			n := newNode(&wire.MemberRecord{
				Id: uint32(index + 1), IsDraining: strings.HasSuffix(store, "draining"),
				Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Zone: store[:1], Machine: store[1:2]},
			}, 0)
			if n.state = placement.Live; strings.HasSuffix(store, "dead") {
				n.state = placement.Dead
			}
			n.isInMaintenance = strings.HasSuffix(store, "maintenance")
			if nodes = append(nodes, n); strings.HasSuffix(store, "unreachable") {
				nodes[0].verdict.UnreachableStoreIDs = []uint32{n.Id}
			}
		}
		var ids []uint32
		for _, holder := range chooseHolders(nodes[0], nodes, test.currentIDs) {
			ids = append(ids, holder.Id)
		}
		assert.Equal(t, test.expected, ids, test.name)
	}
}
