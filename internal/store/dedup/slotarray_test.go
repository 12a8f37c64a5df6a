package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResetSlotsAreEmptyAndDistinct(t *testing.T) {
	lengths := []int{0, 1, slotsPerChunk - 1, slotsPerChunk, slotsPerChunk + 1, 3*slotsPerChunk + 7}
	var array slotArray
	for _, earlier := range lengths {
		for _, later := range lengths {
			for _, length := range []int{earlier, later} {
				array.resetSlots(length)
				capacity := 0
				for _, chunk := range array.chunks {
					capacity += cap(chunk)
				}
				require.Equal(t, length, capacity)
				for index := range length {
					if *array.getSlot(index) != 0 {
						t.Fatalf("slot %d of %d is not empty, with the lengths %d and %d", index, length, earlier, later)
					}
					*array.getSlot(index) = 1
				}
			}
		}
	}
}

func TestResizeKeepsFullChunks(t *testing.T) {
	var array slotArray
	array.resetSlots(2*slotsPerChunk + 1)
	kept := array.getSlot(slotsPerChunk)
	for _, length := range []int{5 * slotsPerChunk, 2 * slotsPerChunk} {
		array.resetSlots(length)
		require.Same(t, kept, array.getSlot(slotsPerChunk))
	}
}
