package keyspace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestSlicesOfAllStreamsHaveEveryKeyOnceInAscendingOrder(t *testing.T) {
	const keyCount, cellCount, streamCount = 30_000, 3, 7
	var dataset Dataset
	for index, text := range []string{
		"{hex:2}/{uuid}", "{hex:35}{seq:1}", "a/{uuid}", "{div:1000:2}/{mod:16:2}/{seq:9}", "{div:50:1}/{seq:2}", "{mod:11:1}/{uuid}", "{seq:6}",
	} {
		template, err := ParseTemplate(text)
		require.NoError(t, err)
		dataset = append(dataset, NewSpace(Config{
			Name: "space", Template: template, AccountCount: 12, AccountSkew: 2, PreloadKeyCount: keyCount, UserMetadataBytes: 50 * index,
		}))
	}
	var bodies BodyEncoder
	storageKeys := map[*Space][]string{}
	for index := range streamCount {
		for _, slice := range dataset.GetSlicesByCell(cellCount, Share{Index: index, Count: streamCount}) {
			for key := range slice.ListKeys {
				storageKeys[slice.Space] = append(storageKeys[slice.Space], string(keys.Encode(key.GetBucket(), key.GetText())))
			}
			if key, ok := slice.FindFirstKey(); ok {
				require.Equal(t, keys.AppendBody(nil, key.GetPreloadWrite().NewRequest()), bodies.Encode(key.GetPreloadWrite()))
			}
		}
	}
	for index, space := range dataset {
		require.True(t, slices.IsSorted(storageKeys[space]), "template %d", index)
		require.Equal(t, [2]int{keyCount, keyCount}, [2]int{len(storageKeys[space]), len(slices.Compact(storageKeys[space]))}, "template %d", index)
	}
}
