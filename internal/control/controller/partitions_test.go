package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// writeFor starts one write of "key" per second for duration. The writes may fail.
func (f *fixture) writeFor(duration time.Duration, clients ...*simulation.Client) {
	for deadline := f.Now() + duration; f.Now() < deadline; f.RunFor(time.Second) {
		for _, client := range clients {
			client.AttemptWrite(client.NewWrite(simulation.Operation{Key: "key", Value: f.History.NewValue()}), func(*wire.Error) {})
		}
	}
}

func (f *fixture) listWitnesses(key string) (witnesses []*simulation.Node) {
	for _, witness := range f.findRoute(key).Range.Witnesses {
		witnesses = append(witnesses, f.FindNode(witness.Id))
	}
	return witnesses
}

func TestStoreThatNoCacheReachesLosesItsLeaderships(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	caches := f.GetNodes(1, simulation.RoleCache)
	f.moveRange("key", stores[3:]...)
	leader := f.FindNode(f.findRoute("key").LeaderStoreId)
	f.partitionNodes([]*simulation.Node{leader}, caches)
	f.writeFor(20*time.Second, f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1]))
	require.NoError(t, f.client.PutAndWait("key"))
	require.Equal(t, "suspect", f.getNodeState(leader))

	f.Heal()
	f.waitUntil("the return of the store", func() bool { return f.getNodeState(leader) == "live" })
}

func TestControllerLeavesAStoreThatNoCacheReaches(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.split(1, 12)
	f.RunFor(5 * time.Second)
	host, caches := f.findController(1), f.GetNodes(1, simulation.RoleCache)
	clients := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])}
	f.partitionNodes([]*simulation.Node{host}, caches)
	for range 30 {
		for index := range 24 {
			client := clients[index/12]
			write := client.NewWrite(simulation.Operation{Key: fmt.Sprintf("%03d", index%12), Value: f.History.NewValue()})
			client.AttemptWrite(write, func(*wire.Error) {})
		}
		f.RunFor(time.Second)
	}
	for index := range 12 {
		require.NoError(t, f.client.PutAndWait(fmt.Sprintf("%03d", index)))
	}
	require.NotEqual(t, host.Name, f.findController(1).Name)
	require.Equal(t, "suspect", f.getNodeState(host))

	f.Heal()
	f.waitUntil("the return of the store", func() bool { return f.getNodeState(host) == "live" })
}

func TestOnlyStoreThatOneCacheCannotReachLosesItsLeaderships(t *testing.T) {
	t.Parallel()
	for _, isController := range []bool{false, true} {
		t.Run(fmt.Sprint("isController=", isController), func(t *testing.T) {
			f := newFixture(t, simulation.Options{CacheCount: 3})
			f.split(1, 5)
			f.RunFor(5 * time.Second)
			stores, cache := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)[0]
			store := stores[slices.IndexFunc(stores, func(n *simulation.Node) bool { return n == f.findController(1) == isController })]
			transfer := &wire.Reconfigure{LeaderStoreId: store.GetID()}
			require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.findRoute("key"), transfer, done) }).GetError())
			client := f.NewPinnedClient(cache)
			f.partitionNodes([]*simulation.Node{store}, []*simulation.Node{cache})
			f.writeFor(30*time.Second, client)
			for index := range 5 {
				require.NoError(t, client.PutAndWait(fmt.Sprintf("%03d", index)))
			}
			require.Equal(t, "live", f.getNodeState(cache))
			require.Equal(t, "suspect", f.getNodeState(store))

			f.Heal()
			f.waitUntil("the return of the store", func() bool { return f.getNodeState(store) == "live" })
		})
	}
}

func TestControllerMovesOnceToTheOnlyStoreThatCachesReach(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.RunFor(2 * time.Second)
	host, term := f.findController(1), f.Ranges.FindByID(2).Term
	others := slices.DeleteFunc(f.GetNodes(1, simulation.RoleStore), func(n *simulation.Node) bool { return n == host })
	f.partitionNodes([]*simulation.Node{host, others[0]}, f.GetNodes(1, simulation.RoleCache))
	f.RunFor(time.Minute)
	require.Equal(t, others[1].Name, f.findController(1).Name)
	require.Equal(t, term+1, f.Ranges.FindByID(2).Term)
}

