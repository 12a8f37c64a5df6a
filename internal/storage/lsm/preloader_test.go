package lsm

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

const preloadedKeyCount = 50_000

func createCompactedFiles(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	e := mustOpenLarge(t, fs)
	e.putKeys(listIndexes(0, preloadedKeyCount))
	require.NoError(t, e.Compact(userKeys))
	e.mustClose()
	return fs
}

func countCachedKeys(e storage.Engine) (cachedCount int) {
	for index := range preloadedKeyCount {
		lookups := []storage.Lookup{{Key: formatKey(index)}}
		if e.TryGet(lookups, nil); lookups[0].Value != nil {
			cachedCount++
		}
	}
	return cachedCount
}

func TestBootFillsTheCacheWithoutRequests(t *testing.T) {
	e, err := openWithZones(storage.Options{FS: createCompactedFiles(t), Directory: testDirectory})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close()) }()
	require.Eventually(t, func() bool { return countCachedKeys(e) == preloadedKeyCount }, time.Minute, 10*time.Millisecond)
}

func TestPreloadOfASmallCacheHasAllIndexesAndDisplacesNothing(t *testing.T) {
	e := mustOpenWithLimits(t, createCompactedFiles(t), computeTestLimits(storage.Options{MemoryBytes: 2 << 20, MemTableBytes: 64 << 10}))
	countReads := func(index int) int64 {
		readCount := e.files.GetStatistics().ReadCount
		_, err := e.Get([]storage.Lookup{{Key: formatKey(index)}}, nil)
		require.NoError(t, err)
		return e.files.GetStatistics().ReadCount - readCount
	}
	require.Positive(t, countReads(preloadedKeyCount-1))
	e.preloader.preloadTree()
	require.Zero(t, countReads(preloadedKeyCount-1))
	cachedCount := countCachedKeys(e)
	require.Greater(t, cachedCount, preloadedKeyCount/10)
	require.Less(t, cachedCount, preloadedKeyCount/2)
	for index := 0; index < preloadedKeyCount; index += 500 {
		require.LessOrEqual(t, countReads(index), int64(1))
	}
}

func TestLentMemoryLeavesTheCacheAndReturns(t *testing.T) {
	e := mustOpenWithLimits(t, createCompactedFiles(t), computeTestLimits(storage.Options{MemoryBytes: 2 << 20, MemTableBytes: 64 << 10}))
	measureCache := func(lentBytes int64) int64 {
		e.SetLentMemory(lentBytes)
		e.preloader.preloadTree()
		return e.files.GetStatistics().ResidentBytes
	}
	fullBytes := measureCache(0)
	require.Equal(t, fullBytes-1<<20, measureCache(1<<20))
	require.Equal(t, fullBytes, measureCache(0))
}
