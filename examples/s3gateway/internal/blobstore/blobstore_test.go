package blobstore

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestOpenRefusesAnotherOwner(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		_, err := Create(directory, "first")
		require.NoError(t, err)
		_, err = Open(directory, "first")
		require.NoError(t, err)
	}
	_, err := Open(directory, "second")
	require.ErrorContains(t, err, "another cluster")
}

func TestRemoveDeletesFailedWriteAndIgnoresMissingBlob(t *testing.T) {
	directory := t.TempDir()
	owner, err := Create(directory, "owner")
	require.NoError(t, err)
	store, err := Open(directory, owner)
	require.NoError(t, err)
	id := NewID()
	_, err = store.Write(id, io.MultiReader(strings.NewReader("start"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, store.Remove(NewID(), id))
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}
