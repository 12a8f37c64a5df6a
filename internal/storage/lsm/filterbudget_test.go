package lsm

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

func TestDebtLimitFollowsTheMemoryThatIndexesLeave(t *testing.T) {
	getShare := func(cacheBytes int64) float64 {
		return filterBudget{cacheBytes: cacheBytes, indexBytes: 1000, filterBytes: 800}.getMaxDebtShare(0.12)
	}
	require.InDelta(t, 0.1, getShare(2000), 1e-9, "the filters fit beside the indexes")
	require.InDelta(t, minDebtShareForIndexes, getShare(1000), 1e-9, "they displace some indexes")
	require.InDelta(t, 0.02, getShare(200), 1e-9, "they need the whole cache")
	require.InDelta(t, minDebtShareForFilters, getShare(10), 1e-9)
}

func (l *limits) setCacheBytes(cacheBytes int64) {
	l.sharedBytes = cacheBytes + 2*int64(memtable.GetMemoryBytes(int(l.memTableBytes)))
}

// measureReadsPerGet overwrites random keys of a base of small records, whose filters are large for their bytes.
func measureReadsPerGet(t *testing.T, cacheBytes int64) float64 {
	const keyCount, roundCount, writesPerRound, getsPerRound = 1_000_000, 8, 30_000, 2000
	l := computeTestLimits(storage.Options{MemTableBytes: 1 << 20})
	l.setCacheBytes(cacheBytes)
	l.minFileBytes = 1 << 20
	e, random := mustOpenWithLimits(t, vfs.NewMem(), l), rand.New(rand.NewPCG(1, 2))
	ingestion := e.NewIngestion(userKeys)
	for index := range keyCount {
		require.NoError(t, ingestion.Add(formatKey(index), e.drawValue(8)))
	}
	require.NoError(t, ingestion.Finish())
	require.NoError(t, ingestion.Install([]storage.Span{userKeys}, nil))
	var readCount int64
	for range roundCount {
		for range 3 {
			var batch storage.Batch
			for range writesPerRound / 3 {
				batch.Set(formatKey(random.IntN(keyCount)), e.drawValue(8))
			}
			require.NoError(t, e.Commit(batch))
			e.mustFlush()
		}
		readCount = -e.files.GetStatistics().ReadCount
		for range getsPerRound {
			_, err := e.Get([]storage.Lookup{{Key: formatKey(random.IntN(keyCount))}}, nil)
			require.NoError(t, err)
		}
		readCount += e.files.GetStatistics().ReadCount
	}
	return float64(readCount) / getsPerRound
}

func TestGetReadsOnePageWhileTheIndexesFit(t *testing.T) {
	require.Less(t, measureReadsPerGet(t, 256<<10), 1.1)
}
