package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// These tests cover failures that leave the heartbeats intact, and state that must not outlast a failure.

func TestRepairMovesOnFromATargetThatTheLeaderCannotReach(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.moveRange("key", stores[3:]...)
	stores[5].CutPower()
	var target *simulation.Node
	f.Filter = func(packet *simloop.Packet) bool {
		if members := packet.Message.GetStoreRequest().GetReconfigure().GetStores(); target == nil && len(members) > 0 {
			target = f.FindNode(members[len(members)-1].Id)
		}
		isBetween := func(from, to string) bool {
			return from == target.Address && (to == stores[3].Address || to == stores[4].Address)
		}
		return target == nil || packet.Message.GetStoreBatch() == nil || !isBetween(packet.From, packet.To) && !isBetween(packet.To, packet.From)
	}
	f.waitUntil("the first attempt", func() bool { return target != nil })
	startedAt := f.Now()
	f.waitUntil("the repair", func() bool { return f.countRanges(stores[5].GetID()) == 0 })
	require.Less(t, f.Now()-startedAt, 15*time.Second, "the timeout of a copy is at least 20 s")
}

func TestLeaderWhoseEntriesDoNotArriveResigns(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.moveRange("key", stores[3:]...)
	leader := f.FindNode(f.findRoute("key").LeaderStoreId)
	f.Filter = func(packet *simloop.Packet) bool {
		return packet.From != leader.Address ||
			!slices.ContainsFunc(packet.Message.GetStoreBatch().GetMessages(), func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 })
	}
	f.requireService("key")
	f.requireRefusedTransfer("key", leader)
}

func (f *fixture) requireRefusedTransfer(key string, store *simulation.Node) {
	route := f.findRoute(key)
	f.Call(func(done func(*wire.Message)) {
		f.Operator.Reconfigure(route, &wire.Reconfigure{LeaderStoreId: store.GetID()}, done)
	})
	f.RunFor(time.Second)
	require.Equal(f.t, route.Term, f.findRoute(key).Term)
}

func TestStoreWithoutAWitnessQuorumReceivesNoLeadership(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.moveRange("key", stores[3:]...)
	followers := slices.DeleteFunc(stores[3:], func(store *simulation.Node) bool { return store.GetID() == f.findRoute("key").LeaderStoreId })
	f.partitionNodes(followers[:1], f.GetNodes(1, simulation.RoleWitness)[:2])
	f.RunFor(2 * time.Second)
	f.requireRefusedTransfer("key", followers[0])
}

func TestStoreWithAStalledDiskIsReplaced(t *testing.T) {
	f, stores := newFixtureWithStores(t, 4)
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetHeartbeat().GetStore(); report != nil && packet.From == stores[0].Address {
			report.IsStalled = true
		}
		return true
	}
	f.waitUntil("the repair", func() bool { return f.countRanges(stores[0].GetID()) == 0 })
	require.Equal(t, "dead", f.getNodeState(stores[0]))
}

func TestStoppedReplicasAreNoMajority(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetHeartbeat().GetStore(); report != nil && packet.From > stores[3].Address {
			report.StoppedRangeIds = []uint64{routing.FirstUserRangeID}
		}
		return true
	}
	f.moveRange("key", stores[3:]...)
	require.EqualValues(t, 1, f.getStatus(1).UnavailableRangeCount)
}

func (f *fixture) drainAndDestroy(stores ...*simulation.Node) {
	for _, store := range stores {
		require.Nil(f.t, f.drain(store).GetError())
		f.waitUntil("the drain", func() bool { return f.observeDrain(store).GetIsFinished() })
		store.Destroy()
	}
}

func TestCacheGivesUpARouteWhoseStoresAreGone(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 6})
	stores, cache := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)[0]
	client := f.NewPinnedClient(cache)
	f.moveRange("key", stores[3:]...)
	f.split(1, 1)
	require.NoError(t, client.PutAndWait("key"))

	f.SetIsolated(cache, true)
	f.RunFor(5 * time.Second)
	f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}}})
	f.drainAndDestroy(stores[3:]...)
	f.transferController(1)
	f.Heal()
	f.waitUntil("a read", func() bool { return client.GetAndWait("key") == nil })
}

