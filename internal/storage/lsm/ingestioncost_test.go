package lsm

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// A rebuild installs one snapshot per range. Allocated bytes stand for the work, because they do not depend on the
// machine's speed. See journal/bugs/rebuild-cost-grows-with-ranges.md.
func TestKnownBugCostOfAnIngestionGrowsWithTheEarlierOnes(t *testing.T) {
	const sampleCount, rangeCount = 50, 1000
	e, installedCount := mustOpen(t, vfs.NewMem()), 0
	measureInstalls := func(count int) (allocatedBytes uint64) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range count {
			span := storage.Span{Start: formatKey(installedCount), End: formatKey(installedCount + 1)}
			ingestion := e.NewIngestion(span)
			require.NoError(t, ingestion.Add(span.Start, []byte("value")))
			require.NoError(t, ingestion.Finish())
			require.NoError(t, ingestion.Install([]storage.Span{span}, nil))
			installedCount++
		}
		runtime.ReadMemStats(&after)
		t.Logf("%d ranges: %d bytes per ingestion", installedCount, (after.TotalAlloc-before.TotalAlloc)/uint64(count))
		return after.TotalAlloc - before.TotalAlloc
	}
	firstBytes := measureInstalls(sampleCount)
	require.Less(t, measureInstalls(sampleCount), 2*firstBytes, "control: the engine has few ranges")
	measureInstalls(rangeCount)
	require.GreaterOrEqual(t, measureInstalls(sampleCount), 2*firstBytes)
}
