package tableindex

import (
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// populateBytes bounds one call, which blocks the process's other changes to its mappings.
	populateBytes = 4 << 20
	// A copy from a mapping that takes slowCopyDuration was preempted, or has waited for the disk.
	slowCopyDuration = 100 * time.Microsecond
)

var clockOrigin = time.Now()

// tableFile reads one SST: from a mapping while the page cache has all of it, and otherwise with
// system calls. A system call costs about ten dependent cache misses and cannot be prefetched.
//
// A mapping cannot refuse to wait for the disk. So a file is mapped only directly after it has been
// read, and the first read that waits after the kernel has evicted pages ends the use of the mapping.
type tableFile struct {
	vfs.File
	// descriptor is vfs.InvalidFd if the file is in memory.
	descriptor uintptr
	// mapping is nil, or a prefix of the file. It is read only while isResident is set.
	mapping    []byte
	isResident atomic.Bool
	// misses is shared by all files.
	misses *missLimiter
}

// mapPrefix maps the first size bytes, which the caller has just read. A failure only costs speed.
func (f *tableFile) mapPrefix(size int) {
	if f.descriptor == vfs.InvalidFd {
		return
	}
	var err error
	if f.mapping, err = unix.Mmap(int(f.descriptor), 0, size, unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return
	}
	// Without this advice, the fault of an evicted page would read megabytes.
	if unix.Madvise(f.mapping, unix.MADV_RANDOM) != nil || f.hasEvictedPages() {
		return
	}
	for part := range slices.Chunk(f.mapping, populateBytes) {
		if unix.Madvise(part, unix.MADV_POPULATE_READ) != nil {
			return
		}
	}
	f.isResident.Store(true)
}

func (f *tableFile) hasEvictedPages() bool {
	var states [1024]byte
	pageBytes := unix.Getpagesize()
	for part := range slices.Chunk(f.mapping, len(states)*pageBytes) {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&states)))
		if errno != 0 || slices.ContainsFunc(states[:(len(part)+pageBytes-1)/pageBytes], func(state byte) bool { return state&1 == 0 }) {
			return true
		}
	}
	return false
}

func (f *tableFile) getResidentBytes() int64 {
	if !f.isResident.Load() {
		return 0
	}
	return int64(len(f.mapping))
}

// prefetchBytes starts to load a part of a resident file into the CPU's cache.
func (f *tableFile) prefetchBytes(offset, length uint32) {
	if f.isResident.Load() {
		prefetch.BytesForRead(&f.mapping[offset], int(length))
	}
}

// readAhead starts to load a part of the file into the page cache. A failure only costs speed.
func (f *tableFile) readAhead(offset, length uint32) {
	if f.descriptor != vfs.InvalidFd && !f.isResident.Load() {
		_ = unix.Fadvise(int(f.descriptor), int64(offset), int64(length), unix.FADV_WILLNEED)
	}
}

// readAt reports whether it has filled data. Unless mayBlock is set, it reads only the page cache.
func (f *tableFile) readAt(data []byte, offset uint32, mayBlock bool) bool {
	switch {
	case f.isResident.Load():
		return f.copyFromMapping(data, offset)
	case mayBlock || f.descriptor == vfs.InvalidFd:
		count, _ := f.ReadAt(data, int64(offset))
		return count == len(data)
	default:
		return f.misses.admitRead() && f.readPageCache(data, offset)
	}
}

// copyFromMapping copies, so that the caller decodes the same bytes that it has verified.
func (f *tableFile) copyFromMapping(data []byte, offset uint32) (isFilled bool) {
	// A truncated file or a failing disk raises SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			f.isResident.Store(false)
		}
	}()
	startedAt := time.Since(clockOrigin)
	isFilled = copy(data, f.mapping[offset:]) == len(data)
	if time.Since(clockOrigin)-startedAt >= slowCopyDuration {
		f.checkResidency()
	}
	return isFilled
}

func (f *tableFile) checkResidency() {
	if f.hasEvictedPages() {
		f.isResident.Store(false)
	}
}

func (f *tableFile) readPageCache(data []byte, offset uint32) bool {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	// The call never sleeps, so the scheduler need not know about it.
	count, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, f.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if count != uintptr(len(data)) {
		f.misses.recordMiss()
		return false
	}
	return true
}

// close requires that all reads have ended. It ignores errors, because the file was only read.
func (f *tableFile) close() {
	if f.mapping != nil {
		_ = unix.Munmap(f.mapping)
	}
	_ = f.Close()
}
