package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestFirstCellLeavesTheClusterUnderLoadWithoutAnError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	for index := range loadKeyCount {
		cluster.splitRange(loadBucket, formatLoadKey(index))
	}
	load := startMixedLoad(cluster)
	require.Contains(t, cluster.runClientCommand("drain", "--cell", "1").requireSuccess(t), "has left the cluster")
	load.waitForProgress()
	for _, node := range cluster.Nodes() {
		if node.Cell == 1 {
			require.NoError(t, cluster.Kill(node.Name))
		}
	}
	load.stopAndRequireLinearizable()
	require.NoError(t, load.getFirstError())

	run := func(arguments ...string) commandResult {
		return runZephyr(t, append(arguments, "--endpoint", cluster.Endpoints()[1])...)
	}
	require.NotContains(t, run("status").requireSuccess(t), "cell 1")
	require.Regexp(t, `(?m)^\d+ +2 +registers/key-3 .* healthy`, run("ranges", "--key", "registers/key-3x").requireSuccess(t))
	require.Contains(t, run("drain", "--cell", "1").requireSuccess(t), "has left the cluster")
	run("drain", "--cell", "2").requireFailure(t, 4, "only cell in service")
	run("drain", "--cell", "3").requireFailure(t, 3, "no cell 3")
	run("drain", "store-4", "--cell", "2").requireFailure(t, 2, "either NODE or --cell")
}

func TestWaitingDrainEndsWhenItIsCancelled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	require.NoError(t, cluster.Kill("store-6")) // The drain waits for this store.
	results := make(chan commandResult)
	go func() { results <- cluster.runClientCommand("drain", "--cell", "2") }()
	waitUntil(t, "the cell is draining", func() error {
		if output := cluster.runClientCommand("status").stdout; !strings.Contains(output, "DRAINING") {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
	require.Contains(t, cluster.runClientCommand("drain", "--cell", "2", "--cancel").requireSuccess(t), "back in service")
	(<-results).requireFailure(t, 1, "was cancelled")
	require.NotContains(t, cluster.runClientCommand("status").requireSuccess(t), "DRAINING")
}
