package blobstore

import (
	"errors"
	"io"
	"os"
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
	store, id := openStore(t), NewID()
	_, _, err := store.Write(id, io.MultiReader(strings.NewReader("start"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = store.Remove(NewID(), id)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func openStore(t *testing.T) *Store {
	directory := t.TempDir()
	owner, err := Create(directory, "owner")
	require.NoError(t, err)
	store, err := Open(directory, owner)
	require.NoError(t, err)
	return store
}

// concatenate returns a blob with one part for each of bodies, whose sources it removes.
func concatenate(t *testing.T, store *Store, bodies ...string) ID {
	id, sourceIDs, parts := NewID(), []ID{}, []Part{}
	for _, body := range bodies {
		sourceIDs, parts = append(sourceIDs, NewID()), append(parts, Part{Size: uint64(len(body)), Checksum: body})
		_, _, err := store.Write(sourceIDs[len(sourceIDs)-1], strings.NewReader(body))
		require.NoError(t, err)
	}
	require.NoError(t, store.Concatenate(id, sourceIDs, parts))
	_, err := store.Remove(sourceIDs...)
	require.NoError(t, err)
	return id
}

func readRange(store *Store, id ID, size, offset, length uint64) (string, error) {
	blob, err := store.OpenBlob(id, size)
	if err != nil {
		return "", err
	}
	defer blob.Close()
	reader, err := blob.NewReader(offset, length)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	body, err := io.ReadAll(reader)
	return string(body), err
}

func TestEveryRangeOfConcatenatedPartsIsRead(t *testing.T) {
	const body, size = "abcdef", 6
	store := openStore(t)
	id := concatenate(t, store, "", "ab", "", "c", "def", "")
	for offset := range uint64(size + 1) {
		for length := range size + 1 - offset {
			actual, err := readRange(store, id, size, offset, length)
			require.NoError(t, err)
			require.Equal(t, body[offset:offset+length], actual)
		}
	}
}

func TestCloneOfARemovedBlobHasItsBytes(t *testing.T) {
	store, fileID := openStore(t), NewID()
	_, _, err := store.Write(fileID, strings.NewReader("abc"))
	require.NoError(t, err)
	for id, expectedOpenCount := range map[ID]int{fileID: 0, concatenate(t, store, "ab", "c"): 1} {
		source, err := store.OpenBlob(id, 3)
		require.NoError(t, err)
		openIDs, err := store.Remove(id)
		require.NoError(t, err)
		require.Len(t, openIDs, expectedOpenCount)
		cloneID := NewID()
		require.NoError(t, errors.Join(store.Clone(cloneID, source), source.Close()))
		openIDs, err = store.Remove(id)
		require.NoError(t, err)
		require.Empty(t, openIDs)
		require.NoDirExists(t, store.getPath(id))
		body, err := readRange(store, cloneID, 3, 0, 3)
		require.NoError(t, err)
		require.Equal(t, "abc", body)
	}
}

func TestTruncatedPartOrManifestIsDamaged(t *testing.T) {
	store := openStore(t)
	id := concatenate(t, store, "ab", "cd")
	require.NoError(t, os.Truncate(getPartPath(store.getPath(id), 1), 1))
	_, err := readRange(store, id, 4, 0, 4)
	require.ErrorIs(t, err, ErrDamaged)
	blob, err := store.OpenBlob(id, 4)
	require.NoError(t, err)
	require.ErrorIs(t, errors.Join(blob.VerifyParts(), blob.Close()), ErrDamaged)

	for size := len(encodeManifest(blob.Parts)) - 1; size >= 0; size-- {
		require.NoError(t, os.Truncate(filepath.Join(store.getPath(id), manifestName), int64(size)))
		_, err = store.OpenBlob(id, 4)
		require.ErrorIs(t, err, ErrDamaged, size)
	}
}
