package lsm

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// unreadableFS fails the reads that touch the bytes from start to end of the file with the given name.
type unreadableFS struct {
	vfs.FS
	name       string
	start, end int64
	errno      syscall.Errno
}

type unreadableFile struct {
	vfs.File
	fs unreadableFS
}

func (fs unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, fs.name) {
		return file, err
	}
	return unreadableFile{file, fs}, nil
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.fs.end && f.fs.start < offset+int64(len(data)) {
		return 0, f.fs.errno
	}
	return f.File.ReadAt(data, offset)
}

const unreadableKeyCount = 10_000

// openWithUnreadableBytes returns the span of the affected file.
func openWithUnreadableBytes(t *testing.T, start, end int64, errno syscall.Errno) (*testEngine, storage.Span) {
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	e.putKeys(listIndexes(0, unreadableKeyCount))
	require.NoError(t, e.Compact(userKeys))
	affected := e.treeWriter.getTree().getRun(baseID).findExtent(formatKey(unreadableKeyCount / 2))
	e.mustClose()
	return mustOpen(t, unreadableFS{fs, table.FormatName(affected.file.Number), start, end, errno}), affected.Span
}

func TestBadSectorIsDamageToTheSpanOfItsFile(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ} {
		t.Run(errno.Error(), func(t *testing.T) { checkBadSector(t, errno) })
	}
}

func checkBadSector(t *testing.T, errno syscall.Errno) {
	for _, start := range []int64{0, pageBytes} {
		e, span := openWithUnreadableBytes(t, start, start+512, errno)
		_, err := e.countKeys(userKeys)
		var spanError *storage.SpanError
		require.ErrorAs(t, err, &spanError)
		require.Equal(t, span, spanError.Span)

		// Only merges read the file here.
		e, span = openWithUnreadableBytes(t, start, start+512, errno)
		e.putKeys(shuffleIndexes(unreadableKeyCount))
		require.Equal(t, []storage.Span{span}, e.GetStatus().DamagedSpans)
	}
}

func TestMergeOfUnreadableFileEndsTheEngineWithoutDamage(t *testing.T) {
	e, _ := openWithUnreadableBytes(t, 0, 1<<30, syscall.EIO)
	var err error
	for _, index := range shuffleIndexes(unreadableKeyCount) {
		if err = e.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), Value: e.drawValue(100)}}}); err != nil {
			break
		}
	}
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
	require.Empty(t, e.GetStatus().DamagedSpans)
}
