package repository

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"syscall"
)

// Stores and operators may be different users of one group.
const directoryMode, fileMode = 0o770, 0o660

// Directory is the repository at a path. Its calls end with their context, even if the file system hangs.
type Directory string

// Create creates the directory if it is missing. Write does not, so that a store without the
// shared file system fails instead of filling its own disk.
func (d Directory) Create(ctx context.Context) error {
	return d.runCancellable(ctx, func() error { return d.createWithParents(Directory.syncDirectory) })
}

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
func (d Directory) Write(ctx context.Context, name string, content []byte) error {
	source := &revocableBuffer{buffer: bytes.NewBuffer(content)}
	defer source.revokeAccess()
	return d.runCancellable(ctx, func() error { return d.writeFile(name, source) })
}

func (d Directory) writeFile(name string, source io.Reader) error {
	if err := d.createSubdirectory(path.Dir(name)); err != nil {
		return err
	}
	temporaryPath := d.getPath(name) + "." + rand.Text()
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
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
func (d Directory) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	destination := &revocableBuffer{buffer: bytes.NewBuffer(buffer[:0])}
	err := d.runCancellable(ctx, func() error { return d.readFile(name, destination) })
	return destination.revokeAccess(), err
}

func (d Directory) readFile(name string, destination *revocableBuffer) error {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = destination.reserveBytes(int(info.Size()))
	}
	if err == nil {
		_, err = io.Copy(destination, file)
	}
	return err
}

// List implements Repository.
func (d Directory) List(ctx context.Context, directory string) (map[string]int64, error) {
	return collectSizes(ctx, d, directory)
}

func (d Directory) visitFiles(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	var mutex sync.Mutex
	var hasReturned bool // An abandoned call must not use visit.
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		hasReturned = true
	}()
	return d.runCancellable(ctx, func() error {
		return d.walkDirectory(directory, func(name string, size int64) error {
			mutex.Lock()
			defer mutex.Unlock()
			if hasReturned {
				return errBufferRevoked
			}
			return visit(name, size)
		})
	})
}

// walkDirectory, unlike fs.WalkDir, reads a directory in batches.
func (d Directory) walkDirectory(name string, visit func(name string, size int64) error) error {
	const batchLength = 1024
	directory, err := os.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer directory.Close()
	for err == nil {
		var infos []fs.FileInfo
		infos, err = directory.Readdir(batchLength)
		for index := 0; index < len(infos) && err == nil; index++ {
			if info := infos[index]; info.IsDir() {
				err = d.walkDirectory(path.Join(name, info.Name()), visit)
			} else {
				err = visit(path.Join(name, info.Name()), info.Size())
			}
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ENOENT) && isMissing(d.getPath(name)) {
		return nil
	}
	return err
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Delete implements Repository.
func (d Directory) Delete(ctx context.Context, name string) error {
	return d.runCancellable(ctx, func() error { return d.deleteFile(name) })
}

func (d Directory) deleteFile(name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(d.getPath(path.Dir(name))) // It fails unless the directory is empty.
	return nil
}
