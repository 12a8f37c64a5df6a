package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func isHoldPosition(p *simloop.Packet) bool {
	return p.Message.GetStoreRequest().GetHoldPosition() != nil
}

// holdPositionsOf keeps store from reaching its position holders, and lets its other messages pass.
func (s *scenario) holdPositionsOf(store *node) *interceptor {
	return s.holdMessages(func(p *simloop.Packet) bool { return p.From == store.Address && isHoldPosition(p) })
}

func (s *scenario) haveAllStoresHolders() bool {
	return len(s.selectStores(func(store *node) bool { return len(store.ListPositionHolders()) < routing.PositionHolderCount })) == 0
}

func TestWritesOnEveryVoterDoNotInvolveThePositionHolders(t *testing.T) {
	s := newScenario(t, sixMachines)
	s.putValue(leftKey)
	s.holdMessages(isHoldPosition)
	requests := s.observeRaftMessages(func(m raftMessage) bool { return m.NeedsProtection })
	for range 100 {
		s.requireWriteWithin(leftKey, replica.ProtectionDelay+5*time.Millisecond)
	}
	require.False(t, requests.hasMatched())

	_, successor, _ := s.getReplicas(leftKey)
	s.transferLeadership(s.getRoute(leftKey), successor)
	s.requireWriteWithin(leftKey, time.Second)
}

func TestWriteWithoutAVoterNeedsTheHoldersOfBothOthers(t *testing.T) {
	t.Parallel()
	for name, isLeaderCutOff := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, sixMachines)
			leader, cutOff, lost := s.getReplicas(leftKey)
			if isLeaderCutOff {
				cutOff = leader
			}
			positions := s.holdPositionsOf(cutOff)
			lost.CutPower()
			s.requireNoWrite(leftKey, 5*time.Second)
			require.Contains(t, s.getWait(cutOff, lost).GetBlockingReason(), "position holders")
			positions.stop()
			s.requireWriteWithin(leftKey, maxOverlapOutage)
		})
	}
}

func TestHolderAcknowledgesAPositionOnlyAfterItsSync(t *testing.T) {
	s := newScenario(t, sixMachines)
	_, _, lost := s.getReplicas(leftKey)
	lost.CutPower()
	s.putValue(leftKey)
	for _, store := range s.getSpareStores(leftKey) {
		store.Process.SetWorkStalled(true)
		defer store.Process.SetWorkStalled(false)
	}
	s.requireNoWrite(leftKey, 3*time.Second)
}

func TestSlowVoterDelaysAWriteByAtMostTwoProtectionDelays(t *testing.T) {
	s := newScenario(t, sixMachines)
	s.putValue(leftKey)
	_, _, slow := s.getReplicas(leftKey)
	slow.Process.SetWorkDelay(simloop.Interval{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond})
	s.requireWriteWithin(leftKey, 2*replica.ProtectionDelay+10*time.Millisecond)
	for range 100 {
		s.requireWriteWithin(leftKey, 10*time.Millisecond)
	}

	slow.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	s.RunFor(2 * settleDelay)
	s.putValue(leftKey)
	s.putValue(leftKey)
	requests := s.observeRaftMessages(func(m raftMessage) bool { return m.NeedsProtection })
	s.putValue(leftKey)
	require.False(t, requests.hasMatched())
}

func TestElectionWithoutAVoterNeedsThePositionHolders(t *testing.T) {
	s := newScenario(t, sixMachines)
	leader, cutOff, _ := s.getReplicas(leftKey)
	positions := s.holdPositionsOf(cutOff)
	leader.Kill()
	appends := s.observeRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgAppend) && !m.isFrom(leader) })
	s.RunFor(5 * time.Second)
	require.False(t, appends.hasMatched())
	positions.stop()
	s.requireWriteWithin(leftKey, maxOverlapOutage)
}

// The leader reaches one follower and no other store.
func TestLeaderThatCannotProtectHandsOffItsRange(t *testing.T) {
	s := newScenario(t, sixMachines)
	leader, follower, _ := s.getReplicas(leftKey)
	for _, other := range s.selectStores(func(store *node) bool { return store != leader && store != follower }) {
		s.SetPartition(leader.Address, other.Address, true)
		s.SetPartition(other.Address, leader.Address, true)
	}
	s.requireWriteWithin(leftKey, maxOverlapOutage)
}

