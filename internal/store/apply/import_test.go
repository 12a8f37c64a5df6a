package apply_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

func TestImportOfFilesHasTheSameEffectAfterAFailedCommit(t *testing.T) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", IsDeterministic: true})
	require.NoError(t, err)
	defer engine.Close()
	machine, err := apply.New(engine)
	require.NoError(t, err)
	d, batch := &wire.Descriptor{RangeId: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}, machine.NewBatch()
	initial := &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)}
	batch.CreateRange(initial)
	require.NoError(t, batch.Commit())

	key, encoder := keys.Encode("bucket", "key"), lsm.NewChunkEncoder(1<<20)
	upload := machine.NewUpload(apply.UploadLabel{ID: 1, RangeID: 1}, apply.GetSpans(d))
	require.Nil(t, encoder.Add(key, keys.AppendValue(nil, 1, 0, nil)))
	require.NoError(t, upload.AddChunk(encoder.Finish()))
	require.NoError(t, upload.Finish())
	command := &wire.Command{Change: &wire.Change{Range: d}, Import: &wire.Import{
		Files: &wire.ImportedFiles{UploadId: 1, MinVersion: 1, FirstKey: key}, MaxVersion: 1, Run: &wire.ImportRun{Sequence: 1}, StartKey: key, LastKey: key,
	}}
	for range 2 {
		batch := machine.NewBatch()
		outcome, err := batch.Apply(initial, routing.InitialPosition+1, command, nil, false)
		batch.Abort()
		require.NoError(t, err)
		require.False(t, outcome.IsImportRefused)
		require.Len(t, outcome.State.ImportHistory.GetSpans(), 1)
	}
}
