package admin

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// startServiceAfterCacheCrash returns before the dead timeout of cache-1b. The status names storeRelease for each store.
func startServiceAfterCacheCrash(t *testing.T, storeRelease clusterversion.Version) zephyrv1connect.AdminServiceHandler {
	cluster := simulation.NewCluster(1, simulation.Options{InitialVersion: clusterversion.V5})
	t.Cleanup(cluster.Close)
	return startServiceOf(t, cluster, func(cluster *simulation.Cluster) {
		killNodes(cluster, "cache-1b")
		cluster.RunFor(5 * time.Second)
		cluster.Filter = func(packet *simloop.Packet) bool {
			for _, cell := range packet.Message.GetControlResponse().GetGetStatus().GetCells() {
				for _, n := range cell.Nodes {
					if n.Role == "store" {
						n.Release = &zephyrv1.Release{SupportedVersion: uint32(storeRelease), ClusterVersion: uint32(clusterversion.V5)}
					}
				}
			}
			return true
		}
	})
}

func TestCacheIsRemovedBeforeItsDeadTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startServiceAfterCacheCrash(t, clusterversion.Latest)
		listObstacles := func() []string {
			response, err := service.GetUpgradeStatus(t.Context(), connect.NewRequest(&zephyrv1.GetUpgradeStatusRequest{}))
			require.NoError(t, err)
			return response.Msg.Obstacles
		}
		const obstacle = `cache cache-1b does not answer: start it, or run "zephyr remove"`
		require.Contains(t, listObstacles(), obstacle)
		_, err := removeNode(t, service, "cache-1a")
		require.ErrorContains(t, err, "is alive")
		_, err = removeNode(t, service, "cache-1b")
		require.NoError(t, err)
		require.NotContains(t, listObstacles(), obstacle)
	})
}

func TestCacheIsNotRemovedByAControllerOfAnEarlierRelease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, err := removeNode(t, startServiceAfterCacheCrash(t, clusterversion.V5), "cache-1b")
		require.ErrorContains(t, err, "upgrade the stores of cell 1")
	})
}
