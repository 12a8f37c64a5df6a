package client_test

import (
	"context"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

var putRequest = client.PutRequest{Bucket: "clips", Key: "a"}

// startCountingCache returns a cache of clusterID, and the number of requests that it has received.
func startCountingCache(t *testing.T, clusterID uint64) (*fakeCache, *atomic.Int32) {
	store, requestCount := newMemoryStore(), &atomic.Int32{}
	cache := startFakeCache(nil, func(request *wire.Message) *wire.Message {
		requestCount.Add(1)
		return store.respond(request)
	})
	t.Cleanup(cache.close)
	cache.setClusterID(clusterID)
	return cache, requestCount
}

func dialEndpoints(t *testing.T, clusterID string, caches ...*fakeCache) (*client.Client, error) {
	config := client.Config{ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler)}
	for _, cache := range caches {
		config.Endpoints = append(config.Endpoints, cache.endpoint)
	}
	c, err := client.Dial(t.Context(), config)
	if err == nil {
		t.Cleanup(func() { require.NoError(t, c.Close()) })
	}
	return c, err
}

func TestDialChoosesOneCluster(t *testing.T) {
	first, _ := startCountingCache(t, 0xa1)
	second, _ := startCountingCache(t, 0xa1)
	foreign, foreignCount := startCountingCache(t, 0xb2)

	_, err := dialEndpoints(t, "", foreign, first)
	require.ErrorContains(t, err, "no cluster has most of the endpoints: cluster 00000000000000a1 at ")
	require.ErrorContains(t, err, "; cluster 00000000000000b2 at ")
	_, err = dialEndpoints(t, "00000000000000a1", foreign)
	require.ErrorContains(t, err, "no endpoint belongs to cluster 00000000000000a1; found cluster 00000000000000b2")

	for clusterID, caches := range map[string][]*fakeCache{"": {foreign, first, second}, "00000000000000a1": {foreign, first}} {
		c, err := dialEndpoints(t, clusterID, caches...)
		require.NoError(t, err)
		for index := range 20 {
			_, err = c.List(t.Context(), client.ListRequest{Bucket: "clips", Prefix: strconv.Itoa(index)}) // The prefix selects the cache.
			require.NoError(t, err)
		}
	}
	require.Zero(t, foreignCount.Load())
}

func TestClientFindsReplacementBehindItsEndpoint(t *testing.T) {
	original, _ := startCountingCache(t, 0xa1)
	replacement, requestCount := startCountingCache(t, 0xa1)
	c, err := dialEndpoints(t, "", original)
	require.NoError(t, err)

	original.discovery.Store(replacement)
	original.closeNativePort()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = c.Put(ctx, putRequest)
	require.NoError(t, err)
	require.Positive(t, requestCount.Load())
}

func TestClientRefusesRecreatedCluster(t *testing.T) {
	cache, requestCount := startCountingCache(t, 0xa1)
	c, err := dialEndpoints(t, "", cache)
	require.NoError(t, err)

	cache.setClusterID(0xb2)
	_, err = c.Put(t.Context(), putRequest)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "belongs to cluster 00000000000000b2, and the dialer to cluster 00000000000000a1")
	require.Zero(t, requestCount.Load())
}
