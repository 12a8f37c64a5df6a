package listing

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/testutil/collision"
)

func TestRecordsWithOneXXH3HaveTheirOwnPages(t *testing.T) {
	cache, first, second := NewPageCache(1), collision.BuildInput(1), collision.BuildInput(2)
	require.Equal(t, xxh3.Hash128(first), xxh3.Hash128(second))
	for _, records := range [][]byte{first, second} {
		actual := cache.appendPage(nil, records, func() []byte { return records })
		require.Equal(t, appendBytesField(nil, PagesField, records), actual)
	}
}
