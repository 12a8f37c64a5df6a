package table

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func countReads(store *Store, action func()) (readCount, blockCount int) {
	before := store.GetStatistics()
	action()
	after := store.GetStatistics()
	return int(after.ReadCount - before.ReadCount), int(after.ReadBytes-before.ReadBytes) / blockBytes
}

func TestGetReadsOnePageWithLittleMemory(t *testing.T) {
	records := generateSequence(100_000)
	store := newStore(t, Options{CacheBytes: 125 * 100_000 / 100})
	file := reopenFile(t, writeFile(t, store, 1, WriterOptions{}, records))
	require.Zero(t, store.GetStatistics().OpenFileCount)
	store.Get(newLookups(records, file), nil)
	require.Less(t, float64(store.GetStatistics().IndexBytes), 0.35*float64(len(records)))
	for range 2000 {
		readCount, blockCount := countReads(store, func() { store.Get(newLookups(records[rand.IntN(len(records)):][:1], file), nil) })
		require.LessOrEqual(t, readCount, 1)
		require.Equal(t, readCount, blockCount)
	}
	require.LessOrEqual(t, store.GetStatistics().ResidentBytes, store.options.CacheBytes)
	require.NoError(t, file.Remove())
	statistics := store.GetStatistics()
	require.Zero(t, statistics.IndexBytes+statistics.PageBytes+int64(statistics.OpenFileCount))
}

func TestBatchReadsEachBlockOnce(t *testing.T) {
	store, records := newStore(t, Options{}), generateSequence(readBatchSize)
	file := reopenFile(t, writeFile(t, store, 1, WriterOptions{}, records))
	_, blockCount := countReads(store, func() { store.Get(newLookups(records, file), nil) })
	require.EqualValues(t, file.blockCount, blockCount)
}

func TestFilterAnswersForAbsentKeys(t *testing.T) {
	store, records := newStore(t, Options{CacheBytes: 256 << 10}), generateSequence(50_000)
	file := writeFile(t, store, 1, WriterOptions{HasFilter: true}, records)
	lookups := newLookups(records, file)
	for index := range lookups {
		lookups[index].Key = formatKey(2*index + 1)
	}
	store.TryGet(lookups, nil)
	undecidedCount := 0
	for _, lookup := range lookups {
		require.Nil(t, lookup.Value)
		if !lookup.IsDone {
			undecidedCount++
		}
	}
	require.Less(t, undecidedCount, len(lookups)/150)
}

func TestScanReadsAheadOnlyWhatItNeeds(t *testing.T) {
	store, records := newStore(t, Options{CacheBytes: 16 << 20}), generateSequence(20_000)
	file := reopenFile(t, writeFile(t, store, 1, WriterOptions{}, records))
	readCount, _ := countReads(store, func() {
		_, err := scanFile(t, file, ScanOptions{})
		require.NoError(t, err)
	})
	require.LessOrEqual(t, readCount, int(file.indexStart)/maxReadAheadBlocks+2)
	require.Zero(t, file.GetCachedShare(), "a bulk scan has filled the cache")

	recordsPerPage := len(records) / int(file.indexStart)
	scanKeys := func(start, end, expectedKeyCount int) (readCount, blockCount int) {
		_, err := file.EstimateOffset(records[start].key)
		require.NoError(t, err)
		return countReads(store, func() {
			var pages PageIterator
			pages.Open(file, records[end].key, ScanOptions{ExpectedKeyCount: expectedKeyCount})
			defer pages.Close()
			_, err := pages.Seek(records[start].key)
			for range min(end-start, expectedKeyCount) / recordsPerPage {
				require.NoError(t, err)
				_, err = pages.Next()
			}
			require.NoError(t, err)
		})
	}
	readCount, blockCount := scanKeys(100, 5000, 300)
	require.Equal(t, 1, readCount)
	require.LessOrEqual(t, blockCount, 300/recordsPerPage+2)
	readCount, _ = scanKeys(100, 5000, 300)
	require.Zero(t, readCount)
	_, blockCount = scanKeys(2000, 2010, 1000)
	require.LessOrEqual(t, blockCount, 2)
}

func TestOnlyHotFilesDisplaceCachedPages(t *testing.T) {
	store, records := newStore(t, Options{CacheBytes: 1 << 20}), generateSequence(5000)
	require.EqualValues(t, 1, writeFile(t, store, 1, WriterOptions{}, records).GetCachedShare())
	require.Less(t, writeFile(t, store, 2, WriterOptions{}, records).GetCachedShare(), 0.8)
	require.Zero(t, writeFile(t, store, 3, WriterOptions{}, records).GetCachedShare())
	require.EqualValues(t, 1, writeFile(t, store, 4, WriterOptions{IsHot: true}, records).GetCachedShare())
}

func TestCachedLookupsAllocateNothing(t *testing.T) {
	store, records := newStore(t, Options{CacheBytes: 1 << 20}), generateSequence(100)
	files := []*File{writeFile(t, store, 1, WriterOptions{HasFilter: true}, records)}
	lookups, buffer, batch := make([]Lookup, len(records)), make([]byte, 0, 1<<20), &lookupBatch{store: store}
	// The race detector makes a sync.Pool drop items, so the test has its own batch.
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for index, r := range records {
			lookups[index] = Lookup{Key: r.key, Files: files}
		}
		batch.values = buffer
		batch.runLookups(lookups, false)
	}))
	require.Equal(t, records[99].value, lookups[99].Value)
}

func TestReadsAreCorrectDuringEvictionAndResizing(t *testing.T) {
	const maxCacheBytes = 1 << 20
	store := newStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), MaxCacheBytes: maxCacheBytes, MaxOpenFiles: 2})
	records := generateSequence(4000)
	var files []*File
	for number := range uint64(5) {
		files = append(files, reopenFile(t, writeFile(t, store, number, WriterOptions{HasFilter: true}, records)))
	}
	var group errgroup.Group
	for worker := range uint64(4) {
		group.Go(func() error {
			for round := range 100 {
				store.SetCacheLimit(rand.Int64N(maxCacheBytes))
				if round%10 == 0 {
					file, err := tryWriteFile(store, ID{Number: 10 + worker}, WriterOptions{IsHot: true}, records[:1000])
					if err != nil {
						return err
					}
					file.Close()
				}
				lookups, expected := make([]Lookup, 200), make([]record, 200)
				for index := range lookups {
					expected[index] = records[rand.IntN(len(records))]
					lookups[index] = Lookup{Key: expected[index].key, Files: files[rand.IntN(len(files)):]}
				}
				store.Get(lookups, store.TryGet(lookups, nil))
				for index, lookup := range lookups {
					if string(lookup.Value) != string(expected[index].value) {
						return errors.Join(fmt.Errorf("key %q has a wrong value", lookup.Key), lookup.Err)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, store.GetStatistics().OpenFileCount, 2)
}
