package integration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

func TestDeadStoreAndTwoDeadWitnessesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		Stores: 4, Witnesses: 5, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--dead-timeout=4s"}},
	})
	load := startMixedLoad(cluster)
	original := cluster.findRange(loadBucket, formatLoadKey(0))
	deadNodes := []string{original.Leader, original.Witnesses[0], original.Witnesses[1]}
	for _, name := range deadNodes {
		require.NoError(t, cluster.Kill(name))
	}
	waitUntil(t, "the dead nodes are replaced", func() error {
		current := cluster.findRange(loadBucket, formatLoadKey(0))
		members := slices.Concat(current.Voters, current.Witnesses)
		if len(members) != 6 || slices.ContainsFunc(deadNodes, func(name string) bool { return slices.Contains(members, name) }) {
			return fmt.Errorf("the range is %v", current)
		}
		return nil
	})
	load.stopAndRequireLinearizable()
	cluster.waitUntilReplicated()
}

func TestRangeWithoutMajorityAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{EnableFaults: true})
	c := cluster.dialClient()
	first, err := c.Put(newContext(t), client.PutRequest{Bucket: "b", Key: "k", Size: 1})
	require.NoError(t, err)
	status := cluster.findRange("b", "k")
	followers := slices.DeleteFunc(status.Voters, func(name string) bool { return name == status.Leader })
	for _, name := range followers {
		require.NoError(t, cluster.Isolate(name))
	}

	request := client.PutRequest{Bucket: "b", Key: "k", Size: 2, IfVersion: &first.Object.Version, RequestID: "once", FirstSentAt: time.Now()}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = c.Put(ctx, request)
	require.True(t, errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrDeadlineExceeded), "the error is %v", err)

	for _, name := range followers {
		require.NoError(t, cluster.Heal(name))
	}
	// Whether or not the first attempt commits now, the retry reports that the condition held.
	second, err := c.Put(newContext(t), request)
	require.NoError(t, err)
	current, err := c.Get(newContext(t), client.GetRequest{Bucket: "b", Key: "k"})
	require.NoError(t, err)
	require.Equal(t, second.Object.Version, current.Version)
}

func TestRangesSplitBySizeAndAbsentStoreCatchesUp(t *testing.T) {
	t.Parallel()
	const keyCount, writerCount = 24_000, 64
	// With this little memory, the logs are truncated before the absent store returns.
	cluster := startCluster(t, localcluster.Options{
		DisableLoadSplits: true,
		ExtraArguments:    map[string][]string{localcluster.RoleStore: {"--max-range-size=4MiB", "--memory=32MiB"}},
	})
	require.NoError(t, cluster.Kill("store-3"))
	c := cluster.dialClient()
	writers, ctx := errgroup.WithContext(t.Context())
	for writerID := range writerCount {
		writers.Go(func() error {
			random := rand.NewChaCha8([32]byte{byte(writerID)})
			location := make([]byte, 1024)
			for index := writerID; index < keyCount; index += writerCount {
				_, _ = random.Read(location) // It never fails.
				putContext, cancel := context.WithTimeout(ctx, waitTimeout)
				_, err := c.Put(putContext, client.PutRequest{Bucket: "large", Key: fmt.Sprintf("%x", location[:8]), Location: location})
				cancel()
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	waitUntil(t, "the bucket spans several ranges", func() error {
		if first := cluster.findRange("large", "0"); first.Id == cluster.findRange("large", "g").Id {
			return fmt.Errorf("the only range is %v", first)
		}
		return nil
	})

	cluster.restartNode("store-3")
	cluster.waitUntilReplicated()
	_, metrics, err := sendHTTP(t, nil, http.MethodGet, cluster.getNode("store-3").HTTPAddress, adminclient.MetricsPath, "")
	require.NoError(t, err)
	require.Regexp(t, `\nzephyr_store_snapshots_installed_total [1-9]`, metrics)
	require.NoError(t, cluster.Kill("store-1"))
	listedCount := 0
	for item, err := range c.ListAll(newContext(t), client.ListRequest{Bucket: "large"}) {
		require.NoError(t, err)
		require.Equal(t, item.Object.Key, fmt.Sprintf("%x", item.Object.Location[:8]))
		listedCount++
	}
	require.Equal(t, keyCount, listedCount)
}
