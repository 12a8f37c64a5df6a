package tableindex

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const keyCount = 3000

type testDatabase struct {
	*pebble.DB
	t     *testing.T
	index *Index
	// values is the model of the flushed keys.
	values map[int][]byte
}

func openDatabase(t *testing.T, fs vfs.FS, directory string) *testDatabase {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableWAL: true,
		DisableAutomaticCompactions: true, DisableTableStats: true, L0StopWritesThreshold: 1000,
	}
	options.TargetFileSizes[0] = 16 << 10
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(directory, options)
	require.NoError(t, err)
	index := New(Options{
		FS: fs, Directory: directory, MaxMemoryBytes: 1 << 30, MaxFileCount: 1000,
		Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() {
		index.Close()
		require.NoError(t, db.Close())
	})
	return &testDatabase{DB: db, t: t, index: index, values: map[int][]byte{}}
}

// formatKey returns keys of which every second one is a prefix of its successor.
func formatKey(number int) []byte {
	return append(fmt.Appendf(nil, "key-%05d", number/2), make([]byte, number%2)...)
}

// writeKeys sets or deletes random keys in [start, end), and flushes them.
func (d *testDatabase) writeKeys(random *rand.Rand, start, end int) {
	for range end - start {
		number := start + random.IntN(end-start)
		if random.IntN(4) == 0 {
			delete(d.values, number)
			require.NoError(d.t, d.Delete(formatKey(number), pebble.NoSync))
		} else {
			d.values[number] = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(200))
			require.NoError(d.t, d.Set(formatKey(number), d.values[number], pebble.NoSync))
		}
	}
	require.NoError(d.t, d.Flush())
}

// countKnownKeys checks every answer against the model.
func (d *testDatabase) countKnownKeys(mayBlock bool) (count int) {
	for number := range keyCount {
		if value, isKnown := d.index.Get(formatKey(number), mayBlock); isKnown {
			require.Equal(d.t, d.values[number], value, "key %d", number)
			count++
		}
	}
	return count
}

// checkIteration visits [start, end) with a mix of steps and seeks, and returns the iterator's error.
func (d *testDatabase) checkIteration(random *rand.Rand, start, end int) error {
	iterator := d.index.NewIterator()
	defer iterator.Close()
	key, value := iterator.Start(formatKey(start), formatKey(end))
	for number := start; number < end && iterator.Error() == nil; number++ {
		if !bytes.Equal(key, formatKey(number)) {
			require.Nil(d.t, d.values[number], "key %d", number)
			continue
		}
		require.Equal(d.t, d.values[number], value, "key %d", number)
		if random.IntN(100) == 0 {
			number += random.IntN(200)
			key, value = iterator.SeekForward(formatKey(number + 1))
		} else {
			key, value = iterator.Next()
		}
	}
	require.Nil(d.t, key)
	return iterator.Error()
}

func TestReadsMatchModel(t *testing.T) {
	for _, deletesRanges := range []bool{false, true} {
		d, random := openDatabase(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(1, 2))
		for range 80 {
			start := random.IntN(keyCount - 1)
			end := start + 1 + random.IntN(keyCount-start-1)
			span := pebble.KeyRange{Start: formatKey(start), End: formatKey(end)}
			switch random.IntN(6) {
			case 0:
				require.NoError(t, d.Compact(context.Background(), span.Start, span.End, false))
			case 1:
				if deletesRanges {
					require.NoError(t, d.DeleteRange(span.Start, span.End, pebble.NoSync))
					require.NoError(t, d.Flush())
				} else {
					_, err := d.IngestAndExcise(context.Background(), nil, nil, nil, span)
					require.NoError(t, err)
				}
				for number := start; number < end; number++ {
					delete(d.values, number)
				}
			default:
				d.writeKeys(random, start, end)
			}
			d.index.Refresh(d.DB)
			start = random.IntN(keyCount)
			err := d.checkIteration(random, start, start+1+random.IntN(keyCount-start))
			if knownCount := d.countKnownKeys(false); !deletesRanges {
				require.NoError(t, err)
				require.Equal(t, keyCount, knownCount)
			}
		}
	}
}

func TestViewOutlivesDeletedFiles(t *testing.T) {
	d, random := openDatabase(t, vfs.Default, t.TempDir()), rand.New(rand.NewPCG(1, 2))
	d.writeKeys(random, 0, keyCount)
	d.writeKeys(random, 0, keyCount)
	d.index.Refresh(d.DB)
	require.NoError(t, d.Compact(context.Background(), formatKey(0), formatKey(keyCount), false))
	d.TestOnlyWaitForCleaning()
	require.Equal(t, keyCount, d.countKnownKeys(true))
	// How many of these are known depends on the file system.
	d.countKnownKeys(false)
}

func TestMemoryLimitPrefersUpperLevels(t *testing.T) {
	d, random := openDatabase(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(1, 2))
	d.writeKeys(random, 0, keyCount)
	d.writeKeys(random, 0, 50)
	d.index.options.MaxMemoryBytes = 1
	d.index.Refresh(d.DB)
	require.Len(t, d.index.tables, 1)
	require.InDelta(t, 35, d.countKnownKeys(true), 15)
}

func TestTablesWithoutSlotsStillAnswer(t *testing.T) {
	d, random := openDatabase(t, vfs.Default, t.TempDir()), rand.New(rand.NewPCG(1, 2))
	for range 3 {
		d.writeKeys(random, 0, keyCount)
	}
	d.index.Refresh(d.DB)
	limit := d.index.GetMemoryBytes() / 2
	d.index.options.MaxMemoryBytes = limit
	d.index.Refresh(d.DB)
	require.LessOrEqual(t, d.index.GetMemoryBytes(), limit)

	keys := [][]byte{formatKey(0), formatKey(keyCount / 2)}
	d.index.Prefetch(keys)
	d.index.ReadAhead(keys)
	require.Less(t, d.countKnownKeys(false), keyCount)
	require.Equal(t, keyCount, d.countKnownKeys(true))
	require.NoError(t, d.checkIteration(random, 0, keyCount))
}

func TestDamageAfterIndexingIsNotServed(t *testing.T) {
	fs := vfs.NewMem()
	d := openDatabase(t, fs, "data")
	d.writeKeys(rand.New(rand.NewPCG(1, 2)), 0, keyCount)
	d.index.Refresh(d.DB)
	for number := range d.index.tables {
		file, err := fs.OpenReadWrite(fmt.Sprintf("data/%06d.sst", number), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 100)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.Less(t, d.countKnownKeys(true), keyCount)
	require.ErrorIs(t, d.checkIteration(rand.New(rand.NewPCG(1, 2)), 0, keyCount), errUnreadableRun)
	for _, table := range d.index.tables {
		table.slots = nil
	}
	require.Less(t, d.countKnownKeys(true), keyCount)
}
