package blobstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// A full disk needs deletions to free its space, and some deletions need an announcement. So the subdirectory
// spareDirectoryName has preallocated files, each of which can become an announcement and return afterwards.
const (
	spareDirectoryName = "spare"
	spareFileCount     = 4
	// spareFileSize holds a page of a lifecycle pass: 256 keys of 1,024 bytes.
	spareFileSize = 288 << 10
)

func (s *Store) getSparePath(name string) string {
	return filepath.Join(s.directory, spareDirectoryName, name)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isSpareFile returns false for a file that a copy of the directory shares through a hard link.
func isSpareFile(path string) bool {
	var status syscall.Stat_t
	return syscall.Stat(path, &status) == nil && status.Size == spareFileSize && status.Nlink == 1
}

func padToSpareFileSize(content []byte) []byte {
	padded := bytes.Repeat([]byte{' '}, spareFileSize)
	copy(padded, content)
	return padded
}

// listSpareFiles returns the paths of the complete spare files, and none if their directory is unreadable.
func (s *Store) listSpareFiles() (paths []string) {
	entries, _ := os.ReadDir(s.getSparePath(""))
	for _, entry := range entries {
		if path := s.getSparePath(entry.Name()); isSpareFile(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// AllocateSpareFiles creates the missing spare files, as far as the disk has space.
func (s *Store) AllocateSpareFiles() error {
	err := createDirectory(s.getAnnouncementPath(""))
	for count := len(s.listSpareFiles()); err == nil && count < spareFileCount; count++ {
		err = writeNewFile(s.getSparePath(rand.Text()), padToSpareFileSize(nil))
	}
	if isDiskFull(err) {
		return nil
	}
	return err
}

// moveSpareFile reports whether it has overwritten a spare file with content, and renamed it to targetPath.
func (s *Store) moveSpareFile(targetPath string, content []byte) bool {
	if len(content) > spareFileSize {
		return false
	}
	for _, path := range s.listSpareFiles() {
		if overwriteAndRename(path, targetPath, padToSpareFileSize(content)) == nil {
			return true
		}
	}
	return false
}

// overwriteAndRename fails if another call uses path. No path of a spare file is used twice.
func overwriteAndRename(path, targetPath string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := lockFile(file, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	// The previous holder of the lock may have renamed the file to an announcement.
	if _, err := os.Stat(path); err != nil {
		return err
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(path, targetPath)
}
