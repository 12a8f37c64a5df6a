package integration

import (
	"path/filepath"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/mutation"
)

// recordHistoryAcrossRestarts runs the load across splits and a SIGKILL of a node of each role.
func recordHistoryAcrossRestarts(t *testing.T, binary string) *load {
	cluster := startCluster(t, localcluster.Options{Binary: binary, TLS: true})
	load := startMixedLoad(cluster)
	for round, cache := range []string{"cache-2", "cache-1"} {
		key := formatLoadKey(2 + 4*round)
		cluster.splitRange(loadBucket, key)
		load.waitForProgress()
		status := cluster.findRange(loadBucket, key)
		for _, name := range []string{status.Leader, status.Witnesses[round], cache} {
			require.NoError(t, cluster.Kill(name))
			load.waitForProgress()
			cluster.restartNode(name)
			load.waitForProgress()
		}
	}
	load.stop()
	cluster.waitUntilVerified()
	return load
}

func TestHistoryIsLinearizableAcrossSplitsAndRestarts(t *testing.T) {
	t.Parallel()
	require.Equal(t, porcupine.Ok, recordHistoryAcrossRestarts(t, binaryPath).history.checkLinearizability())
}

func TestHistoryIsNotLinearizableWithoutTheWitnessCheck(t *testing.T) {
	t.Parallel()
	mutantPath := filepath.Join(t.TempDir(), "zephyr")
	require.NoError(t, mutation.BuildBinary(t.Context(), mutantPath, mutation.Mutation{
		Location:    "internal/cache",
		Original:    "barrier := r.check.getBarrier()",
		Replacement: "barrier := routing.Position(1)",
	}))
	require.Equal(t, porcupine.Illegal, recordHistoryAcrossRestarts(t, mutantPath).history.checkLinearizability())
}

func TestHistoryIsLinearizableAcrossPausesAndPartitions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{EnableFaults: true})
	load := startMixedLoad(cluster)
	for _, fault := range []struct{ inject, undo func(name string) error }{
		{cluster.Pause, cluster.Resume},
		{cluster.Isolate, cluster.Heal},
	} {
		status := cluster.findRange(loadBucket, formatLoadKey(0))
		for _, name := range []string{status.Leader, status.Witnesses[0]} {
			require.NoError(t, fault.inject(name))
			load.waitForProgress()
			require.NoError(t, fault.undo(name))
			load.waitForProgress()
		}
	}
	load.stopAndRequireLinearizable()
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	t.Parallel()
	restartEachProcessUnderLoad(t, startCluster(t, localcluster.Options{TLS: true}))
}

func TestRollingRestartOfColocatedCachesCausesNoClientError(t *testing.T) {
	t.Parallel()
	restartEachProcessUnderLoad(t, startCluster(t, localcluster.Options{TLS: true, ColocatesCaches: true}))
}

func restartEachProcessUnderLoad(t *testing.T, cluster *testCluster) {
	cluster.splitRange(loadBucket, formatLoadKey(loadKeyCount/2))
	first, second := newClientExecutor(cluster.dialClient()), newClientExecutor(cluster.dialClient())
	load := startLoad(t, []executor{first, first, first, second, second, second})
	for _, node := range cluster.Nodes() {
		if node.Host != "" {
			continue
		}
		require.NoError(t, cluster.Terminate(node.Name))
		load.waitForProgress()
		cluster.restartNode(node.Name)
		load.waitForProgress()
	}
	load.stopAndRequireLinearizable()
	require.NoError(t, load.getFirstError())
}
