package lsm

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

const persistedKeyCount = 2000

// persistKeys stages several files from the chunks of a ChunkEncoder.
func (e *testEngine) persistKeys() storage.Ingestion {
	ingestion, encoder, value := e.NewIngestion(userKeys), NewChunkEncoder(3*pageBytes), make([]byte, testValueBytes)
	for index := range persistedKeyCount {
		_, _ = e.random.Read(value)
		require.NoError(e.t, ingestion.AddChunk(encoder.Add(formatKey(index), value)))
	}
	require.NoError(e.t, ingestion.AddChunk(encoder.Finish()))
	require.NoError(e.t, ingestion.Finish())
	require.NoError(e.t, ingestion.Persist([]byte("label")))
	return ingestion
}

func (e *testEngine) countUserKeys() (count int) {
	view, err := e.NewView(userKeys)
	require.NoError(e.t, err)
	defer view.Close()
	require.NoError(e.t, storage.VisitSpan(view, userKeys, func(_, _ []byte) bool { count++; return true }))
	return count
}

func listNames(t *testing.T, fs vfs.FS, suffix string) []string {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func TestPersistedIngestionSurvivesCrashesUntilItIsInstalled(t *testing.T) {
	fs := vfs.NewCrashableMem()
	expectedSpan := mustOpen(t, fs).persistKeys().GetSpan()

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	var dump strings.Builder
	tableNames, dumpErr := DumpManifest(&dump, fs, testDirectory)
	require.NoError(t, dumpErr)
	require.NotEmpty(t, tableNames)
	require.Contains(t, dump.String(), string(formatKey(persistedKeyCount-1)))
	e := mustOpen(t, fs)
	require.NoError(t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: []byte("other"), Value: bytes.Repeat([]byte{1}, 10)}}}))
	e.mustFlush() // must not reuse the number of a staged file
	require.Zero(t, e.countUserKeys())
	persisted := e.TakePersistedIngestions()
	require.Len(t, persisted, 1)
	require.Equal(t, "label", string(persisted[0].Label))
	require.Equal(t, expectedSpan, persisted[0].GetSpan())
	require.NoError(t, persisted[0].Install([]storage.Span{userKeys}, nil))
	require.Equal(t, persistedKeyCount, e.countUserKeys())

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NotEmpty(t, listNames(t, fs, fileListSuffix), "the removal of the list was not synced")
	e = mustOpen(t, fs)
	require.Empty(t, e.TakePersistedIngestions())
	require.Empty(t, listNames(t, fs, fileListSuffix))
	require.Equal(t, persistedKeyCount, e.countUserKeys())
}

func TestEndedOrDamagedPersistedIngestionLeavesNoFiles(t *testing.T) {
	for name, end := range map[string]func(*testing.T, vfs.FS, storage.Ingestion){
		"aborted": func(_ *testing.T, _ vfs.FS, ingestion storage.Ingestion) { ingestion.Abort() },
		"missing table": func(t *testing.T, fs vfs.FS, _ storage.Ingestion) {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, listNames(t, fs, ".table")[0])))
		},
		"truncated list": func(t *testing.T, fs vfs.FS, _ storage.Ingestion) {
			list, err := fs.Create(fs.PathJoin(testDirectory, listNames(t, fs, fileListSuffix)[0]), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, list.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			e := mustOpen(t, fs)
			end(t, fs, e.persistKeys())
			e.mustClose()
			require.Empty(t, mustOpen(t, fs).TakePersistedIngestions())
			require.Empty(t, slices.Concat(listNames(t, fs, ".table"), listNames(t, fs, fileListSuffix)))
		})
	}
}
