package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFindLostToleranceOfFiveReplicas(t *testing.T) {
	// Each word has the zone and the machine of a store.
	for stores, expected := range map[string]string{
		"a1 a2 b3 b4 c5": "",
		"a1 a2 a3 a4 a5": "",
		"a1 a2 a3 b4 b5": "",
		"a1 a1 a2 a2 a3": "",
		"a1 a2 a3 b4 c5": "zone",
		"a1 a1 a1 a2 a3": "machine",
	} {
		var nodes []Node
		for index, store := range strings.Fields(stores) {
			nodes = append(nodes, Node{ID: uint32(index + 1), Zone: store[:1], Machine: store[1:]})
		}
		assert.Equal(t, expected, FindLostTolerance(nodes, 3, 5), stores)
	}
}

// Store 3 is down, so the range needs the protected acknowledgements of stores 1 and 2.
func TestRangeWithoutAVoterNeedsAQuorumOfHolders(t *testing.T) {
	for name, test := range map[string]struct {
		first     Node
		canCommit bool
	}{
		"no holders":                     {Node{}, true},
		"three answer":                   {Node{Holders: []uint32{2, 3, 4, 5, 6}, SilentHolders: []uint32{4}}, true},
		"two answer":                     {Node{Holders: []uint32{2, 3, 4, 5, 6}, SilentHolders: []uint32{4, 5}}, false},
		"two answer, the others retired": {Node{Holders: []uint32{2, 4}, RetiredHolderCount: 3}, true},
		"two answer, and one is down":    {Node{Holders: []uint32{2, 3, 4}, RetiredHolderCount: 2}, false},
	} {
		test.first.ID, test.first.State = 1, Live
		topology := NewTopology([]Node{test.first, {ID: 2, State: Live}, {ID: 4, State: Live}, {ID: 5, State: Live}, {ID: 6, State: Live}}, nil)
		health := topology.AssessRange(&Range{Placement: Placement{Stores: []uint32{1, 2, 3}, Leader: 1}}, 3, topology.isWorking)
		assert.Equal(t, test.canCommit, health.CanCommit(), name)
	}
}
