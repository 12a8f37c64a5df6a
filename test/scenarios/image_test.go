package scenarios

import (
	"path"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// This file inspects disk images of stores.

const dataDirectory = "/data"

// listFiles returns the sorted paths in directory whose names contain infix.
func (s *scenario) listFiles(image vfs.FS, directory, infix string) (paths []string) {
	names, err := image.List(directory)
	require.NoError(s.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, infix) {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

// getDirectory returns the path of "log" or "state" in an image that has one incarnation.
func (s *scenario) getDirectory(image vfs.FS, name string) string {
	incarnations := s.listFiles(image, dataDirectory, "data-")
	require.Len(s.t, incarnations, 1)
	return path.Join(incarnations[0], name)
}

func (s *scenario) readLog(image vfs.FS) map[raftlog.GroupID]*raftlog.Recovered {
	log, groups, err := raftlog.Open(image, s.getDirectory(image, "log"), raftlog.Retention{})
	require.NoError(s.t, err)
	require.NoError(s.t, log.Close())
	return groups
}

func (s *scenario) getGroupID(store *node, key string) raftlog.GroupID {
	d := s.getRoute(key).Range
	return raftlog.GroupID{RangeID: d.RangeId, ReplicaID: routing.FindReplicaOnStore(d, store.GetID()).Id}
}

// readGroup returns the durable log of the replica on store that contains key.
func (s *scenario) readGroup(store *node, key string) *raftlog.Recovered {
	return s.readLog(store.SaveDisk())[s.getGroupID(store, key)]
}

// readState returns the flushed state of a range, or nil.
func (s *scenario) readState(image vfs.FS, rangeID uint64) *wire.RangeState {
	summary, err := apply.ReadSummary(lsm.Open, storage.Options{
		FS: image, Directory: s.getDirectory(image, "state"), MemoryBytes: 1 << 20, IsDeterministic: true,
	})
	require.NoError(s.t, err)
	for _, rangeState := range summary.Ranges {
		if rangeState.Range.RangeId == rangeID {
			return rangeState
		}
	}
	return nil
}

// syncDirectory makes the files of directory durable, so that Node.RestoreDisk keeps changes to them.
func (s *scenario) syncDirectory(image vfs.FS, directory string) {
	for _, filePath := range append(s.listFiles(image, directory, ""), directory, path.Dir(directory)) {
		file, err := image.Open(filePath)
		require.NoError(s.t, err)
		require.NoError(s.t, file.Sync())
		require.NoError(s.t, file.Close())
	}
}
