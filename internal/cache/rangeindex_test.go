package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestRouterFindsTheRouteOfTheTable(t *testing.T) {
	const keyCount = 4 * maxIndexedRanges
	r, random := newRouter(&instantLoop{}, &wire.Node{Cell: 1}, newSharedSpans(0), newGrantTable(nil)), rand.New(rand.NewPCG(1, 1))
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%04d", number) }
	for generation := range uint64(keyCount) {
		start := random.IntN(keyCount)
		r.routes.Update(&wire.Route{Range: &wire.Descriptor{
			RangeId: generation, Generation: generation, StartKey: formatKey(start), EndKey: formatKey(start + 1 + random.IntN(3)),
		}})
		searchCount := 20
		if generation == keyCount-1 {
			searchCount = 4 * keyCount
		}
		for range searchCount {
			key := formatKey((start + random.IntN(searchCount)) % keyCount)
			if expected, state := r.routes.Find(key), r.findRange(key); expected == nil {
				require.Nil(t, state)
			} else {
				require.Same(t, expected, state.route)
			}
		}
	}
	require.Len(t, r.index.entries, maxIndexedRanges)

	key := bytes.Clone(r.index.entries[0].start)
	inUse := r.findRange(key)
	for range 3 {
		r.sweepRanges()
		require.Same(t, inUse, r.findRange(key))
	}
	require.Len(t, r.ranges, 1)
}
