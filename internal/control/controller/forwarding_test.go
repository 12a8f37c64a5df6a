package controller_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

var brokenLinkSeedCount = flag.Uint64("broken-link-seeds", 8, "the number of cells in TestReadyCachesServeTheSameRangesWithRandomBrokenLinks")

// tryWrites makes one attempt to write each key through each client, and returns by client and key which succeeded within a second.
func (f *fixture) tryWrites(clients []*simulation.Client, keys ...string) (isServed [][]bool) {
	for _, client := range clients {
		results := make([]bool, len(keys))
		for index, key := range keys {
			write := client.NewWrite(simulation.Operation{Key: key, Value: f.History.NewValue()})
			client.AttemptWrite(write, func(failure *wire.Error) { results[index] = failure == nil })
		}
		isServed = append(isServed, results)
	}
	f.RunFor(time.Second)
	return isServed
}

func TestCacheThatMissesALeaderForwardsWithoutAController(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.transferLeadership("key", stores[3])
	cutOff, connected := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	stores[0].Kill()
	stores[1].Kill()
	f.partitionNodes(stores[3:4], caches[:1])
	f.writeFor(2*time.Second, connected, cutOff)
	for second := range 60 {
		require.Equal(t, [][]bool{{true}, {true}}, f.tryWrites([]*simulation.Client{connected, cutOff}, "key"), "second %d", second)
	}
}

func TestCachesForwardIfEachMissesALeaderWithoutASuccessor(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.split(1, 1)
	f.transferLeadership("key", stores[3])
	f.transferLeadership("0", stores[4])
	cutOff, connected := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	f.partitionNodes(stores[3:4], []*simulation.Node{caches[0], stores[5]})
	f.partitionNodes(stores[4:5], []*simulation.Node{caches[1], stores[5]})
	clients := []*simulation.Client{connected, cutOff}
	f.tryWrites(clients, "0", "key")
	f.tryWrites(clients, "0", "key")
	for second := range 30 {
		require.Equal(t, [][]bool{{true, true}, {true, true}}, f.tryWrites(clients, "0", "key"), "second %d", second)
	}
}

func TestCacheForwardsForASilentLeaderWithASilentFollower(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.transferLeadership("key", stores[3])
	cutOff, connected := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	f.partitionNodes(stores[3:5], slices.Concat(stores[:3], stores[5:]))
	f.partitionNodes(stores[3:4], caches[:1])
	f.keepRangeAwake(25*time.Second, connected, cutOff)
	require.Equal(t, [][]bool{{true}, {true}}, f.tryWrites([]*simulation.Client{connected, cutOff}, "key"))

	stores[3].CutPower()
	for second := range 30 {
		f.RunFor(time.Second)
		require.True(t, caches[0].IsReady() && caches[1].IsReady(), "no cache is at fault for a stopped store, second %d", second)
	}
}

func TestCacheForwardsToOneThatTheControllerHasUnlisted(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.RunFor(2 * time.Second)
	leader, caches := f.listStoresWithoutController()[0], f.GetNodes(1, simulation.RoleCache)
	f.transferLeadership("key", leader)
	clients := []*simulation.Client{f.NewPinnedClient(caches[0])}
	f.partitionNodes([]*simulation.Node{f.findController(1)}, caches[1:])
	f.partitionNodes([]*simulation.Node{leader}, caches[:1])
	f.writeFor(2*time.Second, clients...)
	for second := range 10 {
		require.Equal(t, [][]bool{{true}}, f.tryWrites(clients, "key"), "second %d", second)
	}
}

func TestReadyCachesServeTheSameRangesWithRandomBrokenLinks(t *testing.T) {
	t.Parallel()
	for seed := range *brokenLinkSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := newSeededFixture(t, seed, simulation.Options{StoreCount: 3 + 3*random.IntN(2), CacheCount: 2 + random.IntN(2)})
			stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
			keys := []string{"000", "001", "002", "003", "004", "005"}
			f.split(1, len(keys))
			var clients []*simulation.Client
			for _, cache := range caches {
				clients = append(clients, f.NewPinnedClient(cache))
			}
			f.RunFor(10 * time.Second)
			nodes := slices.Concat(stores, caches)
			for range 2 + random.IntN(5) {
				if store := stores[random.IntN(len(stores))]; random.IntN(6) == 0 {
					store.Kill()
				} else {
					f.partitionNodes([]*simulation.Node{store}, []*simulation.Node{nodes[random.IntN(len(nodes))]})
				}
			}
			// A leader's change can fall between two writes, so only a lasting difference counts.
			streaks := map[[2]int]int{}
			for second := range 60 {
				isServed := f.tryWrites(clients, keys...)
				for cacheIndex, cache := range caches {
					for keyIndex, key := range keys {
						pair := [2]int{cacheIndex, keyIndex}
						streaks[pair]++
						if isServed[cacheIndex][keyIndex] || !cache.IsReady() || !slices.ContainsFunc(isServed, func(row []bool) bool { return row[keyIndex] }) {
							streaks[pair] = 0
						}
						require.Less(t, streaks[pair], 3, "in second %d, the ready %s fails the key %s, which another cache serves", second, cache.Name, key)
					}
				}
			}
		})
	}
}
