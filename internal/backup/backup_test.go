package backup_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

const partBytes = 32 << 10

// fixture is a storage engine with one range, a model of its records, and its backups.
type fixture struct {
	t       *testing.T
	random  *rand.Rand
	engine  storage.Engine
	state   *wire.RangeState
	records map[string]string
	files   *backuptest.Repository
	// afterPart, unless it is nil, is called between the parts of a backup.
	afterPart func()
}

func newFixture(t *testing.T, seed uint64, keyCount int) *fixture {
	t.Parallel()
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 4 << 20, IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	f := &fixture{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), engine: engine, records: map[string]string{}, files: &backuptest.Repository{},
		state: &wire.RangeState{Range: &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}},
	}
	for index := range keyCount {
		f.writeKey(index, false)
	}
	require.NoError(t, engine.Compact(storage.AllKeys))
	return f
}

// getKey returns keys that are prefixes of each other, and end in the bytes that bounds escape.
func getKey(index int) []byte {
	return keys.Encode("bucket", fmt.Sprintf("key-%06d", index/4)+[]string{"", "\x00", "\x00\x00", "\x01"}[index%4])
}

// writeKey puts or deletes an object, and enqueues the one that it replaces.
func (f *fixture) writeKey(index int, isDelete bool) {
	var batch storage.Batch
	key := getKey(index)
	if previous, exists := f.records[string(key)]; exists {
		batch.Set(keys.AppendGarbageKey(nil, key, keys.GetVersion([]byte(previous))), keys.AppendGarbageValue(nil, []byte(previous), 1))
	}
	f.state.AppliedPosition++
	if f.state.LastVersion++; !isDelete {
		batch.Set(key, keys.AppendValue(nil, f.state.LastVersion, f.random.Int64(), fmt.Appendf(nil, "%x", f.random.Perm(16))))
	}
	for _, write := range batch.Writes {
		f.records[string(write.Key)] = string(write.Value)
	}
	if isDelete {
		batch.Delete(key)
		delete(f.records, string(key))
	}
	require.NoError(f.t, f.engine.Commit(batch))
}

// runJob writes the parts of a backup, and skips the requests that start at one of skippedKeys.
func (f *fixture) runJob(mode backup.Mode, boundaries [][]byte, skippedKeys ...string) *backup.Job {
	return f.runJobIn(f.files, mode, boundaries, skippedKeys...)
}

// runJobIn is runJob for a job that reaches the fixture's files through files.
func (f *fixture) runJobIn(files repository.Repository, mode backup.Mode, boundaries [][]byte, skippedKeys ...string) *backup.Job {
	job, err := backup.NewJob(f.t.Context(), files, nil, mode, time.Unix(f.random.Int64N(1<<30), 0))
	require.NoError(f.t, err)
	requests := job.Plan(boundaries)
	f.random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	for _, request := range requests {
		if key, _ := backup.DecodeBound(request.StartBound); slices.Contains(skippedKeys, string(key)) {
			job.Skip(request, backup.UnavailableError{EndBound: request.EndBound})
			continue
		}
		for request != nil {
			request, err = job.AddPart(request, &zephyrv1.ExportPartResponse{ClusterId: 1, Part: f.exportPart(request)})
			require.NoError(f.t, err)
		}
	}
	return job
}

func (f *fixture) exportPart(request *zephyrv1.ExportPartRequest) *zephyrv1.BackupPart {
	require.NoError(f.t, backup.ValidateRequest(request))
	export := &backup.Export{Request: request, Repository: f.files, PartBytes: partBytes}
	export.Prepare(f.t.Context())
	view, err := f.engine.NewView(storage.AllKeys)
	require.NoError(f.t, err)
	require.NoError(f.t, export.Read(view, f.state))
	view.Close()
	require.Less(f.t, len(export.Buffer), 2*partBytes)
	part, err := export.Write(f.t.Context())
	require.NoError(f.t, err)
	if f.afterPart != nil {
		f.afterPart()
	}
	return part
}

func (f *fixture) commit(job *backup.Job) *zephyrv1.BackupManifest {
	manifest, err := job.Commit(f.t.Context())
	require.NoError(f.t, err)
	return manifest
}

func (f *fixture) backUp() *zephyrv1.BackupManifest {
	return f.commit(f.runJob(backup.Incremental, nil))
}

func (f *fixture) readBackup(number uint32) map[string]string {
	records := map[string]string{}
	require.NoError(f.t, f.files.VisitBackup(number, func(key, value []byte) error {
		if _, exists := records[string(key)]; exists {
			return fmt.Errorf("key %q is there twice", key)
		}
		records[string(key)] = string(value)
		return nil
	}))
	return records
}

