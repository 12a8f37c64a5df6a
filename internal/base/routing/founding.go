package routing

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// GetFoundingDescriptors returns the ranges with which the cell of bootstrap starts.
func GetFoundingDescriptors(bootstrap *wire.Bootstrap) []*wire.Descriptor {
	var descriptors []*wire.Descriptor
	add := func(rangeID uint64, start, end []byte) {
		d := &wire.Descriptor{
			RangeId: rangeID, StartKey: start, EndKey: end, Generation: 1, Cell: bootstrap.Cell, WitnessEpoch: 1,
			StateMachineVersion: bootstrap.ClusterVersion,
		}
		AssignVoters(d, bootstrap.Stores)
		descriptors = append(descriptors, d)
	}
	addSystemRange := func(cell uint32) {
		start, end := keys.GetSystemSpan(cell)
		add(uint64(cell)+1, start, end)
	}
	addSystemRange(bootstrap.Cell)
	if len(bootstrap.JoinAddresses) == 0 {
		addSystemRange(0)
		add(FirstUserRangeID, []byte(keys.UserStart), []byte(keys.UserEnd))
	}
	return descriptors
}

// AssignVoters gives the descriptor of a new range one voter on each of stores.
func AssignVoters(d *wire.Descriptor, stores []*wire.Member) {
	d.Replicas = nil
	for index, store := range stores {
		d.Replicas = append(d.Replicas, &wire.Replica{Id: uint32(index + 1), Store: store, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER})
	}
	d.NextReplicaId = uint32(len(stores) + 1)
}
