package raft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

func (r *testReplica) sendHeartbeats() {
	for range 2 * HeartbeatTicks {
		r.Tick()
	}
}

func countMessages(messages []Message, isMatch func(Message) bool) int {
	return len(slices.DeleteFunc(slices.Clone(messages), func(m Message) bool { return !isMatch(m) }))
}

func TestCommitStaysAtOrBelowTheLimit(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.get(1)
	leader.Campaign()
	g.settle()
	leader.Propose([]byte("a"))
	leader.Propose([]byte("b"))
	g.settle()
	require.EqualValues(t, 4, leader.GetReplicatedIndex())
	require.EqualValues(t, 1, leader.log.Commit)
	leader.RaiseCommitLimit(3)
	require.EqualValues(t, 3, leader.log.Commit)
}

func TestEntryOfEarlierTermCommitsOnlyWithOneOfTheCurrentTerm(t *testing.T) {
	g := newTestGroup(t, 3)
	g.elect(1).Propose([]byte("a"))
	g.settleMatching(func(m Message) bool { return m.Type == MsgAppend })
	g.get(1).restart()
	leader := g.get(2)
	g.get(3).ForgetLeader()
	leader.Campaign()
	g.settle()
	leader.RaiseCommitLimit(3)
	require.EqualValues(t, 2, leader.log.Commit)
	leader.RaiseCommitLimit(4)
	require.EqualValues(t, 4, leader.log.Commit)
}

func TestLeaderCountsItselfOnlyAfterItsSync(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.Propose([]byte("a"))
	g.deliver(g.network[0])
	g.get(2).sync()
	g.deliver(g.network[2])
	require.EqualValues(t, 2, leader.log.Commit)
	leader.sync()
	require.EqualValues(t, 3, leader.log.Commit)
}

func TestIgnoredVoterCountsOnceItIsNoLongerIgnored(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	g.ignoredID = 2
	leader.Propose([]byte("a"))
	g.settle(3)
	require.EqualValues(t, 2, leader.log.Commit)
	g.ignoredID = 0
	leader.AdvanceCommit()
	require.EqualValues(t, 3, leader.log.Commit)
}

func TestSyncOfReplacedEntryDoesNotCoverItsReplacement(t *testing.T) {
	follower := newTestGroup(t, 3).get(3)
	for _, term := range []uint64{2, 3} {
		follower.Step(Message{
			Type: MsgAppend, From: uint32(term - 1), Term: term, Position: routing.InitialPosition,
			Entries: []Entry{{Position: routing.NewPosition(term, 2)}}, Commit: term - 1,
		})
	}
	follower.Step(follower.waiting[0])
	require.EqualValues(t, 1, follower.log.GetApplicableIndex())
	follower.Step(follower.waiting[2])
	require.EqualValues(t, 2, follower.log.GetApplicableIndex())
}

func TestFollowerWithLeaderIgnoresCandidates(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	g.get(3).Campaign()
	g.settle()
	require.True(t, leader.IsLeader())
	require.EqualValues(t, 2, g.get(3).log.Term)
}

func TestLeaderWithoutQuorumStepsDown(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	for range 4 * QuorumTicks {
		leader.Tick()
		g.settle(3)
	}
	for tick := 0; leader.IsLeader(); tick++ {
		require.Less(t, tick, 2*QuorumTicks)
		leader.Tick()
	}
}

func TestReadRoundIgnoresResponsesToEarlierRounds(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.StartReadRound()
	g.deliver(g.network[0])
	earlier := g.network[2]
	g.settle()
	require.True(t, leader.IsReadRoundConfirmed())
	leader.StartReadRound()
	g.deliver(earlier)
	require.False(t, leader.IsReadRoundConfirmed())
}

func TestTransferWaitsForTheCommitOfTheWholeLog(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.get(1)
	leader.Campaign()
	g.settle()
	leader.TransferLeadership(2)
	g.settle()
	require.True(t, leader.IsLeader())
	require.False(t, leader.CanPropose())
	leader.RaiseCommitLimit(2)
	g.settle()
	require.True(t, g.get(2).IsLeader())
}

func TestAcknowledgedAppendReplacesHeartbeat(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.sendHeartbeats()
	leader.Propose([]byte("a"))
	g.settle(3)
	for range HeartbeatTicks {
		leader.Tick()
	}
	require.Len(t, g.network, 1)
	require.EqualValues(t, 3, g.network[0].To)
}

func TestSlowFollowerIsSentOneWindowAndNoEntryTwice(t *testing.T) {
	const entryBytes = 64 << 10
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	sentCount := 0
	for range 3 * maxInflightBytes / entryBytes {
		leader.Propose(make([]byte, entryBytes-EntryOverheadBytes))
		leader.sendHeartbeats()
		g.settleMatching(func(m Message) bool {
			if m.To == 3 {
				sentCount += len(m.Entries)
			}
			return m.To != 3 || m.Type == MsgHeartbeat
		})
	}
	require.Equal(t, maxInflightBytes/entryBytes, sentCount)

	leader.sendHeartbeats()
	g.settle()
	require.Equal(t, leader.log.GetLastIndex(), leader.GetReplicatedIndex())
}

// During each round trip of follower 3, the others commit twice its least window.
func TestFollowerWithALongRoundTripCatchesUp(t *testing.T) {
	requireCatchUp(t, 2*catchUpBytes, 32<<10, 40, 10)
}

func TestFollowerWithALongRoundTripTakesMoreThanTheUsualWindow(t *testing.T) {
	requireCatchUp(t, 2*maxInflightBytes, maxInflightBytes/2, 11, 1)
}

