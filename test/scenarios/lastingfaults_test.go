package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// countGetsOverSlowLinks returns how many of getCount gets of a Go client succeed once all links have had roundTrip for 30 s.
func (s *scenario) countGetsOverSlowLinks(roundTrip time.Duration, getCount int) (successCount int) {
	s.putValue(leftKey)
	for _, from := range s.Nodes {
		for _, to := range s.Nodes {
			if from != to {
				s.SetLinkDelay(from.Address, to.Address, roundTrip/2)
			}
		}
	}
	client := s.NewClient()
	client.Timeout = 5 * time.Second
	s.RunFor(30 * time.Second)
	client.Get(leftKey, func(simulation.Value, *wire.Error) {}) // The cache learns the round trips.
	s.RunFor(client.Timeout)
	for range getCount {
		client.Get(leftKey, func(_ simulation.Value, failure *wire.Error) {
			if failure == nil {
				successCount++
			}
		})
		s.RunFor(client.Timeout)
	}
	return successCount
}

func TestGetsSucceedOverSlowLinks(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			require.Equal(t, 4, newScenario(t, simulation.Options{}).countGetsOverSlowLinks(roundTrip, 4))
		})
	}
}

// No store is degraded, because all disks are equally slow.
func TestSlowDisksCauseNoFurtherElection(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{500 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, simulation.Options{ReplicationFactor: 5})
			stores := s.GetNodes(1, simulation.RoleStore)
			setDiskDelay(delay, stores...)
			defer setDiskDelay(time.Millisecond, stores...)
			s.writer.Timeout = 10 * time.Second
			for range 2 {
				s.putValue(leftKey)
				leader, term := s.getLeader(leftKey), s.getRoute(leftKey).Term
				leader.CutPower()
				s.waitForNewLeader(leftKey, leader)
				require.Equal(t, term+1, s.getRoute(leftKey).Term)
			}
		})
	}
}

func TestEndedDiskStallDelaysNoElection(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	stores := s.GetNodes(1, simulation.RoleStore)
	for _, store := range stores {
		store.Process.SetWorkStalled(true)
	}
	s.requireNoWrite(leftKey, 20*time.Second)
	for _, store := range stores {
		store.Process.SetWorkStalled(false)
	}
	s.requireWriteWithin(leftKey, 2*time.Second)
}

// The pending stop makes every range count as short of voters, although all of them serve.
func TestMaintenanceKeepsTheHoldersOfARangeThatSeemsUnavailable(t *testing.T) {
	s := newScenario(t, simulation.Options{MachineCount: 6, StoreCount: 6, CacheCount: 3})
	stores := s.GetNodes(1, simulation.RoleStore)
	cutPower(s.startMaintenance(forMachine("m6")))
	cutPower([]*node{stores[2]})
	s.RunFor(4 * time.Second)
	stores[1].AnnounceStop()
	s.RunFor(time.Second)
	require.True(t, s.takesWrite(leftKey))
	s.requireRefusal(forMachine("m4"), "would lack")
	restartNodes(stores[1])
}

func TestRangeThatWaitsForABlockedRevocationIsListedAsUnavailable(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	cutPower([]*node{witnesses[0], witnesses[1], s.readerCache})
	s.requireNoWrite(leftKey, 20*time.Second)
	status := s.getRangeStatus(leftKey)
	require.Equal(t, "unavailable", status.State)
	require.True(t, status.MayBeReadable)
	require.EqualValues(t, 1, s.getCellStatus(1).UnavailableRangeCount)

	witnesses[0].Start()
	s.putValue(leftKey)
	s.RunFor(time.Second)
	require.Zero(t, s.getCellStatus(1).UnavailableRangeCount)
}

// newScenarioWithDistantRange returns the voters of the range of leftKey, its leader first. None of them runs the controller.
func newScenarioWithDistantRange(t *testing.T) (s *scenario, voters []*node) {
	s = newScenario(t, simulation.Options{StoreCount: 6})
	voters = s.getSpareStores(leftKey)
	s.requireSuccess(s.startMove(leftKey, voters...))
	s.RunFor(settleDelay)
	if s.getLeader(leftKey) != voters[0] {
		s.transferLeadership(s.getRoute(leftKey), voters[0])
	}
	return s, voters
}

func (s *scenario) isListedAsServing(key string) bool {
	state, status := s.getRangeStatus(key).State, s.getCellStatus(1)
	isServing := state != "unavailable" && state != "leaderless"
	require.Equal(s.t, isServing, status.UnavailableRangeCount+status.LeaderlessRangeCount == 0)
	return isServing
}

