package blobstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Marker is a symbolic link SERIES.BASE.RANDOM, which a copy from before its creation lacks. A
// program that copies the directory lists it before the subdirectories, so a finished copy with a marker has
// all earlier blobs.
type Marker struct {
	Name string
	// BaseVersion is the version of the record that the marker is meant to replace.
	BaseVersion uint64
}

// CreateMarker durably adds a marker with a unique name to the directory.
func (s *Store) CreateMarker(series string, baseVersion uint64) (Marker, error) {
	marker := Marker{Name: fmt.Sprintf("%s.%d.%s", series, baseVersion, rand.Text()), BaseVersion: baseVersion}
	if err := os.Symlink("none", filepath.Join(s.directory, marker.Name)); err != nil {
		return marker, err
	}
	return marker, syncDirectory(s.directory)
}

// HasMarker returns false after any error.
func (s *Store) HasMarker(name string) bool {
	_, err := os.Lstat(filepath.Join(s.directory, name))
	return err == nil
}

// ListMarkers returns at least the markers of series that exist throughout the call.
func (s *Store) ListMarkers(series string) (markers []Marker, err error) {
	prefix := series + "."
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if suffix, isMarker := strings.CutPrefix(entry.Name(), prefix); isMarker {
			digits, _, _ := strings.Cut(suffix, ".")
			if baseVersion, err := strconv.ParseUint(digits, 10, 64); err == nil {
				markers = append(markers, Marker{Name: entry.Name(), BaseVersion: baseVersion})
			}
		}
	}
	return markers, err
}

// RemoveEarlierMarkers deletes the other markers of series whose BaseVersion is at most that of current.
func (s *Store) RemoveEarlierMarkers(series string, current Marker) error {
	markers, err := s.ListMarkers(series)
	for _, marker := range markers {
		if marker == current || marker.BaseVersion > current.BaseVersion {
			continue
		}
		if err := os.Remove(filepath.Join(s.directory, marker.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

// statx is a variable so that a test can hide the creation times.
var statx = unix.Statx

// fileOrigin is what a copy of a file cannot preserve.
type fileOrigin struct {
	inode uint64
	// createdBy is the creation time if hasCreationTime is set, and otherwise that of the inode's last change.
	createdBy       unix.StatxTimestamp
	hasCreationTime bool
}

func (s *Store) readFileOrigin(name string) (fileOrigin, error) {
	var status unix.Statx_t
	err := statx(unix.AT_FDCWD, s.directory+"/"+name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status)
	if status.Mask&unix.STATX_BTIME == 0 {
		return fileOrigin{inode: status.Ino, createdBy: status.Ctime}, err
	}
	return fileOrigin{inode: status.Ino, createdBy: status.Btime, hasCreationTime: true}, err
}

// GetOrigin returns a text that no copy of the directory's files has, and that outlasts a reboot. Unlike GetIdentity, it is
// the same in a snapshot of the file system. Without creation times, it changes if the link of the owner gets another owner or name.
func (s *Store) GetOrigin() (origin string) {
	for _, name := range []string{".", ownerFileName} { // The directory may have been emptied and filled again.
		file, err := s.readFileOrigin(name)
		if err != nil {
			return s.GetIdentity()
		}
		if name == "." && !file.hasCreationTime { // Each marker changes the directory.
			file.createdBy = unix.StatxTimestamp{}
		}
		origin += fmt.Sprintf("%d@%d.%09d;", file.inode, file.createdBy.Sec, file.createdBy.Nsec)
	}
	return origin
}

// GetIdentity returns a text that no copy of the directory has, or "" if the system does not tell. It changes
// when the machine boots, and may when the directory is mounted again.
func (s *Store) GetIdentity() string {
	var status syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || syscall.Stat(s.directory, &status) != nil {
		return ""
	}
	return fmt.Sprint(strings.TrimSpace(string(bootID)), " ", status.Dev, " ", status.Ino)
}

// IsOriginalOf reports whether the directory has the inode of identity, which may be from an earlier boot, and its
// marker with markerName was created before createdBefore. A copy of a marker has a later creation time than the
// original.
func (s *Store) IsOriginalOf(identity, markerName string, createdBefore time.Time) bool {
	directory, directoryErr := s.readFileOrigin(".")
	marker, markerErr := s.readFileOrigin(markerName)
	return directoryErr == nil && markerErr == nil && strings.HasSuffix(identity, fmt.Sprint(" ", directory.inode)) &&
		time.Unix(marker.createdBy.Sec, int64(marker.createdBy.Nsec)).Before(createdBefore)
}
