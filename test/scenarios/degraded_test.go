package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// This file has the faults in which a node keeps answering, so that no failure detector fires.

// recoveryDelay is ample time for a store or cache that has recovered to be used again.
const recoveryDelay = 10 * time.Second

func (s *scenario) countLeaderships(store *node) int {
	return len(slices.DeleteFunc(s.ListRoutes(), func(route *wire.Route) bool { return route.LeaderStoreId != store.GetID() }))
}

// setNodeDelay delays all that source sends to other nodes.
func (s *scenario) setNodeDelay(source *node, delay time.Duration) {
	for _, target := range s.Nodes {
		if target != source {
			s.SetLinkDelay(source.Address, target.Address, delay)
		}
	}
}

// requireHandOff requires that degraded gives up all its ranges, refuses them until repair has
// run, and then leads again.
func (s *scenario) requireHandOff(degraded *node, repair func()) {
	s.t.Helper()
	s.RunFor(maxFailoverDuration)
	require.Zero(s.t, s.countLeaderships(degraded))
	require.Nil(s.t, s.attemptWrite(s.writer, s.newWrite(leftKey)))

	transfers := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgTimeoutNow) })
	s.requireSuccess(s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{LeaderStoreId: degraded.GetID()}, callTimeout))
	s.RunFor(recoveryDelay)
	require.False(s.t, transfers.hasMatched())

	repair()
	s.RunFor(recoveryDelay)
	s.transferLeadership(s.getRoute(leftKey), degraded)
	s.RunFor(recoveryDelay)
	require.Same(s.t, degraded, s.getLeader(leftKey))
	require.Nil(s.t, s.attemptWrite(s.writer, s.newWrite(leftKey)))
}

func TestLeaderWithWrongClockHandsOffItsRanges(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			leader := s.getLeader(leftKey)
			leader.Process.JumpWallClock(offset)
			require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.attemptWrite(s.writer, s.newWrite(leftKey)).GetCode())
			s.requireHandOff(leader, func() { leader.Process.JumpWallClock(-offset) })
		})
	}
}

func TestSlowLeaderFinishesARepairBeforeItHandsOff(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, dead := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)[0]
	dead.Kill()
	chunks := s.holdSnapshotChunks(spare)
	s.startMove(leftKey, leader, follower, spare)
	s.waitUntil("the snapshot is on its way", chunks.hasMatched)
	s.setNodeDelay(leader, 250*time.Millisecond)
	s.RunFor(4 * time.Second)
	require.Same(t, leader, s.getLeader(leftKey))

	chunks.release()
	s.waitForNewLeader(leftKey, leader)
	require.True(t, s.isMember(leftKey, spare))
	s.setNodeDelay(leader, 0)
}

func TestSlowLeaderHandsOffItsRanges(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader := s.getLeader(leftKey)
	s.setNodeDelay(leader, 250*time.Millisecond) // well inside the failure timeout
	s.requireHandOff(leader, func() { s.setNodeDelay(leader, 0) })
}

func TestLeadersStayWithoutBetterStore(t *testing.T) {
	const delay = 120 * time.Millisecond
	for name, inject := range map[string]func(s *scenario){
		"slow follower": func(s *scenario) {
			s.setNodeDelay(s.selectStores(func(store *node) bool { return store != s.getLeader(leftKey) })[0], delay)
			s.RunFor(recoveryDelay)
		},
		"short delay": func(s *scenario) {
			s.setNodeDelay(s.getLeader(leftKey), delay)
			s.RunFor(500 * time.Millisecond)
		},
		"all stores slow": func(s *scenario) {
			for _, store := range s.GetNodes(1, simulation.RoleStore) {
				s.setNodeDelay(store, delay)
			}
			s.RunFor(recoveryDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			before := s.getRoute(leftKey)
			inject(s)
			for _, store := range s.GetNodes(1, simulation.RoleStore) {
				s.setNodeDelay(store, 0)
			}
			s.RunFor(recoveryDelay)
			require.Equal(t, before.Term, s.getRoute(leftKey).Term)
		})
	}
}

// During a rolling upgrade, the heartbeats of the earlier release have no clock.
func TestLeaderAmongStoresWithoutHeartbeatClockStays(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	before, leader := s.getRoute(leftKey), s.getLeader(leftKey)
	s.observeMessages(func(packet *simloop.Packet) bool {
		if heartbeat := packet.Message.GetStoreBatch().GetHeartbeat(); heartbeat != nil && packet.To == leader.Address {
			heartbeat.UnixNanoseconds, heartbeat.ReceiverLagNanoseconds = 0, 0
		}
		return false
	})
	s.RunFor(recoveryDelay)
	require.Equal(t, before.Term, s.getRoute(leftKey).Term)
}

