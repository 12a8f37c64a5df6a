package integration

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/control/member"
)

func (c *testCluster) getStoreAddresses(cell int) (addresses []string) {
	for _, node := range c.Nodes() {
		if node.Role == localcluster.RoleStore && node.Cell == cell {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (c *testCluster) repeatInit(cell int, joinAddresses ...string) commandResult {
	return runZephyr(c.t, "init", "--stores="+strings.Join(c.getStoreAddresses(cell), ","), "--join="+strings.Join(joinAddresses, ","))
}

func (c *testCluster) getClusterID() string {
	return regexp.MustCompile(`[0-9a-f]{16}`).FindString(c.repeatInit(1).requireSuccess(c.t))
}

func TestCommandsAndClientsKeepTwoClustersApart(t *testing.T) {
	t.Parallel()
	own, foreign := startCluster(t, localcluster.Options{Cells: 2, Caches: 1}), startCluster(t, localcluster.Options{Caches: 1})
	ownID, foreignID := own.getClusterID(), foreign.getClusterID()
	ownStores, foreignStore := own.getStoreAddresses(1), foreign.getStoreAddresses(1)[0]

	require.Contains(t, own.repeatInit(2, foreignStore, ownStores[0], ownStores[1]).requireSuccess(t), ownID)
	tie := own.repeatInit(2, foreignStore, ownStores[0])
	tie.requireFailure(t, 1, "cluster "+ownID+" at "+ownStores[0])
	tie.requireFailure(t, 1, "cluster "+foreignID+" at "+foreignStore)

	own.runClientCommand("put", "clips/a").requireSuccess(t)
	own.runClientCommand("put", "clips/b").requireSuccess(t)
	pinned, err := client.Dial(newContext(t), client.Config{Endpoints: []string{foreign.Endpoints()[0], own.Endpoints()[0]}, ClusterID: ownID})
	require.NoError(t, err)
	defer pinned.Close()
	page, err := pinned.List(newContext(t), client.ListRequest{Bucket: "clips", MaxKeys: 1})
	require.NoError(t, err)
	_, err = foreign.dialClient().List(newContext(t), client.ListRequest{Bucket: "clips", PageToken: page.NextPageToken})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "issued by cluster "+ownID+", and this is cluster "+foreignID)

	store := foreign.getNode("store-1")
	require.NoError(t, foreign.Kill(store.Name))
	runZephyr(t, "store", "--cluster-id", ownID, "--data-dir", store.DataDirectory, "--listen", store.Address, "--http-listen", store.HTTPAddress).
		requireFailure(t, 1, "belongs to cluster "+foreignID+", but --cluster-id is "+ownID)
}

// A new cell is fully replicated at once, so its stores would delete the only copy of the old one.
func TestInitRefusesAStoreWithQuarantinedData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	cluster.runClientCommand("put", "clips/a").requireSuccess(t)
	survivor := cluster.getNode("store-3")
	require.NoError(t, cluster.Kill(survivor.Name))
	require.NoError(t, cluster.Wipe("store-1"))
	require.NoError(t, cluster.Wipe("store-2"))
	require.NoError(t, os.Remove(filepath.Join(survivor.DataDirectory, member.IdentityFileName)))
	// The survivor quarantines its data at the first boot, and finds it quarantined at the second.
	for _, name := range []string{"store-1", "store-2", survivor.Name, survivor.Name} {
		require.NoError(t, cluster.Restart(newContext(t), name))
	}
	cluster.repeatInit(1).requireFailure(t, 1, "store "+survivor.Address+" has quarantined data")

	require.NoError(t, cluster.Wipe(survivor.Name))
	require.NoError(t, cluster.Restart(newContext(t), survivor.Name))
	require.Contains(t, cluster.repeatInit(1).requireSuccess(t), "initialized cell 1")
}
