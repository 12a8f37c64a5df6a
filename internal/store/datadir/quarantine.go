package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	return path, hasQuarantinedData, syncDataDirectories(config)
}

// syncDataDirectories makes the names of the data directories, and the identity file, durable.
func syncDataDirectories(config Config) error {
	parent, err := config.FS.OpenDir(config.Directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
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

// RemoveQuarantined deletes the data directories of earlier incarnations.
func RemoveQuarantined(config Config) error {
	names, err := listDataDirectories(config)
	for _, name := range names {
		if strings.HasSuffix(name, quarantineSuffix) {
			config.Logger.Info("removing quarantined data, whose replicas have been replaced", "directory", name)
			err = errors.Join(err, config.FS.RemoveAll(config.FS.PathJoin(config.Directory, name)))
		}
	}
	return errors.Join(err, syncDataDirectories(config))
}
