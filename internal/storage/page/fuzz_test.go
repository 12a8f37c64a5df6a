package page_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// encodeSamplePages returns small pages that together hold every kind of column.
func encodeSamplePages(t testing.TB) (pages [][]byte) {
	g := newGenerator(t)
	mixed := g.drawMixedRecords()[:60]
	mixed[3], mixed[5].value = record{key: mixed[3].key, isDelete: true}, []byte("opaque")
	drawName := func() map[string]string { return map[string]string{"name": g.drawBase64(1 + g.IntN(20))} }
	for _, records := range [][]record{
		mixed, mixed[:1], g.drawRecords(12, g.drawUUID, g.drawContentType), g.drawRecords(12, g.drawUUID, drawName),
	} {
		encodePages(new(page.Builder), records, 2000, func(encoded []byte, _ []record) {
			pages = append(pages, slices.Clip(slices.Clone(encoded)))
		})
	}
	return pages
}

// readEverything uses every method of reader, and returns a digest of the results. A successful
// iteration must be complete, and the size of the page must bound each record.
func readEverything(t *testing.T, reader *page.Reader, encoded, key []byte) uint64 {
	var digest uint64
	value, result, err := reader.Find(encoded, key, nil)
	if err != nil {
		require.Equal(t, page.Absent, result)
	}
	_ = reader.Reset(encoded) // Err repeats the error, and the other methods must tolerate it.
	count := 0
	for ; reader.Next(); count++ {
		reader.IsDelete()
		reader.AppendSparseValue(nil, 4)
		digest = xxh3.HashSeed(reader.Key(), xxh3.HashSeed(value, digest))
		if value = reader.AppendValue(value[:0]); len(reader.Key())+len(value) > 16*len(encoded) {
			t.Fatalf("record %d has %d bytes in a page of %d", count, len(reader.Key())+len(value), len(encoded))
		}
	}
	if reader.Err() == nil {
		require.Equal(t, reader.Len(), count)
	}
	reader.MayKeysContain('/', len(key))
	reader.SeekLast()
	reader.SeekGE(key)
	reader.IsDelete()
	return xxh3.HashSeed(reader.AppendValue(value), digest)
}

// readArbitraryBytes compares the vector kernels with the portable ones, whose bounds Go checks.
func readArbitraryBytes(t *testing.T, reader *page.Reader, encoded, key []byte) {
	var expected uint64
	page.WithoutVectorKernels(func() { expected = readEverything(t, reader, encoded, key) })
	require.Equal(t, expected, readEverything(t, reader, encoded, key))
}

func FuzzReader(f *testing.F) {
	for _, encoded := range encodeSamplePages(f) {
		f.Add(encoded, []byte("bucket\x008"))
	}
	f.Fuzz(func(t *testing.T, encoded, key []byte) {
		readArbitraryBytes(t, new(page.Reader), slices.Clip(encoded), key)
	})
}

func TestReaderToleratesEveryFlippedBit(t *testing.T) {
	var reader page.Reader
	for _, encoded := range encodeSamplePages(t) {
		require.NoError(t, reader.Reset(encoded))
		require.True(t, reader.Next())
		key := slices.Clone(reader.Key())
		for bit := range 8 * len(encoded) {
			encoded[bit/8] ^= 1 << (bit % 8)
			readArbitraryBytes(t, &reader, encoded, key)
			encoded[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestTruncatedPageIsCorrupt(t *testing.T) {
	var reader page.Reader
	for _, encoded := range encodeSamplePages(t) {
		for length := range encoded {
			require.ErrorIs(t, reader.Reset(encoded[:length:length]), page.ErrCorrupt)
		}
	}
}
