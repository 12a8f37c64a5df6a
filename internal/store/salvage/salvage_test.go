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

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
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
	"github.com/zephyrline/zephyr/internal/store/layout"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

const keyCount, memoryBytes = 40_000, 4 << 20

// writeState creates a state with one range in several table files.
func writeState(t *testing.T, directory string) {
	engine, err := lsm.Open(storage.Options{Zones: layout.Zones, Directory: directory, MemoryBytes: memoryBytes})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	d, batch := &wire.Descriptor{RangeId: routing.FirstUserRangeID, Generation: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}, machine.NewBatch()
	batch.CreateRange(&wire.RangeState{Range: d})
	require.NoError(t, batch.Commit())
	require.NoError(t, engine.Flush(storage.Urgent))
	ingestion := engine.NewIngestion(apply.GetSpan(d))
	for index := range keyCount {
		body := keys.AppendBody(nil, &zephyrv1.PutRequest{Location: fmt.Append(nil, rand.Perm(30))})
		require.NoError(t, ingestion.Add(keys.Encode("bucket", fmt.Sprintf("%06d", index)), keys.AppendValue(nil, 1, 0, body)))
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

const incarnationName = "data-0123456789abcdef"

func newConfig(t *testing.T, fs vfs.FS, paths ...string) Config {
	return Config{
		FS: fs, Paths: paths, ClusterID: 1, TemporaryDirectory: t.TempDir(), LinkFile: fs.Link, EngineMemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler),
	}
}

func TestWorkingCopyHasTheReadableBlocksOfAFile(t *testing.T) {
	const readableBytes = 1 << 20
	source, content := t.TempDir(), bytes.Repeat([]byte{1}, readableBytes+100)
	require.NoError(t, os.WriteFile(filepath.Join(source, "segment"), content, 0o600))
	d, target := &disk{}, t.TempDir()
	require.NoError(t, d.copyTree(Config{FS: newFailingFS("segment", readableBytes)}, source, target))
	require.ErrorContains(t, d.damage, "segment has unreadable blocks")
	copied, err := os.ReadFile(filepath.Join(target, "segment"))
	require.NoError(t, err)
	clear(content[readableBytes:])
	require.True(t, bytes.Equal(content, copied))
}

// writeIdentity makes directory that of a store of clusterID, and returns the path of its incarnation.
func writeIdentity(t *testing.T, fs vfs.FS, directory string, clusterID uint64) string {
	file, err := member.OpenIdentity(fs, directory, &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE}, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	identity := proto.CloneOf(file.Get())
	identity.ClusterId, identity.NodeId, identity.Bootstrap = clusterID, 1, &wire.Bootstrap{Cell: 1, Stores: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}
	path := filepath.Join(directory, fmt.Sprintf("data-%016x", identity.Incarnation))
	require.NoError(t, errors.Join(file.Save(identity), file.Close(), fs.MkdirAll(path, 0o700)))
	return path
}

func TestDataOfAnUnknownClusterNeedsTheOperatorsWord(t *testing.T) {
	directory := t.TempDir()
	current, quarantined := writeIdentity(t, vfs.Default, directory, 0xb2), filepath.Join(directory, incarnationName+".quarantined")
	require.NoError(t, os.Mkdir(quarantined, 0o700))
	findClusterID := func(statedID uint64, paths ...string) (uint64, error) {
		_, clusterID, err := findDisks(Config{FS: vfs.Default, Paths: paths, ClusterID: statedID})
		return clusterID, err
	}
	requireClusterID := func(expected, statedID uint64, paths ...string) {
		clusterID, err := findClusterID(statedID, paths...)
		require.NoError(t, err)
		require.Equal(t, expected, clusterID)
	}
	for _, paths := range [][]string{{quarantined}, {directory}, {current, quarantined}} {
		_, err := findClusterID(0, paths...)
		require.ErrorContains(t, err, quarantined+" does not name its cluster")
	}
	requireClusterID(0xb2, 0, current)
	requireClusterID(0xb2, 0xb2, directory)
	requireClusterID(0xa1, 0xa1, quarantined)
	_, err := findClusterID(0xa1, directory)
	require.ErrorContains(t, err, "is from cluster 00000000000000b2, but --cluster-id has 00000000000000a1")

	require.NoError(t, os.WriteFile(filepath.Join(quarantined, "CELL-00000000000000a1-1"), nil, 0o600))
	requireClusterID(0xa1, 0, quarantined)
	_, err = findClusterID(0, quarantined, current)
	require.ErrorContains(t, err, "is from cluster 00000000000000b2, but "+quarantined)
}

func TestDamagedTableCostsOnlyItsDamagedPages(t *testing.T) {
	for name, damageTable := range map[string]func(t *testing.T, path string) vfs.FS{
		"truncated": func(t *testing.T, path string) vfs.FS {
			info, err := os.Stat(path)
			require.NoError(t, errors.Join(err, os.Truncate(path, info.Size()*9/10)))
			return vfs.Default
		},
		"unreadable": func(t *testing.T, path string) vfs.FS {
			info, err := os.Stat(path)
			require.NoError(t, err)
			return newFailingFS(filepath.Base(path), info.Size()*9/10)
		},
		"overwritten": func(t *testing.T, path string) vfs.FS {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			copy(content, bytes.Repeat([]byte{0xff}, 10_000))
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return vfs.Default
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, tables := writeDisk(t)
			summary, unprovenCount := salvageDisk(t, damageTable(t, tables[len(tables)/2]), directory)
			require.Len(t, summary.MissingSpans, 1)
			var firstMissing, lastMissing int
			_, err := fmt.Sscanf(summary.MissingSpans[0], "bucket/%d to bucket/%d", &firstMissing, &lastMissing)
			require.NoError(t, err)
			missingCount := lastMissing - firstMissing + 1
			require.Less(t, missingCount, keyCount/3)
			require.EqualValues(t, keyCount-missingCount, summary.ObjectCount)
			require.Less(t, unprovenCount, missingCount)
			require.Greater(t, unprovenCount, missingCount*8/10)
		})
	}
}