func (f *fixture) requireBackup(number uint32, expected map[string]string) {
	f.t.Helper()
	actual := f.readBackup(number)
	require.True(f.t, maps.Equal(expected, actual), "backup %d differs: it has %d records, expected %d", number, len(actual), len(expected))
}

func (f *fixture) listFiles(directory string) (names []string, byteCount int64) {
	sizes, err := f.files.List(f.t.Context(), directory)
	require.NoError(f.t, err)
	for _, size := range sizes {
		byteCount += size
	}
	return slices.Sorted(maps.Keys(sizes)), byteCount
}

func TestRandomBackupsEqualTheModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const keyCount, keepCount = 4000, 3
			f, models := newFixture(t, seed, keyCount/2), map[uint32]map[string]string{}
			for range 15 {
				first, deletePercent := f.random.IntN(keyCount), f.random.IntN(3)*50
				width := 1 << f.random.IntN(13)
				for range 1 << f.random.IntN(12) / 2 {
					f.writeKey((first+f.random.IntN(width))%keyCount, f.random.IntN(100) < deletePercent)
				}
				job := f.runJob(backup.Incremental, [][]byte{getKey(f.random.IntN(keyCount))})
				if f.random.IntN(4) == 0 {
					continue // an interrupted backup
				}
				manifest := f.commit(job)
				require.NoError(t, backup.Prune(t.Context(), f.files, manifest, keepCount))
				models[manifest.Number] = maps.Clone(f.records)
				delete(models, manifest.Number-keepCount)
				for number, expected := range models {
					f.requireBackup(number, expected)
				}
			}
		})
	}
}

func TestIncrementalBackupWritesOnlyTheChanges(t *testing.T) {
	f := newFixture(t, 1, 20000)
	f.backUp()
	_, fullBytes := f.listFiles("data")
	for index := range 100 {
		f.writeKey(index*200, index%2 == 0)
	}
	require.NoError(t, f.engine.Compact(storage.AllKeys))
	f.backUp()
	names, totalBytes := f.listFiles("data")
	require.Less(t, totalBytes-fullBytes, fullBytes/25)

	f.state.Range.RangeId++ // as after a split
	f.backUp()
	unchangedNames, _ := f.listFiles("data")
	require.Equal(t, names, unchangedNames)
	f.requireBackup(3, f.records)
}

func TestEveryVersionIsEitherLiveOrGarbage(t *testing.T) {
	f := newFixture(t, 1, 8)
	for range 5000 {
		f.writeKey(5, false)
	}
	f.afterPart = func() { f.writeKey(5, false) }
	for range 2 {
		require.Greater(t, len(f.backUp().Parts), 3, "one key's garbage records fill several parts")
		var versions []uint64
		for _, value := range f.readBackup(0) {
			versions = append(versions, keys.GetVersion([]byte(value)))
		}
		slices.Sort(versions)
		for index, version := range versions {
			require.EqualValues(t, index+1, version)
		}
	}
}

func TestDamagedFileIsRefusedByName(t *testing.T) {
	f := newFixture(t, 1, 3000)
	f.backUp()
	f.writeKey(1, false)
	manifest := f.backUp()
	require.NoError(t, backup.Prune(t.Context(), f.files, manifest, 1))
	dataNames, _ := f.listFiles("data")
	manifestNames, _ := f.listFiles("manifests")
	for _, name := range append(dataNames, manifestNames[0]) {
		content, err := f.files.Read(t.Context(), name, nil)
		require.NoError(t, err)
		altered := bytes.Clone(content)
		altered[f.random.IntN(len(altered))] ^= 1
		for _, damaged := range [][]byte{altered, content[:len(content)-1], {}} {
			require.NoError(t, f.files.Write(t.Context(), name, damaged))
			require.ErrorContains(t, f.files.VisitBackup(0, func(_, _ []byte) error { return nil }), name)
		}
		if name != manifestNames[0] {
			require.NoError(t, f.files.Delete(t.Context(), name))
			require.ErrorContains(t, backup.CheckPresence(t.Context(), f.files, manifest), name)
		}
		require.NoError(t, f.files.Write(t.Context(), name, content))
	}
}

func TestNextBackupReplacesAMissingFile(t *testing.T) {
	f := newFixture(t, 1, 3000)
	f.backUp()
	names, _ := f.listFiles("data")
	require.NoError(t, f.files.Delete(t.Context(), names[0]))
	f.requireBackup(f.backUp().Number, f.records)
}

