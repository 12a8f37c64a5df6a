// Package blobstore keeps immutable byte strings as files with random names. Any number of
// processes can share one directory. No caller-supplied text becomes part of a path.
package blobstore

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// subdirectoryCount is the fan-out: a blob is in the subdirectory named by its first byte.
	subdirectoryCount = 256
	ownerFileName     = "OWNER"
	partialSuffix     = ".partial"
)

// ID names a blob.
type ID [16]byte

// ParseID converts the bytes of an ID back to the ID.
func ParseID(encoded []byte) (ID, error) {
	if len(encoded) != len(ID{}) {
		return ID{}, fmt.Errorf("blob ID has %d bytes, expected %d", len(encoded), len(ID{}))
	}
	return ID(encoded), nil
}

// Blob describes a durable blob.
type Blob struct {
	ID   ID
	Size int64
	// WrittenAt is the modification time of the blob's file.
	WrittenAt time.Time
}

// Store is a directory of blobs. It is safe for concurrent use.
type Store struct {
	directory string
}

// Open creates or opens directory. The first call binds the directory to owner, and later calls
// with another owner fail.
func Open(directory, owner string) (*Store, error) {
	for index := range subdirectoryCount {
		if err := os.MkdirAll(filepath.Join(directory, fmt.Sprintf("%02x", index)), 0o750); err != nil {
			return nil, err
		}
	}
	// A symbolic link is created atomically with its content, so concurrent calls need no lock.
	ownerPath := filepath.Join(directory, ownerFileName)
	if err := os.Symlink(owner, ownerPath); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	actualOwner, err := os.Readlink(ownerPath)
	if err != nil {
		return nil, err
	}
	if actualOwner != owner {
		return nil, fmt.Errorf("directory %s holds the objects of another cluster: its owner is %s, expected %s",
			directory, actualOwner, owner)
	}
	if err := errors.Join(syncDirectory(directory), syncDirectory(filepath.Join(directory, ".."))); err != nil {
		return nil, err
	}
	return &Store{directory: directory}, nil
}

// Write stores content up to its EOF. The blob and its directory entry are fsynced on return.
func (s *Store) Write(content io.Reader) (Blob, error) {
	var blob Blob
	_, _ = rand.Read(blob.ID[:]) // crypto/rand.Read never fails.
	path := s.getPath(blob.ID)
	partialPath := path + partialSuffix
	file, err := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return Blob{}, err
	}
	if blob.Size, err = io.Copy(file, content); err == nil {
		blob.WrittenAt = time.Now()
		err = errors.Join(os.Chtimes(partialPath, time.Time{}, blob.WrittenAt), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return Blob{}, errors.Join(err, removeFile(partialPath))
	}
	// The rename fails if a sweep has removed the file during a stalled upload.
	if err := os.Rename(partialPath, path); err != nil {
		return Blob{}, err
	}
	return blob, syncDirectory(filepath.Dir(path))
}

// OpenBlob opens a blob for reading. The file stays readable if the blob is removed afterwards.
func (s *Store) OpenBlob(id ID) (*os.File, error) {
	return os.Open(s.getPath(id))
}

// Remove deletes a blob. A missing blob is a success.
func (s *Store) Remove(id ID) error {
	return removeFile(s.getPath(id))
}

// Sweep removes the unfinished files and the blobs outside referenced that were last written
// before cutoff. It returns the number of removed files.
func (s *Store) Sweep(cutoff time.Time, referenced map[ID]bool) (removedCount int, err error) {
	// The trailing separator makes WalkDir follow a root that is a symbolic link.
	err = filepath.WalkDir(s.directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		name, isPartial := strings.CutSuffix(entry.Name(), partialSuffix)
		id, isBlob := parseFileName(name)
		if !isBlob || referenced[id] && !isPartial {
			return nil
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !info.ModTime().Before(cutoff) {
			return err
		}
		removedCount++
		return removeFile(path)
	})
	return removedCount, err
}

func (s *Store) getPath(id ID) string {
	name := hex.EncodeToString(id[:])
	return filepath.Join(s.directory, name[:2], name)
}

func parseFileName(name string) (id ID, isBlob bool) {
	encoded, decodeErr := hex.DecodeString(name)
	id, parseErr := ParseID(encoded)
	return id, decodeErr == nil && parseErr == nil
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
