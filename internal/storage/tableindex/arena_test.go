package tableindex

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestArenaKeepsArraysApartAndMergesFreeExtents(t *testing.T) {
	const size = 16 << 10
	a, random := newArena(size), rand.New(rand.NewPCG(1, 2))
	defer a.close()
	var arrays [40][]uint32 // Together they exceed the arena.
	for range 10_000 {
		index := random.IntN(len(arrays))
		require.Equal(t, slices.Repeat([]uint32{uint32(index + 1)}, len(arrays[index])), append([]uint32{}, arrays[index]...))
		freeArray(&a, arrays[index])
		arrays[index] = allocateArray[uint32](&a, random.IntN(300))
		require.Equal(t, make([]uint32, len(arrays[index])), arrays[index])
		for element := range arrays[index] {
			arrays[index][element] = uint32(index + 1)
		}
	}
	for _, array := range arrays {
		freeArray(&a, array)
	}
	require.Equal(t, []extent{{0, size}}, a.free)
}

func TestIndexFreesEachArrayOnce(t *testing.T) {
	d, random := openDatabase(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(1, 2))
	expectedFree := slices.Clone(d.index.builder.arena.free)
	for range 30 {
		if d.writeKeys(random, 0, keyCount); random.IntN(3) == 0 {
			require.NoError(t, d.Compact(context.Background(), formatKey(0), formatKey(keyCount), false))
		}
		d.index.options.MaxMemoryBytes = 1 + random.Int64N(60<<10)
		d.index.Refresh(d.DB)
		d.countKnownKeys(true)
	}
	d.index.replaceView(nil, nil)
	require.Equal(t, expectedFree, d.index.builder.arena.free)
}