// damageFiles flips the first bit of each data file that the backup with the given number has written.
func (f *fixture) damageFiles(number uint32) {
	names, _ := f.listFiles(fmt.Sprintf("data/%08d", number))
	require.NotEmpty(f.t, names)
	for _, name := range names {
		content, err := f.files.Read(f.t.Context(), name, nil)
		require.NoError(f.t, err)
		content[0] ^= 1
		require.NoError(f.t, f.files.Write(f.t.Context(), name, content))
	}
}

func TestNextBackupReplacesADamagedFile(t *testing.T) {
	f := newFixture(t, 1, 3000)
	f.damageFiles(f.backUp().Number)
	f.requireBackup(f.backUp().Number, f.records) // The range is unchanged.
	f.damageFiles(2)
	f.writeKey(1, false)
	f.requireBackup(f.backUp().Number, f.records)
	f.writeKey(2, false)
	f.damageFiles(f.backUp().Number) // a delta file
	f.requireBackup(f.backUp().Number, f.records)
}

func TestPartialBackupKeepsNoDamagedPart(t *testing.T) {
	f := newFixture(t, 1, 100)
	f.damageFiles(f.backUp().Number)
	require.Len(t, backup.ListGaps(f.commit(f.runJob(backup.Partial, [][]byte{getKey(50)}, string(getKey(50)))).Parts), 1)
	require.Len(t, f.readBackup(2), 50)
}

func TestExportIgnoresAnImpossibleFingerprintCount(t *testing.T) {
	f := newFixture(t, 1, 100)
	previous := f.backUp().Parts[0]
	f.writeKey(1, false)
	for _, count := range []uint64{0, 101, 1 << 59, 1<<64 - 1} {
		previous.Base.FingerprintCount = count
		part := f.exportPart(&zephyrv1.ExportPartRequest{BackupNumber: 2, StartBound: previous.StartBound, EndBound: previous.EndBound, Previous: previous})
		require.EqualValues(t, 2, part.Base.BackupNumber)
	}
}

// XXH3 multiplies the first 8 bytes of an input, after an XOR with a known secret, by the next 8. So a
// user can make that product 0, and the hash independent of the latter.
func TestIncrementalBackupHasAValueWithTheSameXXH3Hash(t *testing.T) {
	const firstSecretWord = 0xbe4ba423396cfeb8
	f, key := newFixture(t, 1, 100), getKey(1)
	seed, hashes := xxh3.Hash(key), map[uint64]bool{}
	for _, text := range []string{"old text", "new text"} {
		value := append(binary.LittleEndian.AppendUint64(nil, firstSecretWord+seed), text+", a constant end"...)
		require.NoError(t, f.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value}}}))
		f.records[string(key)], hashes[xxh3.HashSeed(value, seed)] = string(value), true
		f.state.AppliedPosition++
		f.requireBackup(f.backUp().Number, f.records)
	}
	require.Len(t, hashes, 1)
}

func TestOnlyAFullBackupFollowsADamagedManifest(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.backUp()
	names, _ := f.listFiles("manifests")
	require.NoError(t, f.files.Write(t.Context(), names[0], []byte("damaged")))
	_, err := backup.NewJob(t.Context(), f.files, nil, backup.Incremental, time.Time{})
	require.ErrorContains(t, err, names[0])
	f.commit(f.runJob(backup.Full, nil))
	f.requireBackup(2, f.records)
}

func TestFullBackupTakesTheClusterIDFromAnIntactManifest(t *testing.T) {
	f := newFixture(t, 1, 10)
	clusterID := f.backUp().ClusterId
	require.NotZero(t, clusterID)
	f.backUp()
	names, _ := f.listFiles("manifests")
	require.NoError(t, f.files.Write(t.Context(), names[len(names)-2], []byte("damaged"))) // Its claim follows it.
	job, err := backup.NewJob(t.Context(), f.files, nil, backup.Full, time.Time{})
	require.NoError(t, err)
	_, err = job.AddPart(job.Plan(nil)[0], &zephyrv1.ExportPartResponse{ClusterId: clusterID + 1, Part: &zephyrv1.BackupPart{}})
	require.ErrorContains(t, err, "use another URL")
}

func TestCommitRefusesGapsAndInvisibleFiles(t *testing.T) {
	f := newFixture(t, 1, 10)
	_, err := f.runJob(backup.Incremental, [][]byte{getKey(4)}, string(getKey(4))).Commit(t.Context())
	require.ErrorContains(t, err, "no part has the keys from bucket/key-000001 to (end)")

	job := f.runJob(backup.Incremental, [][]byte{getKey(4)})
	names, _ := f.listFiles("data")
	require.NoError(t, f.files.Delete(t.Context(), names[0]))
	_, err = job.Commit(t.Context())
	require.ErrorContains(t, err, names[0])
	_, err = backup.FindManifest(t.Context(), f.files, 0)
	require.ErrorContains(t, err, "no complete backup")
}

