package exporter

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// countingRepository counts the bytes that are read from and written to data files.
type countingRepository struct {
	backuptest.Repository
	readBytes, writtenBytes int
}

func (r *countingRepository) Write(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, "data/") {
		r.writtenBytes += len(content)
	}
	return r.Repository.Write(ctx, name, content)
}

func (r *countingRepository) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	content, err := r.Repository.Read(ctx, name, buffer)
	if strings.HasPrefix(name, "data/") {
		r.readBytes += len(content)
	}
	return content, err
}

type replica struct {
	*Exporter
	engine storage.Engine
}

// replicaFixture is two replicas of one range, and a model of its records.
type replicaFixture struct {
	t         *testing.T
	world     *simloop.World
	random    *rand.Rand
	replicas  [2]replica
	files     countingRepository
	state     *wire.RangeState
	records   map[string]string
	now       time.Time
	clusterID uint64
}

func newReplicaFixture(t *testing.T, seed uint64, keyCount int, version clusterversion.Version) *replicaFixture {
	t.Parallel()
	f := &replicaFixture{
		t: t, world: simloop.NewWorld(1), random: rand.New(rand.NewPCG(seed, 0)), records: map[string]string{}, now: time.Unix(1e9, 0), clusterID: 1,
		state: &wire.RangeState{Range: &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), StateMachineVersion: version.Encode()}},
	}
	for index := range f.replicas {
		engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 4 << 20, IsDeterministic: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, engine.Close()) })
		f.replicas[index].engine = engine
		f.restartExporter(index)
	}
	f.writeKeys(0, keyCount, 1, 0)
	for _, r := range f.replicas {
		require.NoError(t, r.engine.Compact(storage.AllKeys))
	}
	f.world.RunFor(markInterval + time.Second)
	return f
}

func (f *replicaFixture) restartExporter(index int) {
	r, loop := &f.replicas[index], f.world.StartProcess(fmt.Sprint("store-", f.random.Uint64()))
	machine, err := apply.New(r.engine)
	require.NoError(f.t, err)
	open := func(*zephyrv1.BackupLocation) (repository.Repository, error) { return &f.files, nil }
	r.Exporter = New(loop, worker.NewRunner(loop, slog.New(slog.DiscardHandler), nil), machine, open, 96<<10)
}

// writeKeys puts or deletes count objects, and enqueues some of those that it replaces.
func (f *replicaFixture) writeKeys(first, count, step, deletePercent int) {
	var batch storage.Batch
	for index := range count {
		key := keys.Encode("bucket", fmt.Sprintf("key-%06d", first+index*step))
		if previous := []byte(f.records[string(key)]); len(previous) > 0 && index%4 == 0 {
			batch.Set(keys.AppendGarbageKey(nil, key, keys.GetVersion(previous)), keys.AppendGarbageValue(nil, previous, 1))
		}
		f.toggleDependentRecord(&batch, key, index)
		if f.state.LastVersion++; f.random.IntN(100) < deletePercent {
			batch.Delete(key)
		} else {
			batch.Set(key, encodeObject(f.state.LastVersion))
		}
	}
	for _, write := range batch.Writes {
		if f.records[string(write.Key)] = string(write.Value); write.IsDelete {
			delete(f.records, string(write.Key))
		}
	}
	f.state.AppliedPosition++
	for _, r := range f.replicas {
		f.commitTo(r, batch)
	}
}

// toggleDependentRecord adds or removes a record of the history or the change queue of key, for 2 of 32 values of index.
func (f *replicaFixture) toggleDependentRecord(batch *storage.Batch, key []byte, index int) {
	dependentKey := map[int][]byte{30: keys.AppendVersionKey(nil, key, 1), 31: keys.AppendChangeKey(nil, key, 1)}[index%32]
	if f.records[string(dependentKey)] != "" {
		batch.Delete(dependentKey)
	} else if dependentKey != nil {
		batch.Set(dependentKey, encodeObject(1))
	}
}

func (f *replicaFixture) commitTo(r replica, writes storage.Batch) {
	require.NoError(f.t, r.engine.Commit(writes))
	batch := r.machine.NewBatch()
	batch.CreateRange(f.state.CloneVT())
	require.NoError(f.t, batch.Commit())
}

// runJob exports up to maxPartCount parts from the replica with leaderIndex, and saves its progress. It resets the counters of f.files.
func (f *replicaFixture) runJob(mode backup.Mode, leaderIndex, maxPartCount int, boundaries ...[]byte) *backup.Job {
	f.files.readBytes, f.files.writtenBytes, f.now = 0, 0, f.now.Add(time.Nanosecond)
	job, err := backup.NewJob(f.t.Context(), &f.files, nil, mode, f.now)
	require.NoError(f.t, err)
	require.NoError(f.t, job.Resume(f.t.Context(), false))
	f.exportParts(job, job.PlanOnline(boundaries), leaderIndex, maxPartCount)
	return job
}

