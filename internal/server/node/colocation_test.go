package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

func newColocatedConfig() Config {
	return Config{
		Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, DataDirectory: "data", IsInsecure: true, MemoryBytes: 8 << 30,
		ListenAddress: "0.0.0.0:7411", HTTPListenAddress: "0.0.0.0:7410", AdvertisedAddress: "m1:7411", Logger: slog.Default(),
		ColocatedCache: ColocatedCacheConfig{ListenAddress: "0.0.0.0:7401", HTTPListenAddress: "0.0.0.0:7400"},
	}
}

func TestColocatedCacheInheritsFromItsStore(t *testing.T) {
	config := newColocatedConfig()
	config.Zone = "a"
	require.NoError(t, config.Validate())
	require.NoError(t, config.applyDefaults())
	cache := config.listNodeConfigs()[1]
	expected := &wire.Node{
		Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: 1, Name: "cache@m1:7401", Zone: "a", Machine: config.Machine, Address: "m1:7401", HttpAddress: "m1:7400",
	}
	require.Equal(t, expected, cache.describeNode())
	require.Equal(t, []string{"m1:7411"}, cache.JoinAddresses)
}

func TestInvalidColocationNamesItsFlag(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"require --cache-listen":        func(c *Config) { c.ColocatedCache, c.Cache.ThreadCount = ColocatedCacheConfig{}, 2 },
		"requires --cache-http-listen":  func(c *Config) { c.ColocatedCache.HTTPListenAddress = "" },
		`--cache-listen is "7401"`:      func(c *Config) { c.ColocatedCache.ListenAddress = "7401" },
		"set --cache-advertise":         func(c *Config) { c.ColocatedCache.AdvertisedAddress = "0.0.0.0:7401" },
		"leaves the store less than":    func(c *Config) { c.ColocatedCache.MemoryBytes = c.MemoryBytes },
		"--cache-memory is 1 bytes":     func(c *Config) { c.ColocatedCache.MemoryBytes = 1 },
		"48 MiB for a store with a":     func(c *Config) { c.MemoryBytes = 32 << 20 },
		"--cache-threads is 1000":       func(c *Config) { c.Cache.ThreadCount = 1000 },
		"--cache-name and --name are b": func(c *Config) { c.Name, c.ColocatedCache.Name = "m1", "m1" },
	} {
		config := newColocatedConfig()
		change(&config)
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func TestPartsOfAStoreAndItsCacheFitOneLimit(t *testing.T) {
	config := newColocatedConfig()
	for config.MemoryBytes = 256 << 20; config.MemoryBytes < 1<<40; config.MemoryBytes += config.MemoryBytes / 3 {
		byteCount, descriptorCount := int64(codeBytes), 0
		for _, part := range config.listNodeConfigs() {
			shares := part.getBudgetDescriptors(1024)
			byteCount += part.getRuntimeBytes() + part.getTableBytes()
			descriptorCount += 2*shares.nativeHandshakes + shares.httpHandshakes + shares.clients
		}
		require.Equal(t, config.MemoryBytes, byteCount)
		require.Less(t, descriptorCount, 1024/2)
	}
}

func TestLoopsArePinnedOnlyIfTheProcessOwnsItsCPUs(t *testing.T) {
	listCPUs := func(hasStore bool, loopCount, threadFlag int) (pinned [][]int) {
		cache := &node{environment: environment{config: &Config{Role: wire.NodeRole_NODE_ROLE_CACHE, Cache: CacheConfig{ThreadCount: threadFlag}}, loops: make([]*transport.Loop, loopCount)}}
		owner := cache
		if hasStore {
			owner = &node{environment: environment{loops: make([]*transport.Loop, 1)}}
		}
		for _, pin := range listPins([]int{4, 5, 6, 7}, owner, cache) {
			pinned = append(pinned, pin.CPUs)
		}
		return pinned
	}
	require.Equal(t, [][]int{{4}, {5}, {6}, {7}}, listCPUs(false, 4, 4))
	require.Empty(t, listCPUs(false, 3, 0))
	require.Equal(t, [][]int{{6}, {4}, {5}}, listCPUs(true, 2, 0))
	require.Empty(t, listCPUs(true, 2, 2))
	require.Empty(t, listCPUs(true, 1, 0), "a CPU quota or little memory")
}
