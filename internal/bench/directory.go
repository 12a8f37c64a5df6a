package bench

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// copyDirectory copies the files of source into destination and keeps private keys private.
func copyDirectory(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	if err := errors.Join(os.Chmod(destination, 0o700), os.CopyFS(destination, os.DirFS(source))); err != nil {
		return err
	}
	// Writing the copy back during the run would delay the stores' fsyncs.
	directory, err := os.Open(destination)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close())
}

// evictFromPageCache drops the cached pages of the files in directory. A page stays charged to the
// process that first read or wrote it, so existing data would escape the servers' memory limit.
func evictFromPageCache(directory string) error {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
