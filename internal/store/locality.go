package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// With hundreds of ranges, a replica has left the CPU's cache by the time of its next event, and each
// pointer that the event follows costs more than its computation. So a replica holds what its
// frequent events need in its own memory, and a loop over replicas prefetches them.

// descriptorIndex repeats parts of the applied descriptor. The next change overwrites it.
type descriptorIndex struct {
	// summary has only RangeId, WitnessEpoch, StartKey, EndKey, FrozenFor and Witnesses.
	summary        wire.Descriptor
	addresses      []memberAddress
	hasAbsentVoter bool
	isSettled      bool
	// These back addresses and the keys, if they are large enough.
	addressStorage [minReplicaCount]memberAddress
	keyStorage     [128]byte
}

type memberAddress struct{ replicaID, storeID uint32 }

func (x *descriptorIndex) update(d *wire.Descriptor) {
	bounds := append(append(x.keyStorage[:0], d.StartKey...), d.EndKey...)
	x.summary = wire.Descriptor{
		RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, StartKey: bounds[:len(d.StartKey)], EndKey: bounds[len(d.StartKey):],
		FrozenFor: d.FrozenFor, Witnesses: d.Witnesses,
	}
	x.addresses, x.hasAbsentVoter = x.addressStorage[:0], slices.ContainsFunc(d.Replicas, (*wire.Replica).GetIsAbsent)
	x.isSettled = routing.IsSettled(d)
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

// prefetchGroupSize is how many items a loop prefetches together.
const prefetchGroupSize = 16

// prefetchReplicas prepares for iteration index of a loop over items. getReplica may return nil.
func prefetchReplicas[T any](items []T, index int, getReplica func(item *T) *replica) {
	if index%prefetchGroupSize != 0 {
		return
	}
	var replicas [prefetchGroupSize]*replica
	for offset := range min(prefetchGroupSize, len(items)-index) {
		if replicas[offset] = getReplica(&items[index+offset]); replicas[offset] != nil {
			replicas[offset].prefetch()
		}
	}
	for _, r := range &replicas {
		if r == nil {
			continue
		}
		if r.log.Prefetch(); r.leader != nil {
			prefetch.ForWrite(r.leader)
		}
	}
}

func getListedReplica(item **replica) *replica { return *item }

func (r *replica) prefetch() { prefetch.ForWrite(r) }
