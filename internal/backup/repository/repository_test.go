package repository

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInvalidURLIsRefusedWithoutBeingQuoted(t *testing.T) {
	for _, url := range []string{"", "/backups", "file:backups", "file://host/backups", "file:///backups?a=b", "s3:///prefix", "s3://user:password@bucket", "s3://bucket:9000", "ftp://bucket", "%"} {
		_, err := NewLocation(url)
		require.Equal(t, errInvalidURL, err, url)
	}
}

func TestOnlyCreateMakesTheDirectory(t *testing.T) {
	directory, ctx := Directory(filepath.Join(t.TempDir(), "unmounted")), t.Context()
	require.ErrorIs(t, directory.Write(ctx, "a/b/c", []byte("content")), fs.ErrNotExist)
	require.NoError(t, directory.Create(t.Context()))
	require.NoError(t, directory.Write(ctx, "a/b/c", []byte("content")))
	content, err := directory.Read(ctx, "a/b/c", []byte("former content"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	for _, expected := range []map[string]int64{{"a/b/c": 7}, {}} {
		sizes, err := directory.List(ctx, "a")
		require.NoError(t, err)
		require.Equal(t, expected, sizes)
		require.NoError(t, directory.Delete(ctx, "a/b/c"))
	}
}

func TestCreateSyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	var syncedPaths []string
	require.NoError(t, Directory(filepath.Join(root, "a/b/c")).createWithParents(func(d Directory, name string) error {
		require.DirExists(t, string(d))
		syncedPaths = append(syncedPaths, d.getPath(name))
		return nil
	}))
	require.Equal(t, []string{root, filepath.Join(root, "a"), filepath.Join(root, "a/b")}, syncedPaths)
}

// A FIFO blocks open as a hung file system does.
func TestHungDirectoryEndsWithItsContext(t *testing.T) {
	directory, buffer := Directory(t.TempDir()), make([]byte, 4)
	require.NoError(t, syscall.Mkfifo(directory.getPath("part"), fileMode))
	for abandonedCalls.addCount(directory, 0) < maxAbandonedCalls {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err := directory.Read(ctx, "part", buffer)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.ErrorContains(t, directory.Write(t.Context(), "other", nil), "has not answered 16 earlier calls")
	require.NoError(t, Directory(t.TempDir()).Write(t.Context(), "other", nil))

	require.Eventually(t, func() bool {
		if fifo, err := os.OpenFile(directory.getPath("part"), os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			_, _ = fifo.WriteString("late") // Its readers may have closed it.
			_ = fifo.Close()
		}
		return abandonedCalls.addCount(directory, 0) == 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, make([]byte, 4), buffer, "an abandoned call has written to its caller's buffer")
	require.NoError(t, directory.Write(t.Context(), "other", nil))
}

func TestAbandonedWriteCreatesNoFile(t *testing.T) {
	directory, source := Directory(t.TempDir()), &revocableBuffer{buffer: bytes.NewBufferString("content")}
	source.revokeAccess()
	require.ErrorIs(t, directory.writeFile("data/part", source), errBufferRevoked)
	sizes, err := directory.List(t.Context(), "data")
	require.NoError(t, err)
	require.Empty(t, sizes)
}

func TestCreateLeavesNoUnsyncedDirectory(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"a/b", "."} {
		require.ErrorIs(t, Directory(filepath.Join(root, name)).createWithParents(func(Directory, string) error { return syscall.EIO }), syscall.EIO)
		require.NoDirExists(t, filepath.Join(root, "a"))
		require.DirExists(t, root)
	}
}
