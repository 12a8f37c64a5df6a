package state

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

func (s *testStore) countBlobs() (blobCount int) {
	reader, err := s.NewReader()
	require.NoError(s.t, err)
	defer reader.Close()
	start, end := getLocalSpan(kindRequestBlob)
	require.NoError(s.t, reader.ScanRaw(start, end, func(_, _ []byte) { blobCount++ }))
	return blobCount
}

func (s *testStore) estimateUserBytes() uint64 {
	size, err := s.EstimateSize([]byte(keys.UserStart), []byte(keys.UserEnd))
	require.NoError(s.t, err)
	return size
}

func TestCrashKeepsPositionEffectsAndRequestsTogether(t *testing.T) {
	s := newStore(t)
	s.applyWrites(1, newPut("b\x00flushed", "previous"))
	flushed, lost := newRequest("b\x00flushed", testTime), newRequest("b\x00lost", testTime)
	expectedResult := s.applyWrites(1, flushed)[0]
	expectedResult.IsFinal = false
	expectedState := s.states[1]
	require.NoError(t, s.Flush())
	s.applyWrites(1, lost)

	s = s.openAfterCrash(t)
	require.True(t, expectedState.EqualVT(s.states[1]))
	require.Equal(t, encodeValue(2, ""), s.getValue(flushed.Key))
	require.Equal(t, expectedResult, s.LookupRequest(flushed, testTime))
	require.Nil(t, s.getValue(lost.Key))
	require.Nil(t, s.LookupRequest(lost, testTime))
}

func TestExpiryDeletesBlobsAndPersistsHistory(t *testing.T) {
	s := newStore(t)
	first, second := newRequest("b\x00first", testTime), newRequest("b\x00second", testTime.Add(time.Second))
	s.applyWrites(1, first)
	require.NoError(t, s.ExpireRequests(time.Hour, testTime))
	require.NoError(t, s.Flush())

	// The monotonic clock restarts, and so does the retention of the reloaded record.
	s = s.openAfterCrash(t)
	for now := time.Duration(0); now <= dedup.MinRetention; now += time.Second {
		require.NotZero(t, s.LookupRequest(first, testTime).GetVersion())
		require.NoError(t, s.ExpireRequests(now, testTime.Add(now)))
		if now == 0 {
			s.applyWrites(1, second)
			require.Equal(t, 2, s.countBlobs())
		}
	}
	require.Equal(t, 1, s.countBlobs())
	require.NoError(t, s.Flush())

	s = s.openAfterCrash(t)
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(first, testTime).GetCode())
	require.NotZero(t, s.LookupRequest(second, testTime).GetVersion())
	require.NoError(t, s.ExpireRequests(0, testTime))
	require.NoError(t, s.ExpireRequests(time.Hour, testTime))
	require.Zero(t, s.countBlobs())
}

func TestUnknownFormatIsRefused(t *testing.T) {
	for expectedError, key := range map[string][]byte{`version "2"`: encodeLocalKey(kindFormat), `version ""`: []byte("foreign")} {
		fs := vfs.NewMem()
		db, err := pebble.Open(testDirectory, &pebble.Options{FS: fs, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
		require.NoError(t, err)
		require.NoError(t, db.Set(key, []byte("2"), nil))
		require.NoError(t, db.Close())
		_, err = Open(Options{FS: fs, Directory: testDirectory})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestCorruptBlockIsAnError(t *testing.T) {
	s := newStore(t)
	s.writeSequence(1000, false)
	require.NoError(t, s.Flush())
	fs := s.fs.CrashClone(vfs.CrashCloneCfg{})
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if info, err := fs.Stat(testDirectory + "/" + name); err == nil && strings.HasSuffix(name, ".sst") && info.Size() > 8000 {
			file, err := fs.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), info.Size()/3)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}

	s = openMemoryStore(t, fs)
	var damagedKey []byte
	for index := range 1000 {
		if value, err := s.Get(formatKey(index)); err != nil {
			require.True(t, IsCorruptionError(err), "error %v", err)
			damagedKey = formatKey(index)
		} else {
			require.EqualValues(t, index+1, keys.GetVersion(value))
		}
	}
	require.NotNil(t, damagedKey)
	require.True(t, s.IsCorrupt())

	_, err = s.Scan(newBucketScan(1000), []byte(keys.UserEnd), nil)
	require.True(t, IsCorruptionError(err))
	snapshot := s.takeSnapshot(1)
	defer snapshot.Close()
	_, err = snapshot.NextChunk()
	require.True(t, IsCorruptionError(err))
	_, _, err = snapshot.ComputeChecksum()
	require.True(t, IsCorruptionError(err))

	batch := s.NewBatch()
	command := newCommand(newPut("b\x00key", ""), &wire.Write{Key: damagedKey, IfAbsent: true})
	_, err = batch.Apply(s.states[1], routing.NewPosition(1, 9), command, nil, true)
	require.True(t, IsCorruptionError(err))
	require.Equal(t, err, batch.Commit())
	require.Nil(t, s.getValue([]byte("b\x00key")))
}

func TestFullDiskDelaysFlushUntilSpaceReturns(t *testing.T) {
	var failureCount atomic.Int64
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		failureCount.Add(1)
		return syscall.ENOSPC
	})}
	fs := vfs.NewCrashableMem()
	s := openStore(t, Options{FS: errorfs.Wrap(fs, injector), Directory: testDirectory})
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	s.writeSequence(10, false)

	injector.On()
	start, flushResult := time.Now(), make(chan error, 1)
	go func() { flushResult <- s.Flush() }()
	require.Eventually(t, func() bool { return failureCount.Load() >= 3 && s.health.isFailing() }, waitTimeout, pollInterval)
	require.LessOrEqual(t, failureCount.Load(), 2+int64(time.Since(start)/retryDelay))
	require.Empty(t, flushResult)
	require.NotNil(t, s.getValue(formatKey(0)))

	injector.Off()
	require.NoError(t, <-flushResult)
	require.NotNil(t, openMemoryStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).getValue(formatKey(0)))
	require.Eventually(t, func() bool { return !s.health.isFailing() }, waitTimeout, pollInterval)
}

