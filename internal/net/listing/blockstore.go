package listing

import "sync"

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
	segments []*[blocksPerSegment][blockBytes]byte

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
	return &blockStore{segments: make([]*[blocksPerSegment][blockBytes]byte, maxBytes/(blocksPerSegment*blockBytes))}
}

func (s *blockStore) getBlock(index uint32) []byte {
	return s.segments[index/blocksPerSegment][index%blocksPerSegment][:]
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
		s.segments[s.allocatedCount/blocksPerSegment] = new([blocksPerSegment][blockBytes]byte)
	}
	s.allocatedCount++
	return uint32(s.allocatedCount - 1)
}

// extendList appends data to list, which must have the blocks for it.
func (s *blockStore) extendList(list *blockList, data []byte) {
	for len(data) > 0 {
		count := copy(s.getBlock(list.indexes[list.length/blockBytes])[list.length%blockBytes:], data)
		data, list.length = data[count:], list.length+count
	}
}

// appendBytes appends the bytes of list from start to end to buffer.
func (s *blockStore) appendBytes(buffer []byte, list *blockList, start, end int) []byte {
	for start < end {
		part := s.getBlock(list.indexes[start/blockBytes])[start%blockBytes:]
		part = part[:min(len(part), end-start)]
		buffer, start = append(buffer, part...), start+len(part)
	}
	return buffer
}
