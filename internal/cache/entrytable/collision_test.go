package entrytable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/testutil/collision"
)

func TestKeysWithOneXXH3NeedFewProbes(t *testing.T) {
	const keyCount = 200
	table, err := New(MinMemoryBytes, 0, rand.NewPCG(1, 1))
	require.NoError(t, err)
	defer table.Close()
	for number := range uint32(keyCount) {
		key := collision.BuildInput(number)[:512]
		require.Equal(t, keys.Hash(collision.BuildInput(0)[:512]), keys.Hash(key))
		table.Store(table.HashKey(key), key, Entry{Position: 1})
	}
	x, extraProbeCount := &table.shards[0].index, 0
	require.Equal(t, keyCount, x.count)
	for slotIndex, occupied := range x.slots {
		if occupied != 0 {
			extraProbeCount += x.wrap(slotIndex - x.getInitialIndex(occupied))
		}
	}
	require.Less(t, extraProbeCount, 2*keyCount)
}
