package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// pageCacheFS reads from a page cache whose pages are all clean. So only what is written again
// reaches the disk.
type pageCacheFS struct {
	vfs.FS
	disk vfs.FS
}

func (fs pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	cached, cacheErr := fs.FS.OpenReadWrite(name, category, options...)
	stored, diskErr := fs.disk.OpenReadWrite(name, category, options...)
	return pageCacheFile{cached, stored}, errors.Join(cacheErr, diskErr)
}

type pageCacheFile struct {
	vfs.File
	stored vfs.File
}

func (f pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	if _, err := f.stored.WriteAt(data, offset); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func TestRecoveryRewritesFrameWhoseSyncFailed(t *testing.T) {
	for _, startsSegment := range []bool{false, true} {
		cache := vfs.NewCrashableMem()
		injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				return syscall.ENOSPC
			}
			return nil
		})}
		log, _ := openLog(t, errorfs.Wrap(cache, injector))
		writeBatch(t, log, false, func(b *Batch) { b.Reset(testGroup, routing.InitialPosition) })
		var batch Batch
		batch.Append(testGroup, newEntries(2, 2, 10))
		require.Greater(t, batch.Len(), 3*blockBytes)
		injector.On()
		_, err := log.Write(&batch, startsSegment)
		require.ErrorIs(t, err, ErrFailed)

		disk := cache.CrashClone(vfs.CrashCloneCfg{})
		log, groups := openLog(t, pageCacheFS{cache, disk})
		require.Equal(t, newEntries(2, 2, 10), groups[testGroup].Entries)
		writeBatch(t, log, false, func(b *Batch) { b.Append(testGroup, newEntries(2, 12, 1)) })
		_, groups = openLog(t, disk)
		require.Equal(t, newEntries(2, 2, 11), groups[testGroup].Entries)
	}
}

func TestLossOfReleasedFileIsNoDamage(t *testing.T) {
	fs := vfs.NewMem()
	writeSampleLog(t, fs)
	log, _ := openLog(t, fs)
	require.NoError(t, fs.Remove(listFiles(t, fs, ".v1")[0]))
	require.NoError(t, log.ReleaseOldSegments())
	require.NoError(t, fs.Remove(listFiles(t, fs, freeSuffix)[0]))
	writeBatch(t, log, true, func(*Batch) {})
	require.Len(t, log.ListCheckpointIDs(), 2)
}