func TestCacheWithWrongClockIsUnreadyUnlessItIsTheLast(t *testing.T) {
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			caches, witness := s.GetNodes(1, simulation.RoleCache), s.GetNodes(1, simulation.RoleWitness)[0]
			s.RunFor(settleDelay)
			caches[0].Process.JumpWallClock(offset)
			witness.Process.JumpWallClock(offset)
			s.waitUntil("the cache is not ready", func() bool { return !caches[0].IsReady() })
			s.RunFor(settleDelay)
			require.Len(t, s.listStoreFaults(), 2)

			for _, cache := range caches[1:] {
				cache.Process.JumpWallClock(offset)
			}
			s.RunFor(recoveryDelay)
			require.True(t, slices.ContainsFunc(caches, (*node).IsReady))

			for _, n := range append(caches, witness) {
				n.Process.JumpWallClock(-offset)
			}
			s.RunFor(recoveryDelay)
			require.Empty(t, s.listStoreFaults())
			require.True(t, caches[0].IsReady())
		})
	}
}

func TestClientLeavesCacheThatIsCutOffAndReturns(t *testing.T) {
	const keyCount = 20
	s := newScenario(t, simulation.Options{})
	client, isolated := s.NewClient(), s.readerCache
	client.Timeout = 5 * time.Second
	writeKeys := func() (isolatedCount int) {
		requests := s.observeMessages(func(p *simloop.Packet) bool { return p.To == isolated.Address && p.Message.GetPut() != nil })
		for index := range keyCount {
			require.Nil(t, s.attemptWrite(client, s.newWrite(fmt.Sprint("key", index))))
		}
		return len(requests.packets)
	}
	s.RunFor(settleDelay)
	usualCount := writeKeys()
	require.Greater(t, usualCount, 1)

	// The cache keeps a minority of the stores, and the client learns nothing from the controller.
	updates := s.holdMessages(func(p *simloop.Packet) bool {
		return p.To == client.Process.Address() && p.Message.GetRoutingUpdate() != nil
	})
	leader, follower, _ := s.getReplicas(leftKey)
	for _, store := range []*node{leader, follower} {
		s.SetPartition(store.Address, isolated.Address, true)
		s.SetPartition(isolated.Address, store.Address, true)
	}
	require.Equal(t, 1, writeKeys())

	s.Heal()
	s.RunFor(recoveryDelay)
	require.Equal(t, usualCount, writeKeys())
	updates.stop()
}

func TestClientKeepsItsCachesWhenRangeHasNoMajority(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	client := s.NewClient()
	s.RunFor(settleDelay)
	findFirstCache := func() string {
		requests := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetPut() != nil })
		s.attemptWrite(client, s.newWrite(leftKey))
		return requests.packets[0].To
	}
	usual := findFirstCache()
	leader, follower, _ := s.getReplicas(leftKey)
	leader.Kill()
	follower.Kill()
	for range 3 {
		require.Equal(t, usual, findFirstCache())
	}
}

// A restarted witness has a floor above every entry, so only the other two can prove one fresh.
func TestRestartedWitnessCausesNoFallThroughWhileAnotherIsLate(t *testing.T) {
	const keyCount, pause = 100, 20 * time.Millisecond
	s := newScenario(t, simulation.Options{})
	readKeys := func() {
		for index := range keyCount {
			s.reader.Get(fmt.Sprint("key", index), func(_ simulation.Value, failure *wire.Error) { require.Nil(t, failure) })
			s.RunFor(2 * time.Millisecond)
		}
		s.RunFor(pause)
	}
	readKeys()
	readKeys()
	s.putValue(leftKey)
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	restarted, late := witnesses[0], witnesses[1]
	restarted.Kill()
	restarted.Start()
	s.RunFor(settleDelay) // for the stores to reconnect
	fetches := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest() != nil })
	initializations := s.observeMessages(func(p *simloop.Packet) bool { return p.To == restarted.Address && p.Message.GetInitResponse() != nil })
	readKeys()
	require.True(t, initializations.hasMatched())
	require.Empty(t, fetches.packets)

	s.After(50*time.Millisecond, late.Process.Pause)
	s.After(50*time.Millisecond+pause, late.Process.Resume)
	readKeys()
	require.Zero(t, len(fetches.packets))

	// A witness that stays silent delays reads only briefly.
	late.Process.Pause()
	readKeys()
	require.True(t, fetches.hasMatched())
	late.Process.Resume()
}

func TestAttemptsEndWithinOneSecondWhileWritesCannotCommit(t *testing.T) {
	const outage = 3 * time.Second
	s := newScenario(t, simulation.Options{})
	client := clientcore.New(s.StartProcess("timed-client"), clientcore.Config{CacheAddresses: []string{s.writerCache.Address}})
	s.waitUntil("the client is ready", client.IsReady)
	acknowledgements := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == s.getRangeID(leftKey) && m.hasType(raft.MsgAppendResponse)
	})
	s.getLeader(leftKey).Kill() // so that the write waits for a leader, which the cache's own limit exempts

	isDone := false
	client.Put(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: leftKey}, callTimeout, func(_ *wire.WriteReply, failure *wire.Error) {
		require.Nil(t, failure)
		isDone = true
	})
	s.RunFor(outage)
	require.False(t, isDone)
	acknowledgements.stop()
	require.True(t, s.RunUntil(func() bool { return isDone }, 300*time.Millisecond), "the client was in a backoff")
	require.Less(t, client.TakeLongestAttempt(), time.Second)
}
