// Package lossyfs is a FUSE file system in memory that can drop whatever has not been synced, as a power loss does.
//
// It keeps only what POSIX promises. The fsync of a file covers the writes that preceded its start, and not the file's
// name. The fsync of a directory covers that directory's entries. Direct I/O makes nothing durable. The programs that
// use it are unmodified, and the kernel caches none of its data.
//
// A mount needs /dev/fuse, and either root or the program fusermount3.
package lossyfs

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// FileSystem is a mounted file system, each of whose top-level directories is a disk. It is safe for concurrent use.
type FileSystem struct {
	mountPoint string
	handler    *handler
	server     *fuse.Server
}

// Mount mounts an empty file system at a new directory. Each fsync takes up to maxSyncDelay, and has no effect if its
// process is killed meanwhile.
func Mount(mountPoint string, maxSyncDelay time.Duration) (*FileSystem, error) {
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return nil, err
	}
	f := &FileSystem{mountPoint: mountPoint, handler: newHandler(maxSyncDelay)}
	var err error
	f.server, err = fuse.NewServer(f.handler, mountPoint, &fuse.MountOptions{
		Name: "lossyfs", DirectMount: true, DisableReadDirPlus: true, DisableXAttrs: true, DisableSplice: true, MaxWrite: 1 << 20,
	})
	if err != nil {
		return nil, fmt.Errorf("mount a FUSE file system at %s: %w", mountPoint, err)
	}
	go f.server.Serve()
	return f, f.server.WaitMount()
}

// GetPath returns the directory of the named disk.
func (f *FileSystem) GetPath(disk string) string { return filepath.Join(f.mountPoint, disk) }

// Unmount discards all files. None may be open.
func (f *FileSystem) Unmount() error { return f.server.Unmount() }

// SyncDisk makes all files of the named disk durable.
func (f *FileSystem) SyncDisk(disk string) error {
	return f.useDisk(disk, (*inode).syncTree)
}

// CopyAfterPowerLoss replaces the disk destination with what a power loss would now leave of the disk source, which may
// be the same. No file of destination may be open. If random is nil, every unsynced change is dropped, and otherwise
// some. It returns the number of dropped changes, each of which is a block, a size or a directory entry.
func (f *FileSystem) CopyAfterPowerLoss(destination, source string, random *rand.Rand) (droppedCount int, _ error) {
	loss := powerLoss{random: random}
	err := f.useDisk(source, func(directory *inode) {
		root := f.handler.root
		root.replaceEntry("", destination, loss.copyTree(directory))
		root.syncChanges(root.countChanges()) // That frees the replaced disk.
	})
	return loss.droppedCount, err
}

func (f *FileSystem) useDisk(disk string, use func(*inode)) error {
	f.handler.mutex.Lock()
	defer f.handler.mutex.Unlock()
	directory := f.handler.root.current.entries[disk]
	if directory == nil {
		return fmt.Errorf("%s has no disk named %q", f.mountPoint, disk)
	}
	use(directory)
	return nil
}
