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
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) getRangeStatus(key string) *zephyrv1.RangeStatus {
	query := &wire.Control_ListRanges{ListRanges: &wire.ListRanges{StartKey: encodeKey(key), IsLookup: true}}
	var ranges []*zephyrv1.RangeStatus
	s.pollUntil("the controller lists the range", func() bool {
		ranges = s.callController(&wire.Control{Cell: 1, Body: query}).GetControlResponse().GetListRanges().GetRanges()
		return len(ranges) > 0
	})
	return ranges[0]
}

// takesWrite reports whether a Put of key succeeds within 10 s.
func (s *scenario) takesWrite(key string) bool {
	write := s.newWrite(key)
	for deadline := s.Now() + 10*time.Second; s.Now() < deadline; s.RunFor(100 * time.Millisecond) {
		if s.attemptWrite(s.writer, write) == nil {
			return true
		}
	}
	return false
}

// The first three stores have the system ranges, and the last three the range of leftKey. After each fault, the status and the
// check of a maintenance must predict what the stop of the last store then does to that range.
func TestStatusAndMaintenanceAgreeWithWhatARangeCanCommit(t *testing.T) {
	for name, test := range map[string]struct {
		storeCount   int
		inject       func(s *scenario, stores []*node)
		survivesStop bool
	}{
		"no fault": {6, func(*scenario, []*node) {}, true},
		"the link between the other voters is down": {6, func(s *scenario, stores []*node) { s.setLinkPartition(stores[3], stores[4], true) }, false},
		"a link of the stopped voter is down":       {6, func(s *scenario, stores []*node) { s.setLinkPartition(stores[3], stores[5], true) }, true},
		"one holder is down":                        {7, func(_ *scenario, stores []*node) { stores[3].Kill() }, true},
		"a voter has lost the links to two holders": {6, func(s *scenario, stores []*node) {
			s.transferLeadership(s.getSystemRoute(), stores[2])
			s.setLinkPartition(stores[3], stores[0], true)
			s.setLinkPartition(stores[3], stores[1], true)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: test.storeCount, WitnessCount: 3, CacheCount: 3})
			stores := s.GetNodes(1, simulation.RoleStore)
			stopped := stores[len(stores)-1]
			s.requireSuccess(s.startMove(leftKey, stores[len(stores)-3:]...))
			s.RunFor(settleDelay)
			if leader := stores[len(stores)-1]; s.getLeader(leftKey) != leader { // It has the links to both other voters.
				s.transferLeadership(s.getRoute(leftKey), leader)
			}
			test.inject(s, stores)
			s.RunFor(8 * time.Second)
			require.True(t, s.takesWrite(leftKey))
			require.NotEqual(t, "unavailable", s.getRangeStatus(leftKey).State)

			isCritical := slices.ContainsFunc(s.getCellStatus(1).CriticalDomains, func(domain *zephyrv1.CriticalDomain) bool { return domain.Name == stopped.Machine })
			require.Equal(t, !test.survivesStop, isCritical)
			require.Equal(t, test.survivesStop, s.sendMaintenance(forMachine(stopped.Machine)).IsActive)

			stopped.Kill()
			s.RunFor(4 * time.Second)
			require.Equal(t, test.survivesStop, s.takesWrite(leftKey))
			require.Equal(t, !test.survivesStop, s.getRangeStatus(leftKey).State == "unavailable")
			require.Equal(t, !test.survivesStop, s.getRangeStatus(leftKey).MayBeReadable, "a partial backup must try it")
			require.Equal(t, !test.survivesStop, s.getCellStatus(1).UnavailableRangeCount > 0)
		})
	}
}

func untilRestart(machine string) *zephyrv1.MaintenanceRequest {
	return &zephyrv1.MaintenanceRequest{Machine: machine, DurationSeconds: maintenanceSeconds, EndsAfterRestart: true}
}

// One node of a machine restarts at once, while the other still serves its load balancers.
func TestMaintenanceLastsUntilEachNodeThatIsStoppingHasRestarted(t *testing.T) {
	for slowIndex, name := range []string{"store", "witness"} {
		t.Run("the "+name+" is slow", func(t *testing.T) {
			s := newMaintainedCell(t, 3, 1, 0)
			nodes := s.startMaintenance(untilRestart("m1"))
			slow := nodes[slowIndex]
			slow.AnnounceStop()
			restartNodes(nodes[1-slowIndex])
			s.RunFor(10 * time.Second)
			s.requireRefusal(untilRestart("m2"), "is in maintenance")
			restartNodes(slow)
			s.startMaintenance(untilRestart("m2"))
		})
	}
}