func TestManifestWriteWaitsForDiskSpace(t *testing.T) {
	var isFull atomic.Bool
	injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && isFull.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})
	fs := vfs.NewCrashableMem()
	s := openStore(t, Options{FS: errorfs.Wrap(fs, injector), Directory: testDirectory})
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	s.writeSequence(10, false)

	isFull.Store(true)
	require.NoError(t, s.Flush())
	require.False(t, isFull.Load())
	require.NotNil(t, openMemoryStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).getValue(formatKey(0)))
}

func TestDiskSpaceReturnsAfterDeletes(t *testing.T) {
	const keyCount = 100_000
	for name, deleteKeys := range map[string]func(*testStore){
		"point deletes": func(s *testStore) { s.writeSequence(keyCount, true) },
		"destroyed range": func(s *testStore) {
			batch := s.NewBatch()
			batch.DestroyRange(s.states[1].Range, 1, true)
			require.NoError(s.t, batch.Commit())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, Options{FS: vfs.NewMem(), Directory: testDirectory})
			defer func() { require.NoError(t, s.Close()) }()
			s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
			s.writeSequence(keyCount, false)
			require.NoError(t, s.CompactSpan([]byte(keys.UserStart), []byte(keys.UserEnd)))
			fullBytes := s.estimateUserBytes()
			deleteKeys(s)
			require.NoError(t, s.Flush())
			require.Eventually(t, func() bool { return s.estimateUserBytes() < fullBytes/20 }, waitTimeout, pollInterval)
		})
	}
}

func TestFindSplitKey(t *testing.T) {
	for _, keyCount := range []int{0, 1, 2, 100, 50_000} {
		s := newStore(t)
		s.applyWrites(1, newPut("z\x00outside", ""))
		s.writeSequence(keyCount, false)
		require.NoError(t, s.Flush())
		key, err := s.FindSplitKey([]byte(keys.UserStart), []byte("y"))
		require.NoError(t, err)
		if keyCount < 2 {
			require.Nil(t, key)
			continue
		}
		require.GreaterOrEqual(t, string(key), string(formatKey(max(1, keyCount*45/100))))
		require.LessOrEqual(t, string(key), string(formatKey(keyCount*55/100)))
	}
}

func TestFindSplitKeyDividesUnflushedKeys(t *testing.T) {
	s := newStore(t)
	s.writeSequence(2*maxCountedKeys, false)
	key, err := s.FindSplitKey([]byte(keys.UserStart), []byte(keys.UserEnd))
	require.NoError(t, err)
	require.Greater(t, string(key), string(formatKey(0)))
	require.NotNil(t, s.getValue(key))
}

// The table index keeps files open, and an open file keeps its disk space.
func TestIndexClosesFilesThatPebbleDeletes(t *testing.T) {
	directory := t.TempDir()
	s := openStore(t, Options{Directory: directory})
	defer func() { require.NoError(t, s.Close()) }()
	// Pebble reports the end of a compaction before it lists the new files. Let a refresh fall between.
	listener := s.pebbleOptions.EventListener
	onCompactionEnd := listener.CompactionEnd
	listener.CompactionEnd = func(info pebble.CompactionInfo) {
		onCompactionEnd(info)
		time.Sleep(100 * time.Millisecond)
	}
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	for range 2 {
		s.writeSequence(10, false)
		require.NoError(t, s.Flush())
	}
	require.NoError(t, s.CompactSpan([]byte(keys.UserStart), []byte(keys.UserEnd)))
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
		return len(paths) == int(s.db.Metrics().Total().TablesCount) && !hasOpenDeletedFile(directory)
	}, waitTimeout, pollInterval)
}

func hasOpenDeletedFile(directory string) bool {
	links, _ := filepath.Glob("/proc/self/fd/*")
	return slices.ContainsFunc(links, func(link string) bool {
		path, _ := os.Readlink(link)
		return strings.HasPrefix(path, directory) && strings.HasSuffix(path, "(deleted)")
	})
}

func TestMetricsSurviveReopening(t *testing.T) {
	registry := prometheus.NewRegistry()
	options := Options{FS: vfs.NewMem(), Directory: testDirectory, Metrics: registry}
	require.NoError(t, openStore(t, options).Close())
	s := openStore(t, options)
	defer func() { require.NoError(t, s.Close()) }()
	require.NoError(t, s.Flush())
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	require.Positive(t, values["zephyr_store_data_bytes"])
	require.Contains(t, values, "zephyr_store_compaction_debt_bytes")
}
