// Package blobstore keeps immutable byte strings under random names. Any number of processes can share
// one directory. No caller-supplied text becomes part of a path.
//
// A blob is a file, or a directory with one file for each of its parts and a manifest. Blobs with the same
// bytes share files through hard links, so the file system counts the references.
package blobstore

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/singleflight"
)

const (
	// subdirectoryCount is the fan-out: a blob is in the subdirectory named by its first byte.
	subdirectoryCount = 256
	ownerFileName     = "OWNER"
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

// NewID returns a random ID.
func NewID() (id ID) {
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Store is a directory of blobs. It is safe for concurrent use.
type Store struct {
	directory, owner string
	// lockFile is the open directory. See BindCluster.
	lockFile *os.File
	// checksumComputations lets concurrent readers of a blob without checksums share one pass over it.
	checksumComputations singleflight.Group
	partSums             partSumCache
}

// Create initializes directory for owner, unless it is initialized, and returns the owner that it then has.
func Create(directory, owner string) (actualOwner string, err error) {
	if err := createDirectory(directory); err != nil {
		return "", err
	}
	actualOwner, err = initializeLink(filepath.Join(directory, ownerFileName), owner)
	return actualOwner, errors.Join(err, syncDirectory(directory), syncDirectory(filepath.Join(directory, "..")))
}

// Open opens a directory that Create has initialized for owner.
func Open(directory, owner string) (*Store, error) {
	ownerPath := filepath.Join(directory, ownerFileName)
	switch actualOwner, err := os.Readlink(ownerPath); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is not the cluster's object directory: check the path and its mount, "+
			"or if all objects are lost for good, run ln -s %s %s", directory, owner, ownerPath)
	case err != nil:
		return nil, err
	case actualOwner != owner:
		return nil, fmt.Errorf("directory %s holds the objects of another cluster: its owner is %s, expected %s",
			directory, actualOwner, owner)
	}
	for index := range subdirectoryCount {
		if err := os.MkdirAll(filepath.Join(directory, fmt.Sprintf("%02x", index)), 0o750); err != nil {
			return nil, err
		}
	}
	if err := syncDirectory(directory); err != nil {
		return nil, err
	}
	lockFile, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	return &Store{directory: directory, owner: owner, lockFile: lockFile}, nil
}

// Close releases the lock on the directory.
func (s *Store) Close() error { return s.lockFile.Close() }

// ListBlobs returns the set of all blobs. It ignores files with other names.
func (s *Store) ListBlobs() (map[ID]bool, error) {
	ids := map[ID]bool{}
	for index := range subdirectoryCount {
		entries, err := os.ReadDir(filepath.Dir(s.getPath(ID{byte(index)})))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if decoded, err := hex.DecodeString(entry.Name()); err == nil && len(decoded) == len(ID{}) {
				ids[ID(decoded)] = true
			}
		}
	}
	return ids, nil
}

func (s *Store) getPath(id ID) string {
	name := id.String()
	return filepath.Join(s.directory, name[:2], name)
}

// createDirectory is os.MkdirAll that fsyncs the entry of each directory that it creates.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
