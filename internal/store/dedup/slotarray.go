package dedup

// slotsPerChunk bounds the garbage of one resize to 64 KiB, and keeps the list of all chunks small enough for the CPU's cache.
const slotsPerChunk = 8 << 10

// slotArray is an array that keeps its memory when it is resized. A growing index in plain slices would allocate 3.4 times
// its size. The zero value is empty.
type slotArray struct {
	// Each chunk but the last has slotsPerChunk slots.
	chunks [][]slot
	length int
}

func (a *slotArray) getSlot(index int) *slot {
	return &a.chunks[uint(index)/slotsPerChunk][uint(index)%slotsPerChunk]
}

// resetSlots sets the length of the array, and all its slots to 0.
func (a *slotArray) resetSlots(length int) {
	chunks := a.chunks
	if chunkCount := (length + slotsPerChunk - 1) / slotsPerChunk; chunkCount != len(chunks) {
		chunks = make([][]slot, chunkCount)
		copy(chunks, a.chunks)
	}
	for index := range chunks {
		if chunkLength := min(length-index*slotsPerChunk, slotsPerChunk); len(chunks[index]) == chunkLength {
			clear(chunks[index])
		} else {
			chunks[index] = make([]slot, chunkLength)
		}
	}
	a.chunks, a.length = chunks, length
}
