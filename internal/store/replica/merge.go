package replica

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A merge has two steps, which the controller requests. The right range freezes, naming one
// generation of the left range. Then the left range absorbs it, in that generation or never.
//
// Each store applies the merge from its own right replica. So the left leader proposes it only
// after every store has applied the freeze, and a store keeps a frozen replica for as long as its
// left replica is in the named generation.

const (
	// freezeConfirmationTimeout is how long a slow store may keep the right range frozen.
	freezeConfirmationTimeout = time.Second
	// abandonedMergeTicks is how long a frozen range waits for the controller's next step.
	abandonedMergeTicks = int(2 * freezeConfirmationTimeout / TickInterval)
)

// pendingMerge is a merge for which the left leader collects confirmations.
type pendingMerge struct {
	call           rpc.IncomingCall
	leftGeneration uint64
	right          *wire.Descriptor
	unconfirmed    []ConfirmGeneration
	deadline       time.Duration
}

// Freeze is the first step of a merge, on the right range. It requires CanPropose.
func (l *Leader) Freeze(call rpc.IncomingCall, freeze *wire.Freeze) Actions {
	r, d := l.replica, l.replica.GetDescriptor()
	if freeze.GetGeneration() != d.Generation || freeze.Left == nil || !routing.CanMerge(freeze.Left, d) || l.reconfiguration != nil ||
		// Only a left replica on the same store proves that no merge and split have replaced the boundary.
		routing.LacksBoundaryID(freeze.Left, d) && !freeze.Left.EqualVT(r.env.FindRouteBefore(d.StartKey).GetRange()) {
		r.outbox.addError(call, wire.Code_CODE_FAILED_PRECONDITION, "range %d cannot merge into the given range in generation %d", d.RangeId, d.Generation)
		return r.getActions()
	}
	next := l.newDescriptor()
	if routing.LacksBoundaryID(freeze.Left, d) {
		next.OriginalRangeId = freeze.Left.NextRangeId
	}
	next.WitnessEpoch++
	next.FrozenFor = &wire.MergeIntent{LeftRangeId: freeze.Left.RangeId, LeftGeneration: freeze.Left.Generation}
	l.proposeChange(call, &wire.Change{Range: next})
	return r.getActions()
}

// Unfreeze undoes Freeze, if evidence proves that the merge can no longer apply. It requires CanPropose.
func (l *Leader) Unfreeze(call rpc.IncomingCall, evidence *wire.Descriptor) Actions {
	r, d := l.replica, l.replica.GetDescriptor()
	if evidence == nil || !routing.IsMergeAborted(d, evidence) {
		r.outbox.addError(call, wire.Code_CODE_FAILED_PRECONDITION, "range %d is not frozen, or its merge can still apply", d.RangeId)
		return r.getActions()
	}
	next := l.newDescriptor()
	next.WitnessEpoch++
	next.FrozenFor = nil
	l.proposeChange(call, &wire.Change{Range: next})
	return r.getActions()
}

// resumeAbandonedMerge takes the controller's part for a frozen range, from what the local left
// replica shows. It makes the same two requests, whose receivers check all preconditions, so it is
// as safe as a late or repeated request of a controller.
func (l *Leader) resumeAbandonedMerge() {
	r := l.replica
	if r.GetSummary().FrozenFor == nil {
		l.frozenTicks = 0
		return
	}
	l.frozenTicks++
	if l.frozenTicks < abandonedMergeTicks || !l.CanPropose() {
		return
	}
	d := r.GetDescriptor()
	switch left := r.env.FindRouteBefore(d.StartKey); {
	case left == nil:
	case routing.IsMergeAborted(d, left.Range):
		l.Unfreeze(rpc.IncomingCall{}, left.Range)
	case l.frozenTicks%abandonedMergeTicks != 0:
	case !r.env.Peers.IsLive(left.LeaderStoreId):
		// Only the left leader can end the merge, and any other voter may be the one that reaches it.
		if successor := l.ChooseSuccessor(d.Replicas[r.env.Random.IntN(len(d.Replicas))].Store.Id); successor != nil {
			l.TransferTo(successor)
		}
	case isFrozenFor(d, left.Range):
		if leader := routing.FindReplicaOnStore(left.Range, left.LeaderStoreId); leader != nil {
			r.outbox.add(SendRequest{leader.Store, &wire.StoreRequest{
				RangeId: left.Range.RangeId, Operation: &wire.StoreRequest_CommitMerge{CommitMerge: &wire.CommitMerge{Right: d}},
			}})
		}
	}
}

