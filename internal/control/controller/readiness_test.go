package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

// requireFailingWrite requires that a write of "key" fails for cutOff, while connected keeps the range awake.
func (f *fixture) requireFailingWrite(connected, cutOff *simulation.Client) {
	var failure *wire.Error
	cutOff.AttemptWrite(cutOff.NewWrite(simulation.Operation{Key: "key", Value: f.History.NewValue()}), func(err *wire.Error) { failure = err })
	f.keepRangeAwake(5*time.Second, connected, cutOff)
	require.NotNil(f.t, failure)
	require.NoError(f.t, connected.PutAndWait("key"))
}

// separateCaches keeps the caches of cell 1 from forwarding to each other.
func (f *fixture) separateCaches() {
	caches := f.GetNodes(1, simulation.RoleCache)
	for index := range caches {
		f.partitionNodes(caches[:index], caches[index:index+1])
	}
}

// listStoresWithoutController returns the stores of cell 1 that do not run its controller.
func (f *fixture) listStoresWithoutController() []*simulation.Node {
	return slices.DeleteFunc(f.GetNodes(1, simulation.RoleStore), func(n *simulation.Node) bool { return n == f.findController(1) })
}

func TestMostCachesAreUnlistedForALeaderWithoutASuccessor(t *testing.T) {
	t.Parallel()
	for name, isSilent := range map[string]bool{"silent leader": true, "working leader": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true, CacheCount: 3})
			stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
			f.blockPlannedMoves()
			f.moveRange("key", stores[3:]...)
			f.transferLeadership("key", stores[3])
			require.Nil(t, f.drain(stores[4]).GetError()) // The only follower that the leader reaches is no successor.
			f.separateCaches()
			f.partitionNodes(stores[3:4], slices.Concat(stores[5:], caches[:2]))
			if isSilent {
				f.partitionNodes(stores[3:4], stores[:3])
			}
			cutOff, connected := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])}, f.NewPinnedClient(caches[2])
			for second := range 25 {
				f.keepRangeAwake(time.Second, connected, cutOff[second%2])
			}
			f.requireFailingWrite(connected, cutOff[0])
			require.False(t, caches[0].IsReady() || caches[1].IsReady())
			require.True(t, caches[2].IsReady())

			f.Heal()
			f.waitUntil("the return of the caches", func() bool { return caches[0].IsReady() && caches[1].IsReady() })
		})
	}
}

func TestRangeThatCannotBeRepairedIsStillHandedOff(t *testing.T) {
	f, _ := newFixtureWithStores(t, 3)
	f.RunFor(2 * time.Second)
	stores, caches := f.listStoresWithoutController(), f.GetNodes(1, simulation.RoleCache)
	f.killUntilDead(stores[0])
	f.transferLeadership("key", stores[1])
	client := f.NewPinnedClient(caches[0])
	f.partitionNodes(stores[1:], caches[:1])
	f.keepRangeAwake(20*time.Second, f.NewPinnedClient(caches[1]), client)
	require.NoError(t, client.PutAndWait("key"))
	require.True(t, caches[0].IsReady())
}

func TestStoresHandOffTheirRangesIfEveryCacheMissesOne(t *testing.T) {
	t.Parallel()
	for name, missesController := range map[string]bool{"with the controller's store": true, "without the controller's store": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, simulation.Options{})
			f.split(1, 1)
			f.RunFor(2 * time.Second)
			stores, caches := f.listStoresWithoutController(), f.GetNodes(1, simulation.RoleCache)
			if missesController {
				stores[0] = f.findController(1)
			}
			f.transferLeadership("key", stores[0])
			f.transferLeadership("0", stores[1])
			clients := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])}
			f.partitionNodes(stores[:1], caches[:1])
			f.partitionNodes(stores[1:], caches[1:])
			for range 40 {
				clients[1].AttemptWrite(clients[1].NewWrite(simulation.Operation{Key: "0", Value: f.History.NewValue()}), func(*wire.Error) {})
				f.writeFor(time.Second, clients...)
			}
			for index, client := range clients {
				require.NoError(t, client.PutAndWait("0"))
				require.NoError(t, client.PutAndWait("key"))
				require.True(t, caches[index].IsReady())
			}
		})
	}
}

func TestOneCacheBlocksNoHandOffFromAStoreThatAllCachesMiss(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6, CacheCount: 3})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.transferLeadership("key", stores[3])
	clients := []*simulation.Client{f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1]), f.NewPinnedClient(caches[2])}
	f.partitionNodes(stores[3:], caches[:1])
	f.writeFor(15*time.Second, clients...)
	require.Equal(t, stores[3].GetID(), f.findRoute("key").LeaderStoreId)
	f.partitionNodes(stores[3:4], caches[1:])
	f.writeFor(30*time.Second, clients...)
	require.NoError(t, clients[1].PutAndWait("key"))
	require.False(t, caches[0].IsReady())
	require.True(t, caches[1].IsReady() && caches[2].IsReady())
}

func TestCacheThatReachesOnlyAStoreWithoutTheControllerIsNotReady(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.RunFor(2 * time.Second)
	stores, caches := f.listStoresWithoutController(), f.GetNodes(1, simulation.RoleCache)
	f.partitionNodes([]*simulation.Node{f.findController(1), stores[0]}, []*simulation.Node{stores[1], caches[0]})
	f.RunFor(45 * time.Second)
	for second := range 60 {
		require.False(t, caches[0].IsReady(), "second %d", second)
		require.True(t, caches[1].IsReady(), "second %d", second)
		f.RunFor(time.Second)
	}
	f.Heal()
	f.waitUntil("the return of the cache", caches[0].IsReady)
}
