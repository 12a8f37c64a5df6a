package apply

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage/lsm"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func (s *testStore) computeChecksum(rangeID uint64) (checksum []byte, keyCount uint64) {
	snapshot, err := s.NewSnapshot(rangeID)
	require.NoError(s.t, err)
	defer snapshot.Close()
	checksum, keyCount, err = snapshot.ComputeChecksum()
	require.NoError(s.t, err)
	return checksum, keyCount
}

// installSnapshot transfers and closes snapshot.
func (s *testStore) installSnapshot(snapshot *Snapshot, replaced ...*wire.Descriptor) (chunkCount int) {
	return s.installAtVersion(clusterversion.Latest, snapshot, replaced...)
}

func (s *testStore) installAtVersion(version clusterversion.Version, snapshot *Snapshot, replaced ...*wire.Descriptor) (chunkCount int) {
	defer snapshot.Close()
	writer, err := s.NewSnapshotWriter(snapshot.GetState(), version)
	require.NoError(s.t, err)
	for isLast := false; !isLast; chunkCount++ {
		chunk, err := snapshot.NextChunk(testChunkBytes)
		require.NoError(s.t, err)
		require.NoError(s.t, writer.Add(chunk))
		isLast = chunk.IsLast
	}
	require.NoError(s.t, writer.Install(replaced))
	return chunkCount
}

// exportChunk returns the data of a chunk with the given records.
func exportChunk(t require.TestingT, writes ...storage.Write) []byte {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: testDirectory, IsDeterministic: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	require.NoError(t, engine.Commit(storage.Batch{Writes: writes}))
	view, err := engine.NewView(storage.AllKeys)
	require.NoError(t, err)
	defer view.Close()
	chunk, resumeKey, err := view.Export(storage.AllKeys, 16<<20) // Export allocates its target size.
	require.NoError(t, err)
	require.Nil(t, resumeKey)
	return chunk
}

func (s *testStore) takeSnapshot(rangeID uint64) *Snapshot {
	snapshot, err := s.NewSnapshot(rangeID)
	require.NoError(s.t, err)
	return snapshot
}

func TestSnapshotIsConsistentAndDurable(t *testing.T) {
	source, target := newStore(t), openMemoryStore(t, vfs.NewCrashableMem())
	source.writeSequence(6000, false)
	expected, _ := source.computeChecksum(1)
	snapshot := source.takeSnapshot(1)

	// Neither later writes nor a later excision change the view.
	source.writeSequence(100, true)
	source.installSnapshot(newStore(t).takeSnapshot(1), source.states[1].Range)
	_, keyCount := source.computeChecksum(1)
	require.Zero(t, keyCount)

	require.Greater(t, target.installSnapshot(snapshot), 2)
	actual, keyCount := target.openAfterCrash(t).computeChecksum(1)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 6000, keyCount)
}