func (f *replicaFixture) exportParts(job *backup.Job, requests []*zephyrv1.ExportPartRequest, leaderIndex, maxPartCount int) {
	for _, request := range requests {
		for leader := f.replicas[leaderIndex]; request != nil && maxPartCount > 0; maxPartCount-- {
			conn, source := &replyConn{}, Source{ClusterID: f.clusterID, State: f.state, IsStopped: func() bool { return false }}
			leader.Export(rpc.IncomingCall{Conn: conn, ID: 1, Deadline: leader.loop.Now() + time.Minute}, request, source)
			f.world.RunFor(time.Second)
			require.Nil(f.t, conn.reply.GetError())
			var err error
			request, err = job.AddPart(request, conn.reply.GetExportPartResponse())
			require.NoError(f.t, err)
			if progress := job.TakeProgress(); progress != nil {
				_, err = backup.WriteProgress(f.t.Context(), &f.files, progress)
				require.NoError(f.t, err)
			}
		}
	}
}

func (f *replicaFixture) backUp(leaderIndex, keepCount int, boundaries ...[]byte) *zephyrv1.BackupManifest {
	return f.commitJob(f.runJob(backup.Incremental, leaderIndex, math.MaxInt, boundaries...), keepCount)
}

func (f *replicaFixture) commitJob(job *backup.Job, keepCount int) *zephyrv1.BackupManifest {
	manifest, err := job.Commit(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, backup.Prune(f.t.Context(), &f.files, manifest, keepCount))
	return manifest
}

func (f *replicaFixture) requireBackup(number uint32, expected map[string]string) {
	f.t.Helper()
	actual := map[string]string{}
	require.NoError(f.t, f.files.VisitBackup(number, func(key, value []byte) error {
		actual[string(key)] = string(value)
		return nil
	}))
	require.True(f.t, maps.Equal(expected, actual), "backup %d differs: it has %d records, expected %d", number, len(actual), len(expected))
}

func (f *replicaFixture) damageFiles(number uint32) {
	sizes, err := f.files.List(f.t.Context(), fmt.Sprintf("data/%08d", number))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, sizes)
	for name, size := range sizes {
		require.NoError(f.t, f.files.Write(f.t.Context(), name, make([]byte, size)))
	}
}

func countPatchRecords(manifest *zephyrv1.BackupManifest) (recordCount uint64) {
	for _, part := range manifest.Parts {
		recordCount += backup.CountPatchRecords(part)
	}
	return recordCount
}

func TestRandomIncrementsEqualTheModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const keyCount, keepCount = 5000, 3
			f, models, incrementCount := newReplicaFixture(t, seed, keyCount, clusterversion.V5), map[uint32]map[string]string{}, 0
			for range 45 {
				for range f.random.IntN(3) {
					f.writeKeys(f.random.IntN(keyCount), 1<<f.random.IntN(8), 1+f.random.IntN(50), f.random.IntN(3)*50)
					f.world.RunFor(time.Duration(f.random.IntN(2)) * markInterval)
				}
				var boundaries [][]byte
				switch index := f.random.IntN(2); f.random.IntN(10) {
				case 0:
					require.NoError(t, f.replicas[index].engine.Compact(storage.AllKeys))
				case 1:
					f.restartExporter(index)
				case 2:
					boundaries = append(boundaries, keys.Encode("bucket", fmt.Sprintf("key-%06d", f.random.IntN(keyCount))))
				case 3, 4, 5:
					require.NoError(t, f.replicas[index].engine.Flush(storage.Urgent))
				}
				if f.random.IntN(3) == 0 {
					f.runJob(backup.Mode(f.random.IntN(5)/4), f.random.IntN(2), f.random.IntN(4), boundaries...) // an interrupted backup
					continue
				}
				manifest := f.backUp(f.random.IntN(2), keepCount, boundaries...)
				if countPatchRecords(manifest) > 0 {
					incrementCount++
				}
				models[manifest.Number] = maps.Clone(f.records)
				delete(models, manifest.Number-keepCount)
				for number, expected := range models {
					f.requireBackup(number, expected)
				}
			}
			require.Greater(t, incrementCount, 10)
		})
	}
}

func TestIncrementScansNothingAfterAFailover(t *testing.T) {
	f := newReplicaFixture(t, 1, 5000, clusterversion.V5)
	f.backUp(0, 1)
	fullBytes := f.files.writtenBytes
	f.writeKeys(1, 20, 250, 50)
	manifest := f.backUp(1, 1)
	require.Equal(t, fullBytes, f.files.readBytes, "it verifies each reused file once")
	require.EqualValues(t, 25, countPatchRecords(manifest), "20 objects and 5 garbage records")
	require.EqualValues(t, 4, manifest.FormatVersion)
	f.requireBackup(0, f.records)
}

func TestPatchFilesOfAPartStayFew(t *testing.T) {
	f := newReplicaFixture(t, 1, 1000, clusterversion.V5)
	f.backUp(0, 1)
	for index := range 40 {
		f.writeKeys(index, 1, 1, 0)
		patches := f.backUp(0, 1).Parts[0].Patches
		require.NotEmpty(t, patches)
		require.LessOrEqual(t, len(patches), 5)
	}
	f.requireBackup(0, f.records)
}

