package integration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestAcknowledgedWritesSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	const bucket, writerCount, writesPerRound = "durable", 16, 1000
	cluster := startCluster(t, localcluster.Options{})
	var acknowledged sync.Map // key to version
	for round := range 3 {
		writer := cluster.dialClient()
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		var count atomic.Int64
		for writerID := range writerCount {
			writers.Go(func() {
				for sequence := 0; ctx.Err() == nil; sequence++ {
					key := fmt.Sprintf("%02d/%d/%d", writerID, round, sequence)
					if result, err := writer.Put(ctx, client.PutRequest{Bucket: bucket, Key: key, Location: []byte(key)}); err == nil {
						acknowledged.Store(key, result.Object.Version)
						count.Add(1)
					}
				}
			})
		}
		waitUntil(t, "enough writes are acknowledged", func() error {
			if count.Load() < writesPerRound {
				return errors.New("too few writes")
			}
			return nil
		})
		cluster.splitRange(bucket, fmt.Sprintf("%02d", 4*(round+1)))

		var killGroup sync.WaitGroup
		for _, node := range cluster.Nodes() {
			killGroup.Go(func() { assert.NoError(t, cluster.Kill(node.Name)) })
		}
		killGroup.Wait()
		// No retry may repeat a write that the restart lost.
		cancel()
		writers.Wait()
		for _, node := range cluster.Nodes() {
			require.NoError(t, cluster.Restart(newContext(t), node.Name))
		}
		require.NoError(t, cluster.WaitUntilServing(newContext(t)))

		stored := map[string]uint64{}
		for item, err := range cluster.dialClient().ListAll(newContext(t), client.ListRequest{Bucket: bucket}) {
			require.NoError(t, err)
			require.Equal(t, item.Object.Key, string(item.Object.Location))
			stored[item.Object.Key] = item.Object.Version
		}
		for key, version := range acknowledged.Range {
			require.Equal(t, version, stored[key.(string)], "version of %s after round %d", key, round)
		}
	}
	cluster.waitUntilVerified()
}

func TestStoreRejoinsWithEmptyOrOldDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	load := startMixedLoad(cluster)
	require.NoError(t, cluster.SaveDisk("store-2"))
	load.waitForProgress()
	for _, step := range []struct {
		name   string
		damage func(name string) error
	}{{"store-2", cluster.RestoreDisk}, {"store-1", cluster.Wipe}} {
		require.NoError(t, step.damage(step.name))
		cluster.restartNode(step.name)
		load.waitForProgress()
		cluster.waitUntilReplicated()
	}
	// Only the two rebuilt stores remain.
	require.NoError(t, cluster.Kill("store-3"))
	load.stopAndRequireLinearizable()
}