func TestInstallFlushesOnlyItsDependencies(t *testing.T) {
	source, target := openMemoryStore(t, vfs.NewMem()), openMemoryStore(t, vfs.NewCrashableMem())
	target.createRange(newDescriptor(100, "y", "z"))
	for rangeID, bucket := range []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"} {
		source.createRange(newDescriptor(uint64(rangeID), bucket, bucket+"\x01"))
		source.applyWrites(uint64(rangeID), newPut(bucket+"\x00new", ""))
	}
	version := clusterversion.Latest
	// requireInstall returns the target after a crash.
	requireInstall := func(rangeID uint64, flushes bool, replaced ...*wire.Descriptor) *testStore {
		t.Helper()
		unrelated := newPut(fmt.Sprint("y\x00", target.states[100].AppliedPosition), "")
		target.applyWrites(100, unrelated)
		target.installAtVersion(version, source.takeSnapshot(rangeID), replaced...)
		crashed := target.openAfterCrash(t)
		require.True(t, source.states[rangeID].EqualVT(crashed.states[rangeID]))
		require.Equal(t, flushes, crashed.getValue(unrelated.Key) != nil)
		return crashed
	}
	requireInstall(0, true)
	target.createRange(newDescriptor(102, "w", "x"))
	requireInstall(1, false)

	target.states[1] = source.states[1]
	target.applyWrites(1, newPut("b\x00replaced", ""))
	requireInstall(1, true, target.states[1].Range)
	require.Nil(t, target.getValue([]byte("b\x00replaced")))

	target.createRange(newDescriptor(101, "c", "d"))
	requireInstall(0, true, source.states[0].Range)
	batch := target.NewBatch()
	batch.DestroyRange(target.states[101].Range, 1, true)
	require.NoError(t, batch.Commit())
	require.Nil(t, requireInstall(2, true).states[101])
	require.NotNil(t, target.getValue([]byte("c\x00new")))

	request := newRequest("d\x00request", testTime)
	source.applyWrites(3, request)
	require.NotZero(t, requireInstall(3, false).LookupRequest(request, testTime).GetVersion())

	// The previous release would ignore the copy of the records.
	version, request = clusterversion.V4, newRequest("f\x00request", testTime)
	source.applyWrites(5, request)
	require.NotZero(t, requireInstall(5, true).LookupRequest(request, testTime).GetVersion())
	version = clusterversion.Latest

	// The target has the record already, but only in a memtable. A flush drops the copy, and keeps the record.
	request = newRequest("g\x00request", testTime)
	source.applyWrites(6, request)
	snapshot := source.takeSnapshot(6)
	chunk, err := snapshot.NextChunk(1 << 20)
	require.NoError(t, err)
	snapshot.Close()
	_, err = target.importRequests(chunk.RequestRecords)
	require.NoError(t, err)
	require.NotZero(t, requireInstall(6, false).LookupRequest(request, testTime).GetVersion())
	require.NoError(t, target.Flush())
	require.Nil(t, target.getValue(encodeLocalKey(kindReceivedRequests, target.GetGeneration(), 0)))
	require.NotZero(t, target.openAfterCrash(t).LookupRequest(request, testTime).GetVersion())
	require.Zero(t, target.receivedRequestBytes.Load())

	// Another flush has made the removal durable.
	target.createRange(newDescriptor(103, "h", "i"))
	batch = target.NewBatch()
	batch.DestroyRange(target.states[103].Range, 1, true)
	require.NoError(t, batch.Commit())
	require.NoError(t, target.Flush())
	requireInstall(7, false)

	// The target already has the history, but only in a memtable.
	request = newRequest("e\x00request", testTime)
	source.applyWrites(4, request)
	for _, s := range []*testStore{source, target} {
		require.NoError(t, s.ExpireRequests(0, testTime))
		require.NoError(t, s.ExpireRequests(time.Hour, testTime))
	}
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, requireInstall(4, false).LookupRequest(request, testTime).GetCode())

	// The previous release would ignore the copy of the history too.
	version = clusterversion.V4
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, requireInstall(8, true).LookupRequest(request, testTime).GetCode())
}

func TestChecksumDependsOnValues(t *testing.T) {
	a, b := newStore(t), newStore(t)
	a.applyWrites(1, newPut("b\x00key", "1"))
	b.applyWrites(1, newPut("b\x00key", "2"))
	checksumA, _ := a.computeChecksum(1)
	checksumB, _ := b.computeChecksum(1)
	require.NotEqual(t, checksumA, checksumB)
}

func TestSnapshotCarriesRequestsAndHistory(t *testing.T) {
	source, target := openMemoryStore(t, vfs.NewMem()), openMemoryStore(t, vfs.NewCrashableMem())
	source.createRange(newDescriptor(1, "a", "m"))
	source.createRange(newDescriptor(2, "m", "z"))
	evicted := newRequest("b\x00evicted", testTime)
	source.applyWrites(1, evicted)
	laterTime := testTime.Add(dedup.MinRetention)
	require.NoError(t, source.ExpireRequests(0, testTime))
	require.NoError(t, source.ExpireRequests(dedup.MinRetention, laterTime))

	var retained []*wire.Write
	otherRange := newRequest("n\x00key", laterTime)
	for index := range 12_000 {
		retained = append(retained, newRequest(string(formatKey(index)), laterTime))
		if len(retained)%1000 == 0 {
			batch := source.NewBatch()
			source.applyToBatch(batch, 1, newCommand(retained[len(retained)-1000:]...))
			source.applyToBatch(batch, 2, newCommand(otherRange))
			require.NoError(t, batch.Commit())
		}
	}
	target.installSnapshot(source.takeSnapshot(1))
	blobCount := target.countBlobs()
	target.installSnapshot(source.takeSnapshot(1))
	require.Equal(t, blobCount, target.countBlobs())

	for _, s := range []*testStore{target, target.openAfterCrash(t)} {
		for index, write := range retained {
			require.EqualValues(t, index+2, s.LookupRequest(write, laterTime).GetVersion())
		}
		require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(evicted, testTime).GetCode())
		require.Nil(t, s.LookupRequest(otherRange, testTime.Add(10*time.Second)))
	}
}

