package rpc

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestCallTableMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table callTable
		var lastID uint64
		expected := map[uint64]bool{}
		for _, isAdded := range rapid.SliceOfN(rapid.Bool(), 100, 300).Draw(t, "steps") {
			if isAdded {
				id := table.add(time.Second, func(*wire.Message) {})
				require.Greater(t, id, lastID)
				lastID, expected[id] = id, true
			} else {
				id := rapid.Uint64Range(0, lastID+1).Draw(t, "id")
				require.Equal(t, expected[id], table.remove(id) != nil)
				delete(expected, id)
			}
		}
		require.Empty(t, table.findExpired(time.Second-1))
		var ids []uint64
		for _, pending := range table.removeAll() {
			ids = append(ids, pending.id)
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), ids)
		require.Greater(t, table.add(0, nil), lastID)
	})
}
