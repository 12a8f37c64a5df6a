package replica

import (
	"math"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// RangeTombstone is the tombstone of a range that no longer exists: it covers all replica IDs.
const RangeTombstone uint32 = math.MaxUint32

func (r *Replica) sendRemovalNotice(storeID, replicaID uint32) {
	r.outbox.add(SendNotice{storeID, &wire.RaftMessage{RangeId: r.GetRangeID(), To: replicaID, RemovedBy: r.GetDescriptor()}})
}

// Remove has the replica destroyed if evidence proves it obsolete. It first applies what it knows to be
// committed: that may be a split whose new ranges still belong on this store, and whose votes are
// already in the log.
func (r *Replica) Remove(call rpc.IncomingCall, evidence *wire.Descriptor) Actions {
	if evidence == nil || !routing.IsReplicaObsolete(r.GetDescriptor(), r.storeID, evidence) {
		r.outbox.addError(call, wire.Code_CODE_FAILED_PRECONDITION, "the given descriptor does not prove the replica of range %d obsolete", r.GetRangeID())
		return r.getActions()
	}
	r.HandleCommittedDescriptor(evidence)
	tombstone := r.id
	if evidence.RangeId != r.GetRangeID() {
		tombstone = RangeTombstone
	}
	r.outbox.add(DestroyWhenIdle{tombstone})
	r.outbox.addReply(call, &wire.Message{})
	return r.getActions()
}

// Destroy stops the replica and has it deleted. tombstone is the highest replica ID that must never return.
func (r *Replica) Destroy(tombstone uint32) Actions {
	r.Stop()
	r.outbox.add(Destroy{tombstone})
	return r.getActions()
}

// isRemoved reports whether the replica's own applied descriptor does not list it.
func (r *Replica) isRemoved() bool { return routing.FindReplica(r.GetDescriptor(), r.id) == nil }