func TestPartialBackupKeepsTheSkippedKeysOfItsPredecessor(t *testing.T) {
	f := newFixture(t, 1, 100)
	f.backUp()
	f.writeKey(10, true)
	expected := maps.Clone(f.records)
	f.writeKey(90, true)
	manifest := f.commit(f.runJob(backup.Partial, [][]byte{getKey(50)}, string(getKey(50))))
	require.Empty(t, backup.ListGaps(manifest.Parts))
	f.requireBackup(2, expected)
}

// racingRepository calls beforeWrite before each write.
type racingRepository struct {
	*backuptest.Repository
	beforeWrite func()
}

func (r racingRepository) Write(ctx context.Context, name string, content []byte) error {
	r.beforeWrite()
	return r.Repository.Write(ctx, name, content)
}

func TestSlowerOfTwoConcurrentBackupsWithdraws(t *testing.T) {
	f := newFixture(t, 1, 100)
	slower, err := backup.NewJob(t.Context(), racingRepository{f.files, func() {
		f.writeKey(1, false)
		require.NoError(t, backup.Prune(t.Context(), f.files, f.backUp(), 0))
	}}, nil, backup.Incremental, time.Time{})
	require.NoError(t, err)
	request := slower.Plan(nil)[0]
	_, err = slower.AddPart(request, &zephyrv1.ExportPartResponse{Part: f.exportPart(request)})
	require.NoError(t, err)
	_, err = slower.Commit(t.Context())
	require.ErrorContains(t, err, "another backup")
	names, _ := f.listFiles("manifests")
	require.Equal(t, []string{names[0], names[0] + ".claim"}, names)
	f.requireBackup(0, f.records)
}

func TestPruneLeavesOnlyUsedAndForeignFiles(t *testing.T) {
	f := newFixture(t, 1, 3000)
	require.NoError(t, f.files.Write(t.Context(), "data/00000001/notes.txt", nil))
	f.backUp()
	f.runJob(backup.Full, nil)
	for index := range 3000 {
		f.writeKey(index, false)
	}
	manifest, usedCount := f.backUp(), 0
	require.NoError(t, backup.Prune(t.Context(), f.files, manifest, 1))
	for _, part := range manifest.Parts {
		usedCount += len(backup.ListFiles(part))
	}
	names, _ := f.listFiles("data")
	require.Len(t, names, usedCount+1)
	f.requireBackup(2, f.records)
	_, err := backup.FindManifest(t.Context(), f.files, 1)
	require.ErrorContains(t, err, "no backup 1")
}

func TestSmallPartsAreJoined(t *testing.T) {
	f := newFixture(t, 1, 100)
	require.Len(t, f.commit(f.runJob(backup.Incremental, [][]byte{getKey(10), getKey(20)})).Parts, 3)
	require.Len(t, f.backUp().Parts, 1)
	f.requireBackup(2, f.records)
}

// testdata/v1 has a backup after the first 200 writes, and an incremental one after the others.
func TestFormatVersion1StaysReadable(t *testing.T) {
	f, files := newFixture(t, 1, 200), repository.Directory("testdata/v1")
	f.writeKey(7, true)
	f.writeKey(101, false)
	manifest, err := backup.FindManifest(t.Context(), files, 0)
	require.NoError(t, err)
	require.NotNil(t, manifest.Parts[0].Delta)
	actual := map[string]string{}
	require.NoError(t, backup.VisitParts(t.Context(), files, manifest.Parts, nil, func(key, value []byte) error {
		actual[string(key)] = string(value)
		return nil
	}))
	require.True(t, maps.Equal(f.records, actual), "the records differ")
}

func TestBackupBuildsOnFormatVersion1(t *testing.T) {
	f, files := newFixture(t, 1, 200), repository.Directory("testdata/v1")
	sizes, err := files.List(t.Context(), ".")
	require.NoError(t, err)
	for name := range sizes {
		content, err := files.Read(t.Context(), name, nil)
		require.NoError(t, err)
		require.NoError(t, f.files.Write(t.Context(), name, content))
	}
	f.writeKey(7, true)
	f.writeKey(101, false)
	f.writeKey(102, false)
	require.NoError(t, backup.Prune(t.Context(), f.files, f.backUp(), 1))
	f.requireBackup(3, f.records)
}