// Every voter has voted for the store, so it may have won a term that its disk lacks and its holders never heard of.
func TestProvenDiskNeedsTheTermOfAnotherVoter(t *testing.T) {
	s := newScenario(t, sixMachines)
	s.dropDurablePositions()
	_, restored, _ := s.getReplicas(leftKey)
	rangeID, image, positions := s.getRangeID(leftKey), restored.SaveDisk(), s.holdPositionsOf(restored)
	appends := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && m.isFrom(restored) && m.hasType(raft.MsgAppend)
	})
	s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{LeaderStoreId: restored.GetID()}, callTimeout)
	s.waitUntil("the store leads", appends.hasMatched)

	s.holdMessages(func(p *simloop.Packet) bool {
		return p.From == restored.Address && slices.Contains(p.Message.GetEvidenceRequest().GetRangeIds(), rangeID)
	})
	positions.stop()
	s.restartWithDisk(restored, image)
	messages := s.observeRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.isFrom(restored) })
	s.RunFor(5 * time.Second)
	require.Len(t, restored.ListPositionHolders(), routing.PositionHolderCount, "the disk is proven")
	require.False(t, messages.hasMatched())
}

func TestStoreAdvertisesNoPositionBeforeItsHoldersHaveCheckedIt(t *testing.T) {
	s := newScenario(t, sixMachines)
	_, restarted, _ := s.getReplicas(leftKey)
	s.holdPositionsOf(restarted)
	restartNodes(restarted)
	positions := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == restarted.Address && (p.Message.GetStoreBatch().GetDurablePosition() != nil || p.Message.GetEvidenceRequest().GetDurablePosition() != nil)
	})
	s.waitUntil("the evidence of all voters has admitted the store", restarted.IsReady)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	require.False(t, positions.hasMatched())
}

func TestRemovalOfLostHoldersEndsTheWait(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	latest := s.putValue(leftKey)
	leader, _, voter := s.getReplicas(leftKey)
	lost := slices.Concat(s.getSpareStores(leftKey)[:2], []*node{voter})
	cutPower(lost)
	s.requireNoWrite(rightKey, 5*time.Second)
	for _, store := range lost {
		require.Contains(t, s.getWait(leader, store).GetBlockingReason(), "position holders")
	}
	for _, store := range lost {
		s.DeclareLost(store.GetID())
	}
	s.requireWriteWithin(rightKey, maxOverlapOutage)
	require.Equal(t, latest, s.getValue(leftKey))
}

// If the holder returned, it could prove an old disk together with the two silent ones, which would lack the write too.
func TestLostHolderDoesNotCountBesideSilentOnes(t *testing.T) {
	t.Parallel()
	for name, loseHolder := range map[string]func(s *scenario, holder *node){
		"removed": func(s *scenario, holder *node) { s.DeclareLost(holder.GetID()) },
		"unmounted": func(_ *scenario, holder *node) {
			holder.Wipe()
			holder.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 6})
			s.putValue(leftKey)
			_, _, silentVoter := s.getReplicas(leftKey)
			spare := s.getSpareStores(leftKey)
			cutPower([]*node{silentVoter, spare[0], spare[1]})
			s.RunFor(5 * time.Second)
			loseHolder(s, spare[0])
			s.requireNoWrite(leftKey, 10*time.Second)
			spare[1].Start()
			s.putValue(leftKey)
		})
	}
}

func TestWipedHolderIsReplaced(t *testing.T) {
	s := newScenario(t, sixMachines)
	wiped := s.getSpareStores(leftKey)[0]
	wiped.Wipe()
	wiped.Start()
	s.RunFor(settleDelay)
	s.waitUntil("every store has five holders", s.haveAllStoresHolders)
}

