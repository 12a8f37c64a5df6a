package integration

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// minShare is the fraction of the mean up to which a store receives replicas. The order of concurrent moves decides
// which of the old stores keep the rest, so one can have up to maxShare.
const minShare, maxShare = 0.9, 1.31

func TestAddedStoresReceiveTheirShareAndMovesStop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	for index := range 23 {
		cluster.splitRange(loadBucket, formatLoadKey(index))
	}
	load := startMixedLoad(cluster)
	cluster.addStores(3)
	waitUntil(t, "the replica counts are balanced", func() error {
		replicaCounts, meanCount := map[string]float64{}, 0.0
		for _, r := range cluster.listRanges() {
			for _, name := range r.Voters {
				replicaCounts[name]++
				meanCount += 1.0 / 6
			}
		}
		counts := slices.Collect(maps.Values(replicaCounts))
		if len(counts) != 6 || slices.Min(counts) < minShare*meanCount || slices.Max(counts) > maxShare*meanCount {
			return fmt.Errorf("the replica counts are %v", replicaCounts)
		}
		return nil
	})
	load.stopAndRequireLinearizable()
	waitUntilPlacementSettles(cluster)
	cluster.waitUntilReplicated()
}

func TestDeletedBucketMergesAndFreesDiskSpace(t *testing.T) {
	t.Parallel()
	keyCount, locationBytes, storeArguments := 16_000, 1024, []string{"--max-range-size=4MiB", "--memory=32MiB", "--merge-delay=500ms", "--merge-max-rate=200"}
	if *isFullScale {
		keyCount, locationBytes, storeArguments = 500_000, 256, []string{"--max-range-size=32MiB"}
	}
	cluster := startCluster(t, localcluster.Options{ExtraArguments: map[string][]string{localcluster.RoleStore: storeArguments}})
	c := cluster.dialClient()
	formatKey := func(index int) string { return strconv.FormatUint(uint64(index)*0x9e3779b97f4a7c15, 16) }
	runConcurrently(t, keyCount, func(ctx context.Context, index int) error {
		location := make([]byte, locationBytes)
		for offset := range location {
			location[offset] = byte(rand.Uint32())
		}
		_, err := c.Put(ctx, client.PutRequest{Bucket: "large", Key: formatKey(index), Location: location})
		return err
	})
	waitUntil(t, "the bucket spans several ranges", func() error {
		if ranges := cluster.listRanges(); len(ranges) < 3 {
			return fmt.Errorf("the ranges are %v", ranges)
		}
		return nil
	})
	fullBytes := cluster.sumFileSizes("*.table")
	t.Logf("full: %d ranges, %d MB of SSTs, %d MB in all", len(cluster.listRanges()), fullBytes/1e6, cluster.sumFileSizes("*")/1e6)

	runConcurrently(t, keyCount, func(ctx context.Context, index int) error {
		_, err := c.Delete(ctx, client.DeleteRequest{Bucket: "large", Key: formatKey(index)})
		return err
	})
	deletedAt := time.Now()
	waitUntil(t, "the ranges have merged", func() error {
		if ranges := cluster.listRanges(); len(ranges) > 1 {
			return fmt.Errorf("the ranges are %v", ranges)
		}
		return nil
	})
	t.Logf("merged after %v", time.Since(deletedAt))
	// The rest is deduplication records, which expire later.
	waitUntil(t, "the disk space is free", func() error {
		if byteCount := cluster.sumFileSizes("*.table"); byteCount > fullBytes/5 {
			return fmt.Errorf("the SSTs hold %d of %d bytes", byteCount, fullBytes)
		}
		return nil
	})
	t.Logf("after %v: %d MB of SSTs, %d MB in all", time.Since(deletedAt), cluster.sumFileSizes("*.table")/1e6, cluster.sumFileSizes("*")/1e6)
	for item, err := range c.ListAll(newContext(t), client.ListRequest{Bucket: "large"}) {
		require.Fail(t, "the bucket is not empty", "item %v, error %v", item, err)
	}
	cluster.waitUntilReplicated()
}

// runConcurrently calls execute for each index below count.
func runConcurrently(t *testing.T, count int, execute func(ctx context.Context, index int) error) {
	runOnWorkers(t, count, 256, execute)
}

func runOnWorkers(t *testing.T, count, workerCount int, execute func(ctx context.Context, index int) error) {
	workers, ctx := errgroup.WithContext(newContext(t))
	for workerID := range workerCount {
		workers.Go(func() (err error) {
			for index := workerID; index < count && err == nil; index += workerCount {
				err = execute(ctx, index)
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
}

func (c *testCluster) addStores(count int) {
	for range count {
		_, err := c.AddNode(newContext(c.t), localcluster.RoleStore, 1)
		require.NoError(c.t, err)
	}
}

func (c *testCluster) listRanges() []*zephyrv1.RangeStatus {
	response, err := c.admin.ListRanges(newContext(c.t), connect.NewRequest(&zephyrv1.ListRangesRequest{}))
	require.NoError(c.t, err)
	return response.Msg.Ranges
}

func (c *testCluster) getCellStatus() *zephyrv1.CellStatus {
	response, err := c.admin.GetStatus(newContext(c.t), connect.NewRequest(&zephyrv1.GetStatusRequest{}))
	require.NoError(c.t, err)
	return response.Msg.Cells[0]
}

func (c *testCluster) getStoreStatuses() []*zephyrv1.NodeStatus {
	return slices.DeleteFunc(c.getCellStatus().Nodes, func(node *zephyrv1.NodeStatus) bool { return node.Role != localcluster.RoleStore })
}

// computeImbalance returns the largest distance of a store from the mean, as a fraction of the mean.
func computeImbalance(stores []*zephyrv1.NodeStatus, getValue func(*zephyrv1.NodeStatus) float64) float64 {
	var values []float64
	var mean float64
	for _, store := range stores {
		values = append(values, getValue(store))
		mean += getValue(store) / float64(len(stores))
	}
	if mean == 0 {
		return 0
	}
	return max(slices.Max(values)-mean, mean-slices.Min(values)) / mean
}

// sumFileSizes returns the size of the files whose name matches pattern, in all data directories.
func (c *testCluster) sumFileSizes(pattern string) (byteCount int64) {
	for _, node := range c.Nodes() {
		// A file may be deleted during the walk.
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				if isMatch, _ := filepath.Match(pattern, info.Name()); isMatch {
					byteCount += info.Size()
				}
			}
			return nil
		})
	}
	return byteCount
}
