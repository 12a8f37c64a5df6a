package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestPartsOfACacheFitItsMemory(t *testing.T) {
	for memoryBytes := int64(128 << 20); memoryBytes < 1<<40; memoryBytes += memoryBytes / 3 {
		config := Config{Role: wire.NodeRole_NODE_ROLE_CACHE, MemoryBytes: memoryBytes}
		shares := config.getBudgetBytes()
		require.Less(t, int64(shares.nativeHandshakes+shares.httpHandshakes+shares.clients), config.getRuntimeBytes())
		require.Equal(t, memoryBytes, codeBytes+config.getRuntimeBytes()+config.getTableBytes())
		if memoryBytes >= 1<<30 {
			require.InDelta(t, 0.75, float64(config.getTableBytes())/float64(memoryBytes), 0.001)
		}
	}
}

func TestBudgetsLeaveDescriptorsForFilesAndNodes(t *testing.T) {
	for role, expectedCount := range map[wire.NodeRole]int{wire.NodeRole_NODE_ROLE_STORE: 160, wire.NodeRole_NODE_ROLE_CACHE: 48} {
		shares := (&Config{Role: role}).getBudgetDescriptors(256)
		require.Equal(t, expectedCount, 256-2*shares.nativeHandshakes-shares.httpHandshakes-shares.clients, role)
	}
}

func TestMemoryLimitYieldsOnlyToALastingHeap(t *testing.T) {
	limiter := memoryLimiter{maxBytes: 100}
	for range liveSampleCount - 1 {
		require.EqualValues(t, 100, limiter.recordCycle(160, 5))
	}
	require.EqualValues(t, 185, limiter.recordCycle(160, 5))
	require.EqualValues(t, 100, limiter.recordCycle(40, 5))
}

func TestPartsOfAWitnessFitItsMemory(t *testing.T) {
	for memoryBytes := int64(128 << 20); memoryBytes < 1<<40; memoryBytes += memoryBytes / 3 {
		config := Config{Role: wire.NodeRole_NODE_ROLE_WITNESS, MemoryBytes: memoryBytes}
		require.Equal(t, memoryBytes, codeBytes+config.getRuntimeBytes()+config.getTableBytes())
	}
}
