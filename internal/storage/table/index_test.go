package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexMatchesABinarySearch(t *testing.T) {
	var builder indexBuilder
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		separators := [][]byte{{}}
		for range random.IntN(1 << random.IntN(10)) {
			separators = append(separators, generateKey(random))
		}
		slices.SortFunc(separators, bytes.Compare)
		separators = slices.CompactFunc(separators, bytes.Equal)
		var extents []extent
		var expectedSize int
		for _, separator := range separators {
			blocks := extent{builder.blockCount, 1 + uint32(seed%2)*random.Uint32N(3)}
			expectedSize, extents = builder.getSizeWith(separator, blocks.count), append(extents, blocks)
			builder.addEntry(separator, blocks.count)
		}
		x := index(builder.finish(nil))
		if len(separators) > 1 {
			require.Len(t, x, expectedSize)
		}
		for ordinal, separator := range separators {
			require.Equal(t, extents[ordinal], x.getExtent(uint32(ordinal)))
			require.EqualValues(t, ordinal, x.findBlock(extents[ordinal].start+random.Uint32N(extents[ordinal].count)))
			for _, key := range [][]byte{separator, separator[:len(separator)/2], slices.Concat(separator, make([]byte, 5000)), generateKey(random)} {
				expected, isEqual := slices.BinarySearchFunc(separators, key, bytes.Compare)
				if !isEqual {
					expected--
				}
				require.Equal(t, match{uint32(expected), countCommonBytes(separators[expected], key)}, x.findKey(key, 0))
			}
		}
	}
}
