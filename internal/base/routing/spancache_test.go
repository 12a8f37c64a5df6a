package routing

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func formatSpanKey(index int) []byte {
	return fmt.Appendf(nil, "bucket-%07d\x00photos/2027/01/08/%024d", index, index)
}

func newSpans(start, end int, cell uint32, generation uint64) []*wire.Span {
	return []*wire.Span{{StartKey: formatSpanKey(start), EndKey: formatSpanKey(end), Cell: cell, Generation: generation}}
}

func readHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSpanCacheStaysWithinItsLimitAndKeepsUsedSpans(t *testing.T) {
	const maxBytes, spanCount = 8 << 20, 100_000
	initialBytes, cache := readHeapBytes(), NewSpanCache(maxBytes)
	for index := range spanCount { // Ascending keys leave the tree's nodes emptiest.
		cache.AddSpans(newSpans(index, index+1, 1, 1))
		if index%2000 == 0 {
			require.EqualValues(t, 1, cache.FindCellID(formatSpanKey(0)))
			require.Less(t, readHeapBytes()-initialBytes, maxBytes*5/4)
		}
	}
	require.Nil(t, cache.FindSpan(formatSpanKey(1)))
	require.Equal(t, formatSpanKey(spanCount), cache.FindSpan(formatSpanKey(spanCount-1)).EndKey)
}

func TestSpanCacheNeverReplacesASpanWithAnOlderOne(t *testing.T) {
	cache, random := NewSpanCache(4<<10), rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		index, generation := random.IntN(40), random.Uint64N(1000)
		key := formatSpanKey(index)
		previous, isFound := cache.recent.find(key)
		if !isFound {
			previous, _ = cache.older.find(key)
		}
		cache.AddSpans(newSpans(index, index+1+random.IntN(3), 1, generation))
		require.Equal(t, max(generation, previous.value.generation), cache.FindSpan(key).Generation)
	}
}

func TestSnapshotHasAllSpansOrNone(t *testing.T) {
	spans := NewSpanMap()
	for index := range 5000 {
		if index == 3000 {
			require.Len(t, spans.GetSnapshot(), index)
		}
		spans.UpdateSpan(newSpans(index, index+1, 1, 1)[0])
	}
	require.Empty(t, spans.GetSnapshot())
}
