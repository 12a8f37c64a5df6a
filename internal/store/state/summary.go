package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// summaryMemTableBytes is the size of the memtables of ReadSummary, which stay empty.
const summaryMemTableBytes = 64 << 10

// Summary describes the durable state. A missing state is like a new one.
type Summary struct {
	Stamp
	// Ranges and Tombstones are the results of Engine.Load.
	Ranges     []*wire.RangeState
	Tombstones map[uint64]uint32
}

// IsEmpty reports whether the state has never had a replica.
func (s Summary) IsEmpty() bool { return len(s.Ranges) == 0 && len(s.Tombstones) == 0 }

// ReadSummary reads the state in options.Directory, which must not be open, without changing it.
// Open would delete every file that a damaged manifest no longer lists.
func ReadSummary(options Options) (summary Summary, err error) {
	options = options.applyDefaults()
	err = syncManifests(options.FS, options.Directory)
	if err == nil {
		summary, err = readSummary(options)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = pebble.ErrDBDoesNotExist
	}
	switch {
	case err == nil:
		return summary, nil
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return Summary{Tombstones: map[uint64]uint32{}}, nil
	default:
		return Summary{}, fmt.Errorf("read storage in %s: %w", options.Directory, err)
	}
}

func readSummary(options Options) (summary Summary, err error) {
	e := newEngine(options)
	defer e.cancelLifetime(context.Canceled)
	if e.memTables, err = newMemTableQueue(e.lifetime, options.Logger, summaryMemTableBytes); err != nil {
		return summary, err
	}
	defer e.memTables.close()
	e.pebbleOptions.ReadOnly = true
	if err := e.openDatabase(); err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, e.db.Close()) }()
	reader, err := e.NewReader()
	if err != nil {
		return summary, err
	}
	defer reader.Close()
	if _, err := reader.checkFormat(); err != nil {
		return summary, err
	}
	if summary.Stamp, err = reader.readStamp(); err != nil {
		return summary, err
	}
	summary.Ranges, summary.Tombstones, err = e.Load()
	return summary, err
}

// syncManifests makes the state durable as it is visible. A killed process may have added a flush
// or a snapshot to the manifest without syncing it.
func syncManifests(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			if err := syncAndClose(fileSystem.Open(fileSystem.PathJoin(directory, name))); err != nil {
				return err
			}
		}
	}
	return syncAndClose(fileSystem.OpenDir(directory))
}

func syncAndClose(file vfs.File, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return errors.Join(file.Sync(), file.Close())
}
