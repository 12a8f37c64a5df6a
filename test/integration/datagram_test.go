package integration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	sentDatagramsMetric = "zephyr_transport_sent_datagrams_total"
	callsPerRound       = 100
)

func putAndGetKeys(t *testing.T, c *client.Client) {
	for index := range callsPerRound / 2 {
		key := fmt.Sprint("key-", index)
		written, err := c.Put(newContext(t), client.PutRequest{Bucket: "clips", Key: key, Size: uint64(index)})
		require.NoError(t, err)
		read, err := c.Get(newContext(t), client.GetRequest{Bucket: "clips", Key: key})
		require.NoError(t, err)
		require.Equal(t, written.Object.Version, read.Version)
	}
}

func TestCacheServesSmallCallsByDatagram(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{TLS: true, Caches: 1})
	c := cluster.dialClient()
	waitUntilDatagramsAreUsed := func() {
		waitUntil(t, "most replies are datagrams", func() error {
			previousCount := cluster.readMetric("cache-1", sentDatagramsMetric)
			putAndGetKeys(t, c)
			if count := cluster.readMetric("cache-1", sentDatagramsMetric) - previousCount; count < callsPerRound/2 {
				return fmt.Errorf("%v datagrams answered %d calls", count, callsPerRound)
			}
			return nil
		})
	}
	waitUntilDatagramsAreUsed()
	cluster.restartNode("cache-1")
	waitUntilDatagramsAreUsed()
	require.Zero(t, cluster.readMetric("store-1", sentDatagramsMetric))
}

func TestCacheWithoutDatagramsServesOverTCP(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		TLS: true, Caches: 1, ExtraArguments: map[string][]string{localcluster.RoleCache: {"--no-datagrams"}},
	})
	putAndGetKeys(t, cluster.dialClient())
	require.Zero(t, cluster.readMetric("cache-1", sentDatagramsMetric))
}
