package integration

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// The sizes are the smallest for which the manual promises the limit. The objects exceed the store's page cache and the
// cache's table, and 2,000 callers read, list and replace them.
func TestStoreWithACacheStaysWithinItsMemory(t *testing.T) {
	const storeBytes, cacheBytes, objectCount = 256 << 20, 128 << 20, 13_000
	if hasRaceDetector() {
		t.Skip("the shadow memory of the race detector is several times the heap")
	}
	c := startCluster(t, localcluster.Options{TLS: true, ColocatesCaches: true, ExtraArguments: map[string][]string{
		localcluster.RoleStore: {fmt.Sprintf("--memory=%dMiB", (storeBytes+cacheBytes)>>20), fmt.Sprintf("--cache-memory=%dMiB", cacheBytes>>20)},
	}})
	clients := make([]*client.Client, 8)
	for index := range clients {
		clients[index] = c.dialClient()
	}
	put := func(ctx context.Context, index int, returnsPrevious bool) error {
		data := make([]byte, 6000)
		_, _ = rand.Read(data) // It never fails.
		_, err := clients[index%len(clients)].Put(ctx, client.PutRequest{
			Bucket: "large", Key: strconv.Itoa(index % objectCount), ReturnPrevious: returnsPrevious,
			UserMetadata: map[string]string{"m": base64.StdEncoding.EncodeToString(data)},
		})
		return err
	}
	runOnWorkers(t, objectCount, 64, func(ctx context.Context, index int) error { return put(ctx, index, false) })

	var servedCount atomic.Int64
	runOnWorkers(t, objectCount, 2000, func(ctx context.Context, index int) (err error) {
		caller, key := clients[index%len(clients)], strconv.Itoa(index*7919%objectCount)
		switch index % 21 {
		case 0:
			_, err = caller.List(ctx, client.ListRequest{Bucket: "large", StartAfter: key})
		case 1, 2:
			err = put(ctx, index, true)
		default:
			_, err = caller.Get(ctx, client.GetRequest{Bucket: "large", Key: key})
		}
		switch {
		case err == nil:
			servedCount.Add(1)
		case !errors.Is(err, client.ErrResourceExhausted) && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrDeadlineExceeded):
			return err
		}
		return nil
	})
	assert.Greater(t, servedCount.Load(), int64(objectCount/10))
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		peakBytes := readPeakResidentBytes(t, c.getNode(name).PID)
		t.Logf("%s: a peak of %d MiB, with %d calls served", name, peakBytes>>20, servedCount.Load())
		assert.Less(t, peakBytes, storeBytes+cacheBytes, name)
		assert.Less(t, c.readMetric(name, "zephyr_store_page_cache_bytes"), c.readMetric(name, "zephyr_store_data_bytes"), name)
	}
}
