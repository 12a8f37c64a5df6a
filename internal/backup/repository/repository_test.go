package repository

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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
	require.NoError(t, directory.Create())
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

// A FIFO blocks open as a hung file system does. journal/bugs/backup-hung-directory.md describes the bug.
func TestKnownBugHungDirectoryOutlastsItsContext(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, syscall.Mkfifo(directory.getPath("part"), fileMode))
	ctx, cancel := context.WithCancel(t.Context())
	writerResult := make(chan error, 1)
	go func() {
		cancel()
		writerResult <- os.WriteFile(directory.getPath("part"), nil, fileMode)
	}()
	_, err := directory.Read(ctx, "part", nil)
	require.NoError(t, err, "Read waits for the writer, which starts after the cancellation")
	require.NoError(t, <-writerResult)
}

func TestCreateLeavesNoUnsyncedDirectory(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"a/b", "."} {
		require.ErrorIs(t, Directory(filepath.Join(root, name)).createWithParents(func(Directory, string) error { return syscall.EIO }), syscall.EIO)
		require.NoDirExists(t, filepath.Join(root, "a"))
		require.DirExists(t, root)
	}
}
