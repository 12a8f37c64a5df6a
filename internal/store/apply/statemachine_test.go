package apply

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func (s *testStore) countBlobs() (blobCount int) {
	reader, err := s.NewReader(storage.AllKeys)
	require.NoError(s.t, err)
	defer reader.Close()
	start, end := getLocalSpan(kindRequestBlob)
	require.NoError(s.t, reader.ScanRaw(start, end, func(_, _ []byte) { blobCount++ }))
	return blobCount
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
		engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: testDirectory})
		require.NoError(t, err)
		require.NoError(t, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: []byte("2")}}}))
		_, err = New(engine)
		require.NoError(t, engine.Close())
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
		if info, err := fs.Stat(testDirectory + "/" + name); err == nil && strings.HasSuffix(name, ".table") && info.Size() > 8000 {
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
			require.ErrorIs(t, err, storage.ErrCorrupt)
			damagedKey = formatKey(index)
		} else {
			require.EqualValues(t, index+1, keys.GetVersion(value))
		}
	}
	require.NotNil(t, damagedKey)
	require.NotEmpty(t, s.engine.GetStatus().DamagedSpans)

	_, err = s.Scan(newBucketScan(1000), []byte(keys.UserEnd), nil, nil)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	snapshot := s.takeSnapshot(1)
	defer snapshot.Close()
	_, err = snapshot.NextChunk(testChunkBytes)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	_, _, err = snapshot.ComputeChecksum()
	require.ErrorIs(t, err, storage.ErrCorrupt)

	batch := s.NewBatch()
	command := newCommand(newPut("b\x00key", ""), &wire.Write{Key: damagedKey, IfAbsent: true})
	_, err = batch.Apply(s.states[1], routing.NewPosition(1, 9), command, nil, true)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.Equal(t, err, batch.Commit())
	require.Nil(t, s.getValue([]byte("b\x00key")))
}

func TestReadSummaryKeepsTablesThatManifestHasLost(t *testing.T) {
	s := newStore(t)
	require.NoError(t, s.FlushGeneration())
	older := s.fs.CrashClone(vfs.CrashCloneCfg{})
	s.writeSequence(3, false)
	require.NoError(t, s.FlushGeneration())
	fs := s.fs.CrashClone(vfs.CrashCloneCfg{})
	findManifest := func(fs vfs.FS) string {
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		return testDirectory + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "TREE-") })]
	}
	require.NoError(t, fs.Remove(findManifest(fs)))
	names, err := older.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, vfs.CopyAcrossFS(older, testDirectory+"/"+name, fs, testDirectory+"/"+name))
	}
	expectedNames, err := fs.List(testDirectory)
	require.NoError(t, err)

	summary, err := ReadSummary(lsm.Open, storage.Options{FS: fs, Directory: testDirectory, IsDeterministic: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.Generation)
	names, err = fs.List(testDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, expectedNames, names)
}
