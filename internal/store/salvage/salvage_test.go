package salvage

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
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

func TestDamageCostsOnlyTheKeysOfItsFile(t *testing.T) {
	directory := t.TempDir() // without an identity file and a log
	state := filepath.Join(directory, "data-0123456789abcdef", "state")
	writeState(t, state)
	tables, err := filepath.Glob(filepath.Join(state, "*.table"))
	require.NoError(t, err)
	require.Greater(t, len(tables), 4)
	require.NoError(t, os.Truncate(tables[len(tables)/2], 100))

	workingCopy, err := NewWorkingCopy(directory, t.TempDir())
	require.NoError(t, err)
	defer workingCopy.Close()
	files := &backuptest.Repository{}
	disk, err := Open(Config{
		FS: vfs.Default, Directory: workingCopy.Directory, MemoryBytes: memoryBytes, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler),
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
