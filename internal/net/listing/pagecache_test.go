package listing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func TestPageCacheKeepsItsLimitAndItsBusiestPage(t *testing.T) {
	const maxBytes, pageBytes = 1 << 20, 50 << 10
	cache, watches := NewPageCache(maxBytes), storage.NewPrefixWatches(1<<16)
	list := func(directory int) (isHit bool) {
		var writer Writer
		var progress Progress
		query := &Query{Watches: watches, Prefix: fmt.Appendf(nil, "%d/", directory), End: []byte("z"), MaxItems: 100, MaxDecodedBytes: maxBytes}
		query.Start = query.Prefix
		if cache.TryCopyPage(query, maxBytes, &writer, &progress) {
			return true
		}
		entry := cache.BeginUpdate(query, &writer)
		writer.AddPage(make([]byte, pageBytes))
		if progress = (Progress{ItemCount: query.MaxItems, NextKey: query.Prefix}); entry != nil {
			entry.AddCheckpoint(&writer, &progress, true)
			cache.EndUpdate(entry, &writer)
		}
		return false
	}
	require.Equal(t, []bool{false, false, true}, []bool{list(0), list(0), list(0)})
	hitCount := 0
	for directory := 1; directory <= 1000; directory++ {
		for _, listed := range []int{directory, 0, directory, 0} {
			if list(listed) {
				hitCount++
			}
		}
		byteCount := 0
		for index := range cache.entries {
			byteCount += len(cache.entries[index].items.indexes) * blockBytes
		}
		require.Less(t, byteCount, maxBytes)
	}
	require.Greater(t, hitCount, 1900)
}