// The cell is fully replicated on four machines, so its ranges tolerate the loss of a third.
func TestDeadHoldersAreDroppedAfterTheRepair(t *testing.T) {
	s := newScenario(t, sixMachines)
	spare := s.getSpareStores(leftKey)
	cutPower(spare[:2])
	s.RunFor(member.DefaultDeadTimeout + 10*time.Second)
	leader, _, _ := s.getReplicas(leftKey)
	leader.CutPower()
	s.requireWriteWithin(leftKey, maxOverlapOutage)
	s.RunFor(10 * time.Second) // The controller learns that the cell is no longer fully replicated.
	s.requireWriteWithin(leftKey, maxOverlapOutage)
}

// retireThreeHolders cuts the power of stale, a voter of leftKey, and retires three of its holders that are not voters.
func (s *scenario) retireThreeHolders(stale *node) {
	drained := slices.DeleteFunc(stale.ListPositionHolders(), func(holder *node) bool { return s.isMember(leftKey, holder) })[:3]
	stale.CutPower()
	// If stale ran the controller, the next one refuses operations until it suspects stale.
	getStatus := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
	s.pollUntil("the controller accepts operations", func() bool { return s.callController(getStatus).GetError() == nil })
	for _, store := range drained {
		require.Nil(s.t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(store, true, done) }).GetError())
		s.RunFor(5 * time.Second)
		store.Destroy()
	}
}

func TestStoreReplacesHoldersThatWereRetiredWhileItWasDown(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 9})
	leader, stale, _ := s.getReplicas(leftKey)
	s.retireThreeHolders(stale)
	stale.Start()
	s.RunFor(member.DefaultDeadTimeout)
	s.waitUntil("every store has five holders", s.haveAllStoresHolders)
	leader.CutPower()
	s.requireWriteWithin(leftKey, maxOverlapOutage)
}

func TestKnownBugReturnedStoreWaitsForBothOfItsRemainingHolders(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 9})
	leader, stale, other := s.getReplicas(leftKey)
	previousHolders, lost := stale.ListPositionHolders(), leader
	if !slices.Contains(previousHolders, lost) {
		lost = other
	}
	require.Contains(t, previousHolders, lost)
	s.retireThreeHolders(stale)
	lost.CutPower()
	stale.Start()
	s.requireNoWrite(leftKey, 20*time.Second)
	lost.Start()
	s.putValue(leftKey)
}

func TestAbsencesReturnWhenTheCellShrinksToFiveMachines(t *testing.T) {
	s := newScenario(t, sixMachines)
	_, _, lost := s.getReplicas(leftKey)
	isAbsent := func() bool { return routing.FindReplicaOnStore(s.getRoute(leftKey).Range, lost.GetID()).IsAbsent }
	lost.CutPower()
	s.RunFor(10 * time.Second)
	require.False(t, isAbsent())
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(s.getSpareStores(leftKey)[0], true, done) }).GetError())
	s.waitUntil("the absence", isAbsent)
}

func TestStoresGetHoldersOnlyAfterTheUpgrade(t *testing.T) {
	options := sixMachines
	options.InitialVersion = clusterversion.V4
	s := newScenario(t, options)
	calls := s.observeMessages(isHoldPosition)
	s.RunFor(10 * time.Second)
	require.False(t, calls.hasMatched())
	require.NoError(t, s.FinalizeUpgrade())
	s.waitUntil("every store has five holders", s.haveAllStoresHolders)
}

// An unnoticed rollback may have deleted the replica, which would then come back without evidence.
func TestStoreThatLacksAReplicaGetsNoFirstHolders(t *testing.T) {
	options := sixMachines
	options.InitialVersion = clusterversion.V4
	s := newScenario(t, options)
	_, store, _ := s.getReplicas(leftKey)
	rangeID := s.getRangeID(leftKey)
	reports := s.observeMessages(func(p *simloop.Packet) bool {
		if report := p.Message.GetControl().GetHeartbeat().GetStore(); report != nil && p.From == store.Address {
			report.Replicas = slices.DeleteFunc(report.Replicas, func(route *wire.Route) bool { return route.Range.RangeId == rangeID })
		}
		return false
	})
	restartNodes(store)
	require.NoError(t, s.FinalizeUpgrade())
	s.RunFor(10 * time.Second)
	require.Empty(t, store.ListPositionHolders())
	reports.stop()
	restartNodes(store)
	s.waitUntil("every store has five holders", s.haveAllStoresHolders)
}
