package pebbleengine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableBufferBytes is small because the kernel does not preempt a write.
	tableBufferBytes   = 64 << 10
	bytesPerWorkReport = 2 * blockBytes
)

// tableFS adapts how Pebble accesses SSTs and the files that describe them. Pebble compares its file
// system with ==, so it is used as a pointer.
type tableFS struct {
	vfs.FS
	health *healthMonitor
	pacer  *pacer
}

// Create delays the retries of failed flushes and compactions, which Pebble would otherwise repeat
// without a pause on a full disk. The delay cannot be in the BackgroundError callback, because
// Pebble calls that with its mutex held.
func (fs *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.createMetadataFile(name, category)
	}
	if fs.health.isFailing() {
		time.Sleep(retryDelay)
	}
	file, err := fs.FS.Create(name, category)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fs.health.recordMissingDirectory(err)
	}
	if err != nil {
		return nil, err
	}
	return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes), pacer: fs.pacer}, nil
}

// createMetadataFile creates a manifest, marker or options file. Pebble ends the process if it
// cannot write its manifest, even inside Open, so these files wait for disk space
// and file descriptors instead.
func (fs *tableFS) createMetadataFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := &metadataFile{health: fs.health}
	err := fs.health.retryWhileExhausted(func() (err error) {
		// Pebble does not make a manifest's name durable before that of the marker which refers to it.
		if strings.HasPrefix(fs.PathBase(name), "marker.") {
			_ = syncAndClose(fs.OpenDir(fs.PathDir(name))) // Pebble would end the process.
		}
		file.File, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type metadataFile struct {
	vfs.File
	health *healthMonitor
}

func (f *metadataFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.health.retryWhileExhausted(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

// Open makes Pebble recognize an SST that is truncated while it is open.
func (fs *tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &openTable{File: file, name: name}, nil
}

// openTable is an SST, which is read only within the size that it had when it was opened.
type openTable struct {
	vfs.File
	name string
}

func (f *openTable) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if count < len(data) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s ends before offset %d", pebble.ErrCorruption, f.name, offset+int64(len(data)))
	}
	return count, err
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

// bufferedFile is a write-only file that turns Pebble's system call per block into few large ones.
// SyncTo, which promises no durability, leaves the buffer alone so that writes stay aligned.
type bufferedFile struct {
	vfs.File
	buffer          *bufio.Writer
	pacer           *pacer
	unreportedBytes int
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.unreportedBytes += len(data); f.unreportedBytes >= bytesPerWorkReport {
		f.pacer.reportWork(f.unreportedBytes)
		f.unreportedBytes = 0
	}
	return f.buffer.Write(data)
}

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	// A full sync of the file would not include the buffer.
	_, err = f.File.SyncTo(length - int64(f.buffer.Buffered()))
	return false, err
}

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// syncManifests makes the state durable as it is visible. A killed process may have added a flush
// or a snapshot to the manifest without syncing it.
func syncManifests(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			if err := syncAndClose(fileSystem.Open(fileSystem.PathJoin(directory, name))); err != nil {
				return err
			}
		}
	}
	return syncAndClose(fileSystem.OpenDir(directory))
}

func syncAndClose(file vfs.File, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return errors.Join(file.Sync(), file.Close())
}