func TestMaintenanceIsRefusedBesideAStoreThatIsAboutToStop(t *testing.T) {
	s := newMaintainedCell(t, 3, 1, 0)
	store := s.GetNodes(1, simulation.RoleStore)[0]
	store.AnnounceStop()
	s.RunFor(100 * time.Millisecond)
	s.requireRefusal(forMachine("m2"), store.Name+" is stopping")
}

func TestMaintenanceIsRefusedWhileTheOtherCachesAreAboutToStop(t *testing.T) {
	s := newMaintainedCell(t, 3, 1, 0)
	caches := s.GetNodes(1, simulation.RoleCache)
	caches[0].AnnounceStop()
	caches[1].AnnounceStop()
	s.RunFor(100 * time.Millisecond)
	s.requireRefusal(forMachine("m3"), "would have no cache")
	restartNodes(caches[0])
	s.startMaintenance(forMachine("m3"))
}

func TestMaintenanceOfAnEmptyStoreCostsACellNoPositionHolders(t *testing.T) {
	s := newMaintainedCell(t, 6, 1, 3)
	cutPower(s.startMaintenance(forMachine("m6")))
	s.RunFor(member.DefaultDeadTimeout + 10*time.Second)
	for _, status := range s.getCellStatus(1).Nodes {
		if status.Role == "store" && status.IsUp {
			require.Len(t, status.PositionHolders, 5, status.Name)
		}
	}
}

func TestMaintenanceEndsWithTheLastStoreOfItsMachine(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("isDrained=", isDrained), func(t *testing.T) {
			s := newMaintainedCell(t, 4, 1, 0)
			store := s.GetNodes(1, simulation.RoleStore)[3]
			if isDrained {
				s.pollUntil("the drain ends", func() bool { return s.sendDrain(&zephyrv1.DrainRequest{Node: store.Name}).IsFinished })
			}
			s.startMaintenance(untilRestart(store.Machine))
			store.Kill()
			s.RunFor(4 * time.Second)
			require.Len(t, s.getCellStatus(1).Maintenances, 1)
			if isDrained {
				s.RunFor(member.DefaultDeadTimeout)
			} else {
				require.Nil(t, s.callController(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: store.GetID()}}}).GetError())
			}
			require.Empty(t, s.getCellStatus(1).Maintenances)
		})
	}
}

func TestRepairFollowsADeadTimeoutThatWasLoweredAfterAMaintenance(t *testing.T) {
	s := newMaintainedCell(t, 4, 1, 0)
	_, store, _ := s.getReplicas(leftKey)
	require.Nil(t, s.changeSetting("dead-timeout", "2h0m0s", 0))
	s.RunFor(2 * time.Second)
	s.startMaintenance(forMachine(store.Machine))
	s.RunFor(3 * time.Second) // The controller may move.
	s.sendMaintenance(&zephyrv1.MaintenanceRequest{Machine: store.Machine})
	require.Nil(t, s.changeSetting("dead-timeout", "5s", 1))
	store.Kill()
	s.waitUntil("the store is replaced", func() bool { return !s.isMember(leftKey, store) })
}

func TestDrainLeavesAStoreThatIsDownThreePositionHolders(t *testing.T) {
	for _, changesController := range []bool{false, true} {
		t.Run(fmt.Sprint("changesController=", changesController), func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 10})
			listEmptyHolders := func(store *node) []*node {
				return slices.DeleteFunc(store.ListPositionHolders(), func(holder *node) bool { return s.isMember(leftKey, holder) })
			}
			spare := s.getSpareStores(leftKey)
			down := spare[slices.IndexFunc(spare, func(store *node) bool { return len(listEmptyHolders(store)) >= 3 })]
			holders := listEmptyHolders(down)
			down.Kill()
			if changesController {
				restartNodes(s.FindNode(s.getSystemRoute().LeaderStoreId))
			}
			s.RunFor(8 * time.Second)
			sendDrain := func(store *node) *zephyrv1.DrainResponse {
				return s.sendDrain(&zephyrv1.DrainRequest{Node: store.Name})
			}
			for _, holder := range holders[:2] {
				s.pollUntil("the drain ends", func() bool { return sendDrain(holder).IsFinished })
			}
			sendDrain(holders[2])
			s.RunFor(5 * time.Second)
			require.Contains(t, sendDrain(holders[2]).Obstacle, down.Name+" may still need")
			down.Start()
			s.pollUntil("the last drain ends", func() bool { return sendDrain(holders[2]).IsFinished })
			require.NotContains(t, down.ListPositionHolders(), holders[2])
		})
	}
}
