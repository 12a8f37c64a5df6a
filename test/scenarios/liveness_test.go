package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// maxFailoverDuration bounds, in virtual time, how long a range may be without a working leader.
const maxFailoverDuration = 3 * time.Second

// requireQuiescence lets the user ranges settle, and requires that they then send no Raft message.
func (s *scenario) requireQuiescence(duration time.Duration) {
	s.t.Helper()
	s.RunFor(settleDelay)
	messages := s.observeRaftMessages(func(m raftMessage) bool { return !routing.IsSystem(s.Ranges.FindByID(m.RangeId).Range) })
	s.RunFor(duration)
	messages.stop()
	require.Empty(s.t, messages.raftMessages)
}

func TestIdleRangesSendNoRaftMessages(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	messages := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == s.getRangeID(rightKey) })
	s.putValue(rightKey)
	require.True(t, messages.hasMatched())
	s.requireQuiescence(10 * time.Second)

	// Neither a dead follower nor its return keeps a range awake.
	_, follower, _ := s.getReplicas(rightKey)
	follower.Kill()
	s.putValue(rightKey)
	s.requireQuiescence(3 * time.Second)
	follower.Start()
	s.requireQuiescence(3 * time.Second)
}

func TestOnlyElectableFollowerWakesAfterRejectingVote(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, electable, outdated := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	s.requireQuiescence(time.Second)
	s.SetIsolated(outdated, true) // After a restart it would wait for the leader's evidence.
	s.putValue(leftKey)
	s.requireQuiescence(time.Second)

	// The outdated follower campaigns first: the other's pre-votes are lost until it has rejected one.
	rejections := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(electable) && m.hasType(raft.MsgPreVoteResponse) && m.IsRejection
	})
	s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(electable) && m.hasType(raft.MsgPreVote) && !rejections.hasMatched()
	})
	s.SetIsolated(outdated, false)
	s.SetIsolated(leader, true)
	s.waitUntil("the outdated follower is rejected", rejections.hasMatched)

	rejectedAt := s.Now()
	require.Same(t, electable, s.waitForNewLeader(leftKey, leader))
	require.Less(t, s.Now()-rejectedAt, maxFailoverDuration)
}

func TestRestartedFollowerOfIdleRangeServesReads(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, _ := s.getReplicas(leftKey)
	follower.CutPower()
	latest := s.putValue(leftKey)
	position := s.getAppliedPosition(leader, leftKey)
	s.requireQuiescence(time.Second)
	require.Less(t, s.readGroup(follower, leftKey).Commit, routing.Position(position).Index())

	// The follower needs the leader, and no write wakes the range.
	follower.Start()
	s.RunFor(settleDelay)
	s.requireValue(s.startRead(follower, s.getRoute(leftKey).Range, leftKey, position), latest)
	require.Equal(t, position, s.getAppliedPosition(leader, leftKey), "the restart caused an election")
}

func TestStalledFsyncMovesControllerAndTraffic(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	systemKey, _ := keys.GetSystemSpan(1)
	stalled := s.getLeader(leftKey)
	s.transferLeadership(s.Ranges.Find(systemKey), stalled)
	s.putValue(leftKey)
	s.RunFor(settleDelay)

	// The store's loop and sockets keep working.
	stalled.Process.SetWorkStalled(true)
	s.startWrite(s.writer, s.newWrite(rightKey))
	s.RunFor(maxFailoverDuration)
	require.NotNil(t, s.inspectReplica(stalled, s.getRangeID(leftKey)))
	require.False(t, stalled.IsReady())
	require.NotSame(t, stalled, s.getLeader(leftKey))
	require.NotEqual(t, stalled.GetID(), s.Ranges.Find(systemKey).LeaderStoreId)

	latest := s.newWrite(leftKey)
	require.Nil(t, s.attemptWrite(s.writer, latest))
	require.Equal(t, latest.Value, s.getValue(leftKey))
	// A witness is ready only after the new controller has committed its registration.
	witness := s.GetNodes(1, simulation.RoleWitness)[0]
	witness.Wipe()
	witness.Start()
	s.waitUntil("the witness has registered", witness.IsReady)
	stalled.Process.SetWorkStalled(false)
}

func TestStalledFsyncOfMajorityAcknowledgesNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, first, second := s.getReplicas(leftKey)
	appends := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == s.getRangeID(leftKey) && len(m.Entries) > 0 })
	first.Process.SetWorkStalled(true)
	second.Process.SetWorkStalled(true)
	write := s.newWrite(leftKey)
	for range 3 {
		require.NotNil(t, s.attemptWrite(s.writer, write))
	}
	require.True(t, appends.hasMatched())

	first.Process.SetWorkStalled(false)
	s.pollUntil("the retry succeeds", func() bool { return s.attemptWrite(s.writer, write) == nil })
	second.Process.SetWorkStalled(false)
}

func TestLeaderWithBlockedGateTransfersLeadership(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	announcements := s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
	})
	transfers := s.observeRaftMessages(func(m raftMessage) bool { return m.isFrom(leader) && m.hasType(raft.MsgTimeoutNow) })
	responses := s.observeMessages(func(p *simloop.Packet) bool { return p.From == leader.Address && p.Message.GetWriteResponse() != nil })

	startedAt := s.Now()
	s.putValue(leftKey)
	require.Less(t, s.Now()-startedAt, maxFailoverDuration)
	require.True(t, announcements.hasMatched())
	require.True(t, transfers.hasMatched())
	for _, packet := range responses.packets {
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, packet.Message.GetWriteResponse().Results[0].Code)
	}
	require.NotSame(t, leader, s.getLeader(leftKey))
}

func TestAbandonedTransferStartsNoElection(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, successor, _ := s.getReplicas(leftKey)
	route := s.getRoute(leftKey)
	s.putValue(leftKey)
	s.RunFor(5 * time.Millisecond)

	// Only the job that applies this write is slow, and it outlasts the transfer.
	successor.Process.SetWorkDelay(simloop.Interval{Min: 3 * time.Second, Max: 3 * time.Second})
	requests := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgTimeoutNow) })
	s.startReconfiguration(route, &wire.Reconfigure{LeaderStoreId: successor.GetID()}, callTimeout)
	s.RunFor(30 * time.Millisecond)
	successor.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	require.True(t, requests.hasMatched())

	votes := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == route.Range.RangeId && m.hasType(raft.MsgVote) })
	s.RunFor(1500 * time.Millisecond)
	s.putValue(leftKey)
	s.RunFor(3 * time.Second)
	require.False(t, votes.hasMatched())
	require.Equal(t, leader, s.getLeader(leftKey))
}

func TestReadsThatWaitedAtFollowersStartNoCampaign(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, first, second := s.getReplicas(leftKey)
	d := s.getRoute(leftKey).Range
	s.putValue(leftKey)
	s.RunFor(settleDelay)

	preVotes := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgPreVote) })
	for _, follower := range []*node{first, second} {
		request := &wire.ReadRequest{
			RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, MinPosition: s.getAppliedPosition(leader, leftKey) + 1,
			Keys: [][]byte{encodeKey(leftKey)}, Accounts: []uint32{1},
		}
		s.startCall(follower, &wire.Message{Body: &wire.Message_ReadRequest{ReadRequest: request}}, 250*time.Millisecond)
	}
	s.RunFor(5 * time.Second)
	require.False(t, preVotes.hasMatched())
}
