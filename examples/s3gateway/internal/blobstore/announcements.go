package blobstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// announcementDirectoryName is the subdirectory with one file for each announcement, which is named TOPIC.RANDOM.
const announcementDirectoryName = "announcements"

// Announcement is a message to all processes that share the directory.
type Announcement struct {
	Name, Topic string
	CreatedAt   time.Time
}

func (s *Store) getAnnouncementPath(name string) string {
	return filepath.Join(s.directory, announcementDirectoryName, name)
}

// Revoker makes an announcement with complete content void, and removes it.
type Revoker func(context.Context, Announcement) error

// CreateAnnouncement returns once content is durable. topic must be valid within a file name. On a full disk, it may wait for
// other announcements until ctx ends, and call revoke for those that stay.
func (s *Store) CreateAnnouncement(ctx context.Context, topic string, content []byte, revoke Revoker) (name string, err error) {
	return s.createAnnouncement(ctx, topic, content, revoke, writeNewFile)
}

func writeNewFile(path string, content []byte) error {
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if _, err := writeFile(path, bytes.NewReader(content), nil); err != nil {
		return errors.Join(err, ignoreMissingFile(os.Remove(path)))
	}
	return nil
}

// createAnnouncement uses a spare file if createFile finds the disk full.
func (s *Store) createAnnouncement(
	ctx context.Context, topic string, content []byte, revoke Revoker, createFile func(path string, content []byte) error,
) (name string, err error) {
	name = topic + "." + rand.Text()
	err = createFile(s.getAnnouncementPath(name), content)
	if IsDiskFull(err) {
		if spareErr := s.waitForSpareFile(ctx, s.getAnnouncementPath(name), content, revoke); spareErr != nil {
			return "", errors.Join(err, spareErr)
		}
		err = nil
	}
	if err == nil {
		err = syncDirectory(s.getAnnouncementPath(""))
	}
	if err != nil {
		return "", errors.Join(err, s.RemoveAnnouncement(name))
	}
	return name, nil
}

// ListAnnouncements returns those of all topics.
func (s *Store) ListAnnouncements() (announcements []Announcement, _ error) {
	entries, err := os.ReadDir(s.getAnnouncementPath(""))
	for _, entry := range entries {
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		announcements = append(announcements, Announcement{entry.Name(), strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())), info.ModTime()})
	}
	return announcements, ignoreMissingFile(err)
}

// ReadAnnouncement returns nil after its removal, and only a prefix of the content until CreateAnnouncement has returned.
// Spaces may follow the content. A call that overlaps the removal may return bytes of a later announcement.
func (s *Store) ReadAnnouncement(name string) ([]byte, error) {
	content, err := os.ReadFile(s.getAnnouncementPath(name))
	return content, ignoreMissingFile(err)
}

// RemoveAnnouncement is not durable. A missing announcement is a success.
func (s *Store) RemoveAnnouncement(name string) error {
	path := s.getAnnouncementPath(name)
	if isSpareFile(path) && os.Rename(path, s.getSparePath(rand.Text())) == nil {
		return nil
	}
	return ignoreMissingFile(os.Remove(path))
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
