package datadir

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

// unreadableFS fails the reads that touch the block at offset of the paths that contain pathInfix.
type unreadableFS struct {
	vfs.FS
	pathInfix string
	offset    int64
	// existingPaths limits that to the files of the image.
	existingPaths vfs.FS
	errno         syscall.Errno
}

type unreadableFile struct {
	vfs.File
	offset int64
	errno  syscall.Errno
}

func (fs unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if _, statErr := fs.existingPaths.Stat(path); err != nil || statErr != nil || !strings.Contains(path, fs.pathInfix) {
		return file, err
	}
	return unreadableFile{file, fs.offset, fs.errno}, nil
}

func (f unreadableFile) Read([]byte) (int, error) { return 0, f.errno }

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.offset+blockio.BlockBytes && f.offset < offset+int64(len(data)) {
		return 0, f.errno
	}
	return f.File.ReadAt(data, offset)
}

func bootWithUnreadableBlock(image *vfs.MemFS, pathInfix string, offset int64, errno syscall.Errno) (storeID uint32, err error) {
	faulty := unreadableFS{image, pathInfix, offset, image.CrashClone(vfs.CrashCloneCfg{}), errno}
	return bootOnce(blockio.BadSectorFS{FS: faulty, Directory: "/data", Logger: slog.New(slog.DiscardHandler)})
}

func TestBadSectorAtBootIsDamage(t *testing.T) {
	for _, pathInfix := range []string{"/log/", "TREE-", ".table", member.IdentityFileName} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ} {
			storeID, err := bootWithUnreadableBlock(newTestImage(t), pathInfix, 0, errno)
			require.NoError(t, err, pathInfix)
			require.Zero(t, storeID, pathInfix)
		}
	}
}

func TestBadSectorInTheOnlyFileIsDamage(t *testing.T) {
	image := vfs.NewCrashableMem()
	config, err := openTestConfig(image)
	require.NoError(t, err)
	require.NoError(t, config.Identity.Close())
	_, err = bootWithUnreadableBlock(image, member.IdentityFileName, 0, syscall.EIO)
	require.NoError(t, err)
}

func TestBadSectorBehindTheLastFrameIsNoDamage(t *testing.T) {
	image := newTestImage(t)
	config, err := openTestConfig(image)
	require.NoError(t, err)
	directory := image.PathJoin(config.Directory, getDataDirectoryName(config), "log")
	require.NoError(t, config.Identity.Close())
	names, err := image.List(directory)
	require.NoError(t, err)
	segment, err := image.OpenReadWrite(image.PathJoin(directory, names[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = segment.WriteAt(make([]byte, 2*blockio.BlockBytes), blockio.BlockBytes)
	require.NoError(t, err)
	require.NoError(t, segment.Close())

	storeID, err := bootWithUnreadableBlock(image, "/log/", blockio.BlockBytes, syscall.ENODATA)
	require.NoError(t, err)
	require.EqualValues(t, testStoreID, storeID)
}

func TestUnreadableDeviceIsNoDamage(t *testing.T) {
	image := newTestImage(t)
	_, err := bootWithUnreadableBlock(image, "/data", 0, syscall.EIO)
	require.ErrorIs(t, err, syscall.EIO)
	storeID, err := bootOnce(image)
	require.NoError(t, err)
	require.EqualValues(t, testStoreID, storeID)
}
