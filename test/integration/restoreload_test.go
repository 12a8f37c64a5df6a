package integration

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

// writePartPerKey writes a backup of keyCount keys with keyBytes each, and returns its records. Every key is
// a part of its own, with an object, a garbage entry and a version.
func writePartPerKey(t *testing.T, files repository.Repository, keyCount, keyBytes int) map[string]string {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 64 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	var batch storage.Batch
	var boundaries [][]byte
	for index := range keyCount {
		key, older := keys.Encode(backupBucket, fmt.Sprintf("%05d%s", index, strings.Repeat("x", keyBytes-5))), keys.AppendValue(nil, 1, 1, nil)
		batch.Set(key, keys.AppendValue(nil, 3, 1, nil))
		batch.Set(keys.AppendGarbageKey(nil, key, 1), keys.AppendGarbageValue(nil, older, 1))
		batch.Set(keys.AppendVersionKey(nil, key, 2), keys.AppendValue(nil, 2, 1, nil))
		boundaries = append(boundaries, key)
	}
	require.NoError(t, engine.Commit(batch))
	view, err := engine.NewView(storage.AllKeys)
	require.NoError(t, err)
	defer view.Close()
	state := &wire.RangeState{LastVersion: 3, Range: &wire.Descriptor{RangeId: 1, EndKey: []byte(keys.UserEnd), StateMachineVersion: clusterversion.Latest.Encode()}}
	job, err := backup.NewJob(t.Context(), files, nil, backup.Full, time.Now())
	require.NoError(t, err)
	for _, request := range job.Plan(boundaries) {
		export := &backup.Export{Request: request, Repository: files, PartBytes: 64 << 10}
		require.NoError(t, export.Read(view, state))
		part, err := export.Write(t.Context())
		require.NoError(t, err)
		_, err = job.AddPart(request, &zephyrv1.ExportPartResponse{ClusterId: 1, Part: part})
		require.NoError(t, err)
	}
	_, err = job.Commit(t.Context())
	require.NoError(t, err)
	records := map[string]string{}
	for _, write := range batch.Writes {
		records[string(write.Key)] = string(write.Value)
	}
	return records
}

// A span for each request and keyspace would exceed the 256 KiB of the range's import history.
func TestBackupOfManyPartsLeavesOneSpanPerKeyspace(t *testing.T) {
	t.Parallel()
	keyBytes, directory := 800+rand.IntN(keys.MaxKeyBytes-800), t.TempDir()
	t.Log("bytes per key:", keyBytes)
	expected := writePartPerKey(t, repository.Directory(directory), 18*(256<<10)/(3*2*keyBytes), keyBytes)
	for name, location := range map[string]*zephyrv1.BackupLocation{"the stores read": {Url: "file://" + directory}, "the command reads": nil} {
		t.Run(name, func(t *testing.T) {
			target := startCluster(t, localcluster.Options{Caches: 1})
			loader, progress := target.connectLoader(func(*wire.Import) error { return nil }), &strings.Builder{}
			_, err := backupclient.Restore(t.Context(), repository.Directory(directory), backupclient.RestoreOptions{
				Admin: target.admin, Loader: loader, Location: location, Progress: progress,
			})
			require.NoError(t, err)
			require.NotContains(t, progress.String(), "reading files in this command")
			actual := map[string]string{}
			for _, keyspace := range keys.Keyspaces {
				span := storage.Span{Start: keyspace.GetBound([]byte(keys.UserStart)), End: keyspace.GetBound([]byte(keys.UserEnd))}
				require.NoError(t, loader.VisitRecords(t.Context(), span, func(key, value []byte) error {
					actual[string(key)] = string(value)
					return nil
				}))
			}
			require.Equal(t, expected, actual)
			require.NoError(t, loader.VisitRanges(t.Context(), []byte(keys.UserStart), []byte(keys.UserEnd), func(target *wire.ImportTarget) error {
				require.Len(t, target.ImportHistory.Spans, 3)
				return nil
			}))
		})
	}
}

// recoveringNetwork acts as if the range of its first entry with records were recovered from a replica without that entry.
type recoveringNetwork struct {
	importer.Network
	recoveredID atomic.Uint64
}

func (n *recoveringNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	load := request.GetImport()
	if len(load.GetRecords()) > 0 && n.recoveredID.CompareAndSwap(0, request.RangeId) {
		load.Records, load.Run = nil, nil
	} else if load != nil && request.RangeId == n.recoveredID.Load() {
		load.Generation -= routing.RecoveryGenerationGap
	}
	awaitReply := n.Network.StartCall(store, request)
	return func() *wire.Message {
		reply := awaitReply()
		if d := cmp.Or(reply.GetImportTarget().GetRange(), reply.GetRoute().GetRange()); d != nil && d.RangeId == n.recoveredID.Load() {
			d.Generation += routing.RecoveryGenerationGap
		}
		return reply
	}
}

func (c *testCluster) connectRecoveringLoader() *importer.Loader {
	loader := c.connectLoader(func(*wire.Import) error { return nil })
	loader.Network = &recoveringNetwork{Network: loader.Network}
	return loader
}

func TestRunDoesNotSucceedWithRecordsThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	c.runClientCommand("split", backupBucket+"/m", "--cell", "2").requireSuccess(t)
	config := importer.Config{Admin: c.admin, Loader: c.connectRecoveringLoader(), TemporaryDirectory: t.TempDir(), Progress: io.Discard}
	_, err := importer.Run(newContext(t), config, []importer.Input{{Reader: strings.NewReader(threeObjects)}})
	require.ErrorIs(t, err, importer.ErrRecovered)
	c.runClientCommand("import", writeInput(t, threeObjects)).requireSuccess(t)
	c.requireKeys("a", "b", "z")

	files := repository.Directory(t.TempDir())
	c.runClientCommand("backup", "--to", "file://"+string(files)).requireSuccess(t)
	target := startCluster(t, localcluster.Options{Caches: 1})
	_, err = backupclient.Restore(newContext(t), files, backupclient.RestoreOptions{Admin: target.admin, Loader: target.connectRecoveringLoader(), Progress: io.Discard})
	require.ErrorIs(t, err, importer.ErrRecovered)

	c.loseCell(2)
	_, err = backupclient.RestoreCell(newContext(t), files, 2, backupclient.RestoreOptions{Admin: c.admin, Loader: c.connectRecoveringLoader(), Progress: t.Output()})
	require.NoError(t, err)
	c.requireKeys("a", "b", "z")
}
