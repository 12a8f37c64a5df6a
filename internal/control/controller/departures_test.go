package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestDeparturesInARecordOfAnEarlierReleaseCountAsCrashes(t *testing.T) {
	newWitness := func(address string) *wire.Node {
		return &wire.Node{Role: wire.NodeRole_NODE_ROLE_WITNESS, Address: address}
	}
	record := &wire.MembershipRecord{
		Version: 9, CrashedNodesVersion: 8, CrashedNodes: []*wire.Node{newWitness("recorded")},
		Members: []*wire.MemberRecord{{Id: 7, Node: newWitness("returned")}},
		DepartedMembers: []*wire.MemberRecord{
			{Node: newWitness("silent")}, {Node: newWitness("returned")}, {Node: newWitness("drained"), IsDraining: true},
			{Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Address: "store"}},
		},
		LostCacheAddresses: []string{"silent cache", "foreign cache", "drained cache"}, DrainOrders: []*wire.DrainOrder{{Address: "drained cache", IsDraining: true}},
	}
	listCrashedAddresses := func() (addresses []string) {
		c := &cellController{directory: newDirectory()}
		c.directory.UpdateCells(&wire.Cell{Id: 2, Version: 1, CacheAddresses: []string{"foreign cache"}})
		c.members = newMembership(c, record)
		c.drains = newDrainOrders(c.members)
		for _, n := range newDepartureLog(c.members).listCrashedNodes() {
			addresses = append(addresses, n.Address)
		}
		return addresses
	}
	require.Equal(t, []string{"silent cache", "silent"}, listCrashedAddresses())
	record.CrashedNodesVersion = record.Version
	require.Equal(t, []string{"recorded"}, listCrashedAddresses())
}
