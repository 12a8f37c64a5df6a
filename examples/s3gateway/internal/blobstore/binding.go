package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// clusterFileName is a symbolic link to the ID of the one cluster that may use the directory. The owner
// is not enough, because it is a record, which every restored copy of the cluster has too.
const clusterFileName = "CLUSTER"

// ErrRestoredCluster means that the directory has the expected owner, but is bound to another cluster.
var ErrRestoredCluster = errors.New("the two clusters share their origin, and each would free bytes that the other needs")

// BindCluster returns ErrRestoredCluster if the directory is bound to another cluster than clusterID. It binds
// an unbound one if its owner starts with clusterID, or else if validate succeeds. A shared lock keeps the
// binding from changing until Close.
func (s *Store) BindCluster(clusterID string, validate func() error) error {
	if err := s.lockDirectory(syscall.LOCK_SH); err != nil {
		return err
	}
	path := filepath.Join(s.directory, clusterFileName)
	if _, err := os.Lstat(path); err != nil && !strings.HasPrefix(s.owner, clusterID) {
		if err := validate(); err != nil {
			return err
		}
	}
	boundID, err := initializeLink(path, clusterID)
	if err != nil {
		return err
	}
	if boundID != clusterID {
		return fmt.Errorf("directory %s is bound to cluster %s, not %s: %w", s.directory, boundID, clusterID, ErrRestoredCluster)
	}
	return errors.Join(s.AllocateSpareFiles(), syncDirectory(s.directory))
}

// RebindCluster calls prepare, and binds the directory to clusterID if that succeeds. It fails if another
// Store has called BindCluster and is still open.
func (s *Store) RebindCluster(clusterID string, prepare func() error) error {
	if err := s.LockExclusively(); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	path := filepath.Join(s.directory, clusterFileName)
	temporaryPath := path + "." + clusterID
	if _, err := initializeLink(temporaryPath, clusterID); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(s.directory)
}

// LockExclusively fails if another Store has called BindCluster and is still open. Until Close, BindCluster fails.
func (s *Store) LockExclusively() error { return s.lockDirectory(syscall.LOCK_EX) }

func (s *Store) lockDirectory(mode int) error {
	err := lockFile(s.lockFile, mode|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("directory %s is in use: no other gateway may run on it while it is adopted or upgraded", s.directory)
	}
	return err
}

func lockFile(file *os.File, mode int) error {
	return os.NewSyscallError("flock "+file.Name(), syscall.Flock(int(file.Fd()), mode))
}

// initializeLink creates a symbolic link unless path exists, and returns the target that path then has.
// A link is created atomically with its content, so concurrent calls need no lock.
func initializeLink(path, target string) (string, error) {
	if err := os.Symlink(target, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return os.Readlink(path)
}
