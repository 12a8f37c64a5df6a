package versionedkeys

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func TestSetIsExactUntilItsLimitAndNeverLosesAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	getKey := func(bucket int) []byte { return keys.Encode(fmt.Sprint(bucket), "key") }
	var left, right Set
	isAdded, middle := map[int]bool{}, storage.Span{Start: getKey(3), End: getKey(6)}
	for range 200 {
		bucket := random.IntN(300)
		if isAdded[bucket] = true; random.IntN(2) == 0 {
			left = left.AddKey(getKey(bucket))
		} else {
			right = right.AddKey(getKey(bucket))
		}
		union := left.Union(right)
		require.LessOrEqual(t, len(union), 2*maxSpanCount)
		restricted := union.Restrict(middle)
		for bucket := range 300 {
			if key := getKey(bucket); isAdded[bucket] || len(isAdded) <= maxSpanCount {
				require.Equal(t, isAdded[bucket], union.Contains(key))
				require.True(t, !middle.Contains(key) || restricted.Contains(key) == isAdded[bucket])
			}
		}
	}
	require.Empty(t, Set(nil).AddKey(getKey(1)).Restrict(middle))
}
