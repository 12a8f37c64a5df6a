package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRemoveEndsTheWaitOfRestartedStoresForWitnesses(t *testing.T) {
	checkRemovalOfAwaitedWitnesses(t, 0)
}

// No descriptor names the witnesses any more, so nothing tells their IDs.
func TestRemoveEndsTheWaitForWitnessesThatWereRevoked(t *testing.T) {
	checkRemovalOfAwaitedWitnesses(t, time.Minute)
}

// checkRemovalOfAwaitedWitnesses restarts all stores restartDelay after the loss of all witnesses.
func checkRemovalOfAwaitedWitnesses(t *testing.T, restartDelay time.Duration) {
	runInBubble(t, func(t *testing.T) {
		witnessNames := []string{"witness-1a", "witness-1b", "witness-1c", "witness-1d"}
		service := startService(t, func(cluster *simulation.Cluster) {
			cluster.RunFor(2 * time.Second) // The stores save the addresses of the witnesses.
			killNodes(cluster, witnessNames...)
			cluster.RunFor(restartDelay)
			for _, store := range cluster.GetNodes(1, simulation.RoleStore) {
				store.Kill()
				store.Start()
			}
		})
		awaited := getStatuses(t, service)[0].AwaitedStores
		require.Len(t, awaited, len(witnessNames), getStatuses(t, service)[0].String())
		for index, name := range witnessNames {
			require.Contains(t, awaited[index].Advice, "zephyr remove "+name)
			_, err := removeNode(t, service, name)
			require.NoError(t, err)
		}
		require.Empty(t, getStatuses(t, service)[0].Error)
	})
}
