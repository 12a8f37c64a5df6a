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
)

// Marker is a symbolic link GENERATION.CLUSTER.BASE.RANDOM, which a copy from before its creation lacks. A
// program that copies the directory lists it before the subdirectories, so a finished copy with a marker has
// all earlier blobs.
type Marker struct {
	Name string
	// BaseVersion is the version of the generation that the marker is meant to replace.
	BaseVersion uint64
}

func getMarkerPrefix(clusterID string) string { return "GENERATION." + clusterID + "." }

// NewMarker returns a marker with a unique name.
func NewMarker(clusterID string, baseVersion uint64) Marker {
	return Marker{Name: fmt.Sprintf("%s%d.%s", getMarkerPrefix(clusterID), baseVersion, rand.Text()), BaseVersion: baseVersion}
}

// CreateMarker durably adds marker to the directory.
func (s *Store) CreateMarker(marker Marker) error {
	if err := os.Symlink("none", filepath.Join(s.directory, marker.Name)); err != nil {
		return err
	}
	return syncDirectory(s.directory)
}

// ListMarkers returns at least the markers of clusterID that exist throughout the call.
func (s *Store) ListMarkers(clusterID string) (markers []Marker, err error) {
	prefix := getMarkerPrefix(clusterID)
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

// RemoveEarlierMarkers deletes the other markers of clusterID whose BaseVersion is at most that of current.
func (s *Store) RemoveEarlierMarkers(clusterID string, current Marker) error {
	markers, err := s.ListMarkers(clusterID)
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