func TestRangeThatServesThroughStoresCutOffFromTheControllerIsListedAsServing(t *testing.T) {
	t.Parallel()
	for _, cutOffIndexes := range [][]int{{0}, {0, 1}, {1, 2}} {
		t.Run(fmt.Sprint(cutOffIndexes), func(t *testing.T) {
			s, voters := newScenarioWithDistantRange(t)
			for _, index := range cutOffIndexes {
				s.setLinkPartition(s.getControllerStore(), voters[index], true)
			}
			s.RunFor(8 * time.Second)
			require.True(t, s.takesWrite(leftKey))
			require.True(t, s.isListedAsServing(leftKey))
			require.Contains(t, fmt.Sprint(s.getCellStatus(1).StoreFaults), voters[cutOffIndexes[0]].Name+" counts as down")

			cutPower(voters[:2])
			s.RunFor(4 * time.Second)
			require.False(t, s.isListedAsServing(leftKey))
		})
	}
}

func TestControllerLeavesAStoreThatDoesNotReachAnother(t *testing.T) {
	s, voters := newScenarioWithDistantRange(t)
	s.interceptors = nil
	previous := s.getControllerStore()
	s.setLinkPartition(previous, voters[0], true)
	s.RunFor(15 * time.Second)
	successor := s.getControllerStore()
	require.NotEqual(t, previous, successor)
	s.RunFor(member.DefaultDeadTimeout)
	require.Equal(t, successor, s.getControllerStore())
	for _, status := range s.getCellStatus(1).Nodes {
		require.True(t, status.IsUp, status.Name)
	}
}

func TestMaintenanceKeepsAVoterOrAWitnessOfEachSystemRange(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.interceptors = nil
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	for _, witness := range witnesses[:3] {
		require.True(t, slices.ContainsFunc(s.getSystemRoute().Range.RecoveryWitnesses, func(m *wire.Member) bool { return m.Address == witness.Address }))
	}
	s.requireSuccess(s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{Witnesses: getMembers(witnesses[3:])}, callTimeout))
	for _, witness := range witnesses[:3] {
		cutPower(s.startMaintenance(forMachine(witness.Machine)))
	}
	s.requireRefusal(forMachine(s.GetNodes(1, simulation.RoleStore)[2].Machine), "all of its witnesses")
}

func TestMaintenanceKeepsAMajorityOfAMoveThatTheControllerHasNotOrdered(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 5})
	leader, _, _ := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)
	s.holdSnapshotChunks(spare[0])
	s.startMove(leftKey, leader, spare[0], spare[1])
	s.RunFor(settleDelay)
	s.startMaintenance(forMachine(spare[0].Machine))
	s.requireRefusal(forMachine(spare[1].Machine), "may be moving")
}

// Neither fault has lasted long enough to change the store's state.
func TestMaintenanceIsRefusedBesideAStoreThatHasJustFailed(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *scenario, store *node){
		"stalled disk": func(s *scenario, store *node) {
			store.Process.SetWorkStalled(true)
			s.putValue(leftKey)
			s.RunFor(1500 * time.Millisecond)
		},
		"power loss in a maintenance": func(s *scenario, store *node) {
			cutPower(s.startMaintenance(forMachine(store.Machine)))
			s.sendMaintenance(&zephyrv1.MaintenanceRequest{Machine: store.Machine})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.interceptors = nil
			_, first, second := s.getReplicas(leftKey)
			fail(s, first)
			s.requireRefusal(forMachine(second.Machine), "a majority of its voters")
			first.Kill()
		})
	}
}

// A store reports no link to one with which it shares no range, so each voter seems to reach more than the controller.
func TestControllerStaysIfEachVoterMissesAnotherStore(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
	stores := s.GetNodes(1, simulation.RoleStore)
	if s.getControllerStore() != stores[0] {
		s.transferLeadership(s.getSystemRoute(), stores[0])
	}
	s.splitRange(splitKey)
	s.requireSuccess(s.startMove(leftKey, stores[0], stores[4], stores[5]))
	s.requireSuccess(s.startMove(rightKey, stores[1], stores[3], stores[5]))
	s.RunFor(settleDelay)
	s.controller.stop()
	s.holdMessages(func(packet *simloop.Packet) bool {
		return len(packet.Message.GetStoreRequest().GetReconfigure().GetStores()) > 0
	})
	s.setLinkPartition(stores[0], stores[3], true)
	s.setLinkPartition(stores[1], stores[4], true)
	s.RunFor(25 * time.Second)
	term := s.getSystemRoute().Term
	s.RunFor(20 * time.Second)
	require.Equal(t, term, s.getSystemRoute().Term)
}

// A stalled disk can also block a store's heartbeats to the controller, while its links stay up.
func TestUnreachedStoreWithAStalledDiskCountsInNoRange(t *testing.T) {
	s, voters := newScenarioWithDistantRange(t)
	s.setLinkPartition(s.getControllerStore(), voters[1], true)
	voters[1].Process.SetWorkStalled(true)
	s.putValue(leftKey)
	s.RunFor(8 * time.Second)
	require.NotContains(t, fmt.Sprint(s.getCellStatus(1).StoreFaults), voters[1].Name+" counts as down")
	voters[1].Kill()
}

