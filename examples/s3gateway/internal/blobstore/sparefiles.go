package blobstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// A full disk needs deletions to free its space, and some deletions need an announcement. So the subdirectory
// spareDirectoryName has preallocated files, each of which can become an announcement and return afterwards.
const (
	spareDirectoryName = "spare"
	spareFileCount     = 4
	// spareFileSize holds a page of a lifecycle pass: 256 keys of 1,024 bytes.
	spareFileSize = 288 << 10
	// MaxAnnouncementBytes is the largest content that a full disk takes.
	MaxAnnouncementBytes = spareFileSize
	// An announcement that has held a spare file for spareFileLease is revoked if another one needs it.
	spareFileLease      = 2 * time.Second
	spareFileRetryDelay = 5 * time.Millisecond
)

var (
	errSpareFilesInUse = errors.New("other announcements use all spare files")
	errNoSpareFile     = errors.New("no spare file is usable")
)

func (s *Store) getSparePath(name string) string {
	return filepath.Join(s.directory, spareDirectoryName, name)
}

// IsDiskFull reports whether err is due to a lack of blocks or inodes.
func IsDiskFull(err error) bool {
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
	if IsDiskFull(err) {
		return nil
	}
	return err
}

// waitForSpareFile repeats moveSpareFile while other announcements use all spare files.
func (s *Store) waitForSpareFile(ctx context.Context, targetPath string, content []byte, revoke Revoker) error {
	for {
		err := s.moveSpareFile(targetPath, content)
		if !errors.Is(err, errSpareFilesInUse) {
			return err
		}
		for _, announcement := range s.listSpareFileUsers() {
			if time.Since(announcement.CreatedAt).Abs() > spareFileLease {
				err = errors.Join(err, revoke(ctx, announcement))
			}
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(spareFileRetryDelay):
		}
	}
}

// listSpareFileUsers returns none if their directory is unreadable.
func (s *Store) listSpareFileUsers() []Announcement {
	announcements, _ := s.ListAnnouncements()
	return slices.DeleteFunc(announcements, func(announcement Announcement) bool { return !isSpareFile(s.getAnnouncementPath(announcement.Name)) })
}

// moveSpareFile overwrites a spare file with content, and renames it to targetPath.
func (s *Store) moveSpareFile(targetPath string, content []byte) error {
	if len(content) > spareFileSize {
		return errNoSpareFile
	}
	paths, isInUse := s.listSpareFiles(), false
	for _, path := range paths {
		err := overwriteAndRename(path, targetPath, padToSpareFileSize(content))
		if err == nil {
			return nil
		}
		isInUse = isInUse || errors.Is(err, syscall.EWOULDBLOCK)
	}
	if isInUse || len(s.listSpareFileUsers()) > 0 || !slices.Equal(paths, s.listSpareFiles()) {
		return errSpareFilesInUse
	}
	return errNoSpareFile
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