func TestControllerStaysWhileItsCachesAreDown(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.RunFor(2 * time.Second)
	term := f.Ranges.FindByID(2).Term
	for _, cache := range f.GetNodes(1, simulation.RoleCache) {
		cache.CutPower()
	}
	f.RunFor(time.Minute)
	require.Equal(t, term, f.Ranges.FindByID(2).Term)
}

func TestCacheThatCannotReachTwoStoresReceivesNoForwardedRequest(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 5})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.moveRange("key", stores[2:]...)
	transfer := &wire.Reconfigure{LeaderStoreId: stores[3].GetID()}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.findRoute("key"), transfer, done) }).GetError())
	f.partitionNodes(caches[:1], stores[3:])
	f.writeFor(20*time.Second, f.NewPinnedClient(caches[0]))
	remote := f.NewPinnedClient(f.GetNodes(2, simulation.RoleCache)[0])
	for _, key := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		require.NoError(t, remote.PutAndWait(key))
	}
	require.Equal(t, "suspect", f.getNodeState(caches[0]))
	require.Equal(t, "live", f.getNodeState(stores[3]))
	require.False(t, caches[0].IsReady())

	f.Heal()
	f.waitUntil("the return of the cache", func() bool { return f.getNodeState(caches[0]) == "live" && caches[0].IsReady() })
}

func TestCacheThatMissesTheControllerAndAnotherStoreIsNotReady(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.RunFor(2 * time.Second)
	host, caches := f.findController(1), f.GetNodes(1, simulation.RoleCache)
	others := slices.DeleteFunc(f.GetNodes(1, simulation.RoleStore), func(n *simulation.Node) bool { return n == host })
	f.partitionNodes([]*simulation.Node{host, others[0]}, caches[:1])
	f.RunFor(40 * time.Second)
	require.False(t, caches[0].IsReady())
	require.True(t, caches[1].IsReady())

	host.CutPower()
	others[0].CutPower()
	f.RunFor(time.Minute)
	require.True(t, caches[0].IsReady() && caches[1].IsReady(), "a cell without a controller keeps its caches")
}

// Without its witnesses and one voter, the system range has a leader that cannot commit. A new one starts
// no controller, and the controller of an old one answers no heartbeat.
func TestCacheStaysReadyWhileTheSystemRangeCannotCommit(t *testing.T) {
	for name, isLeaderLost := range map[string]bool{"new leader": true, "old leader": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, simulation.Options{})
			f.RunFor(2 * time.Second)
			stores := f.GetNodes(1, simulation.RoleStore)
			index := slices.IndexFunc(stores, func(store *simulation.Node) bool { return (store == f.findController(1)) == isLeaderLost })
			for _, node := range append(f.GetNodes(1, simulation.RoleWitness), stores[index]) {
				node.Kill()
			}
			for second := range 90 {
				f.RunFor(time.Second)
				require.True(t, f.GetNodes(1, simulation.RoleCache)[0].IsReady(), "second %d", second)
			}
		})
	}
}

func TestCacheThatReachesOnlyTheStoresOfAnotherCellIsNotReady(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	cache := f.GetNodes(1, simulation.RoleCache)[0]
	f.RunFor(2 * time.Second)
	f.partitionNodes([]*simulation.Node{cache}, f.GetNodes(1, simulation.RoleStore))
	f.RunFor(45 * time.Second)
	require.False(t, cache.IsReady())
	f.Heal()
	f.waitUntil("the return of the cache", cache.IsReady)
}

func TestWitnessThatOnlyTheControllerReachesIsRevokedBesideALostOne(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores, witnesses := f.GetNodes(1, simulation.RoleStore), f.listWitnesses("key")
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	witnesses[0].Kill()
	f.RunFor(20 * time.Second)
	f.partitionNodes(witnesses[1:2], stores[3:])
	f.writeFor(10*time.Second, f.client)
	for range 30 {
		startedAt := f.Now()
		require.NoError(t, f.client.PutAndWait("key"))
		require.Less(t, f.Now()-startedAt, time.Second)
		f.RunFor(time.Second)
	}
	require.NoError(t, f.History.Check())
}

