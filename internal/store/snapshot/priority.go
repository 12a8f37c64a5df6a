package snapshot

const (
	// A range is hot from minHotRate operations per second on, if it also has one for each maxHotBytesPerOperation.
	minHotRate              = 1000
	maxHotBytesPerOperation = 100 << 10
	// maxUnthrottledBytes is what a store sends in about half a second.
	maxUnthrottledBytes = 64 << 20
)

// priority orders the transfers of a store. The move of a hot range is what relieves a saturated
// store, so it must not wait for the copies of cold ranges, nor yield to the requests that it will take away.
type priority uint8

const (
	priorityCold priority = iota
	// priorityHot has slots of its own, and precedes priorityCold in the throttle.
	priorityHot
	// priorityHotAndSmall has the same slots, and is not throttled.
	priorityHotAndSmall
)

// getPriority follows the current load, so a range that a flood has left delays no other.
func (t *outgoingTransfer) getPriority() priority {
	switch operationsPerSecond, sizeBytes := t.source.GetLoad(); {
	case operationsPerSecond < max(minHotRate, float64(sizeBytes/maxHotBytesPerOperation)):
		return priorityCold
	case sizeBytes > maxUnthrottledBytes:
		return priorityHot
	}
	return priorityHotAndSmall
}

func (p priority) isHot() bool { return p != priorityCold }

// getChunkFactor multiplies SenderConfig.ChunkBytes. On a saturated store each chunk waits for about 35 ms, for
// a worker and then for the loop, whatever its size.
func (p priority) getChunkFactor() int {
	if p == priorityHotAndSmall {
		return 4
	}
	return 1
}
