package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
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
	abandonedMergeTicks = int(2 * freezeConfirmationTimeout / tickInterval)
)

func (l *leadership) handleFreeze(c call, freeze *wire.Freeze) {
	d := l.replica.descriptor()
	if freeze.GetGeneration() != d.Generation || freeze.Left == nil || !routing.CanMerge(freeze.Left, d) || l.reconfiguration != nil {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d cannot merge into the given range in generation %d", d.RangeId, d.Generation)
		return
	}
	next := l.newDescriptor()
	next.WitnessEpoch++
	next.FrozenFor = &wire.MergeIntent{LeftRangeId: freeze.Left.RangeId, LeftGeneration: freeze.Left.Generation}
	l.proposeChange(c, &wire.Change{Range: next})
}

func (l *leadership) handleUnfreeze(c call, evidence *wire.Descriptor) {
	d := l.replica.descriptor()
	if evidence == nil || !routing.IsMergeAborted(d, evidence) {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is not frozen, or its merge can still apply", d.RangeId)
		return
	}
	next := l.newDescriptor()
	next.WitnessEpoch++
	next.FrozenFor = nil
	l.proposeChange(c, &wire.Change{Range: next})
}

// resumeAbandonedMerge takes the controller's part for a frozen range, from what the local left
// replica shows. It makes the same two requests, whose receivers check all preconditions, so it is
// as safe as a late or repeated request of a controller.
func (l *leadership) resumeAbandonedMerge() {
	if l.replica.getSummary().FrozenFor == nil {
		l.frozenTicks = 0
		return
	}
	s, d := l.replica.store, l.replica.descriptor()
	l.frozenTicks++
	left := s.replicas.findBefore(d.StartKey)
	switch {
	case l.frozenTicks < abandonedMergeTicks || left == nil || !l.canPropose():
	case routing.IsMergeAborted(d, left.descriptor()):
		l.handleUnfreeze(call{}, left.descriptor())
	case l.frozenTicks%abandonedMergeTicks == 0 && isAwaitedBy(left.descriptor(), d):
		if leader := routing.FindReplica(left.descriptor(), left.leaderID); leader != nil {
			s.calls.GetMember(leader.Store).Send(wrapStoreRequest(&wire.StoreRequest{
				RangeId: left.getRangeID(), Operation: &wire.StoreRequest_CommitMerge{CommitMerge: &wire.CommitMerge{Right: d}},
			}))
		}
	}
}

func isAwaitedBy(left, right *wire.Descriptor) bool {
	intent := right.GetFrozenFor()
	return intent != nil && intent.LeftRangeId == left.RangeId && intent.LeftGeneration == left.Generation
}

func (l *leadership) handleCommitMerge(c call, right *wire.Descriptor) {
	s, left := l.replica.store, l.replica.descriptor()
	if !isAwaitedBy(left, right) {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "the given range is not frozen for generation %d of range %d",
			left.Generation, left.RangeId)
		return
	}
	deadline := s.loop.Now() + freezeConfirmationTimeout
	unconfirmedCount := 0
	for _, member := range left.Replicas {
		for _, expected := range []*wire.Descriptor{left, right} {
			unconfirmedCount++
			s.awaitGeneration(member.Store, expected, deadline, func() { unconfirmedCount-- })
		}
	}
	s.pollUntil(deadline+freezeConfirmationTimeout, func() bool {
		canPropose := l.canPropose()
		switch {
		case l.hasEnded || l.replica.descriptor() != left:
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d changed before the merge", left.RangeId)
		case canPropose && unconfirmedCount == 0:
			l.proposeChange(c, l.newMerge(right))
		case canPropose && s.loop.Now() >= deadline:
			l.proposeChange(c, &wire.Change{Range: l.newDescriptor()}) // aborts the merge
		default:
			return false
		}
		return true
	}, func() { c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is busy with another change", left.RangeId) })
}

func (l *leadership) newMerge(right *wire.Descriptor) *wire.Change {
	next := l.newDescriptor()
	next.Generation = max(next.Generation, right.Generation+1)
	next.WitnessEpoch++
	next.EndKey, next.NextRangeId = right.EndKey, right.NextRangeId
	return &wire.Change{Range: next, Absorbed: right}
}

// awaitGeneration calls done if store shows before deadline that it has applied expected.
func (s *Store) awaitGeneration(store *wire.Member, expected *wire.Descriptor, deadline time.Duration, done func()) {
	if s.workers.IsHalted() || s.loop.Now() >= deadline {
		return
	}
	request := wrapStoreRequest(&wire.StoreRequest{
		RangeId: expected.RangeId, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}},
	})
	s.calls.GetMember(store).Call(request, deadline-s.loop.Now(), func(reply *wire.Message) {
		if reply.GetRangeState().GetRange().GetGeneration() == expected.Generation {
			done()
		} else {
			s.loop.After(10*time.Millisecond, func() { s.awaitGeneration(store, expected, deadline, done) })
		}
	})
}

// claimAbsorbed stops and returns the right replica if change is a merge that will take effect.
// It is not ready while that replica is still applying, as it may be during replay after a boot.
func (r *replica) claimAbsorbed(change *wire.Change) (absorbed *replica, isReady bool) {
	if change.GetAbsorbed() == nil || change.BaseGeneration != r.descriptor().Generation {
		return nil, true
	}
	right := r.store.replicas.get(change.Absorbed.RangeId)
	if right == nil || right.isStopped || right.apply.isRunning || right.descriptor().Generation != change.Absorbed.Generation {
		return nil, false
	}
	right.stop()
	return right, true
}

// getAbsorber returns the local replica that may yet need the keys of r for a merge, or nil.
func (r *replica) getAbsorber() *replica {
	left := r.store.replicas.get(r.descriptor().GetFrozenFor().GetLeftRangeId())
	if left == nil || left.descriptor().Generation > r.descriptor().FrozenFor.LeftGeneration {
		return nil
	}
	return left
}
