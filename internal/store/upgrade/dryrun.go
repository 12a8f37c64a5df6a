package upgrade

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/layout"
)

const dryRunMemoryBytes = 32 << 20

// measureConversion returns the size of the converted files for the database in directory, or for its records
// before an error.
func measureConversion(fs vfs.FS, directory string) (byteCount uint64, err error) {
	target := &countingFS{FS: vfs.NewMem()}
	options := storage.Options{FS: fs, Zones: layout.Zones, Directory: directory, MemoryBytes: dryRunMemoryBytes, DisableMerges: true, Logger: slog.New(slog.DiscardHandler)}
	err = copyDatabase(lsm.Open, options, target, StateDirectoryName)
	manifestBytes, manifestErr := measureFiles(target, StateDirectoryName)
	return target.byteCount.Load() + manifestBytes, errors.Join(err, manifestErr)
}

// countingFS counts and discards the content of table files.
type countingFS struct {
	vfs.FS
	byteCount atomic.Uint64
}

func (fs *countingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if _, isTable := table.ParseName(fs.PathBase(path)); err != nil || !isTable {
		return file, err
	}
	return countingFile{file, &fs.byteCount}, nil
}

type countingFile struct {
	vfs.File
	byteCount *atomic.Uint64
}

func (f countingFile) Write(data []byte) (int, error) {
	f.byteCount.Add(uint64(len(data)))
	return len(data), nil
}
