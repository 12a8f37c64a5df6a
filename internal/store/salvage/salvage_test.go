package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

const keyCount, memoryBytes = 40_000, 4 << 20

// writeState creates a state with one range in several table files.
func writeState(t *testing.T, directory string) {
	engine, err := lsm.Open(storage.Options{Directory: directory, MemoryBytes: memoryBytes})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	d, batch := &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}, machine.NewBatch()
	batch.CreateRange(&wire.RangeState{Range: d})
	require.NoError(t, batch.Commit())
	require.NoError(t, engine.Flush(storage.Urgent))
	ingestion := engine.NewIngestion(apply.GetSpan(d))
	for index := range keyCount {
		require.NoError(t, ingestion.Add(keys.Encode("bucket", fmt.Sprintf("%06d", index)), keys.AppendValue(nil, 1, 0, fmt.Append(nil, rand.Perm(30)))))
	}
	require.NoError(t, ingestion.Finish())
	require.NoError(t, ingestion.Install([]storage.Span{apply.GetSpan(d)}, nil))
	require.NoError(t, engine.Close())
}

// newFailingFS fails the reads of the files with name, from minOffset on.
func newFailingFS(name string, minOffset int64) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && filepath.Base(op.Path) == name && op.Offset >= minOffset {
			return syscall.EIO
		}
		return nil
	}))
}

func TestWorkingCopyHasTheReadableBlocksOfAFile(t *testing.T) {
	const readableBytes = 1 << 20
	source, content := t.TempDir(), bytes.Repeat([]byte{1}, readableBytes+100)
	require.NoError(t, os.WriteFile(filepath.Join(source, "segment"), content, 0o600))
	c := &WorkingCopy{Directory: t.TempDir()}
	require.NoError(t, c.addFiles(newFailingFS("segment", readableBytes), source))
	require.ErrorContains(t, c.Damage, "segment has unreadable blocks")
	copied, err := os.ReadFile(filepath.Join(c.Directory, "segment"))
	require.NoError(t, err)
	clear(content[readableBytes:])
	require.True(t, bytes.Equal(content, copied))
}

func TestWorkingCopyHasTheClusterOfItsIncarnation(t *testing.T) {
	source := filepath.Join(t.TempDir(), "data-0123456789abcdef")
	require.NoError(t, os.Mkdir(source, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(source, "CELL-00000000000000a1-1"), nil, 0o600))
	c, err := NewWorkingCopy(source, t.TempDir())
	require.NoError(t, err)
	defer c.Close()
	require.EqualValues(t, 0xa1, c.ClusterID)
}

// journal/bugs/salvage-labels-quarantined-data.md describes the bug.
func TestKnownBugSalvageGivesUnmarkedQuarantinedDataTheLaterCluster(t *testing.T) {
	const laterClusterID = 0xb2
	directory := t.TempDir()
	identityFile, err := member.OpenIdentity(vfs.Default, directory, &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE}, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	identity := proto.CloneOf(identityFile.Get())
	identity.ClusterId = laterClusterID
	source := filepath.Join(directory, "data-0123456789abcdef.quarantined")
	require.NoError(t, errors.Join(identityFile.Save(identity), identityFile.Close(), os.Mkdir(source, 0o700)))
	c, err := NewWorkingCopy(source, t.TempDir())
	require.NoError(t, err)
	defer c.Close()
	require.EqualValues(t, laterClusterID, c.ClusterID)
}

func TestDamageCostsOnlyTheKeysOfItsFile(t *testing.T) {
	t.Run("truncated", func(t *testing.T) {
		checkDamagedTable(t, func(path string) vfs.FS {
			require.NoError(t, os.Truncate(path, 100))
			return vfs.Default
		})
	})
	t.Run("unreadable", func(t *testing.T) {
		checkDamagedTable(t, func(path string) vfs.FS { return newFailingFS(filepath.Base(path), 0) })
	})
}

// checkDamagedTable salvages a disk through the file system that damageTable returns.
func checkDamagedTable(t *testing.T, damageTable func(path string) vfs.FS) {
	directory := t.TempDir() // without an identity file and a log
	state := filepath.Join(directory, "data-0123456789abcdef", "state")
	writeState(t, state)
	tables, err := filepath.Glob(filepath.Join(state, "*.table"))
	require.NoError(t, err)
	require.Greater(t, len(tables), 4)
	fs := damageTable(tables[len(tables)/2])

	workingCopy, err := NewWorkingCopy(directory, t.TempDir())
	require.NoError(t, err)
	defer workingCopy.Close()
	files := &backuptest.Repository{}
	disk, err := Open(t.Context(), Config{
		FS: fs, Directory: workingCopy.Directory, MemoryBytes: memoryBytes, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer disk.Close()
	summary, err := backupclient.BackUp(t.Context(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)

	require.Len(t, summary.MissingSpans, 1)
	var firstMissing, lastMissing int
	_, err = fmt.Sscanf(summary.MissingSpans[0], "bucket/%d to bucket/%d", &firstMissing, &lastMissing)
	require.NoError(t, err)
	require.Less(t, lastMissing-firstMissing, keyCount/3)
	require.EqualValues(t, keyCount-(lastMissing-firstMissing+1), summary.ObjectCount)
}

// writeLog returns a disk whose log has more writes than the memtables of a salvage.
func writeLog(t *testing.T) vfs.FS {
	fs, id := vfs.NewMem(), raftlog.GroupID{RangeID: routing.FirstUserRangeID, ReplicaID: 1}
	log, _, err := raftlog.Open(fs, "/log", raftlog.Retention{})
	require.NoError(t, err)
	var batch raftlog.Batch
	batch.Reset(id, routing.InitialPosition)
	for index := range 1000 {
		write := &wire.Write{Key: keys.Encode("bucket", fmt.Sprint(index)), Body: make([]byte, 8000)}
		command, err := (&wire.Command{WitnessEpoch: 1, Writes: []*wire.Write{write}}).MarshalVT()
		require.NoError(t, err)
		batch.Append(id, []raft.Entry{{Position: routing.InitialPosition + routing.Position(index+1), Data: append([]byte{1}, command...)}})
	}
	_, err = log.Write(&batch, true)
	require.NoError(t, errors.Join(err, log.Close()))
	return fs
}

func TestFullTemporaryDirectoryEndsTheReplay(t *testing.T) {
	fs := errorfs.Wrap(writeLog(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && filepath.Ext(op.Path) == ".table" {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := Open(t.Context(), Config{FS: fs, Directory: "/", MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestCancellationEndsTheReplay(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Open(ctx, Config{FS: writeLog(t), Directory: "/", MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, err, context.Canceled)
}

func TestEmptyDiskHasNoReplica(t *testing.T) {
	_, err := Open(t.Context(), Config{FS: vfs.NewMem(), Directory: "/", MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, err, ErrNoReplica)
}