func TestCacheFindsTheControllerAfterAllItsStoresWereReplaced(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores, cache := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)[0]
	nodes := f.Nodes
	f.Nodes = stores[:3] // the join addresses of the cache
	cache.Kill()
	cache.Start()
	f.Nodes = nodes
	f.waitUntil("the cache", cache.IsReady)

	f.SetIsolated(cache, true)
	f.RunFor(5 * time.Second)
	f.drainAndDestroy(stores[:3]...)
	f.waitUntil("the end of its readiness", func() bool { return !cache.IsReady() })
	f.Heal()
	f.waitUntil("its readiness", cache.IsReady)
	client := f.NewPinnedClient(cache)
	f.waitUntil("a write", func() bool { return client.PutAndWait("key") == nil })
}

func TestCrashedWitnessAndCacheStayListedUntilTheyReturn(t *testing.T) {
	f := newFixture(t, simulation.Options{WitnessCount: 4})
	f.GetNodes(1, simulation.RoleWitness)[0].Kill()
	f.GetNodes(1, simulation.RoleCache)[0].Kill()
	f.GetNodes(1, simulation.RoleCache)[1].DrainAndStop()
	f.RunFor(time.Minute)
	var departures []string
	for _, status := range f.getStatus(1).DepartedNodes {
		departures = append(departures, status.Name+" "+status.State)
	}
	require.Equal(t, []string{"witness-1a dead", "cache-1a dead"}, departures)
	f.StartAll()
	f.waitUntil("their return", func() bool { return len(f.getStatus(1).DepartedNodes) == 0 })
}

func TestManualSplitStaysPinnedAfterAMigration(t *testing.T) {
	options := simulation.Options{CellCount: 2}
	options.Controller.Policy.MergeDelay = time.Second
	f := newFixture(t, options)
	f.split(1, 1)
	f.waitUntil("the drain order", func() bool { return f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError() == nil })
	f.RunFor(time.Minute)
	require.EqualValues(t, 2, f.getStatus(2).RangeCount)
}

func TestStatusCountsARangeThatWaitsForAVoterAsUnavailable(t *testing.T) {
	t.Parallel()
	// From version 5 on, a range needs only a majority once its witnesses are revoked.
	versions := map[string]clusterversion.Version{"with all witnesses": clusterversion.V4}
	for name, killVoter := range map[string]func(f *fixture, voter, other *simulation.Node){
		"with all witnesses": func(f *fixture, voter, _ *simulation.Node) {
			for _, node := range append(f.listWitnesses("key"), voter) {
				node.Kill()
			}
		},
		"beside an absent voter": func(f *fixture, voter, other *simulation.Node) {
			other.Kill()
			f.writeFor(10*time.Second, f.client)
			require.Zero(f.t, f.getStatus(1).UnavailableRangeCount)
			voter.Kill()
			other.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true, WitnessCount: 6, InitialVersion: versions[name]})
			stores := f.GetNodes(1, simulation.RoleStore)
			f.blockPlannedMoves()
			f.moveRange("key", stores[3:]...)
			voterID := stores[3].GetID()
			killVoter(f, stores[3], stores[4])
			require.Error(t, f.client.PutAndWait("key"))
			require.EqualValues(t, 1, f.getStatus(1).UnavailableRangeCount)
			listing := f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_ListRanges{ListRanges: &wire.ListRanges{}}}).GetListRanges()
			require.NotEmpty(t, listing.Ranges)
			for _, listed := range listing.Ranges {
				require.NotEqual(t, "unavailable", listed.State, "a partial backup would skip a range that may be readable")
			}

			f.DeclareLost(voterID)
			f.requireService("key")
			f.waitUntil("the end of the count", func() bool { return f.getStatus(1).UnavailableRangeCount == 0 })
		})
	}
}