// requireCatchUp proposes roundBytes in each round trip of follower 3, which misses the first missedCount.
func requireCatchUp(t *testing.T, roundBytes, entryBytes, roundCount, missedCount int) {
	entriesPerRound, data := roundBytes/entryBytes, make([]byte, entryBytes-EntryOverheadBytes)
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	var responses []Message
	runRound := func(isReachable bool) {
		g.network, responses = responses, nil
		delayed := len(g.network)
		isDelivered := func(m Message) bool {
			if delayed--; delayed < 0 && m.From == 3 {
				responses = append(responses, m)
				return false
			}
			return isReachable || m.To != 3
		}
		leader.sendHeartbeats()
		for range entriesPerRound {
			leader.Propose(data)
			g.settleMatching(isDelivered)
		}
	}
	for round := range roundCount {
		runRound(round >= missedCount)
	}
	require.LessOrEqual(t, leader.log.GetLastIndex()-leader.GetMatchIndex(3), uint64(2*entriesPerRound))
}

func TestFollowerCatchesUpWithASmallWindowThatGrowsWithTheWrites(t *testing.T) {
	const entryBytes = 32 << 10
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	propose := func() { leader.Propose(make([]byte, entryBytes-EntryOverheadBytes)) }
	for range 100 {
		propose()
		g.settle(3)
	}
	sentCount := 0
	dropEntries := func(m Message) bool {
		if m.To == 3 {
			sentCount += len(m.Entries)
		}
		return m.To != 3 || len(m.Entries) == 0
	}
	leader.sendHeartbeats()
	g.settleMatching(dropEntries)
	require.Equal(t, catchUpBytes/entryBytes, sentCount)
	propose()
	g.settleMatching(dropEntries)
	require.Equal(t, catchUpBytes/entryBytes+catchUpFactor, sentCount)

	leader.sendHeartbeats()
	g.settle()
	require.Equal(t, leader.log.GetLastIndex(), leader.GetReplicatedIndex())
}

func TestFollowerBehindTheBaseGetsOneSnapshot(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	for range 3 {
		leader.Propose([]byte("a"))
		g.settle(3)
		leader.applyEntries()
		leader.log.Truncate(leader.appliedIndex)
	}
	for range 3 {
		leader.sendHeartbeats()
		g.settle()
	}
	require.Equal(t, []uint32{3}, leader.snapshotTargets)
	leader.Propose([]byte("b"))
	require.Zero(t, countMessages(g.network, func(m Message) bool { return m.To == 3 }))
	leader.finishSnapshots()
	g.settle()
	require.Equal(t, leader.log.GetLastIndex(), leader.GetReplicatedIndex())
}

// queueHost passes every message to one queue, as if syncs took no time.
type queueHost struct{ queue []Message }

func (*queueHost) SaveEntries([]Entry)       {}
func (*queueHost) SaveHardState(bool)        {}
func (*queueHost) SendSnapshot(uint32)       {}
func (*queueHost) IsIgnored(uint32) bool     { return false }
func (h *queueHost) SendAfterSync(m Message) { h.Send(m) }

func (h *queueHost) Send(m Message) bool {
	h.queue = append(h.queue, m)
	return true
}

func TestReplicationAllocatesNothing(t *testing.T) {
	var nodes [3]Node
	host, data := &queueHost{}, []byte("a")
	for index := range nodes {
		nodes[index].Start(uint32(index+1), new(NewLog(HardState{Term: 1, Commit: 1}, routing.InitialPosition, nil)), newVoters(1, 2, 3), host)
	}
	settle := func() {
		for index := 0; index < len(host.queue); index++ { //nolint:intrange // The body appends.
			nodes[host.queue[index].To-1].Step(host.queue[index])
		}
		host.queue = host.queue[:0]
		for index := range nodes {
			nodes[index].log.Truncate(nodes[index].log.Commit)
		}
	}
	nodes[0].Campaign()
	settle()
	nodes[0].RaiseCommitLimit(1 << 30)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		nodes[0].Propose(data)
		settle()
	}))
	require.EqualValues(t, 103, nodes[0].log.Commit)
}

func TestResponsesOfAnEarlierTermDoNotCount(t *testing.T) {
	g := newTestGroup(t, 3)
	g.elect(1).restart()
	leader := g.elect(2)
	leader.Propose([]byte("a"))
	leader.sync()
	g.deliver(Message{Type: MsgAppendResponse, From: 3, To: 2, Term: leader.log.Term - 1, Index: leader.log.GetLastIndex()})
	require.Less(t, leader.log.Commit, leader.log.GetLastIndex())
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	for _, candidateIDs := range [][]uint32{{2, 3}, {3, 2}} {
		g := newTestGroup(t, 3)
		for _, id := range candidateIDs {
			g.get(id).Campaign()
		}
		g.settle(1)
		require.True(t, g.get(2).IsLeader(), "candidates %v", candidateIDs)
	}
}

// A replica with a longer log answers each pre-vote with a campaign, even if it reaches no quorum.
func TestPreVoteWithALongerLogEndsNoCampaign(t *testing.T) {
	g := newTestGroup(t, 3)
	g.elect(1).Propose([]byte("a"))
	g.settle(1)
	g.get(1).restart()
	g.get(3).ForgetLeader()
	g.get(2).Campaign()
	g.get(1).Campaign()
	g.settleMatching(func(m Message) bool { return m.To != 1 })
	require.True(t, g.get(2).IsLeader())
}
