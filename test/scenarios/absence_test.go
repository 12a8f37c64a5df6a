package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

// makeAbsent cuts the power of a store, and waits for 10 s.
func (s *scenario) makeAbsent(store *node) {
	store.CutPower()
	s.RunFor(10 * time.Second)
	for _, route := range s.ListRoutes() {
		replica := routing.FindReplicaOnStore(route.Range, store.GetID())
		require.True(s.t, replica == nil || replica.IsAbsent, "in range %d", route.Range.RangeId)
	}
}

func TestRestartBesideADeadStoreRecoversAtOnce(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	leader, follower, dead := s.getReplicas(leftKey)
	s.makeAbsent(dead)
	for _, restarted := range []*node{leader, follower} {
		restarted.Kill()
		restarted.Start()
		startedAt := s.Now()
		s.putValue(leftKey)
		s.putValue(rightKey)
		s.waitUntil("the store is ready, which needs the system ranges", restarted.IsReady)
		require.Less(t, s.Now()-startedAt, maxRecoveryDuration)
	}
}

func TestStoreIsReadyOnlyOnceItCountsAgain(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, _, returning := s.getReplicas(leftKey)
	s.makeAbsent(returning)
	returning.Start()
	s.waitUntil("the store is ready", returning.IsReady)
	leader.Kill()
	s.requireWriteWithin(leftKey, maxRecoveryDuration)
}

// Otherwise the second store could restart with an old disk, and miss these writes in its evidence.
func TestAbsentVoterFormsNoQuorum(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, second, absent := s.getReplicas(leftKey)
	s.SetIsolated(absent, true)
	s.RunFor(10 * time.Second)

	// The absent voter is back, and the second one goes down before it has recorded that.
	appends := s.holdAppends(leftKey, second)
	s.SetIsolated(absent, false)
	s.waitUntil("the leader proposes the return", appends.hasMatched)
	second.CutPower()
	appends.stop()
	s.requireNoWrite(leftKey, 2*member.DefaultDeadTimeout)
	require.Equal(t, "it went down while another voter was absent", s.getWait(leader, second).GetBlockingReason())
	second.Start()
	s.requireWriteWithin(leftKey, 2*maxRecoveryDuration)
}

func TestAbsentVoterElectsNoLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, _, absent := s.getReplicas(leftKey)
	route := s.getRoute(leftKey)
	s.SetIsolated(absent, true)
	s.RunFor(10 * time.Second)
	leader.CutPower()
	s.SetIsolated(absent, false)
	messages := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == route.Range.RangeId })
	s.RunFor(10 * time.Second)
	grantCount := 0
	for _, m := range messages.raftMessages {
		require.LessOrEqual(t, m.Term, route.Term+1)
		require.False(t, m.hasType(raft.MsgVote))
		if m.hasType(raft.MsgPreVoteResponse) && !m.IsRejection {
			grantCount++
		}
	}
	require.Positive(t, grantCount)
}

func TestAbsentVoterCountsOnceAnotherIsLost(t *testing.T) {
	for name, lose := range map[string]func(s *scenario, store *node){
		"wiped": func(_ *scenario, store *node) {
			store.Wipe()
			store.Start()
		},
		"removed": func(s *scenario, store *node) {
			store.Destroy()
			s.RunFor(2 * time.Second)
			s.DeclareLost(store.GetID())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 4})
			leader, _, absent := s.getReplicas(leftKey)
			s.makeAbsent(absent)
			latest := s.putValue(leftKey)
			leader.CutPower()
			absent.Start()
			lose(s, leader)
			s.requireWriteWithin(rightKey, 2*maxRecoveryDuration)
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

func TestUncommittedAbsenceCommitsOnceAnotherVoterIsLost(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, lost, absent := s.getReplicas(leftKey)
	appends := s.holdAppends(leftKey, lost)
	s.SetIsolated(absent, true)
	s.waitUntil("the leader proposes the absence", appends.hasMatched)
	s.SetIsolated(absent, false)
	s.RunFor(500 * time.Millisecond)
	lost.Destroy()
	s.RunFor(5 * time.Second)
	require.Equal(t, leader, s.getLeader(leftKey))
	s.DeclareLost(lost.GetID())
	s.requireWriteWithin(leftKey, 2*maxRecoveryDuration)
}

func TestLiveStoreCannotBeDeclaredLost(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, _ := s.getReplicas(leftKey)
	request := &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: &wire.DeclareLost{StoreId: follower.GetID()}}}
	s.requireError(s.startStoreRequest(leader, request, time.Second), wire.Code_CODE_FAILED_PRECONDITION)

	// A declaration ends when the store returns after all.
	follower.Kill()
	s.RunFor(100 * time.Millisecond)
	s.requireSuccess(s.startStoreRequest(leader, request, time.Second))
	follower.Start()
	s.RunFor(settleDelay)
	follower.Kill()
	leader.Kill()
	leader.Start()
	s.RunFor(settleDelay)
	require.NotNil(t, s.getWait(leader, follower))
}
