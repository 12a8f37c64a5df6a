package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// settleUnprotected is settle with every vote and acknowledgement from another replica marked as unprotected.
func (g *testGroup) settleUnprotected(isolatedID uint32) {
	g.settleMatching(func(m Message) bool {
		if m.IsUnprotected = m.Type == MsgAppendResponse || m.Type == MsgVoteResponse; m.From != isolatedID && m.To != isolatedID {
			g.deliver(m)
		}
		return false
	})
}

func TestUnprotectedAcknowledgementsCountOnlyFromEveryVoter(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.Propose([]byte("a"))
	g.settleUnprotected(0)
	require.EqualValues(t, 3, leader.log.Commit)

	leader.Propose([]byte("b"))
	require.Zero(t, countMessages(g.network, func(m Message) bool { return m.NeedsProtection }))
	g.settleUnprotected(3)
	require.EqualValues(t, 3, leader.log.Commit)
	require.EqualValues(t, 4, leader.GetUnprotectedIndex())

	leader.RequestProtection()
	require.Equal(t, 2, countMessages(g.network, func(m Message) bool { return m.NeedsProtection }))
	g.settle(3)
	require.EqualValues(t, 4, leader.log.Commit)
}

func TestLeaderRepeatsALostRequestForProtection(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.Propose([]byte("a"))
	g.settleUnprotected(3)
	leader.RequestProtection()
	g.network = nil
	leader.sendHeartbeats()
	g.settle(3)
	require.EqualValues(t, 3, leader.log.Commit)
}

func TestReplicaOfAnEarlierReleaseIsNotAskedForProtection(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1, 3)
	leader.RequestProtection()
	leader.Propose([]byte("a"))
	require.Zero(t, countMessages(g.network, func(m Message) bool { return m.NeedsProtection }))
}

func TestUnprotectedVotesCountOnlyFromEveryVoter(t *testing.T) {
	for isolatedID, isElected := range map[uint32]bool{0: true, 3: false} {
		g := newTestGroup(t, 3)
		g.get(1).Campaign()
		g.settleUnprotected(isolatedID)
		require.Equal(t, isElected, g.get(1).IsLeader())
	}
}

func TestVoteForAnotherPositionDoesNotCount(t *testing.T) {
	g := newTestGroup(t, 3)
	candidate := g.get(1)
	candidate.Campaign()
	var grant Message
	g.settleMatching(func(m Message) bool {
		if m.Type == MsgVoteResponse {
			grant = m
		}
		return m.Type != MsgVoteResponse
	})
	require.Equal(t, routing.InitialPosition, grant.Position)

	stale := grant
	stale.Position++
	g.deliver(stale)
	require.False(t, candidate.IsLeader())
	g.deliver(grant)
	require.True(t, candidate.IsLeader())
}

func TestUnanimityNeedsTheSyncOfTheLeader(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.elect(1)
	leader.Propose([]byte("a"))
	g.deliver(g.network[0])
	g.deliver(g.network[1])
	g.get(2).sync()
	g.get(3).sync()
	for _, acknowledgement := range g.network[2:4] {
		acknowledgement.IsUnprotected = true
		g.deliver(acknowledgement)
	}
	require.EqualValues(t, 2, leader.log.Commit)
	leader.sync()
	require.EqualValues(t, 3, leader.log.Commit)
}
