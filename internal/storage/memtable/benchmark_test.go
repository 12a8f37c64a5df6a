package memtable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// generateWrites returns the writes of many unequal buckets. Half of them have ascending keys, and half random ones.
func generateWrites(count int) (writes []storage.Write) {
	random := rand.New(rand.NewPCG(1, 2))
	buckets, value := rand.NewZipf(random, 1.01, 1, 20_000), make([]byte, 100)
	for sequence := range count {
		key := fmt.Appendf(nil, "web-%06d\x00media/%02x/%016x%016x.jpg", buckets.Uint64(), random.IntN(256), random.Uint64(), random.Uint64())
		if sequence%2 == 0 {
			key = fmt.Appendf(nil, "logs-%06d\x00logs/%05d/host-%02d/%012d.gz", buckets.Uint64()%700, sequence/100_000, random.IntN(16), sequence)
		}
		writes = append(writes, storage.Write{Key: key, Value: value})
	}
	return writes
}

// BenchmarkFill fills a table of the default size with new keys, in batches of several sizes.
func BenchmarkFill(b *testing.B) {
	writes := generateWrites(300_000)
	table, err := New(64 << 20)
	require.NoError(b, err)
	defer table.Close()
	for _, batchSize := range []int{4, 64} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			for b.Loop() {
				table.Reset()
				for batch := range slices.Chunk(writes, batchSize) {
					if !table.TryApply(storage.Batch{Writes: batch}) {
						b.Fatal("the table is full")
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(writes)), "ns/write")
		})
	}
}