func TestMigrationToTwoLostWitnessesBlocksWritesOnlyBriefly(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	witnesses, change := f.GetNodes(2, simulation.RoleWitness), &wire.Reconfigure{Cell: 2}
	for index, store := range f.GetNodes(2, simulation.RoleStore) {
		change.Stores, change.Witnesses = append(change.Stores, store.GetMember()), append(change.Witnesses, witnesses[index].GetMember())
	}
	f.RunFor(2 * time.Second)
	witnesses[0].Kill()
	witnesses[1].Kill()
	f.Operator.Reconfigure(f.findRoute("key"), change, func(*wire.Message) {})
	for deadline := f.Now() + 20*time.Second; f.Now() < deadline; f.RunFor(100 * time.Millisecond) {
		startedAt := f.Now()
		require.NoError(t, f.client.PutAndWait("key"))
		require.Less(t, f.Now()-startedAt, 2*time.Second)
	}
	require.EqualValues(t, 2, f.findRoute("key").Range.Cell)
}

func TestStatusNamesNoWaitForWitnessesThatNoRangeHas(t *testing.T) {
	f := newFixture(t, simulation.Options{WitnessCount: 6})
	used := f.listWitnesses("key")
	unused := slices.DeleteFunc(f.GetNodes(1, simulation.RoleWitness), func(n *simulation.Node) bool { return slices.Contains(used, n) })
	f.RunFor(2 * time.Second)
	for _, node := range []*simulation.Node{unused[0], unused[1], f.GetNodes(1, simulation.RoleCache)[0]} {
		node.CutPower()
	}
	f.RunFor(time.Minute)
	require.Contains(t, []string{f.getNodeState(unused[0]), f.getNodeState(unused[1])}, "dead", "one revocation is blocked")
	require.Empty(t, f.getStatus(1).BlockedRevocations)
}

func TestRestartedCacheOfAnotherCellBlocksNoRevocation(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	witnesses, foreignCache := f.listWitnesses("key"), f.GetNodes(2, simulation.RoleCache)[0]
	f.requireService("key")
	// Without a cache to forward to, the foreign one registers with cell 1.
	f.partitionNodes([]*simulation.Node{foreignCache}, f.GetNodes(1, simulation.RoleCache))
	hasRegistered := false
	f.Filter = func(packet *simloop.Packet) bool {
		hasRegistered = hasRegistered || packet.To == foreignCache.Address && packet.Message.GetCheckResponse() != nil
		return true
	}
	reader := f.NewPinnedClient(foreignCache)
	f.waitUntil("a check by the foreign cache", func() bool { return reader.GetAndWait("key") == nil && hasRegistered })
	f.SetIsolated(witnesses[0], true)
	f.SetIsolated(witnesses[1], true)
	foreignCache.Kill()
	foreignCache.Start()

	writer := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0])
	f.writeFor(40*time.Second, writer)
	require.NoError(t, writer.PutAndWait("key"))
}

func TestWitnessThatOneStoreCannotReachKeepsItsIDBesideALostOne(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.split(1, 30)
	witnesses := f.listWitnesses("key")
	witnesses[0].Kill()
	f.RunFor(20 * time.Second)
	store := slices.DeleteFunc(f.GetNodes(1, simulation.RoleStore), func(n *simulation.Node) bool { return n == f.findController(1) })[0]
	id := witnesses[1].GetID()
	f.partitionNodes(witnesses[1:2], []*simulation.Node{store})
	for index := range 30 { // Each range of the store is blocked in turn, until its leader changes.
		require.NoError(t, f.client.PutAndWait(fmt.Sprintf("%03d", index)))
	}
	require.Equal(t, id, witnesses[1].GetID())
	require.Equal(t, "live", f.getNodeState(witnesses[1]))
}

// While the root is down, the span map keeps naming the cell that the range has left.
func TestCacheReturnsToItsOwnRouteIfForwardingFails(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.split(1, 1)
	f.RunFor(5 * time.Second)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetCellReport() == nil }
	caches, stores := f.GetNodes(2, simulation.RoleCache), f.GetNodes(0, simulation.RoleStore)
	f.partitionNodes(f.GetNodes(1, simulation.RoleCache), stores)
	f.startMigration(2)
	f.RunFor(10 * time.Second)
	f.client = f.NewPinnedClient(caches[0])
	f.requireService(rightKey)
	f.partitionNodes(caches, stores)
	f.writeFor(4*time.Second, f.client)
	f.Heal()
	f.partitionNodes(f.GetNodes(1, simulation.RoleCache), stores)
	f.requireService(rightKey)
}

