package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/control/member"
)

// quarantineSuffix marks the data directory of an earlier incarnation, so that an old copy of the
// identity file cannot bring it back into use.
const quarantineSuffix = ".quarantined"

func getDataDirectoryName(config Config) string {
	return fmt.Sprintf("%s%016x", member.DataDirectoryPrefix, config.Identity.Get().Incarnation)
}

func listDataDirectories(config Config) ([]string, error) {
	names, err := config.FS.List(config.Directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !member.IsDataDirectoryName(name) }), err
}

// prepareDataDirectory durably creates the directory of the current incarnation, quarantines all
// others, and returns its path.
func prepareDataDirectory(config Config) (path string, hasQuarantinedData bool, err error) {
	fs := config.FS
	names, err := listDataDirectories(config)
	if err != nil {
		return "", false, err
	}
	// An identity without an ID or a directory is new, or else an old copy. The controller would give
	// the incarnation of an old copy its former ID.
	if config.Identity.Get().NodeId == 0 && len(names) > 0 && !slices.Contains(names, getDataDirectoryName(config)) {
		if err := config.Identity.Reset(); err != nil {
			return "", false, err
		}
	}
	current := getDataDirectoryName(config)
	for _, name := range names {
		hasQuarantinedData = hasQuarantinedData || name != current
		if name != current && !strings.HasSuffix(name, quarantineSuffix) {
			if err := quarantineDirectory(config, name, names); err != nil {
				return "", false, err
			}
		}
	}
	path = fs.PathJoin(config.Directory, current)
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return "", false, err
	}
	return path, hasQuarantinedData, errors.Join(MarkCell(config), syncDataDirectories(config))
}

// syncDataDirectories makes the names of the data directories, and the identity file, durable.
func syncDataDirectories(config Config) error { return syncDirectory(config.FS, config.Directory) }

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// quarantineDirectory renames a directory to a name that is not among existingNames. The first
// choice is taken if the directory has been restored from a copy.
func quarantineDirectory(config Config, name string, existingNames []string) error {
	newName := name + quarantineSuffix
	for slices.Contains(existingNames, newName) {
		newName += quarantineSuffix
	}
	config.Logger.Warn("quarantining the data of an earlier incarnation", "directory", newName)
	return config.FS.Rename(config.FS.PathJoin(config.Directory, name), config.FS.PathJoin(config.Directory, newName))
}

// RemoveQuarantined deletes the data directories of earlier incarnations in the store's cell, which must no
// longer need them. That proves nothing about a diverged replica, or the data of another or an unknown cell, which stay.
func RemoveQuarantined(config Config) error {
	names, err := listDataDirectories(config)
	for _, name := range names {
		if strings.HasSuffix(name, quarantineSuffix) {
			err = errors.Join(err, removeIfReplaced(config, name))
		}
	}
	return errors.Join(err, syncDataDirectories(config))
}

func removeIfReplaced(config Config, directoryName string) error {
	fs, cellMarker := config.FS, getCellMarkerName(config)
	directory := fs.PathJoin(config.Directory, directoryName)
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	if len(names) > 0 && !slices.Contains(names, cellMarker) {
		config.Logger.Warn("keeping quarantined data that may belong to another cell or cluster; salvage it if it is needed, and delete it", "directory", directory)
		return nil
	}
	if countDivergenceMarkers(names) > 0 {
		config.Logger.Error("keeping quarantined data with committed entries that their range has lost; salvage it, and delete it", "directory", directory)
		return nil
	}
	config.Logger.Info("removing quarantined data, whose replicas have been replaced", "directory", directoryName)
	// The marker goes last, so that an interrupted removal continues after the next boot.
	slices.Sort(names)
	for _, name := range names {
		if name != cellMarker {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	if err := errors.Join(err, syncDirectory(fs, directory)); err != nil {
		return err
	}
	return fs.RemoveAll(directory)
}