// TestInstallIsAtomic crashes before every file operation of an installation that shrinks the span
// of two replicas to one.
func TestInstallIsAtomic(t *testing.T) {
	source := openMemoryStore(t, vfs.NewMem())
	source.createRange(newDescriptor(1, "a", "e"))
	request := newRequest("d\x00new", testTime)
	source.applyWrites(1, request)

	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	clones := make(chan *vfs.MemFS, 1000)
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error {
		clones <- fs.CrashClone(vfs.CrashCloneCfg{})
		return nil
	})}
	target := openStore(t, storage.Options{FS: errorfs.Wrap(fs, injector), Directory: testDirectory, IsDeterministic: true})
	for index, bounds := range [][2]string{{"a", "c"}, {"c", "g"}, {"g", "z"}} {
		target.createRange(newDescriptor(uint64(index+1), bounds[0], bounds[1]))
	}
	target.applyWrites(1, newPut("b\x00old", ""))
	target.applyWrites(2, newPut("f\x00old", ""))
	require.NoError(t, target.Flush())
	target.applyWrites(3, newPut("g\x00unrelated", ""))
	injector.On()
	target.installSnapshot(source.takeSnapshot(1), target.states[1].Range, target.states[2].Range)
	injector.Off()
	require.NoError(t, target.Close())
	clones <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	close(clones)

	var isInstalled bool
	for clone := range clones {
		s := openMemoryStore(t, clone)
		_, tombstones, err := s.Load()
		require.NoError(t, err)
		isInstalled = s.states[2] == nil
		require.Equal(t, isInstalled, s.getValue(request.Key) != nil)
		require.Equal(t, isInstalled, s.getValue([]byte("b\x00old")) == nil)
		require.Equal(t, isInstalled, s.getValue([]byte("f\x00old")) == nil)
		require.Equal(t, isInstalled, tombstones[2] == math.MaxUint32)
		if isInstalled {
			require.True(t, source.states[1].EqualVT(s.states[1]))
			require.NotNil(t, s.LookupRequest(request, testTime))
			require.NotNil(t, s.getValue([]byte("g\x00unrelated")))
		}
	}
	require.True(t, isInstalled)
}

func TestSnapshotWriterRefusesInvalidInput(t *testing.T) {
	s := newStore(t)
	state := &wire.RangeState{Range: newDescriptor(2, "b", "d")}
	pair := exportChunk(t, storage.Write{Key: []byte("c"), Value: []byte("value")})
	expectedNames, err := s.fs.List(testDirectory)
	require.NoError(t, err)
	for expectedError, chunks := range map[string][]*wire.SnapshotChunk{
		"not within the ingested span": {{Data: exportChunk(t, storage.Write{Key: []byte("d")})}},
		"not above the previous key":   {{Data: pair}, {Data: pair, Index: 1}},
		"index 2, expected 1":          {{}, {Index: 2}},
		"log tail is malformed":        {{LogTail: []byte{1}}},
		"does not follow":              {{LogTail: AppendTailEntry(nil, 2, nil)}},
		"is truncated":                 {{Data: pair[:len(pair)-1]}},
		"malformed history":            {{RequestRecords: []byte{0x80}}},
		"malformed blob":               {{RequestRecords: []byte{1, 0, 9}}},
		"follows the last chunk":       {{IsLast: true}, {}},
		"the last chunk is missing":    {{Data: pair}},
		"does not overlap":             {{Data: pair, IsLast: true}},
	} {
		writer, err := s.NewSnapshotWriter(state, clusterversion.Latest)
		require.NoError(t, err)
		for _, chunk := range chunks {
			err = writer.Add(chunk)
		}
		if err == nil {
			err = writer.Install([]*wire.Descriptor{newDescriptor(3, "x", "y")})
		}
		require.ErrorContains(t, err, expectedError)
		require.ErrorIs(t, writer.Install(nil), errSnapshotWriterEnded)
	}
	names, err := s.fs.List(testDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, expectedNames, names)
	require.Nil(t, s.getValue([]byte("c")))

	for _, d := range []*wire.Descriptor{nil, newDescriptor(2, "\x00", keys.UserEnd), newDescriptor(2, "b", "b")} {
		_, err := s.NewSnapshotWriter(&wire.RangeState{Range: d}, clusterversion.Latest)
		require.ErrorContains(t, err, "invalid span")
	}
	_, err = s.NewSnapshot(9)
	require.ErrorContains(t, err, "no replica of range 9")
}
