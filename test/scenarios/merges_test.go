package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestAbsorbedRangeServesNoReadWhereMergeIsUnapplied(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	_, lagging, _ := s.getReplicas(leftKey)
	s.RunFor(settleDelay) // The successor must have acknowledged the new range's first entry.
	s.transferLeadership(s.getRoute(rightKey), lagging)
	s.putValue(rightKey)
	s.getValue(rightKey)
	old := s.getRoute(rightKey).Range

	// The right range's leader and the reader's cache both miss the merge.
	s.holdRoutingUpdates(s.readerCache)
	s.holdAppends(leftKey, lagging)
	frozen := s.freezeRightRange()
	s.commitMerge(frozen)
	latest := s.putValue(rightKey)
	require.NotNil(t, s.inspectReplica(lagging, old.RangeId).GetRange().GetFrozenFor())

	s.requireError(s.startRead(lagging, old, rightKey, 0), wire.Code_CODE_RANGE_MISMATCH)
	s.requireError(s.startRead(lagging, frozen, rightKey, 0), wire.Code_CODE_RANGE_MISMATCH)
	require.NotNil(t, s.waitForReply(s.startReadIndexRead(lagging, frozen, rightKey)).GetError())
	require.Equal(t, latest, s.getValue(rightKey))
}

func TestMergeAbortsAndOnlyThenUnfreezes(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	_, lagging, _ := s.getReplicas(rightKey)
	left := s.getRoute(leftKey).Range
	startUnfreeze := func(evidence *wire.Descriptor) *pendingCall {
		return s.startLeaderRequest(rightKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Unfreeze{Unfreeze: &wire.Unfreeze{Evidence: evidence}}})
	}

	appends := s.holdAppends(rightKey, lagging)
	frozen := s.freezeRightRange()
	// The write's timeout overlaps with the merge's, because the range unfreezes by itself after their sum.
	var writeFailure *wire.Error
	s.writer.AttemptWrite(s.newWrite(rightKey), func(failure *wire.Error) { writeFailure = failure })
	s.requireError(startUnfreeze(left), wire.Code_CODE_FAILED_PRECONDITION)

	// One store has not applied the freeze, so the left range leaves the named generation unmerged.
	aborted := s.finishChange(s.startMergeCommit(frozen))
	require.Equal(t, left.EndKey, aborted.EndKey)
	require.Greater(t, aborted.Generation, left.Generation)
	s.waitUntil("the write fails", func() bool { return writeFailure != nil })

	// A repeated request is refused, although now every store has the freeze.
	appends.release()
	s.pollUntil("the freeze is applied", func() bool { return s.inspectReplica(lagging, frozen.RangeId).Range.FrozenFor != nil })
	s.requireError(s.startMergeCommit(frozen), wire.Code_CODE_FAILED_PRECONDITION)
	require.Nil(t, s.finishChange(startUnfreeze(aborted)).FrozenFor)
	s.putValue(rightKey)
}

func TestUnflushedSplitAndMergeAreReplayed(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	original := s.getRoute(leftKey).Range
	s.splitRange(splitKey)
	rightID, latest := s.getRangeID(rightKey), s.putValue(rightKey)
	s.commitMerge(s.freezeRightRange())
	s.putValue(leftKey)
	merged, position := s.getRoute(leftKey).Range, s.getAppliedPosition(s.getLeader(leftKey), leftKey)

	// The write to rightKey is only in the log of a range that neither the state nor the cluster has.
	stores := s.GetNodes(1, simulation.RoleStore)
	for _, store := range stores {
		store.CutPower()
		require.LessOrEqual(t, s.readState(store.SaveDisk(), original.RangeId).GetRange().GetGeneration(), original.Generation)
	}
	s.StartAll()
	s.RunFor(settleDelay)
	for _, store := range stores {
		s.requireValue(s.startRead(store, merged, rightKey, position), latest)
		require.Nil(t, s.inspectReplica(store, rightID))
	}
}

// freezeWithoutController freezes the range of rightKey and restarts all stores. From then on a controller
// receives only their requests for the list of recoveries, so it knows no range.
func (s *scenario) freezeWithoutController() {
	s.splitRange(splitKey)
	s.putValue(rightKey)
	s.freezeRightRange()
	s.holdMessages(func(p *simloop.Packet) bool {
		return p.Message.GetControl() != nil && p.Message.GetControl().GetListRecoveries() == nil
	})
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.Kill()
	}
	s.controller.stop()
	s.StartAll()
}

func TestFrozenRangeMergesWithoutController(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.freezeWithoutController()
	rightID := s.getRangeID(rightKey)
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	require.Nil(t, s.inspectReplica(s.GetNodes(1, simulation.RoleStore)[0], rightID))
}

func TestFrozenRangeUnfreezesWithoutController(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.freezeWithoutController()
	rightID, stores := s.getRangeID(rightKey), s.GetNodes(1, simulation.RoleStore)
	s.RunFor(500 * time.Millisecond) // for the exchange of evidence
	s.pollUntil("the freeze is applied again", func() bool { return s.inspectReplica(stores[0], rightID).GetRange().GetFrozenFor() != nil })
	stores[1].Kill() // it cannot confirm the freeze, so the merge aborts
	s.putValue(rightKey)
	right := s.inspectReplica(stores[0], rightID).GetRange()
	require.NotNil(t, right)
	require.Nil(t, right.FrozenFor)
}

// The controller runs on the store of the right leader, so it does not reach the left one either.
func TestBrokenLinkBetweenTheLeadersLeavesNoRangeFrozen(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(rightKey)
	leftLeader, rightLeader, _ := s.getReplicas(leftKey)
	s.transferLeadership(s.getRoute(rightKey), rightLeader)
	s.transferLeadership(s.getSystemRoute(), rightLeader)
	s.RunFor(settleDelay)
	s.freezeRightRange()
	s.setLinkPartition(leftLeader, rightLeader, true)
	s.controller.stop()
	for range 20 { // An idle left range would elect another leader.
		s.putValue(leftKey)
		s.RunFor(500 * time.Millisecond)
	}
	s.requireWriteWithin(rightKey, time.Second)
}
