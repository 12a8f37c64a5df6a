package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/datadir"
)

// immutableExtensions are those of the table files of all disk formats.
var immutableExtensions = []string{".table", ".sst"}

// findDisks returns the incarnations in config.Paths, which are not open, and the cluster of all of them.
func findDisks(config Config) (disks []*disk, clusterID uint64, _ error) {
	clusterID, clusterSource := config.ClusterID, "--cluster-id"
	for _, path := range config.Paths {
		directories, err := listIncarnations(config.FS, path)
		if err != nil {
			return nil, 0, err
		}
		for _, directory := range directories {
			d := &disk{path: directory}
			// The identity file does not describe quarantined data, which may even be from another cluster.
			identity, _ := member.ReadIdentity(config.FS, filepath.Join(directory, "..", member.IdentityFileName))
			if filepath.Base(directory) == fmt.Sprintf("%s%016x", member.DataDirectoryPrefix, identity.GetIncarnation()) {
				d.identity = identity
			}
			switch id := cmp.Or(datadir.ReadClusterID(config.FS, directory), d.identity.GetClusterId(), config.ClusterID); {
			case id == 0 && d.identity != nil: // The store has never joined a cluster.
				continue
			case id == 0:
				return nil, 0, fmt.Errorf("%s does not name its cluster; state it with --cluster-id, or name only the other data-* directories", directory)
			case clusterID == 0:
				clusterID, clusterSource = id, directory
			case id != clusterID:
				return nil, 0, fmt.Errorf("%s is from cluster %016x, but %s has %016x; name only the data-* directories of one cluster", directory, id, clusterSource, clusterID)
			}
			disks = append(disks, d)
		}
	}
	if len(disks) == 0 {
		return nil, 0, errors.New("none of the stores has joined a cluster")
	}
	return disks, clusterID, nil
}

func listIncarnations(fileSystem vfs.FS, path string) (directories []string, _ error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	names, err := fileSystem.List(path)
	if err != nil || member.IsDataDirectoryName(filepath.Base(path)) {
		return []string{path}, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if member.IsDataDirectoryName(name) {
			directories = append(directories, filepath.Join(path, name))
		}
	}
	if len(directories) == 0 {
		return nil, fmt.Errorf("%s is not the data directory of a store", path)
	}
	return directories, nil
}

// lockDirectory keeps the store from starting. The lock is shared, so it also works on a read-only file system.
func (d *disk) lockDirectory(fileSystem vfs.FS) error {
	file, err := fileSystem.Open(filepath.Join(d.path, "..", member.LockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	d.lock = file
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Whence: io.SeekStart}); err != nil {
		return fmt.Errorf("the directory is locked; stop its store first: %w", err)
	}
	return nil
}

// copyTree links the table files below from, and copies the others.
func (d *disk) copyTree(config Config, from, to string) error {
	info, err := config.FS.Stat(from)
	switch {
	case err != nil:
		return err
	case slices.Contains(immutableExtensions, filepath.Ext(from)):
		return config.LinkFile(from, to)
	case !info.IsDir():
		return d.copyFile(config.FS, from, to, info.Size())
	}
	names, err := config.FS.List(from)
	err = errors.Join(err, config.FS.MkdirAll(to, 0o700))
	for index := 0; index < len(names) && err == nil; index++ {
		err = d.copyTree(config, filepath.Join(from, names[index]), filepath.Join(to, names[index]))
	}
	return err
}

func (d *disk) copyFile(fileSystem vfs.FS, from, to string, byteCount int64) error {
	filling := &zeroFillingFS{FS: fileSystem}
	source, err := filling.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := fileSystem.Create(to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, io.NewSectionReader(source, 0, byteCount))
	if filling.hasFilledBlocks.Load() {
		d.damage = fmt.Errorf("%s has unreadable blocks", from)
	}
	return errors.Join(err, target.Close())
}
