package datadir

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// A marker is an empty file in the directory of an incarnation. Its name says something about the data that
// must still be known after the loss of the identity file, the log or the state.

const (
	// cellMarkerPrefix is followed by the cluster ID and the cell that the data belongs to.
	cellMarkerPrefix = "CELL-"
	// divergenceMarkerPrefix is followed by the ID of a range that has lost entries which the data has as committed.
	divergenceMarkerPrefix = "DIVERGED-"
)

func getCellMarkerName(config Config) string {
	identity := config.Identity.Get()
	return fmt.Sprintf("%s%016x-%d", cellMarkerPrefix, identity.ClusterId, identity.Cell)
}

// MarkCell records the identity's cluster and cell in the directory of the current incarnation. It does
// nothing while the store has no cluster.
func MarkCell(config Config) error {
	if config.Identity.Get().ClusterId == 0 {
		return nil
	}
	return createMarker(config, getCellMarkerName(config))
}

// MarkClusterVersion keeps earlier releases from reading the data of the current incarnation once the identity has version 5.
func MarkClusterVersion(config Config) error {
	if config.Identity.GetClusterVersion() < clusterversion.V5 {
		return nil
	}
	return createMarker(config, config.FS.PathJoin("log", raftlog.Version5MarkerName))
}

// ReadClusterID returns the cluster of the data in the directory of an incarnation, or 0 if it is unknown.
func ReadClusterID(fs vfs.FS, directory string) (clusterID uint64) {
	names, _ := fs.List(directory)
	for _, name := range names {
		if _, err := fmt.Sscanf(name, cellMarkerPrefix+"%16x-", &clusterID); err == nil {
			return clusterID
		}
	}
	return 0
}

// MarkDivergence records that the current incarnation has the only copy of committed entries of a range.
func MarkDivergence(config Config, rangeID uint64) error {
	return createMarker(config, fmt.Sprintf("%s%d", divergenceMarkerPrefix, rangeID))
}

// CountQuarantinedDivergences returns the number of diverged replicas in the readable quarantined directories.
func CountQuarantinedDivergences(config Config) (count int) {
	directoryNames, _ := listDataDirectories(config)
	for _, directoryName := range directoryNames {
		if strings.HasSuffix(directoryName, quarantineSuffix) {
			names, _ := config.FS.List(config.FS.PathJoin(config.Directory, directoryName))
			count += countDivergenceMarkers(names)
		}
	}
	return count
}

func countDivergenceMarkers(names []string) (count int) {
	for _, name := range names {
		if strings.HasPrefix(name, divergenceMarkerPrefix) {
			count++
		}
	}
	return count
}

func createMarker(config Config, name string) error {
	fs := config.FS
	path := fs.PathJoin(config.Directory, getDataDirectoryName(config), name)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDirectory(fs, fs.PathDir(path)))
}
