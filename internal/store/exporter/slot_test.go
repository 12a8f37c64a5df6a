package exporter

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/worker"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

type replyConn struct {
	event.Conn
	reply *wire.Message
}

func (c *replyConn) Send(reply *wire.Message) { c.reply = reply }

// garbageFixture is an exporter with one range, and a model of each state that the range has had.
type garbageFixture struct {
	*Exporter
	t      *testing.T
	world  *simloop.World
	engine storage.Engine
	files  *backuptest.Repository
	state  *wire.RangeState
	// versions has the versions of each key's garbage records, followed by that of its object.
	versions map[string][]uint64
	history  map[string][][]uint64
}

func newGarbageFixture(t *testing.T, keyCount, putCount int) *garbageFixture {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 4 << 20, IsDeterministic: true})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	f := &garbageFixture{
		t: t, world: simloop.NewWorld(1), engine: engine, files: &backuptest.Repository{}, versions: map[string][]uint64{}, history: map[string][][]uint64{},
		state: &wire.RangeState{Range: &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}},
	}
	loop := f.world.StartProcess("store")
	f.Exporter = New(loop, worker.NewRunner(loop, slog.New(slog.DiscardHandler), nil), machine, f.files.Open, 8<<10)
	t.Cleanup(func() {
		f.CloseViews()
		require.NoError(t, engine.Flush(storage.Urgent))
		require.Zero(t, engine.GetStatus().RetainedMemTableCount, "a view is still open")
		require.NoError(t, engine.Close())
	})
	for index := range keyCount {
		f.versions[string(keys.Encode("bucket", fmt.Sprint("key-", index)))] = nil
	}
	for range putCount {
		f.replaceObjects(false)
	}
	return f
}

func encodeObject(version uint64) []byte {
	return keys.AppendValue(nil, version, 0, fmt.Appendf(nil, "%x%x%x", version*0x9e3779b97f4a7c15, version*0xbf58476d1ce4e5b9, version*0x94d049bb133111eb))
}

// replaceObjects puts every key with enqueue_previous. With acknowledgesOldest, each also loses its oldest garbage record.
func (f *garbageFixture) replaceObjects(acknowledgesOldest bool) {
	var writes storage.Batch
	for _, key := range slices.Sorted(maps.Keys(f.versions)) {
		versions := f.versions[key]
		if len(versions) > 0 {
			previous := versions[len(versions)-1]
			writes.Set(keys.AppendGarbageKey(nil, []byte(key), previous), keys.AppendGarbageValue(nil, encodeObject(previous), 1))
		}
		if acknowledgesOldest {
			writes.Delete(keys.AppendGarbageKey(nil, []byte(key), versions[0]))
			versions = versions[1:]
		}
		f.state.LastVersion++
		writes.Set([]byte(key), encodeObject(f.state.LastVersion))
		f.versions[key] = append(slices.Clone(versions), f.state.LastVersion)
		f.history[key] = append(f.history[key], f.versions[key])
	}
	require.NoError(f.t, f.engine.Commit(writes))
	f.state.AppliedPosition++
	batch := f.machine.NewBatch()
	batch.CreateRange(f.state.CloneVT())
	require.NoError(f.t, batch.Commit())
}

func (f *garbageFixture) sendRequest(request *zephyrv1.ExportPartRequest) *wire.Message {
	conn := &replyConn{}
	f.Export(rpc.IncomingCall{Conn: conn, ID: 1, Deadline: f.loop.Now() + time.Minute}, request, Source{ClusterID: 1, State: f.state, IsStopped: func() bool { return false }})
	f.world.RunFor(retentionTimeout / 3)
	return conn.reply
}

func (f *garbageFixture) startJob(mode backup.Mode) *backup.Job {
	job, err := backup.NewJob(f.t.Context(), f.files, nil, mode, time.Unix(1, 0))
	require.NoError(f.t, err)
	return job
}

// exportPart executes request, and then changes every key. It returns the result of AddPart.
func (f *garbageFixture) exportPart(job *backup.Job, request *zephyrv1.ExportPartRequest) (*zephyrv1.ExportPartRequest, error) {
	reply := f.sendRequest(request)
	require.Nil(f.t, reply.GetError())
	f.replaceObjects(true)
	return job.AddPart(request, reply.GetExportPartResponse())
}

