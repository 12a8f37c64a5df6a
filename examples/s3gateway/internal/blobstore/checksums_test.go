package blobstore

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func flipBit(t *testing.T, path string, offset uint64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	data := []byte{0}
	_, err = file.ReadAt(data, int64(offset))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[0] ^ 1}, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestReadReturnsNoDamagedByteAndFailsOnlyNearOne(t *testing.T) {
	store, source := openStore(t), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	// The last size has blocks of two chunks.
	for _, size := range []uint64{1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 5*chunkBytes + 7, maxBlockCount*chunkBytes + 1} {
		id, body := NewID(), make([]byte, size)
		_, _ = source.Read(body) // It never fails.
		_, _, err := store.Write(id, iotest.HalfReader(bytes.NewReader(body)))
		require.NoError(t, err)
		for _, damagedOffset := range []uint64{0, size - 1, random.Uint64N(size)} {
			flipBit(t, store.getPath(id), damagedOffset)
			for range 20 {
				start := min(size-1, damagedOffset-min(damagedOffset, random.Uint64N(4*chunkBytes))+random.Uint64N(2*chunkBytes))
				end := min(size, start+1+random.Uint64N(4*chunkBytes))
				actual, err := readRange(store, id, size, start, end-start)
				require.True(t, bytes.HasPrefix(body[start:end], []byte(actual)))
				if blockBytes := getBlockBytes(size); start/blockBytes <= damagedOffset/blockBytes && damagedOffset/blockBytes <= (end-1)/blockBytes {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.NoError(t, err)
					require.Len(t, actual, int(end-start))
				}
			}
			actual, err := readRange(store, id, size, 0, size)
			require.ErrorIs(t, err, ErrDamaged)
			require.LessOrEqual(t, uint64(len(actual)), damagedOffset)
			flipBit(t, store.getPath(id), damagedOffset)
		}
	}
}

func TestBlobWithoutChecksumsIsVerifiedOnceByItsMD5(t *testing.T) {
	store := openStore(t)
	id := concatenate(t, store, "ab", "", "cd")
	first, empty, last := md5.Sum([]byte("ab")), md5.Sum(nil), md5.Sum([]byte("cd"))
	readFirstByte := func() error {
		blob, err := store.OpenBlob(id, 4)
		require.NoError(t, err)
		blob.ExpectedMD5 = new(md5.Sum(slices.Concat(first[:], empty[:], last[:])))[:]
		reader, err := blob.NewReader(0, 1)
		require.NoError(t, err)
		_, err = io.ReadAll(reader)
		return errors.Join(err, reader.Close())
	}
	lastPath := getPartPath(store.getPath(id), 2)
	require.NoError(t, errors.Join(unix.Removexattr(getPartPath(store.getPath(id), 0), checksumAttribute), unix.Removexattr(lastPath, checksumAttribute)))
	flipBit(t, lastPath, 1)
	for range 2 {
		require.ErrorIs(t, readFirstByte(), ErrDamaged)
	}
	flipBit(t, lastPath, 1)
	require.NoError(t, readFirstByte())
	flipBit(t, lastPath, 1)
	require.NoError(t, readFirstByte(), "the first part has checksums again")
	_, err := readRange(store, id, 4, 3, 1)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestCloneThatCopiesDamagedBytesStaysDamaged(t *testing.T) {
	store, id, cloneID := openStore(t), NewID(), NewID()
	_, _, err := store.Write(id, bytes.NewReader([]byte("abc")))
	require.NoError(t, err)
	flipBit(t, store.getPath(id), 1)
	source, err := store.OpenBlob(id, 3)
	require.NoError(t, err)
	_, err = store.Remove(id) // No link is possible afterwards.
	require.NoError(t, errors.Join(err, store.Clone(cloneID, source), source.Close()))
	_, err = readRange(store, cloneID, 3, 0, 3)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestRangeBeyondTheBlobIsRefused(t *testing.T) {
	store := openStore(t)
	id := concatenate(t, store, "ab", "cd")
	for _, bounds := range [][2]uint64{{0, 5}, {4, 1}, {5, 0}, {1, 1<<64 - 1}} {
		_, err := readRange(store, id, 4, bounds[0], bounds[1])
		require.ErrorContains(t, err, "exceeds")
	}
}
