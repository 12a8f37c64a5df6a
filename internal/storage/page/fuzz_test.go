package page_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

// readArbitraryBytes uses every method of reader, and checks that each record is bounded by the size
// of the page and that a successful iteration is complete.
func readArbitraryBytes(t *testing.T, reader *page.Reader, encoded, key []byte) {
	if _, result, err := reader.Find(encoded, key, nil); err != nil {
		require.Equal(t, page.Absent, result)
	}
	_ = reader.Reset(encoded) // Err repeats the error, and the other methods must tolerate it.
	var value []byte
	count := 0
	for ; reader.Next(); count++ {
		reader.IsDelete()
		if value = reader.AppendValue(value[:0]); len(reader.Key())+len(value) > 16*len(encoded) {
			t.Fatalf("record %d has %d bytes in a page of %d", count, len(reader.Key())+len(value), len(encoded))
		}
	}
	if reader.Err() == nil {
		require.Equal(t, reader.Len(), count)
	}
	reader.SeekGE(key)
	reader.IsDelete()
	reader.AppendValue(nil)
}

func FuzzReader(f *testing.F) {
	for _, encoded := range encodeSamplePages(f) {
		f.Add(encoded, []byte("bucket\x008"))
	}
	f.Fuzz(func(t *testing.T, encoded, key []byte) { readArbitraryBytes(t, new(page.Reader), slices.Clip(encoded), key) })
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