func TestRangeOfVersion4GetsNoPatchFiles(t *testing.T) {
	f := newReplicaFixture(t, 1, 1000, clusterversion.V4)
	f.backUp(0, 0)
	f.writeKeys(1, 1, 1, 0)
	manifest := f.backUp(0, 0)
	require.Zero(t, countPatchRecords(manifest))
	require.EqualValues(t, 3, manifest.FormatVersion)
	f.requireBackup(0, f.records)
}

func TestDamageIsRepairedBeforeAnIntactBackupIsPruned(t *testing.T) {
	f := newReplicaFixture(t, 1, 5000, clusterversion.V5)
	f.backUp(0, 2)
	f.writeKeys(1, 100, 50, 50)
	f.damageFiles(f.backUp(0, 2).Number)
	f.requireBackup(f.backUp(0, 2).Number, f.records)
}

func TestDamagedPatchFileIsNotMerged(t *testing.T) {
	f := newReplicaFixture(t, 1, 1000, clusterversion.V5)
	f.backUp(0, 0)
	f.writeKeys(1, 1, 1, 0)
	f.damageFiles(f.backUp(0, 0).Number)
	f.writeKeys(2, 1, 1, 0)
	f.requireBackup(f.backUp(0, 0).Number, f.records)
}

// The second replica misses a write that the backup has, and is then recovered.
func TestIncrementDropsTheWritesThatARecoveryHasLost(t *testing.T) {
	f := newReplicaFixture(t, 1, 1000, clusterversion.V5)
	var lost storage.Batch
	lost.Set(keys.Encode("bucket", "lost"), encodeObject(1))
	f.state.AppliedPosition++
	f.commitTo(f.replicas[0], lost)
	f.backUp(0, 0)
	f.state.Range.Generation += routing.RecoveryGenerationGap
	f.writeKeys(1, 1, 1, 0)
	f.requireBackup(f.backUp(1, 0).Number, f.records)
}

func TestMarkCountsOnlyForTheSpanThatItsRangeHad(t *testing.T) {
	var history markHistory
	addMark := func(position uint64, endKey string) {
		state := &wire.RangeState{AppliedPosition: position, Range: &wire.Descriptor{RangeId: 1, StartKey: []byte("a"), EndKey: []byte(endKey)}}
		history.add(state, storage.ChangeMark{Sequence: position})
	}
	findMark := func(position uint64, endKey string) *storage.ChangeMark {
		return history.find(&zephyrv1.BackupPart{RangeId: 1, Position: position, StartBound: []byte("a"), EndBound: []byte(endKey)})
	}
	addMark(10, "m")
	addMark(20, "z")
	require.Nil(t, findMark(9, "m"))
	require.EqualValues(t, 10, findMark(19, "m").Sequence)
	require.Nil(t, findMark(19, "z"))

	const lastPosition = 100_000
	for position := range uint64(lastPosition - 20) {
		addMark(position+21, "z")
	}
	require.Len(t, history.marksByRange[1], maxMarksPerRange)
	for age := uint64(1); age < lastPosition/2; age *= 3 {
		require.LessOrEqual(t, lastPosition-findMark(lastPosition-age, "z").Sequence, 2*age)
	}
}

func TestResumedBackupWritesNoFinishedPartAgainAndHasLaterWrites(t *testing.T) {
	f := newReplicaFixture(t, 1, 10000, clusterversion.V5)
	f.runJob(backup.Incremental, 0, 3)
	finishedBytes := f.files.writtenBytes
	f.writeKeys(0, 10, 10, 50)
	manifest := f.backUp(1, 1)
	require.Equal(t, finishedBytes, f.files.readBytes)
	var remainingBytes uint64
	for _, part := range manifest.Parts[3:] {
		remainingBytes += part.Base.Size
	}
	require.EqualValues(t, remainingBytes+manifest.Parts[0].Patches[0].Size, f.files.writtenBytes)
	f.requireBackup(1, f.records)
	sizes, err := f.files.List(t.Context(), "progress")
	require.NoError(t, err)
	require.Empty(t, sizes)
}

func TestFullBackupResumesNoPartWithAnOlderFile(t *testing.T) {
	f := newReplicaFixture(t, 1, 5000, clusterversion.V5)
	f.damageFiles(f.backUp(0, 0).Number)
	f.runJob(backup.Incremental, 0, 2)
	f.requireBackup(f.commitJob(f.runJob(backup.Full, 0, math.MaxInt), 0).Number, f.records)
}

func TestResumedBackupRefusesAnotherCluster(t *testing.T) {
	f := newReplicaFixture(t, 1, 100, clusterversion.V5)
	f.runJob(backup.Incremental, 0, 1)
	job, err := backup.NewJob(t.Context(), &f.files, nil, backup.Incremental, f.now)
	require.NoError(t, err)
	require.NoError(t, job.Resume(t.Context(), false))
	require.ErrorContains(t, job.SetClusterID(f.clusterID+1), "use another URL")
}
