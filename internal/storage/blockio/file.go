package blockio

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// Disk reads any number of files through a bounded number of descriptors. It is safe for concurrent use.
type Disk struct {
	fs           vfs.FS
	maxOpenFiles int

	readCount, readBytes atomic.Int64

	// mutex guards the fields below, and the handle of every File. A ReadQueue never takes it, because its event loop
	// would wait for as long as the holder is preempted.
	mutex sync.Mutex
	// openFiles has each *File with a handle. It is a clock, whose hand is at the back.
	openFiles list.List
}

// NewDisk returns a disk that keeps at most maxOpenFiles open, apart from those of reads in progress.
// It leaves half of the process's descriptors to connections and other files.
func NewDisk(fs vfs.FS, maxOpenFiles int) *Disk {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		maxOpenFiles = int(min(uint64(maxOpenFiles), limit.Cur/2))
	}
	return &Disk{fs: fs, maxOpenFiles: maxOpenFiles}
}

// DiskStatistics describes the use of a Disk.
type DiskStatistics struct {
	ReadCount, ReadBytes int64
	OpenFileCount        int
}

// GetStatistics returns the totals since NewDisk.
func (d *Disk) GetStatistics() DiskStatistics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return DiskStatistics{ReadCount: d.readCount.Load(), ReadBytes: d.readBytes.Load(), OpenFileCount: d.openFiles.Len()}
}

// File is an immutable file, which is opened when it is read. It belongs to one Disk.
type File struct {
	Path string

	// handle, descriptor and element are set while the file is open, and constant while it has users.
	handle     vfs.File
	descriptor uintptr
	element    *list.Element
	// state has the number of users, and the flags below.
	state atomic.Uint32
}

const (
	userCountMask = 1<<30 - 1
	// isRecentlyUsed protects an idle file from being closed once.
	isRecentlyUsed = 1 << 30
	// hasDescriptor is set while the file is open and its descriptor is valid.
	hasDescriptor = 1 << 31
)

// tryAcquireDescriptor keeps the file open until release, if it has a descriptor already.
func (f *File) tryAcquireDescriptor() bool {
	for {
		state := f.state.Load()
		if state&hasDescriptor == 0 {
			return false
		}
		if f.state.CompareAndSwap(state, (state+1)|isRecentlyUsed) {
			return true
		}
	}
}

func (f *File) release() { f.state.Add(math.MaxUint32) }

// acquireFile keeps file open until releaseFiles.
func (d *Disk) acquireFile(file *File) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file.handle == nil {
		// Opening may wait for the disk, and must not stop the reads of other files.
		d.mutex.Unlock()
		handle, err := d.fs.Open(file.Path)
		d.mutex.Lock()
		switch {
		case diskerror.IsExhaustion(err):
			// That lets a repetition succeed.
			d.closeIdleFiles(d.openFiles.Len() / 2)
			return err
		case err != nil:
			return err
		case file.handle != nil:
			_ = handle.Close() // nothing was written
		default:
			file.handle, file.descriptor, file.element = handle, handle.Fd(), d.openFiles.PushFront(file)
			if enableDirectIO(file.descriptor); file.descriptor != vfs.InvalidFd {
				file.state.Or(hasDescriptor)
			}
		}
	}
	file.state.Add(1)
	file.state.Or(isRecentlyUsed)
	return nil
}

func (d *Disk) releaseFiles(reads []*Read) {
	for _, read := range reads {
		read.File.release()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeIdleFiles(d.maxOpenFiles)
}

// closeIdleFiles closes the files that exceed maxOpenFiles, and prefers those without a recent use.
func (d *Disk) closeIdleFiles(maxOpenFiles int) {
	for remainingCount := 2 * d.openFiles.Len(); remainingCount > 0 && d.openFiles.Len() > maxOpenFiles; remainingCount-- {
		file := d.openFiles.Back().Value.(*File)
		if d.openFiles.MoveToFront(file.element); file.state.And(^uint32(isRecentlyUsed))&isRecentlyUsed == 0 {
			d.closeIfIdle(file)
		}
	}
}

func (d *Disk) closeIfIdle(file *File) {
	if state := file.state.Load(); file.handle != nil && state&userCountMask == 0 && file.state.CompareAndSwap(state, 0) {
		_ = file.handle.Close() // nothing was written
		d.openFiles.Remove(file.element)
		file.handle, file.element = nil, nil
	}
}

// CloseFile releases the descriptor of file, which no read uses. It precedes the deletion of the
// file, so that the deletion and not a later read waits until the disk space is freed.
func (d *Disk) CloseFile(file *File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeIfIdle(file)
}

// Close releases all descriptors. No read may be in progress.
func (d *Disk) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeIdleFiles(0)
}

// enableDirectIO has no effect on a file system without direct I/O, which is only slower.
func enableDirectIO(descriptor uintptr) {
	if descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME) // Only the file's owner may.
	}
}
