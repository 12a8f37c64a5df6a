package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestWaitingReadIsRefusedAfterSplit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(rightKey)
	leader, follower, _ := s.getReplicas(leftKey)
	parent := s.getRoute(rightKey).Range

	// The read waits for the next entry, which is the split.
	appends := s.holdAppends(leftKey, follower)
	read := s.startRead(follower, parent, rightKey, s.getAppliedPosition(leader, leftKey)+1)
	s.splitRange(splitKey)
	s.putValue(rightKey)
	require.Nil(t, read.reply)

	appends.release()
	s.requireError(read, wire.Code_CODE_RANGE_MISMATCH)
}

func TestChildVotesOnlyAfterSplitAndReplayKeepsItsVote(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, voter, candidate := s.getReplicas(leftKey)
	parentID := s.getRangeID(leftKey)

	// Before it has applied the split, the store answers a campaign only with a notice.
	appends := s.holdAppends(leftKey, voter)
	answers := s.observeRaftMessages(func(m raftMessage) bool { return m.isFrom(voter) && m.RangeId > parentID })
	s.splitRange(splitKey)
	s.waitUntil("the store answers", answers.hasMatched)
	for _, answer := range answers.raftMessages {
		require.True(t, answer.IsMissing, "answer: %v", answer.RaftMessage)
	}

	appends.release()
	latest := s.putValue(rightKey)
	s.RunFor(settleDelay)
	s.transferLeadership(s.getRoute(rightKey), candidate)
	s.RunFor(settleDelay)
	child := s.getRoute(rightKey)
	groupID := raftlog.GroupID{RangeID: child.Range.RangeId, ReplicaID: routing.FindReplicaOnStore(child.Range, voter.GetID()).Id}
	requireVote := func() {
		group := s.readLog(voter.SaveDisk())[groupID]
		require.Equal(t, child.Term, group.Term)
		require.EqualValues(t, routing.FindReplicaOnStore(child.Range, candidate.GetID()).Id, group.Vote)
	}
	requireVote()

	// The split is not flushed, so the restart applies it again. The child can relearn nothing.
	voter.CutPower()
	require.Nil(t, s.readState(voter.SaveDisk(), child.Range.RangeId))
	s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == child.Range.RangeId && m.isTo(voter) })
	voter.Start()
	s.RunFor(settleDelay)
	s.requireValue(s.startRead(voter, child.Range, rightKey, 0), latest)
	requireVote()
}

func TestLateSplitFindsChildMovedAwayAndBack(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, lagging, other := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	appends := s.holdAppends(leftKey, lagging)
	s.splitRange(splitKey)
	childID, oldReplicaID := s.getRangeID(rightKey), routing.FindReplicaOnStore(s.getRoute(rightKey).Range, lagging.GetID()).Id
	s.finishChange(s.startMove(rightKey, leader, other, spare))
	latest := s.putValue(rightKey)

	// The child's snapshot overlaps the parent, which has not split yet on this store.
	offers := s.observeSnapshotOffers(lagging)
	moveBack := s.startMove(rightKey, leader, other, lagging)
	s.waitUntil("a snapshot is offered", offers.hasMatched)
	refusal := s.observeReply(offers.packets[0])
	s.waitUntil("the offer is answered", refusal.hasMatched)
	require.Contains(t, refusal.packets[0].Message.GetError().GetMessage(), "overlaps")
	require.Nil(t, s.inspectReplica(lagging, childID))

	// The split creates the removed replica, which must give way to the new one.
	appends.release()
	child := s.finishChange(moveBack)
	require.Greater(t, routing.FindReplicaOnStore(child, lagging.GetID()).Id, oldReplicaID)
	s.requireValue(s.startRead(lagging, child, rightKey, s.getAppliedPosition(leader, rightKey)), latest)
}

func TestReplicaWithoutLeaderCreatesMissingChild(t *testing.T) {
	s := newScenario(t, withSmallLogMemory(simulation.Options{}))
	leader, lagging, survivor := s.getReplicas(leftKey)
	parentID := s.getRangeID(leftKey)

	// The lagging store skips the split: it receives a snapshot of the parent, and none of the child.
	appends := s.holdAppends(leftKey, lagging)
	s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId > parentID && m.isFrom(leader) && m.isTo(lagging) })
	s.splitRange(splitKey)
	child, latest := s.getRoute(rightKey).Range, s.putValue(rightKey)
	s.overflowLogMemory(leftKey)
	appends.stop()
	s.pollUntil("the parent has caught up", func() bool {
		return s.getAppliedPosition(lagging, leftKey) == s.getAppliedPosition(leader, leftKey)
	})
	require.Nil(t, s.inspectReplica(lagging, child.RangeId))

	// The survivor needs the vote of a replica that does not exist.
	chunks := s.holdSnapshotChunks(lagging)
	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == child.RangeId && m.hasType(raft.MsgVote) })
	leader.Kill()
	s.waitUntil("a snapshot is sent", chunks.hasMatched)
	s.RunFor(100 * time.Millisecond)
	require.Equal(t, survivor.Address, chunks.packets[0].From)
	require.False(t, votes.hasMatched())
	s.requireError(s.startReadIndexRead(survivor, child, rightKey), wire.Code_CODE_NOT_LEADER)

	chunks.release()
	s.waitForNewLeader(rightKey, leader)
	require.Equal(t, latest, s.getValue(rightKey))
	s.putValue(rightKey)
}
