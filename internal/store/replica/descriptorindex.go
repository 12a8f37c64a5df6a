package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// With hundreds of ranges, a replica has left the CPU's cache by the time of its next event, and each
// pointer that the event follows costs more than its computation. So a replica holds what its
// frequent events need in its own memory, and a loop over replicas prefetches them.

// descriptorIndex repeats parts of the applied descriptor. The next change overwrites it.
type descriptorIndex struct {
	// summary has only RangeId, WitnessEpoch, StartKey, EndKey, FrozenFor, RestoringCell, Witnesses and StateMachineVersion.
	summary   wire.Descriptor
	addresses []memberAddress
	// firstWitnessID is 0 without witnesses.
	firstWitnessID uint32
	hasAbsentVoter bool
	isSettled      bool
	// These back addresses and the keys, if they are large enough.
	addressStorage [MinVoterCount]memberAddress
	keyStorage     [128]byte
}

type memberAddress struct{ replicaID, storeID uint32 }

func (x *descriptorIndex) update(d *wire.Descriptor) {
	bounds := append(append(x.keyStorage[:0], d.StartKey...), d.EndKey...)
	x.summary = wire.Descriptor{
		RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, StartKey: bounds[:len(d.StartKey)], EndKey: bounds[len(d.StartKey):],
		FrozenFor: d.FrozenFor, RestoringCell: d.RestoringCell, Witnesses: d.Witnesses, StateMachineVersion: d.StateMachineVersion,
	}
	x.addresses, x.hasAbsentVoter = x.addressStorage[:0], slices.ContainsFunc(d.Replicas, (*wire.Replica).GetIsAbsent)
	if x.isSettled, x.firstWitnessID = routing.IsSettled(d), 0; len(d.Witnesses) > 0 {
		x.firstWitnessID = d.Witnesses[0].GetId()
	}
	for _, member := range d.Replicas {
		x.addresses = append(x.addresses, memberAddress{member.Id, member.GetStore().GetId()})
	}
}

// findStoreID returns 0 if the descriptor has no replica with replicaID.
func (x *descriptorIndex) findStoreID(replicaID uint32) uint32 {
	for _, address := range x.addresses {
		if address.replicaID == replicaID {
			return address.storeID
		}
	}
	return 0
}
