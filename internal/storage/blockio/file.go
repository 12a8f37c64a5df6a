package blockio

import (
	"container/list"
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

	// mutex guards the fields below, and the mutable fields of every File.
	mutex sync.Mutex
	// openFiles has each *File with a handle, the most recently used first.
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

	// handle, descriptor and element are set while the file is open, and constant while userCount is positive.
	handle     vfs.File
	descriptor uintptr
	element    *list.Element
	userCount  int
}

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
			enableDirectIO(file.descriptor)
		}
	}
	file.userCount++
	d.openFiles.MoveToFront(file.element)
	return nil
}

// tryAcquireDescriptor is like acquireFile, for a file that has a descriptor already.
func (d *Disk) tryAcquireDescriptor(file *File) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file.handle == nil || file.descriptor == vfs.InvalidFd {
		return false
	}
	file.userCount++
	d.openFiles.MoveToFront(file.element)
	return true
}

func (d *Disk) releaseFiles(reads []*Read) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, read := range reads {
		read.File.userCount--
	}
	d.closeIdleFiles(d.maxOpenFiles)
}

// closeIdleFiles closes the least recently used files that exceed maxOpenFiles.
func (d *Disk) closeIdleFiles(maxOpenFiles int) {
	for element := d.openFiles.Back(); element != nil && d.openFiles.Len() > maxOpenFiles; {
		file := element.Value.(*File)
		element = element.Prev()
		d.closeIfIdle(file)
	}
}

func (d *Disk) closeIfIdle(file *File) {
	if file.handle != nil && file.userCount == 0 {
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
