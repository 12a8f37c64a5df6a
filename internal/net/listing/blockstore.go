package listing

import (
	"slices"
	"sync"
)

const (
	// blockBytes wastes an eighth of a mean cached page, and is long enough for the CPU's prefetcher.
	blockBytes = 2 << 10
	// Blocks are allocated in segments, so that the garbage collector has few objects to mark.
	blocksPerSegment = 16
)

// blockStore is the memory of a PageCache. Blocks have one size, so any that an entry frees serves any other, and a
// cache that changes all the time produces no garbage. It is safe for concurrent use.
type blockStore struct {
	// segments has a fixed length. An element is set before any of its blocks is handed out.
	segments []*[blocksPerSegment * blockBytes]byte

	mutex sync.Mutex
	// freeIndexes is a stack of the unused blocks among the first allocatedCount.
	freeIndexes    []uint32
	allocatedCount int
}

// blockList is a byte string in a blockStore. The zero value is empty.
type blockList struct {
	indexes []uint32
	length  int
}

func newBlockStore(maxBytes int64) *blockStore {
	return &blockStore{segments: make([]*[blocksPerSegment * blockBytes]byte, maxBytes/(blocksPerSegment*blockBytes))}
}

// getContiguous returns the memory of list from the offset start, up to end or to the first block that is not adjacent.
func (s *blockStore) getContiguous(list *blockList, start, end int) []byte {
	indexes := list.indexes[start/blockBytes : (end-1)/blockBytes+1]
	first, count := int(indexes[0]), 1
	for count < len(indexes) && int(indexes[count]) == first+count && (first+count)%blocksPerSegment != 0 {
		count++
	}
	memory := s.segments[first/blocksPerSegment][first%blocksPerSegment*blockBytes:][start%blockBytes : count*blockBytes]
	return memory[:min(len(memory), end-start)]
}

// tryResize gives list the blocks for capacity bytes, which is at least its length. It changes nothing if too few are free.
func (s *blockStore) tryResize(list *blockList, capacity int) bool {
	count := (capacity + blockBytes - 1) / blockBytes
	if count == len(list.indexes) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count-len(list.indexes) > len(s.freeIndexes)+len(s.segments)*blocksPerSegment-s.allocatedCount {
		return false
	}
	for len(list.indexes) < count {
		list.indexes = append(list.indexes, s.takeBlock())
	}
	slices.Reverse(list.indexes[count:]) // Adjacent blocks are then taken in their order again.
	s.freeIndexes, list.indexes = append(s.freeIndexes, list.indexes[count:]...), list.indexes[:count]
	return true
}

// takeBlock requires s.mutex and an available block.
func (s *blockStore) takeBlock() (index uint32) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
		return index
	}
	if s.allocatedCount%blocksPerSegment == 0 {
		s.segments[s.allocatedCount/blocksPerSegment] = new([blocksPerSegment * blockBytes]byte)
	}
	s.allocatedCount++
	return uint32(s.allocatedCount - 1)
}

// extendList appends data to list, which must have the blocks for it.
func (s *blockStore) extendList(list *blockList, data []byte) {
	for len(data) > 0 {
		count := copy(s.getContiguous(list, list.length, list.length+len(data)), data)
		data, list.length = data[count:], list.length+count
	}
}

// appendBytes appends the bytes of list from start to end to buffer.
func (s *blockStore) appendBytes(buffer []byte, list *blockList, start, end int) []byte {
	for start < end {
		part := s.getContiguous(list, start, end)
		buffer, start = append(buffer, part...), start+len(part)
	}
	return buffer
}
