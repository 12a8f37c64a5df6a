package intmap

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapMatchesModelAndShrinks(t *testing.T) {
	var actual Map[int]
	expected, random := map[uint64]int{}, rand.New(rand.NewPCG(1, 1))
	require.Zero(t, actual.Get(0))
	for _, keyCount := range []uint64{5, 3000, 100} {
		for range 50000 {
			key, value := random.Uint64N(keyCount), random.IntN(3)
			require.Equal(t, expected[key], actual.Get(key))
			actual.Set(key, value)
			if expected[key] = value; value == 0 {
				delete(expected, key)
			}
			require.Equal(t, len(expected), actual.Len())
		}
	}
	for key := range expected {
		actual.Set(key, 0)
	}
	for range 2 * len(actual.slots) {
		actual.Set(1, 1)
		actual.Set(1, 0)
	}
	require.Len(t, actual.slots, minSlotCount)
}
