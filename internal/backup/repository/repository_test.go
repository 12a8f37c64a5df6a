package repository

import (
	"io/fs"
	"path/filepath"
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