func (f *fixture) transferLeadership(key string, store *simulation.Node) {
	f.waitUntil("the transfer", func() bool {
		f.Call(func(done func(*wire.Message)) {
			f.Operator.Reconfigure(f.findRoute(key), &wire.Reconfigure{LeaderStoreId: store.GetID()}, done)
		})
		return f.findRoute(key).LeaderStoreId == store.GetID()
	})
}

// keepRangeAwake writes "key" so often that its followers elect nobody, and lets other try once per second.
func (f *fixture) keepRangeAwake(duration time.Duration, writer, other *simulation.Client) {
	const interval = 100 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
		writer.AttemptWrite(writer.NewWrite(simulation.Operation{Key: "key", Value: f.History.NewValue()}), func(*wire.Error) {})
		if elapsed%time.Second == 0 {
			other.Get("key", func(simulation.Value, *wire.Error) {})
		}
		f.RunFor(interval)
	}
}

func TestHandOffTriesAnotherSuccessor(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		t.Run(fmt.Sprint("unreachable follower ", index), func(t *testing.T) {
			f, stores := newFixtureWithStores(t, 6)
			f.blockPlannedMoves()
			f.moveRange("key", stores[3:]...)
			f.transferLeadership("key", stores[3])
			caches := f.GetNodes(1, simulation.RoleCache)
			client := f.NewPinnedClient(caches[0])
			f.partitionNodes(stores[3:4], []*simulation.Node{caches[0], stores[4+index]})
			f.keepRangeAwake(20*time.Second, f.NewPinnedClient(caches[1]), client)
			require.Equal(t, stores[5-index].GetID(), f.findRoute("key").LeaderStoreId)
			require.NoError(t, client.PutAndWait("key"))
		})
	}
}

func TestLeaderThatNeitherACacheNorTheControllerReachesHandsOffItsRange(t *testing.T) {
	t.Parallel()
	for state, delay := range map[string]time.Duration{"suspect": 0, "dead": 35 * time.Second} {
		t.Run(state, func(t *testing.T) {
			f := newFixture(t, simulation.Options{StoreCount: 6})
			stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
			f.blockPlannedMoves()
			f.moveRange("key", stores[3:]...)
			f.transferLeadership("key", stores[3])
			client, writer := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
			f.partitionNodes(stores[3:4], stores[:3])
			f.keepRangeAwake(delay, writer, client)
			require.Equal(t, stores[3].GetID(), f.findRoute("key").LeaderStoreId)

			f.partitionNodes(stores[3:4], caches[:1])
			f.keepRangeAwake(20*time.Second, writer, client)
			require.NotEqual(t, stores[3].GetID(), f.findRoute("key").LeaderStoreId)
			require.NoError(t, client.PutAndWait("key"))
			require.True(t, caches[0].IsReady())
			require.True(t, caches[1].IsReady())
		})
	}
}

func TestSilentLeaderAndAnotherUnreachableStoreBothHandOffTheirRanges(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.split(1, 1)
	f.transferLeadership("key", stores[3])
	f.transferLeadership("0", stores[4])
	clients := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])}
	f.partitionNodes(stores[3:4], slices.Concat(stores[:3], caches[:1]))
	f.partitionNodes(stores[4:5], caches[1:])
	for range 25 {
		clients[1].Get("0", func(simulation.Value, *wire.Error) {})
		f.keepRangeAwake(time.Second, clients[1], clients[0])
	}
	for _, client := range clients {
		require.NoError(t, client.PutAndWait("0"))
		require.NoError(t, client.PutAndWait("key"))
	}
}

func TestCacheIsUnlistedForASilentLeaderWithoutASuccessor(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.split(1, 1)
	f.transferLeadership("key", stores[3])
	f.transferLeadership("0", stores[4])
	clients := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])}
	f.partitionNodes(stores[3:4], slices.Concat(stores[:3], stores[5:], caches[:1]))
	f.partitionNodes(stores[4:5], caches[1:])
	for range 25 {
		clients[1].Get("0", func(simulation.Value, *wire.Error) {})
		f.keepRangeAwake(time.Second, clients[1], clients[0])
	}
	require.Equal(t, stores[3].GetID(), f.findRoute("key").LeaderStoreId)
	require.False(t, caches[0].IsReady())
	require.True(t, caches[1].IsReady())

	// No cache is at fault for a leader that has stopped, even if its range can elect no other.
	stores[3].Kill()
	stores[5].Kill()
	f.waitUntil("the return of the cache", caches[0].IsReady)
}
