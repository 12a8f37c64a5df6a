package integration

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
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