func TestLostManifestMakesEveryObjectUnproven(t *testing.T) {
	directory, tables := writeDisk(t)
	manifests, err := filepath.Glob(filepath.Join(filepath.Dir(tables[0]), "TREE-*"))
	require.NoError(t, errors.Join(err, os.Remove(manifests[0])))
	summary, unprovenCount := salvageDisk(t, vfs.Default, directory)
	require.Equal(t, []string{"(start) to (end)"}, summary.MissingSpans)
	require.Equal(t, keyCount, unprovenCount)
	require.Equal(t, "0000000000000001", summary.ClusterID)
}

func TestDisksDoNotSupersedeTheBackupOfAnotherCluster(t *testing.T) {
	directory, _ := writeDisk(t)
	files := &backuptest.Repository{}
	backUp := func(clusterID uint64) error {
		config := newConfig(t, vfs.Default, directory)
		config.ClusterID, config.OpenRepository = clusterID, files.Open
		source, err := Open(t.Context(), config)
		require.NoError(t, err)
		defer source.Close()
		_, err = backupclient.BackUp(t.Context(), source, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
		return err
	}
	require.NoError(t, backUp(1))
	require.ErrorContains(t, backUp(2), "the URL has the backups of cluster 0000000000000001")
}

// writeDisk returns a data directory without an identity file and a log, and its table files.
func writeDisk(t *testing.T) (directory string, tables []string) {
	directory = t.TempDir()
	state := filepath.Join(directory, incarnationName, "state")
	writeState(t, state)
	tables, err := filepath.Glob(filepath.Join(state, "*.table"))
	require.NoError(t, err)
	require.Greater(t, len(tables), 4)
	return directory, tables
}

func salvageDisk(t *testing.T, fs vfs.FS, directory string) (_ *backupclient.Summary, unprovenCount int) {
	config, files := newConfig(t, fs, directory), &backuptest.Repository{}
	config.OpenRepository = files.Open
	source, err := Open(t.Context(), config)
	require.NoError(t, err)
	defer source.Close()
	summary, err := backupclient.BackUp(t.Context(), source, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	manifest, err := backup.FindManifest(t.Context(), files, 0)
	require.NoError(t, err)
	unprovenCount, err = source.WriteUnproven(t.Context(), files, manifest, io.Discard)
	require.NoError(t, err)
	return summary, unprovenCount
}

// writeLog returns a disk whose log has more writes than the memtables of a salvage.
func writeLog(t *testing.T) vfs.FS {
	fs, id := vfs.NewMem(), raftlog.GroupID{RangeID: routing.FirstUserRangeID, ReplicaID: 1}
	log, _, err := raftlog.Open(fs, filepath.Join(writeIdentity(t, fs, "/store", 1), "log"), raftlog.Retention{})
	require.NoError(t, err)
	var batch raftlog.Batch
	batch.Reset(id, routing.InitialPosition)
	for index := range 1000 {
		write := &wire.Write{Key: keys.Encode("bucket", fmt.Sprint(index)), Body: make([]byte, 8000)}
		command, err := (&wire.Command{WitnessEpoch: 1, Writes: []*wire.Write{write}}).MarshalVT()
		require.NoError(t, err)
		batch.Append(id, []raft.Entry{{Position: routing.NewPosition(2, uint64(index+2)), Data: append([]byte{1}, command...)}})
	}
	batch.SetHardState(id, raft.HardState{Term: 2, Commit: 1001})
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
	_, err := Open(t.Context(), newConfig(t, fs, "/store"))
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestCancellationEndsTheReplay(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Open(ctx, newConfig(t, writeLog(t), "/store"))
	require.ErrorIs(t, err, context.Canceled)
}
