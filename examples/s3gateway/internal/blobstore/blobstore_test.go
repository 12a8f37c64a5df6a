package blobstore

import (
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenRefusesAnotherOwner(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		_, err := Open(directory, "first")
		require.NoError(t, err)
	}
	_, err := Open(directory, "second")
	require.ErrorContains(t, err, "another cluster")
}

func TestFailedWriteLeavesNoFile(t *testing.T) {
	store, err := Open(t.TempDir(), "owner")
	require.NoError(t, err)
	_, err = store.Write(io.MultiReader(strings.NewReader("start"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestSweptUploadFails(t *testing.T) {
	store, err := Open(t.TempDir(), "owner")
	require.NoError(t, err)
	reader, writer := io.Pipe()
	result := make(chan error)
	go func() {
		_, err := store.Write(reader)
		result <- err
	}()
	_, err = io.WriteString(writer, "start")
	require.NoError(t, err)
	removedCount, err := store.Sweep(time.Now().Add(time.Hour), nil)
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
	require.NoError(t, writer.Close())
	require.ErrorIs(t, <-result, fs.ErrNotExist)
}
