package tableindex

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openMappedDatabase returns a database with two sorted runs, all of whose files are mapped.
func openMappedDatabase(t *testing.T) *testDatabase {
	d, random := openDatabase(t, vfs.Default, t.TempDir()), rand.New(rand.NewPCG(1, 2))
	d.index.options.MaxMappedBytes = 1 << 30
	d.writeKeys(random, 0, keyCount)
	d.writeKeys(random, 0, keyCount)
	d.index.Refresh(d.DB)
	if d.index.GetMappedBytes() == 0 {
		t.Skip("the kernel cannot populate a mapping")
	}
	return d
}

func (d *testDatabase) getPath(number uint64) string {
	return filepath.Join(d.index.options.Directory, fmt.Sprintf("%06d.sst", number))
}

func TestMappedReadsMatchModel(t *testing.T) {
	d, random := openMappedDatabase(t), rand.New(rand.NewPCG(3, 4))
	var keys [][]byte
	for number := range keyCount + 10 {
		keys = append(keys, formatKey(number))
	}
	for batch := range slices.Chunk(keys, MaxPrefetchKeys) {
		d.index.Prefetch(batch)
	}
	require.Equal(t, keyCount, d.countKnownKeys(false))
	for range 50 {
		start := random.IntN(keyCount)
		require.NoError(t, d.checkIteration(random, start, start+1+random.IntN(keyCount-start)))
	}
}

func TestFilesBeyondThePageCacheAreNotMapped(t *testing.T) {
	d := openDatabase(t, vfs.Default, t.TempDir())
	d.index.options.MaxMappedBytes = 1 << 10
	d.writeKeys(rand.New(rand.NewPCG(1, 2)), 0, keyCount)
	d.index.Refresh(d.DB)
	require.Zero(t, d.index.GetMappedBytes())
	d.index.ReadAhead([][]byte{formatKey(0), formatKey(1), formatKey(keyCount)})
	require.Equal(t, keyCount, d.countKnownKeys(true))
}

func TestDamagedMappingIsNotServed(t *testing.T) {
	for name, damage := range map[string]func(file *os.File) error{
		"truncated":   func(file *os.File) error { return file.Truncate(0) },
		"overwritten": func(file *os.File) error { _, err := file.WriteAt([]byte("damage"), 100); return err },
	} {
		t.Run(name, func(t *testing.T) {
			d := openMappedDatabase(t)
			for number := range d.index.tables {
				file, err := os.OpenFile(d.getPath(number), os.O_WRONLY, 0)
				require.NoError(t, err)
				require.NoError(t, damage(file))
				require.NoError(t, file.Close())
			}
			require.Less(t, d.countKnownKeys(false), keyCount)
			require.ErrorIs(t, d.checkIteration(rand.New(rand.NewPCG(1, 2)), 0, keyCount), errUnreadableRun)
		})
	}
}

func TestEvictionEndsTheUseOfAMapping(t *testing.T) {
	d := openMappedDatabase(t)
	for _, table := range d.index.tables {
		file := table.file
		file.checkResidency()
		require.True(t, file.isResident.Load())
		require.NoError(t, unix.Madvise(file.mapping, unix.MADV_DONTNEED))
		require.NoError(t, unix.Fadvise(int(file.descriptor), 0, 0, unix.FADV_DONTNEED))
		if !file.hasEvictedPages() {
			t.Skip("the file system keeps its files in memory")
		}
		file.checkResidency()
		require.False(t, file.isResident.Load())
	}
	require.Equal(t, keyCount, d.countKnownKeys(true))
}

func TestRefreshUnmapsNoFileOfAnOpenIterator(t *testing.T) {
	d := openMappedDatabase(t)
	iterator := d.index.NewIterator()
	require.NoError(t, d.Compact(t.Context(), formatKey(0), formatKey(keyCount), false))
	var isRefreshed atomic.Bool
	var refresher sync.WaitGroup
	defer refresher.Wait()
	defer iterator.Close()
	refresher.Go(func() {
		d.index.Refresh(d.DB)
		isRefreshed.Store(true)
	})
	// A read lock is refused once the refresh waits for the iterator.
	for iterator.view.mutex.TryRLock() {
		iterator.view.mutex.RUnlock()
		require.False(t, isRefreshed.Load(), "the refresh has released the tables of an open iterator")
		runtime.Gosched()
	}
	require.Equal(t, keyCount, d.countKnownKeys(false), "lookups must use the new view meanwhile")

	visitedCount := 0
	for key, value := iterator.Start(formatKey(0), formatKey(keyCount)); key != nil; key, value = iterator.Next() {
		if value != nil {
			visitedCount++
		}
	}
	require.NoError(t, iterator.Error())
	require.Equal(t, len(d.values), visitedCount)
}
