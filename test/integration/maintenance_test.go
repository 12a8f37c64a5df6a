package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestMaintenanceCommandsRestartStoresInTurnUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Caches: 2})
	c.waitUntilReplicated()
	stores := c.findRange(loadBucket, formatLoadKey(0)).Voters
	l := startMixedLoad(c)
	c.runClientCommand("maintenance", "start").requireFailure(t, 2, "expected a name in --machine or --zone")
	c.runClientCommand("maintenance", "start", "--machine", stores[0], "--duration", "0s").requireFailure(t, 2, "expected 1s to")
	c.runClientCommand("maintenance", "start", "--zone", "nowhere").requireFailure(t, 3, "no node is known to be in zone nowhere")

	for index, store := range stores[:2] {
		output := c.runClientCommand("maintenance", "start", "--machine", store, "--wait", "2m").requireSuccess(t)
		require.Equal(t, "machine "+store+" is in maintenance for 30m0s; you may stop "+store+"\n", output)
		require.NotEqual(t, store, c.findRange(loadBucket, formatLoadKey(0)).Leader)
		c.runClientCommand("maintenance", "start", "--machine", stores[index+1], "--wait", "0s").requireFailure(t, 4, store+" is in maintenance")
		require.Contains(t, c.runClientCommand("status").requireSuccess(t), "MAINTENANCE: machine "+store)

		require.NoError(t, c.Kill(store))
		c.restartNode(store)
		require.Equal(t, "machine "+store+" is back in service\n", c.runClientCommand("maintenance", "end", "--machine", store).requireSuccess(t))
	}
	require.Contains(t, c.runClientCommand("maintenance", "end", "--machine", stores[0]).requireSuccess(t), "is not in maintenance")
	l.stopAndRequireLinearizable()
	c.waitUntilVerified()
}
