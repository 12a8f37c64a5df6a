package apply

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

func TestAcknowledgedChangesRetainNoGarbage(t *testing.T) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	owner, batch := keys.Encode("bucket", "key"), storage.Batch{}
	for revision := range uint64(2 * maxPageSteps) {
		batch.Writes = append(batch.Writes, storage.Write{Key: keys.AppendChangeKey(nil, owner, 1+revision), IsDelete: true})
	}
	require.NoError(t, engine.Commit(batch))
	encoder := &garbageEncoder{engine: engine, scan: &recordScan{}}
	require.Equal(t, uint64(math.MaxUint64), encoder.findRetainedRevision(owner))
	require.NoError(t, encoder.scan.err)
}