// finishJob executes requests and commits job. It returns the number of parts.
func (f *garbageFixture) finishJob(job *backup.Job, requests ...*zephyrv1.ExportPartRequest) int {
	for _, request := range requests {
		for request != nil {
			var err error
			request, err = f.exportPart(job, request)
			require.NoError(f.t, err)
		}
	}
	manifest, err := job.Commit(f.t.Context())
	require.NoError(f.t, err)
	return len(manifest.Parts)
}

// startDividedKey returns a job and the first of its requests that starts among a key's garbage records.
func (f *garbageFixture) startDividedKey(mode backup.Mode) (*backup.Job, *zephyrv1.ExportPartRequest) {
	job := f.startJob(mode)
	for _, request := range job.PlanOnline(nil) {
		for request != nil {
			if _, position := backup.DecodeBound(request.StartBound); position != nil {
				return job, request
			}
			var err error
			request, err = f.exportPart(job, request)
			require.NoError(f.t, err)
		}
	}
	require.FailNow(f.t, "no part ends among a key's garbage records")
	return nil, nil
}

func (f *garbageFixture) requireOneStatePerKey() {
	f.t.Helper()
	objects, garbage := map[string]uint64{}, map[string][]uint64{}
	require.NoError(f.t, f.files.VisitBackup(0, func(key, value []byte) error {
		if keys.FindKeyspace(key) == keys.Garbage {
			owner := string(keys.GetOwnerKey(key))
			garbage[owner] = append(garbage[owner], keys.GetVersion(value))
		} else {
			objects[string(key)] = keys.GetVersion(value)
		}
		return nil
	}))
	for key, states := range f.history {
		actual := append(slices.Clone(garbage[key]), objects[key])
		isKnown := slices.ContainsFunc(states, func(state []uint64) bool { return slices.Equal(state, actual) })
		require.True(f.t, isKnown, "key %q never had the versions %v", key, actual)
	}
}

func TestBackupHasOneStateOfEachKey(t *testing.T) {
	for _, size := range []struct{ keyCount, putCount int }{{1, 500}, {3, 300}, {97, 8}} {
		t.Run(fmt.Sprint(size.keyCount, " keys"), func(t *testing.T) {
			f := newGarbageFixture(t, size.keyCount, size.putCount)
			for range 3 {
				job := f.startJob(backup.Incremental)
				require.Greater(t, f.finishJob(job, job.PlanOnline(nil)...), 3)
				f.requireOneStatePerKey()
				require.Empty(t, f.slots)
			}
		})
	}
}

// The previous backup's parts are too large to be joined, so their bounds lie among the key's garbage records.
func TestIncrementalBackupPlansWholeKeys(t *testing.T) {
	f := newGarbageFixture(t, 1, 2500)
	for range 2 {
		job := f.startJob(backup.Incremental)
		f.finishJob(job, job.PlanOnline(nil)...)
	}
	f.requireOneStatePerKey()
}

func TestKeyRestartsAfterItsViewIsLost(t *testing.T) {
	f := newGarbageFixture(t, 1, 500)
	job, request := f.startDividedKey(backup.Full)
	f.world.RunFor(retentionTimeout)
	require.Empty(t, f.slots)
	f.finishJob(job, request)
	f.requireOneStatePerKey()

	var err error
	for job, request = f.startDividedKey(backup.Full); request != nil; request, err = f.exportPart(job, request) {
		f.world.RunFor(retentionTimeout)
	}
	require.ErrorContains(t, err, "was interrupted 20 times")
}

func TestPartialBackupSkipsAWholeKey(t *testing.T) {
	f := newGarbageFixture(t, 1, 3)
	job := f.startJob(backup.Full)
	f.finishJob(job, job.PlanOnline(nil)...)
	for range 500 {
		f.replaceObjects(false)
	}
	job, request := f.startDividedKey(backup.Partial)
	f.finishJob(job, job.Skip(request, backup.UnavailableError{EndBound: request.EndBound}))
	f.requireOneStatePerKey()
}

func TestRetainedViewsKeepTheirSlotsUntilTheTimeout(t *testing.T) {
	f := newGarbageFixture(t, 1, 500)
	_, request := f.startDividedKey(backup.Full)
	request.RetainedView = nil
	require.True(t, f.sendRequest(request).GetExportPartResponse().GetIsViewRetained())
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, f.sendRequest(request).GetError().GetCode())
	f.world.RunFor(retentionTimeout)

	request.MayRetainView = false // as in the requests of earlier releases
	require.NotNil(t, f.sendRequest(request).GetExportPartResponse())
	require.Empty(t, f.slots)
}
