package page_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

func packRecords(t testing.TB, packer *page.Packer, records []record, writePage func(*page.Builder)) {
	packer.Reset(targetBytes, func(builder *page.Builder) error {
		writePage(builder)
		return nil
	})
	for _, r := range records {
		_ = packer.Add(r.key, r.value, r.isDelete) // fails only if writePage does
	}
	require.NoError(t, packer.Flush())
}

func TestPackerFillsPagesLikeABuilder(t *testing.T) {
	builtCount, packedCount := countVerifiedPages(t, new(page.Packer))
	require.InEpsilon(t, builtCount, packedCount, 0.001)
}

func TestPackerKeepsPlainValuesIntact(t *testing.T) {
	packer := new(page.Packer)
	packer.SetPlainValues(true)
	builtCount, packedCount := countVerifiedPages(t, packer)
	require.Greater(t, packedCount, builtCount)
}

// countVerifiedPages returns how many pages a Builder and packer make of the same records, and checks those of packer.
func countVerifiedPages(t *testing.T, packer *page.Packer) (expectedPageCount, pageCount int) {
	// The ratio of decoded to encoded bytes jumps between the datasets, so some pages overflow.
	var records []record
	for _, dataset := range datasets {
		drawn := dataset.draw(newGenerator(t))
		records = append(records, drawn[:min(len(drawn), 3000)]...)
	}
	records = sortRecords(records)
	encodePages(new(page.Builder), records, targetBytes, func([]byte, []record) { expectedPageCount++ })

	var reader page.Reader
	remaining := records
	packRecords(t, packer, records, func(builder *page.Builder) {
		encoded := builder.Finish(nil)
		require.True(t, len(encoded) <= targetBytes || builder.Len() == 1)
		require.NoError(t, reader.Reset(encoded))
		hasDeletions := false
		for pageCount++; reader.Next(); remaining = remaining[1:] {
			require.Equal(t, remaining[0].key, reader.Key())
			require.Equal(t, string(remaining[0].value), string(reader.AppendValue(nil)))
			require.Equal(t, remaining[0].isDelete, reader.IsDelete())
			hasDeletions = hasDeletions || reader.IsDelete()
		}
		require.Equal(t, hasDeletions, builder.HasDeletions())
	})
	require.Empty(t, remaining)
	return expectedPageCount, pageCount
}
