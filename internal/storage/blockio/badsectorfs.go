package blockio

import (
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// maxProbeFileCount bounds the files whose reads must fail before a device counts as unreadable.
const maxProbeFileCount = 4

// BadSectorFS reads zeros for a block that keeps failing with a medium error while other files below Directory are
// readable. Checksums then report a bad sector like any other damage, and an unused one has no effect.
// The errors of a device that fails as a whole are passed on.
type BadSectorFS struct {
	vfs.FS
	Directory string
	Logger    *slog.Logger
}

// Open implements vfs.FS.
func (fs BadSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &badSectorFile{File: file, fs: fs, path: path}, nil
}

// readBlock bypasses the kernel's cache, which would hide the state of the device, and in which one bad
// sector fails the blocks around it. The result is short at the end of the file.
func (fs BadSectorFS) readBlock(path string, offset int64) ([]byte, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	enableDirectIO(file.Fd())
	buffer := AcquireBuffer(1)
	defer buffer.Release()
	block := make([]byte, max(0, min(BlockBytes, info.Size()-offset)))
	if count, err := file.ReadAt(buffer.Bytes, offset); count < len(block) {
		return block, err
	}
	copy(block, buffer.Bytes)
	return block, nil
}

// listProbePaths appends files below directory to paths. It leaves out empty ones, among them the lock
// file, whose lock would end with any of its descriptors.
func (fs BadSectorFS) listProbePaths(paths []string, directory, excludedPath string) []string {
	names, _ := fs.List(directory) // An error leaves no file to prove anything.
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fs.PathJoin(directory, name)
		switch info, err := fs.Stat(path); {
		case len(paths) == maxProbeFileCount:
			return paths
		case err != nil || path == excludedPath:
		case info.IsDir():
			paths = fs.listProbePaths(paths, path, excludedPath)
		case info.Size() > 0:
			paths = append(paths, path)
		}
	}
	return paths
}

// syncProbeFile tests the device of a directory that has no other file to read, such as that of a witness.
func (fs BadSectorFS) syncProbeFile() error {
	path := fs.PathJoin(fs.Directory, "probe")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	removeErr := fs.Remove(path)
	_, writeErr := file.Write(make([]byte, BlockBytes))
	return errors.Join(removeErr, writeErr, file.Sync(), file.Close())
}

func (fs BadSectorFS) readBlockOrZeros(path string, offset int64) ([]byte, error) {
	block, err := fs.readBlock(path, offset)
	if !diskerror.IsMediumError(err) || block == nil {
		return block, err
	}
	probePaths := fs.listProbePaths(nil, fs.Directory, path)
	canRead := func(probePath string) bool { _, err := fs.readBlock(probePath, 0); return err == nil }
	repeatRead := func() error { _, err := fs.readBlock(path, offset); return err }
	isDeviceWorking := func() bool {
		return slices.ContainsFunc(probePaths, canRead) || len(probePaths) == 0 && fs.syncProbeFile() == nil
	}
	if !isFailureLocal(repeatRead, isDeviceWorking) {
		return nil, err
	}
	fs.Logger.Error("reading zeros for a block with a persistent input/output error", "path", path, "offset", offset)
	return block, nil
}

type badSectorFile struct {
	vfs.File
	fs   BadSectorFS
	path string
	// offset is that of the next Read.
	offset int64
}

func (f *badSectorFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *badSectorFile) ReadAt(data []byte, offset int64) (count int, err error) {
	if count, err = f.File.ReadAt(data, offset); !diskerror.IsMediumError(err) {
		return count, err
	}
	for count < len(data) {
		next := offset + int64(count)
		block, err := f.fs.readBlockOrZeros(f.path, next/BlockBytes*BlockBytes)
		if err != nil {
			return count, err
		}
		if next%BlockBytes >= int64(len(block)) {
			return count, io.EOF
		}
		count += copy(data[count:], block[next%BlockBytes:])
	}
	return count, nil
}