// The range serves through a voter that has just three holders left, which the controller does not know.
func TestMaintenanceKeepsTheHoldersOfAVoterThatTheControllerDoesNotReach(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 7})
	stores := s.GetNodes(1, simulation.RoleStore)
	index := slices.IndexFunc(stores[3:], func(store *node) bool { return slices.Contains(store.ListPositionHolders(), s.getControllerStore()) })
	unreached := stores[3+index]
	holders := slices.DeleteFunc(unreached.ListPositionHolders(), func(holder *node) bool { return slices.Contains(stores[:3], holder) })
	others := slices.DeleteFunc(slices.Clone(stores[3:]), func(store *node) bool { return store == unreached || store == holders[0] })
	s.requireSuccess(s.startMove(leftKey, unreached, others[0], others[1]))
	s.RunFor(settleDelay)
	s.setLinkPartition(s.getControllerStore(), unreached, true)
	s.RunFor(4 * time.Second)
	holders[1].CutPower()
	s.RunFor(8 * time.Second)
	require.True(t, s.takesWrite(leftKey))
	s.requireRefusal(forMachine(holders[0].Machine), "would lack")
}

// The dead holder makes the stores give up their holders, which they cannot finish beside two maintenances.
func TestMaintenanceKeepsThePreviousHoldersOfAStore(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	_, follower, _ := s.getReplicas(leftKey)
	spare := s.getSpareStores(leftKey)
	spare[0].CutPower()
	s.RunFor(member.DefaultDeadTimeout - 5*time.Second)
	for _, store := range spare[1:] {
		cutPower(s.startMaintenance(forMachine(store.Machine)))
	}
	s.waitUntil("the stores give up their holders", func() bool {
		return !slices.ContainsFunc(s.GetNodes(1, simulation.RoleStore)[:3], func(store *node) bool { return len(store.ListPositionHolders()) > 0 })
	})
	s.RunFor(time.Second)
	s.requireRefusal(forMachine(follower.Machine), "position holders")
}

func TestKnownBugCellServesNoGetWhileAllItsLinksAreVerySlow(t *testing.T) {
	require.Zero(t, newScenario(t, simulation.Options{}).countGetsOverSlowLinks(900*time.Millisecond, 4))
}

func TestKnownBugRangeIsListedAsUnavailableWhileTheControllerReachesNoneOfItsVoters(t *testing.T) {
	s, voters := newScenarioWithDistantRange(t)
	s.interceptors = nil
	for _, other := range s.getSpareStores(leftKey) {
		for _, voter := range voters {
			s.setLinkPartition(other, voter, true)
		}
	}
	s.RunFor(20 * time.Second)
	require.True(t, s.takesWrite(leftKey))
	require.False(t, s.isListedAsServing(leftKey))
}

// The middle voter could commit with all three, but it reaches only two of its holders, and the leader only that voter.
func TestKnownBugOnlyVoterWithEnoughLinksDoesNotTakeOver(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	leader, middle, distant := s.getReplicas(leftKey)
	for _, holder := range s.getSpareStores(leftKey) {
		s.setLinkPartition(middle, holder, true)
	}
	s.setLinkPartition(leader, distant, true)
	s.startWrite(s.writer, s.newWrite(leftKey))
	s.interceptors = nil
	s.requireNoWrite(leftKey, 25*time.Second)
}

func TestVoterThatHasNeverReportedItsHoldersDoesNotCountAsProtected(t *testing.T) {
	s, voters := newScenarioWithDistantRange(t)
	for _, other := range s.getSpareStores(leftKey) {
		s.setLinkPartition(other, voters[1], true)
	}
	restartNodes(s.getControllerStore())
	s.RunFor(5 * time.Second)
	voters[2].CutPower()
	s.requireNoWrite(leftKey, 10*time.Second)
	require.False(t, s.isListedAsServing(leftKey))
}

func TestRangeOfAnUnreachedLeaderWithOneWitnessIsNotListedAsServing(t *testing.T) {
	s, voters := newScenarioWithDistantRange(t)
	s.setLinkPartition(s.getControllerStore(), voters[0], true)
	s.RunFor(8 * time.Second)
	cutPower(s.GetNodes(1, simulation.RoleWitness)[:2])
	s.requireNoWrite(leftKey, 5*time.Second)
	require.False(t, s.isListedAsServing(leftKey))
}

func TestKnownBugClientStaysWithItsOnlyListedCacheThatIsCutOff(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	client := s.NewClient()
	s.sendDrain(&zephyrv1.DrainRequest{Node: s.writerCache.Name})
	s.RunFor(5 * time.Second)
	require.NoError(t, client.PutAndWait(leftKey))
	s.SetIsolated(s.readerCache, true)
	s.sendDrain(&zephyrv1.DrainRequest{Node: s.writerCache.Name, Cancel: true})
	s.RunFor(15 * time.Second)
	s.putValue(leftKey)
	for range 5 {
		require.NotNil(t, s.attemptWrite(client, s.newWrite(leftKey)))
	}
}
