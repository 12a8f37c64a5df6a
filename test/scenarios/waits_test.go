package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestBrokenLinkOfAFailingLeaderDisablesNoVoter(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	failing, follower, _ := s.getReplicas(leftKey)
	takeovers := s.holdRaftMessages(func(m raftMessage) bool { return m.hasType(raft.MsgPreVote) || m.hasType(raft.MsgTimeoutNow) })
	s.SetPartition(failing.Address, follower.Address, true)
	s.RunFor(10 * time.Second)
	require.Same(t, failing, s.getLeader(leftKey))
	failing.Kill()
	takeovers.stop()
	s.requireWriteWithin(leftKey, maxRecoveryDuration)
}

func TestSplitOfAnAbsorbedRangeNeedsNoEvidence(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	restartNodes(s.GetNodes(1, simulation.RoleStore)...)
	s.putValue(leftKey) // Votes can split more than once.
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	s.commitMerge(s.freezeRightRange())
	s.RunFor(settleDelay)
	_, dead, _ := s.getReplicas(leftKey)
	dead.Kill()
	s.finishChange(s.startSplit(rightKey))
	s.requireWriteWithin(rightKey, time.Second)
}

func TestSplitOfARecoveredRangeNeedsNoEvidence(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true, Controller: controller.Config{DeadTimeout: time.Hour}})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	survivor, first, second := s.getReplicas(leftKey)
	old, added := s.getRoute(leftKey).Range, s.getSpareStores(leftKey)
	first.Destroy()
	second.Destroy()
	s.RunFor(5 * time.Second)
	recovery := &wire.Recover{Stores: getMembers([]*node{survivor, added[0], added[1]}), Witnesses: old.Witnesses}
	s.requireSuccess(s.startStoreRequest(survivor, &wire.StoreRequest{RangeId: old.RangeId, Operation: &wire.StoreRequest_Recover{Recover: recovery}}, callTimeout))
	s.putValue(leftKey)
	for _, store := range added[:2] {
		s.RunFor(settleDelay)
		require.NotNil(t, s.inspectReplica(store, s.getRangeID(leftKey)))
	}
	s.transferLeadership(s.getRoute(leftKey), added[0])
	added[1].Kill()
	s.finishChange(s.startSplit(rightKey))
	s.requireWriteWithin(rightKey, maxRecoveryDuration)
}

func TestRestartNeedsNoLogOfARemovedVoter(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, removed, lagging := s.getReplicas(leftKey)
	added := s.getSpareStores(leftKey)[0]
	s.holdAppends(leftKey, lagging)
	s.finishChange(s.startMove(leftKey, leader, lagging, added))
	s.RunFor(settleDelay)
	removed.Kill()
	for _, witness := range s.GetNodes(1, simulation.RoleWitness)[1:] { // One witness proves nothing.
		s.SetPartition(added.Address, witness.Address, true)
	}
	restartNodes(added)
	s.requireWriteWithin(leftKey, maxSkipDuration)
}

func TestLostVoterOfFiveMakesNoAbsentVoterNecessary(t *testing.T) {
	s := newScenario(t, simulation.Options{ReplicationFactor: 5})
	stores := s.GetNodes(1, simulation.RoleStore)
	s.makeAbsent(stores[0])
	stores[1].Kill()
	stores[1].Wipe()
	restartNodes(append(s.GetNodes(1, simulation.RoleWitness), stores[1], stores[2])...)
	s.requireWriteWithin(leftKey, maxRecoveryDuration)
}

func TestCellWithoutWitnessesSurvivesTheLossOfAStore(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	latest := s.putValue(leftKey)
	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		witness.Kill()
	}
	s.RunFor(member.DefaultDeadTimeout)
	require.Empty(t, s.getRoute(leftKey).Range.Witnesses)
	s.getLeader(leftKey).Kill()
	s.requireWriteWithin(rightKey, maxRecoveryDuration)
	require.Equal(t, latest, s.getValue(leftKey))

	for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
		witness.Wipe()
		witness.Start()
	}
	s.controller.stop()
	s.waitUntil("the ranges have witnesses again", func() bool {
		return len(s.getRoute(leftKey).Range.Witnesses) > 0 && len(s.getSystemRoute().Range.RecoveryWitnesses) > 0
	})
}

// A majority and all witnesses run. This test must fail once the range serves: see journal/bugs/absent-voter.md.
func TestReturnedAbsentVoterFormsNoMajority(t *testing.T) {
	newScenario(t, simulation.Options{}).requireWaitBesideReturnedVoter()
}

func TestKnownBugReturnedAbsentVoterFormsNoMajorityWithAController(t *testing.T) {
	newScenarioWithSeparateUserRange(t).requireWaitBesideReturnedVoter()
}

func (s *scenario) requireWaitBesideReturnedVoter() {
	leader, second, absent := s.getReplicas(leftKey)
	s.makeAbsent(absent)
	second.Kill()
	absent.Start()
	s.requireNoWrite(leftKey, time.Minute)
	require.NotEmpty(s.t, s.getWait(leader, second).GetBlockingReason())
	s.DeclareLost(second.GetID())
	s.putValue(leftKey)
}

// The lagging store gets each range by the split of the one before it, while the survivor's campaigns back off.
func TestMissedSplitsDelayNoElection(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	lost, _, lagging := s.getReplicas(leftKey)
	lagging.Kill()
	for _, suffix := range "abcdefgh" {
		s.splitRange(splitKey + string(suffix))
		s.putValue(rightKey)
	}
	lost.Wipe()
	lost.Start()
	lagging.Start()
	s.requireWriteWithin(rightKey, maxSkipDuration)
}
