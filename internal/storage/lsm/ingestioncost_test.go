package lsm

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// A rebuild installs one snapshot per range. Allocated bytes stand for the work, because they do not depend on the
// machine's speed. See journal/bugs/rebuild-cost-grows-with-ranges.md.
func TestCostOfAnIngestionDoesNotGrowWithTheEarlierOnes(t *testing.T) {
	const sampleCount, rangeCount = 100, 1200
	for name, order := range map[string][]int{"ascending": slices.Sorted(slices.Values(rand.Perm(rangeCount))), "random": rand.New(rand.NewPCG(1, 0)).Perm(rangeCount)} {
		t.Run(name, func(t *testing.T) {
			e := mustOpenWithLimits(t, vfs.NewMem(), computeTestLimits(storage.Options{MemTableBytes: 2 << 20})) // the smallest of a store
			measureInstalls := func(indexes []int) (allocatedBytes uint64) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				for _, index := range indexes {
					span := storage.Span{Start: formatKey(index), End: formatKey(index + 1)}
					ingestion := e.NewIngestion(span)
					require.NoError(t, ingestion.Add(span.Start, []byte("value")))
					require.NoError(t, ingestion.Finish())
					require.NoError(t, ingestion.Install([]storage.Span{span}, nil))
				}
				runtime.ReadMemStats(&after)
				t.Logf("%d bytes per ingestion", (after.TotalAlloc-before.TotalAlloc)/uint64(len(indexes)))
				return after.TotalAlloc - before.TotalAlloc
			}
			firstBytes := measureInstalls(order[:sampleCount])
			measureInstalls(order[sampleCount : rangeCount-sampleCount])
			require.Less(t, measureInstalls(order[rangeCount-sampleCount:]), 2*firstBytes)
			require.LessOrEqual(t, len(e.treeWriter.getTree().getRun(baseID).extents), rangeCount/8)
		})
	}
}
