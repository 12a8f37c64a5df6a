package salvage

import (
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

func TestConditionalWritesAfterALostEntryAreSkipped(t *testing.T) {
	encodeEntries := func(writes ...*wire.Write) []raft.Entry {
		command, err := (&wire.Command{WitnessEpoch: 1, Writes: writes}).MarshalVT()
		require.NoError(t, err)
		return []raft.Entry{{Position: routing.InitialPosition + 1, Data: append([]byte{1}, command...)}}
	}
	fs, id := vfs.NewMem(), raftlog.GroupID{RangeID: routing.FirstUserRangeID, ReplicaID: 1}
	engine, err := lsm.Open(storage.Options{FS: fs, Directory: "/state", MemoryBytes: memoryBytes})
	require.NoError(t, err)
	_, err = apply.New(engine) // writes the format version
	require.NoError(t, errors.Join(err, engine.Flush(storage.Urgent), engine.Close()))
	log, _, err := raftlog.Open(fs, "/log", raftlog.Retention{})
	require.NoError(t, err)
	var batch raftlog.Batch
	batch.Reset(id, routing.InitialPosition)
	batch.Append(id, encodeEntries(&wire.Write{Key: keys.Encode("bucket", "before"), IfAbsent: true}))
	_, err = log.Write(&batch, true)
	require.NoError(t, errors.Join(err, log.Close()))
	files := &backuptest.Repository{}
	disk, err := Open(t.Context(), Config{FS: fs, Directory: "/", MemoryBytes: memoryBytes, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer disk.Close()

	machine, err := apply.New(disk.engine)
	require.NoError(t, err)
	disk.copies[0].markIncomplete()
	r := &replayer{machine: machine, copies: map[uint64]*rangeCopy{id.RangeID: disk.copies[0]}}
	r.remainders = append(r.remainders, encodeEntries(
		&wire.Write{Key: keys.Encode("bucket", "lock1"), IfAbsent: true},
		&wire.Write{Key: keys.Encode("bucket", "lock2"), IfAbsent: true},
		&wire.Write{Key: keys.Encode("bucket", "before"), IsDelete: true, IfVersion: disk.copies[0].state.LastVersion},
		&wire.Write{Key: keys.Encode("bucket", "unconditional")},
	))
	require.NoError(t, r.applyRemainders(t.Context()))
	summary, err := backupclient.BackUp(t.Context(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.ObjectCount, "only bucket/before and bucket/unconditional exist")
}
