package admin

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestCrashedWitnessAndCacheHoldUpAFinalizationUntilTheyAreRemoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{WitnessCount: 4, InitialVersion: clusterversion.V5})
		t.Cleanup(cluster.Close)
		crashed := []string{"witness-1d", "cache-1b"}
		service := startServiceOf(t, cluster, func(cluster *simulation.Cluster) {
			killNodes(cluster, crashed...)
			cluster.RunFor(40 * time.Second)
		})
		listObstacles := func() []string {
			response, err := service.GetUpgradeStatus(t.Context(), connect.NewRequest(&zephyrv1.GetUpgradeStatusRequest{}))
			require.NoError(t, err)
			return response.Msg.Obstacles
		}
		for _, name := range crashed {
			obstacle := name[:len(name)-len("-1d")] + " " + name + ` does not answer: start it, or run "zephyr remove"`
			require.Contains(t, listObstacles(), obstacle)
			_, err := removeNode(t, service, name)
			require.NoError(t, err)
			require.NotContains(t, listObstacles(), obstacle)
		}
	})
}

func TestFiveReplicasAreRefusedIfOneMachineWouldHaveTheMajority(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{StoreCount: 5})
		t.Cleanup(cluster.Close)
		for _, store := range cluster.GetNodes(1, simulation.RoleStore)[3:] {
			store.Kill()
			store.Machine = cluster.GetNodes(1, simulation.RoleStore)[0].Machine
			store.Start()
		}
		service := startServiceOf(t, cluster, func(*simulation.Cluster) {})
		_, err := service.ChangeSetting(t.Context(), connect.NewRequest(&zephyrv1.ChangeSettingRequest{Name: "replicas", Value: new("5")}))
		require.ErrorContains(t, err, "one machine of cell 1 would have the majority")
	})
}

func TestFirstStatusOfAnotherCellWithoutAControllerListsAllNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{CellCount: 2, StoreCount: 4, CacheCount: 1})
		t.Cleanup(cluster.Close)
		service := startServiceOf(t, cluster, func(cluster *simulation.Cluster) { killNodes(cluster, "store-2a", "store-2b", "store-2c") })
		isUpByName := map[string]bool{}
		for _, n := range getStatuses(t, service)[1].Nodes {
			isUpByName[n.Name] = n.IsUp
			require.True(t, n.IsUp || n.Release != nil, "only the address of %s is known", n.Name)
		}
		require.Equal(t, map[string]bool{
			"store-2a": false, "store-2b": false, "store-2c": false, "store-2d": true,
			"witness-2a": true, "witness-2b": true, "witness-2c": true, "cache-2a": true,
		}, isUpByName)
	})
}
