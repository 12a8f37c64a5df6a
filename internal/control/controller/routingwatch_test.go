package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestClientLeavesTheRoutingOfAnIsolatedCache(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	caches := f.GetNodes(1, simulation.RoleCache)
	caches[1].Kill()
	f.RunFor(20 * time.Second)
	client := f.NewClient()
	require.NoError(t, client.PutAndWait("key"))

	f.partitionNodes(caches[:1], slices.Concat(f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleWitness)))
	caches[1].Start()
	f.RunFor(45 * time.Second)
	require.False(t, caches[0].IsReady())
	require.NoError(t, client.PutAndWait("key"))
	var failures []*wire.Error
	for range 8 {
		client = f.NewClient()
		f.RunFor(500 * time.Millisecond)
		client.Get("key", func(_ simulation.Value, failure *wire.Error) { failures = append(failures, failure) })
		f.RunFor(2 * client.Timeout)
	}
	require.Equal(t, make([]*wire.Error, 8), failures, "a new client starts at either cache")
}

func TestClientsOfTheOnlyCacheContinueAfterItsIsolation(t *testing.T) {
	f := newFixture(t, simulation.Options{CacheCount: 1})
	caches, earlierClient := f.GetNodes(1, simulation.RoleCache), f.NewClient()
	f.partitionNodes(caches, f.GetNodes(1, simulation.RoleStore))
	f.RunFor(45 * time.Second)
	require.False(t, caches[0].IsReady())
	laterClient := f.NewClient()
	f.RunFor(45 * time.Second)

	f.Heal()
	f.waitUntil("the return of the cache", caches[0].IsReady)
	require.NoError(t, earlierClient.PutAndWait("key"))
	require.NoError(t, laterClient.PutAndWait("key"))
}
