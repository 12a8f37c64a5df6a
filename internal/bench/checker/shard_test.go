package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestShardMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual shard
		expected := map[uint64]keyState{}
		for index, id := range rapid.SliceOfN(rapid.Uint64Range(0, 400), 100, 600).Draw(t, "ids") {
			require.Equal(t, expected[id], actual.get(id))
			expected[id] = keyState{version: uint64(index + 1)}
			*actual.findOrInsert(id) = expected[id]
		}
		require.Len(t, expected, actual.count)
		for id, state := range expected {
			require.Equal(t, state, actual.get(id))
		}
	})
}
