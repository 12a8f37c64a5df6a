package importer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

type keyLocation struct{ key, location string }

func newTestIndex(t *testing.T, entries []keyLocation) *LocationIndex {
	index, err := NewLocationIndex(t.TempDir(), func(add func(key, location []byte) error) error {
		for _, entry := range entries {
			require.NoError(t, add([]byte(entry.key), []byte(entry.location)))
		}
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(index.Close)
	return index
}

// addLocationRecord adds a record of keyspace to batch. version tells the records of one key apart.
func addLocationRecord(batch *storage.Batch, keyspace *keys.Keyspace, bucket string, entry keyLocation, version uint64) {
	key := keys.Encode(bucket, entry.key)
	value := keys.AppendValue(nil, version, 1, keys.AppendBody(nil, &zephyrv1.PutRequest{Location: []byte(entry.location)}))
	switch keyspace {
	case keys.Garbage:
		key, value = keys.AppendGarbageKey(nil, key, version), keys.AppendGarbageValue(nil, value, 1)
	case keys.History:
		key = keys.AppendVersionKey(nil, key, version)
	case keys.Attachments:
		key = keys.AppendAttachmentKey(nil, key, fmt.Append(nil, version))
	}
	batch.Set(key, value)
}

func findBuckets(t *testing.T, index *LocationIndex, network *machineNetwork, keyspace *keys.Keyspace) []string {
	buckets, err := index.FindBuckets(t.Context(), &Loader{Network: network}, BucketSearch{
		Keyspace: keyspace, Spans: []storage.Span{{Start: []byte(keys.UserStart), End: []byte(keys.UserEnd)}}, SkippedBucket: "bucket-3", RecordCount: &atomic.Int64{},
	})
	require.NoError(t, err)
	return buckets
}

func TestSearchFindsExactlyTheBucketsWithAKeyAndItsLocation(t *testing.T) {
	for seed := range uint64(24) {
		random, keyspace := rand.New(rand.NewPCG(seed, 0)), []*keys.Keyspace{keys.Objects, keys.Garbage, keys.History, keys.Attachments}[seed%4]
		newEntry := func(locationPrefix string) keyLocation {
			return keyLocation{fmt.Sprint(random.IntN(2000), []string{"", "\x00", "é"}[random.IntN(3)]), fmt.Sprint(locationPrefix, random.IntN(3))}
		}
		indexed := make([]keyLocation, []int{1, 20, 3000}[seed%3])
		for index := range indexed {
			indexed[index] = newEntry("shared")
		}
		var batch storage.Batch
		expected := map[string]bool{}
		for bucketIndex := range 30 {
			bucket, shared := fmt.Sprint("bucket-", bucketIndex), indexed[random.IntN(len(indexed))]
			addLocationRecord(&batch, keyspace, bucket, keyLocation{"other key", shared.location}, 1)
			for version := range uint64(random.IntN(1 << random.IntN(11))) {
				if entry := newEntry("own"); entry.key != shared.key || keyspace != keys.Objects {
					addLocationRecord(&batch, keyspace, bucket, entry, version+2)
				}
			}
			if random.IntN(2) == 0 {
				addLocationRecord(&batch, keyspace, bucket, shared, 1)
				expected[bucket] = true
			}
		}
		delete(expected, "bucket-3")
		actual := findBuckets(t, newTestIndex(t, indexed), newBatchNetwork(t, batch), keyspace)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), actual, "seed %d", seed)
	}
}

func TestSearchSkipsTheKeysThatTheIndexLacks(t *testing.T) {
	var batch storage.Batch
	for index := range 10_000 {
		addLocationRecord(&batch, keys.Objects, fmt.Sprint("bucket-", index%2), keyLocation{fmt.Sprint(index), "blob"}, 1)
	}
	network := newBatchNetwork(t, batch)
	require.Equal(t, []string{"bucket-1"}, findBuckets(t, newTestIndex(t, []keyLocation{{"5001", "blob"}}), network, keys.Objects))
	require.LessOrEqual(t, network.callCount, 5)
}
