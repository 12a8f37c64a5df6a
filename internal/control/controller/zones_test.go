package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/test/simulation"
)

const zoneDeadTimeout = 4 * time.Second

func newZonedFixture(t *testing.T, nodeCount, zoneCount int) *fixture {
	return newFixture(t, simulation.Options{
		StoreCount: nodeCount, WitnessCount: nodeCount, CacheCount: 1, ZoneCount: zoneCount, Controller: controller.Config{DeadTimeout: zoneDeadTimeout},
	})
}

func (f *fixture) listZoneNodes(zone string) []*simulation.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *simulation.Node) bool { return node.Zone != zone })
}

// findZoneMajority returns a range with two voters or two witnesses in one zone, or nil.
func (f *fixture) findZoneMajority() *wire.Descriptor {
	for _, route := range f.ListRoutes() {
		d := route.Range
		var voters []*wire.Member
		for _, replica := range d.Replicas {
			if replica.Role == wire.ReplicaRole_REPLICA_ROLE_VOTER || replica.Role == wire.ReplicaRole_REPLICA_ROLE_INCOMING {
				voters = append(voters, replica.Store)
			}
		}
		for _, members := range [][]*wire.Member{voters, d.Witnesses, d.RecoveryWitnesses} {
			zones := map[string]bool{}
			for _, node := range f.Nodes {
				if slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Address == node.Address }) {
					zones[node.Zone] = true
				}
			}
			if len(zones) < len(members) {
				return d
			}
		}
	}
	return nil
}

func (f *fixture) moveRoute(route *wire.Route, stores ...*simulation.Node) {
	f.t.Helper()
	change := &wire.Reconfigure{}
	for _, store := range stores {
		change.Stores = append(change.Stores, store.GetMember())
	}
	require.Nil(f.t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(route, change, done) }).GetError())
}

func TestOutageOfAZoneGivesNoOtherAMajority(t *testing.T) {
	f := newZonedFixture(t, 6, 3)
	f.split(1, 5)
	f.waitUntil("spread ranges", func() bool { return f.findZoneMajority() == nil && f.CheckReplication() == nil })
	for _, node := range f.listZoneNodes("c") {
		f.SetIsolated(node, true)
	}
	for range 15 {
		f.RunFor(zoneDeadTimeout)
		require.Nil(t, f.findZoneMajority())
	}
	f.requireService("key")
	status := f.getStatus(1)
	require.Equal(t, status.RangeCount+status.SystemRangeCount, status.AtRiskRangeCount)

	f.Heal()
	f.waitUntil("the end of the risk", func() bool { return f.getStatus(1).AtRiskRangeCount == 0 && f.CheckReplication() == nil })
	for _, node := range f.listZoneNodes("b") {
		f.SetIsolated(node, true)
	}
	f.requireService("key")
}

func TestRemovedZoneIsReplacedAndReported(t *testing.T) {
	f := newZonedFixture(t, 5, 3)
	lost := f.listZoneNodes("c")
	for _, node := range lost {
		node.Kill()
	}
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(lost[0]) == "dead" })
	f.removeNodes(lost[0])
	f.waitUntil("the repair", func() bool {
		status := f.getStatus(1)
		return status.UnderReplicatedRangeCount+status.UnderWitnessedRangeCount == 0
	})
	status := f.getStatus(1)
	require.EqualValues(t, 3, status.AtRiskRangeCount)
	require.NotEmpty(t, status.CriticalDomains)
	require.True(t, status.CriticalDomains[0].IsZone)
	for _, r := range f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_ListRanges{ListRanges: &wire.ListRanges{}}}).GetListRanges().Ranges {
		require.Equal(t, "at-risk", r.State)
	}
}

func TestMajorityInOneZoneIsCorrected(t *testing.T) {
	f := newZonedFixture(t, 6, 3)
	stores := f.GetNodes(1, simulation.RoleStore)
	for _, route := range f.ListRoutes() {
		f.moveRoute(f.Ranges.FindByID(route.Range.RangeId), stores[0], stores[1], stores[3])
	}
	f.RunFor(time.Second)
	f.waitUntil("spread ranges", func() bool { return f.findZoneMajority() == nil && f.CheckReplication() == nil })
	require.Zero(t, f.getStatus(1).AtRiskRangeCount)
}

func TestLastNodeOfAZoneIsNotDrained(t *testing.T) {
	f := newZonedFixture(t, 5, 3)
	for _, node := range f.listZoneNodes("c") {
		require.Contains(t, f.drain(node).GetError().GetMessage(), "too few machines or zones")
	}
	require.Nil(t, f.drain(f.GetNodes(1, simulation.RoleStore)[0]).GetError())
}

func TestRecoverSpreadsTheRangeOverZones(t *testing.T) {
	f := newZonedFixture(t, 8, 3)
	stores := f.GetNodes(1, simulation.RoleStore)
	// Zone c keeps only a founder, which has the most ranges.
	f.moveRoute(f.listUserRanges()[0], stores[3], stores[4], stores[5])
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())
	rangeID := f.listUserRanges()[0].Range.RangeId
	stores[4].Kill()
	stores[5].Kill()
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[4]) == "dead" && f.getNodeState(stores[5]) == "dead" })
	f.removeNodes(stores[4], stores[5])
	control := &wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: &zephyrv1.RecoverRequest{RangeId: rangeID}}}
	require.Contains(t, f.requireCall(control).GetRecover().Description, "rebuilt on store-1d, store-1h, store-1c ")
	control.GetRecover().Confirm = true
	f.requireCall(control)
	f.requireService("key")
	require.Positive(t, routing.CountRecoveries(f.listUserRanges()[0].Range.Generation))
	require.Nil(t, f.findZoneMajority())
}

func TestRepairWaitsLongerForAZoneThanForAStore(t *testing.T) {
	f := newZonedFixture(t, 8, 4)
	f.split(1, 7)
	stores := f.GetNodes(1, simulation.RoleStore)
	zoneStores := []*simulation.Node{stores[2], stores[6]}
	countReplicas := func() int { return f.countRanges(zoneStores[0].GetID()) + f.countRanges(zoneStores[1].GetID()) }
	f.RunFor(20 * time.Second)
	replicaCount := countReplicas()
	require.Positive(t, replicaCount)

	for _, store := range zoneStores {
		f.SetIsolated(store, true)
	}
	f.RunFor(9 * zoneDeadTimeout)
	require.Equal(t, replicaCount, countReplicas())
	f.RunFor(4 * zoneDeadTimeout)
	require.Zero(t, countReplicas())

	f.SetIsolated(stores[1], true)
	f.RunFor(4 * zoneDeadTimeout)
	require.Zero(t, f.countRanges(stores[1].GetID()))
}

func TestStoresOfAReturningZoneGetAnotherDeadTimeout(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6, ZoneCount: 3})
	stores := f.GetNodes(1, simulation.RoleStore)
	first, last := stores[5], stores[2]
	replicaCount := f.countRanges(last.GetID())
	f.SetIsolated(first, true)
	f.SetIsolated(last, true)
	f.RunFor(time.Minute)
	f.SetIsolated(first, false)
	f.RunFor(25 * time.Second)
	require.Equal(t, replicaCount, f.countRanges(last.GetID()))
	f.waitUntil("the repair", func() bool { return f.countRanges(last.GetID()) == 0 })
}
