package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// Stores and operators may be different users of one group.
const directoryMode, fileMode = 0o770, 0o660

// Directory is the repository at a path.
type Directory string

// Create creates the directory if it is missing. Write does not, so that a store without the
// shared file system fails instead of filling its own disk.
func (d Directory) Create() error { return d.createWithParents(Directory.syncDirectory) }

// createWithParents also syncs the parent of each missing ancestor, whose loss would remove the directory.
func (d Directory) createWithParents(syncDirectory func(d Directory, name string) error) error {
	if _, err := os.Stat(d.getPath("..")); errors.Is(err, fs.ErrNotExist) {
		if err := Directory(d.getPath("..")).createWithParents(syncDirectory); err != nil {
			return err
		}
	}
	_, statErr := os.Stat(string(d))
	if err := os.MkdirAll(string(d), directoryMode); err != nil {
		return err
	}
	err := syncDirectory(d, "..")
	if err != nil && errors.Is(statErr, fs.ErrNotExist) {
		return errors.Join(err, os.Remove(string(d))) // The next attempt would take it for durable.
	}
	return err
}

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// Write implements Repository.
func (d Directory) Write(_ context.Context, name string, content []byte) error {
	if err := d.createSubdirectory(path.Dir(name)); err != nil {
		return err
	}
	temporaryPath := d.getPath(name) + "." + rand.Text()
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporaryPath, d.getPath(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return d.syncDirectory(path.Dir(name))
}

func (d Directory) createSubdirectory(name string) error {
	if _, err := os.Stat(d.getPath(name)); err == nil || name == "." {
		return err
	}
	if err := d.createSubdirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := os.Mkdir(d.getPath(name), directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.syncDirectory(path.Dir(name))
}

func (d Directory) syncDirectory(name string) error {
	directory, err := os.Open(d.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Read implements Repository.
func (d Directory) Read(_ context.Context, name string, buffer []byte) ([]byte, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = file.ReadAt(content, 0)
	return content, err
}

// List implements Repository.
func (d Directory) List(_ context.Context, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(d)), directory, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				sizes[name] = info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// Delete implements Repository.
func (d Directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(d.getPath(path.Dir(name))) // It fails unless the directory is empty.
	return nil
}
