package keyspace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuantilesDivideThePreloadedKeysEvenly(t *testing.T) {
	var dataset Dataset
	for name, text := range map[string]string{"web": "media/{hex:2}/{uuid}", "logs": "host-{mod:16:2}/{seq:8}"} {
		template, err := ParseTemplate(text)
		require.NoError(t, err)
		dataset = append(dataset, NewSpace(Config{Name: name, Template: template, AccountCount: 12, AccountSkew: 1, PreloadKeyCount: 10_240}))
	}
	getStorageKey := func(key Key) string { return key.GetBucket() + "\x00" + key.GetText() }
	var sorted []string
	for key := range dataset.GetPreloadedKeys(Share{Count: 1}, Share{Count: 1}) {
		sorted = append(sorted, getStorageKey(key))
	}
	slices.Sort(sorted)
	for _, partCount := range []int{1, 2, 20, 1000, len(sorted)} {
		quantiles, previous := dataset.FindQuantiles(partCount), 0
		require.Len(t, quantiles, partCount-1)
		for _, key := range quantiles {
			index, isPreloaded := slices.BinarySearch(sorted, getStorageKey(key))
			require.True(t, isPreloaded)
			require.InEpsilon(t, float64(len(sorted))/float64(partCount), index-previous, 0.4, "%d parts", partCount)
			previous = index
		}
	}
}
