package lsm

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directory is the engine's directory. It stays open, so that a sync needs no free file descriptor.
type directory struct {
	fs     vfs.FS
	path   string
	handle vfs.File
}

// openDirectory also syncs it, because a killed process may have left names that are not durable.
func openDirectory(fileSystem vfs.FS, path string) (*directory, error) {
	handle, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, err
	}
	if err := handle.Sync(); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return &directory{fs: fileSystem, path: path, handle: handle}, nil
}

// createDirectory makes path and its missing ancestors durable.
func createDirectory(fileSystem vfs.FS, path string) error {
	parentPath := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(parentPath); errors.Is(err, fs.ErrNotExist) && parentPath != path {
		if err := createDirectory(fileSystem, parentPath); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o755); err != nil {
		return err
	}
	parent, err := openDirectory(fileSystem, parentPath)
	if err != nil {
		return err
	}
	return parent.close()
}

func (d *directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *directory) sync() error { return d.handle.Sync() }

func (d *directory) close() error { return d.handle.Close() }
