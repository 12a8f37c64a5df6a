package store

import (
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/pebbleengine"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// gatedFS holds back the large reads with which the table index is built, until gate is closed.
type gatedFS struct {
	vfs.FS
	gate chan struct{}
}

type gatedFile struct {
	vfs.File
	gate chan struct{}
}

func (fs *gatedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return gatedFile{file, fs.gate}, nil
}

func (f gatedFile) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) >= 256<<10 {
		<-f.gate
	}
	return f.File.ReadAt(data, offset)
}

// openIndexingEngine returns an engine that indexes its SSTs only once gate is closed.
func openIndexingEngine(t *testing.T) (engine storage.Engine, gate chan struct{}) {
	fs := &gatedFS{FS: vfs.NewMem(), gate: make(chan struct{})}
	engine, err := pebbleengine.Open(storage.Options{FS: fs.FS, Directory: "state"})
	require.NoError(t, err)
	require.NoError(t, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: []byte("key")}}}))
	require.NoError(t, engine.Flush(storage.Urgent))
	require.NoError(t, engine.Close())

	engine, err = pebbleengine.Open(storage.Options{FS: fs, Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine, fs.gate
}

func TestStoreIsDegradedUntilItsFilesAreIndexed(t *testing.T) {
	engine, gate := openIndexingEngine(t)
	monitor := &degradationMonitor{store: &Store{engine: engine}}
	isDegradedWhileIndexing := monitor.isDegraded()
	close(gate)
	require.True(t, isDegradedWhileIndexing)
	require.Eventually(t, func() bool { return !monitor.isDegraded() }, time.Minute, time.Millisecond)
}