func isFrozenFor(right, left *wire.Descriptor) bool {
	intent := right.GetFrozenFor()
	return intent != nil && intent.LeftRangeId == left.RangeId && intent.LeftGeneration == left.Generation
}

// CommitMerge is the second step of a merge, on the left range. It requires CanPropose.
func (l *Leader) CommitMerge(call rpc.IncomingCall, right *wire.Descriptor) Actions {
	r, left := l.replica, l.replica.GetDescriptor()
	switch {
	case !isFrozenFor(right, left):
		r.outbox.addError(call, wire.Code_CODE_FAILED_PRECONDITION, "the given range is not frozen for generation %d of range %d", left.Generation, left.RangeId)
	case l.merge != nil:
		r.outbox.addError(call, wire.Code_CODE_UNAVAILABLE, "range %d is already being merged", left.RangeId)
	default:
		l.merge = &pendingMerge{call: call, leftGeneration: left.Generation, right: right, deadline: r.env.Clock.Now() + freezeConfirmationTimeout}
		r.outbox.add(SetMergeTimer{freezeConfirmationTimeout})
		for _, member := range left.Replicas {
			for _, d := range []*wire.Descriptor{left, right} {
				action := ConfirmGeneration{member.Store, d.RangeId, d.Generation, l.merge.deadline}
				l.merge.unconfirmed = append(l.merge.unconfirmed, action)
				r.outbox.add(action)
			}
		}
	}
	return r.getActions()
}

// HandleGenerationConfirmed takes a [ConfirmGeneration] action that has succeeded.
func (l *Leader) HandleGenerationConfirmed(confirmed ConfirmGeneration) Actions {
	if l.merge != nil {
		l.merge.unconfirmed = slices.DeleteFunc(l.merge.unconfirmed, func(other ConfirmGeneration) bool { return other == confirmed })
		l.advanceMerge()
	}
	return l.replica.getActions()
}

// HandleMergeTimer takes the expiry of a [SetMergeTimer] action.
func (l *Leader) HandleMergeTimer() Actions {
	l.advanceMerge()
	return l.replica.getActions()
}

// advanceMerge proposes the pending merge once all stores have confirmed, or aborts it at its deadline.
func (l *Leader) advanceMerge() {
	r, merge := l.replica, l.merge
	if merge == nil {
		return
	}
	switch now := r.env.Clock.Now(); {
	case l.HasEnded() || r.GetDescriptor().Generation != merge.leftGeneration:
		r.outbox.addError(merge.call, wire.Code_CODE_FAILED_PRECONDITION, "range %d changed before the merge", r.GetRangeID())
	case l.CanPropose() && len(merge.unconfirmed) == 0:
		l.proposeChange(merge.call, l.newMerge(merge.right))
	case l.CanPropose() && now >= merge.deadline:
		l.IncrementGeneration(merge.call)
	case now >= merge.deadline+freezeConfirmationTimeout:
		r.outbox.addError(merge.call, wire.Code_CODE_UNAVAILABLE, "range %d is busy with another change", r.GetRangeID())
	default:
		return
	}
	l.merge = nil
}

func (l *Leader) newMerge(right *wire.Descriptor) *wire.Change {
	next := l.newDescriptor()
	next.Generation = max(next.Generation, right.Generation+1)
	next.WitnessEpoch++
	next.EndKey, next.NextRangeId = right.EndKey, right.NextRangeId
	next.PendingChildIds = slices.Compact(slices.Sorted(slices.Values(append(next.PendingChildIds, right.PendingChildIds...))))
	absorbSkipPositions(next, right)
	return &wire.Change{Range: next, Absorbed: right}
}
