package exporter

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

// recordingConn keeps the code of each reply, by its call ID.
type recordingConn struct {
	event.Conn
	codes map[uint64]wire.Code
}

func (c recordingConn) Send(reply *wire.Message) { c.codes[reply.CallId] = reply.GetError().GetCode() }

func TestExporterDiscardsAStoppedReplicaAndShedsAThirdPart(t *testing.T) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 4 << 20, IsDeterministic: true})
	require.NoError(t, err)
	defer engine.Close()
	machine, err := apply.New(engine)
	require.NoError(t, err)
	state := &wire.RangeState{Range: &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}}
	batch := machine.NewBatch()
	batch.CreateRange(state)
	require.NoError(t, batch.Commit())

	world, conn := simloop.NewWorld(1), recordingConn{codes: map[uint64]wire.Code{}}
	loop := world.StartProcess("store")
	e := New(loop, worker.NewRunner(loop, slog.New(slog.DiscardHandler), nil), machine, (&backuptest.Repository{}).Open, 1<<10)
	startExport := func(callID uint64, isStopped bool) {
		request := &zephyrv1.ExportPartRequest{BackupNumber: 1, StartBound: state.Range.StartKey, EndBound: state.Range.EndKey}
		e.Export(rpc.IncomingCall{Conn: conn, ID: callID, Deadline: loop.Now() + time.Minute}, request, Source{State: state, IsStopped: func() bool { return isStopped }})
	}
	startExport(1, false)
	startExport(2, true)
	startExport(3, false)
	world.RunFor(time.Second)
	startExport(4, false)
	world.RunFor(2 * time.Minute)
	require.Equal(t, map[uint64]wire.Code{
		1: wire.Code_CODE_UNSPECIFIED, 2: wire.Code_CODE_UNAVAILABLE, 3: wire.Code_CODE_RESOURCE_EXHAUSTED, 4: wire.Code_CODE_UNSPECIFIED,
	}, conn.codes)
	require.Empty(t, e.buffers)

	require.NoError(t, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: keys.Encode("bucket", "key"), Value: keys.AppendValue(nil, 1, 0, nil)}}}))
	startExport(5, false)
	e.Close()
	world.RunFor(time.Second)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, conn.codes[5], "a write that the store's shutdown cancels can be repeated")
}
