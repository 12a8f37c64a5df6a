package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// createApplyBacklog returns once the leader knows that follower has many unapplied entries.
func (s *script) createApplyBacklog(t *testing.T, follower *Node) {
	const entryCount = 200
	for range entryCount {
		s.putValue(s.writer)
	}
	s.RunFor(time.Second)

	// The restarted follower has the whole log, and its replay does not finish.
	follower.Kill()
	follower.Start()
	follower.Process.SetWorkDelay(simloop.Interval{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond})
	hasBacklog := false
	s.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			hasBacklog = hasBacklog || raft.MessageType(message.Type) == raft.MsgHeartbeatResponse && message.UnappliedCount >= entryCount
		}
		return true
	}
	for deadline := s.Now() + time.Second; !hasBacklog; s.RunFor(50 * time.Millisecond) {
		require.Less(t, s.Now(), deadline)
		s.putValue(s.writer)
	}
}

func TestScriptFollowerWithApplyBacklogIsNotHandedLeadership(t *testing.T) {
	s := newScript(t, Options{})
	leader, follower := s.getLeader(), s.getFollowers()[0]
	s.createApplyBacklog(t, follower)
	requestTransfer := func() {
		placement := &wire.Reconfigure{LeaderStoreId: follower.GetID()}
		require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
		s.RunFor(10 * time.Millisecond)
	}
	requestTransfer()
	startedAt := s.Now()
	s.putValue(s.writer)
	require.Less(t, s.Now()-startedAt, 50*time.Millisecond)
	require.Equal(t, leader, s.getLeader())

	follower.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.RunFor(time.Second)
	requestTransfer()
	require.True(t, s.RunUntil(func() bool { return s.getLeader() == follower }, time.Minute))
}

func TestScriptOutgoingLeaderPrefersAFollowerWithoutApplyBacklog(t *testing.T) {
	s := newScript(t, Options{StoreCount: 4})
	leader, backlogged := s.getLeader(), s.getFollowers()[0]
	s.createApplyBacklog(t, backlogged)
	placement := &wire.Reconfigure{LeaderStoreId: backlogged.GetID()}
	for _, store := range s.GetNodes(1, RoleStore) {
		if store != leader {
			placement.Stores = append(placement.Stores, store.GetMember())
		}
	}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
	startedAt := s.Now()
	s.putValue(s.writer)
	require.Less(t, s.Now()-startedAt, 100*time.Millisecond)
	require.NotEqual(t, backlogged.GetID(), s.getLeader().GetID())
}

func TestScriptTransferOnSlowStoresTakesOneTerm(t *testing.T) {
	s := newScript(t, Options{})
	s.putValue(s.writer)
	s.RunFor(time.Second)
	route, successor := s.getRoute(), s.getFollowers()[0]
	for _, store := range s.GetNodes(1, RoleStore) {
		store.Process.SetWorkDelay(simloop.Interval{Min: 180 * time.Millisecond, Max: 180 * time.Millisecond})
	}
	preVoteCount := 0
	s.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			if raft.MessageType(message.Type) == raft.MsgPreVote {
				preVoteCount++
			}
		}
		return true
	}
	placement := &wire.Reconfigure{LeaderStoreId: successor.GetID()}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(route, placement, done) }).GetError())
	require.True(t, s.RunUntil(func() bool { return s.getLeader() == successor }, time.Minute))
	require.Equal(t, route.Term+1, s.getRoute().Term)
	require.Zero(t, preVoteCount)
}
