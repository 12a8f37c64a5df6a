package memtable

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	nodeCapacity     = 64
	nodeBytes        = int(unsafe.Sizeof(node{}))
	leafBytes        = int(unsafe.Offsetof(node{}.children))
	cacheLineBytes   = 64
	descentGroupSize = 16
	// noBit is the distinction bit of equal keys.
	noBit = math.MaxUint32
)

// node is a B+ tree node that is searched with one key comparison (Ferguson's bit tree). Keys share
// long prefixes, so a binary search would miss the cache at every step.
//
// A key is read as a bit string in which each byte is preceded by a 1, and which continues with
// zeros. The distinction bits of adjacent keys then describe a Patricia trie of the node's keys.
type node struct {
	count uint32
	// next is the following node of the same height, or 0.
	next uint32
	// distinctionBits[i] is the first bit in which the keys of records[i-1] and records[i] differ.
	distinctionBits [nodeCapacity]uint32
	// records is in key order. In an inner node, each is the first record below its child.
	records [nodeCapacity]uint32

	// A leaf does not use the fields below.
	children [nodeCapacity]uint32
	// branches[i] has the two subtries below distinctionBits[i], and branches[0][1] the whole trie. Each is an
	// index of distinctionBits, or isRecordFlag plus an index of records.
	branches [nodeCapacity][2]uint8
}

const isRecordFlag = nodeCapacity

// The position of a bit is its byte's index times 16, plus 7 for the preceding 1 or 8 to 15.
const (
	positionsPerByte = 16
	presencePosition = 7
)

func getBit(key []byte, position uint32) uint32 {
	if index := int(position / positionsPerByte); index < len(key) {
		return (0x100 | uint32(key[index])) << (position % positionsPerByte) >> 15 & 1
	}
	return 0
}

func hasBit(key []byte, position uint32) bool { return getBit(key, position) != 0 }

func findDistinctionBit(a, b []byte) uint32 {
	const stepBytes = 8
	index, length := 0, min(len(a), len(b))
	for ; index+stepBytes <= length; index += stepBytes {
		if difference := binary.BigEndian.Uint64(a[index:]) ^ binary.BigEndian.Uint64(b[index:]); difference != 0 {
			bit := bits.LeadingZeros64(difference)
			return uint32((index+bit/8)*positionsPerByte + presencePosition + 1 + bit%8)
		}
	}
	for ; index < length; index++ {
		if a[index] != b[index] {
			return uint32(index*positionsPerByte + bits.LeadingZeros16(uint16(a[index]^b[index])))
		}
	}
	if len(a) == len(b) {
		return noBit
	}
	return uint32(index*positionsPerByte + presencePosition)
}

// tree orders the records of an arena. Its first record has the empty key and no version, so no key
// sorts before the first one of the node in which it is searched.
type tree struct {
	arena
	root uint32
	// height is 0 if the root is a leaf.
	height  int
	fingers []finger
}

func (t *tree) initialize() {
	t.root, t.height = t.addNode(t.addRecord(nil), 0), 0
}

func (t *tree) getNode(offset uint32) *node {
	return (*node)(unsafe.Pointer(unsafe.SliceData(t.bytes[offset:][:nodeBytes])))
}

// addNode returns a node with one entry.
func (t *tree) addNode(record, child uint32) uint32 {
	offset := t.allocate(nodeBytes, cacheLineBytes)
	n := t.getNode(offset)
	n.count, n.next, n.records[0], n.children[0] = 1, 0, record, child
	n.linkBranches()
	return offset
}

// linkBranches computes the branches of n. They form the Cartesian tree of its distinction bits.
func (n *node) linkBranches() {
	// spine has the path along the upper branches, from index 0 to the last one that has been added.
	var spine [nodeCapacity]uint8
	depth := 0
	n.branches[0][1] = isRecordFlag
	for index := uint8(1); uint32(index) < n.count; index++ {
		for depth > 0 && n.distinctionBits[spine[depth]] > n.distinctionBits[index] {
			depth--
		}
		upper := &n.branches[spine[depth]][1]
		n.branches[index], *upper = [2]uint8{*upper, isRecordFlag | index}, index
		depth++
		spine[depth] = index
	}
}

// followBranches is findSimilarKey for an inner node. It visits only the distinction bits on the path of key.
// A leaf changes too often to pay for its branches.
func (n *node) followBranches(key []byte) (similar int) {
	index := n.branches[0][1]
	for index < isRecordFlag {
		index = n.branches[index][getBit(key, n.distinctionBits[index])&1]
	}
	return int(index - isRecordFlag)
}

// findSimilarKey descends the trie of n, and returns the index of a key that shares the longest
// prefix with key. It reads no record.
func (n *node) findSimilarKey(key []byte) (similar int) {
	// Entries with a distinction bit above skipAbove are in a branch not taken. The bits of key are
	// unpredictable, so the loop has no jump that depends on them.
	distinctionBits, skipAbove, taken := n.distinctionBits[:n.count], uint32(noBit), uint32(0)
	for index := 1; index < len(distinctionBits); index++ {
		position := distinctionBits[index]
		isTaken := -getBit(key, position) & uint32((uint64(position)-uint64(skipAbove))>>32)
		skipAbove, taken = min(skipAbove, position)|isTaken, max(taken, uint32(index)&isTaken)
	}
	return int(taken)
}

// searchNode returns the number of keys in n that are at most key, and the distinction bit of key
// and the most similar of all keys in n, whose index is similar.
func (t *tree) searchNode(n *node, key []byte, similar int) (count int, bit uint32) {
	distinctionBits := n.distinctionBits[:n.count]
	// key is on one side of all keys that agree with the similar one up to and including bit.
	bit = findDistinctionBit(key, t.getData(n.records[similar]))
	if bit == noBit || hasBit(key, bit) {
		return n.skipSubtrie(similar, bit), bit
	}
	for count = similar; distinctionBits[count] > bit; {
		count--
	}
	return count, bit
}

// skipSubtrie returns the first index above start whose key differs from that at start up to and including bit, or n.count.
func (n *node) skipSubtrie(start int, bit uint32) int {
	index := start + 1
	for index < int(n.count) && n.distinctionBits[index] > bit {
		index++
	}
	return index
}

// insertRecords adds the records of insertions, whose keys are distinct and not in the tree. It overwrites insertions.
//
// One insertion is a chain of two cache misses per level: the node, and the record of the similar
// key. So the keys of a group descend together, and each step prefetches for all of them.
func (t *tree) insertRecords(insertions []insertion) {
	for group := range slices.Chunk(t.insertAtFingers(insertions), descentGroupSize) {
		var buffer [descentGroupSize]descent
		descents := buffer[:len(group)]
		for index := range group {
			descents[index] = descent{key: t.getData(group[index].record), node: t.getNode(t.root), offset: t.root}
		}
		t.findLeaves(descents)
		for index, d := range descents {
			switch record := group[index].record; {
			case d.node.next != d.next || d.node.count == nodeCapacity-1: // the leaf has split, or will
				t.insertRecord(record)
			case d.node.count != d.count:
				t.addEntry(d.node, record, 0)
			default:
				t.addEntryNear(d.node, d.similar, record, 0)
			}
			group[index].setFinger(d.offset)
		}
	}
}

// descent is the search for one key.
type descent struct {
	key []byte
	// node is at offset.
	node   *node
	offset uint32
	// similar is the result of node.findSimilarKey while node had this count and next.
	similar     int
	count, next uint32
}

func (t *tree) findLeaves(descents []descent) {
	for height := t.height; ; height-- {
		for index := range descents {
			d := &descents[index]
			if height == 0 {
				d.similar, d.count, d.next = d.node.findSimilarKey(d.key), d.node.count, d.node.next
			} else {
				d.similar = d.node.followBranches(d.key)
			}
			t.prefetchRecord(d.node.records[d.similar])
		}
		if height == 0 {
			return
		}
		for index := range descents {
			d := &descents[index]
			count, _ := t.searchNode(d.node, d.key, d.similar)
			d.offset = d.node.children[count-1]
			d.node = t.getNode(d.offset)
			if height == 1 {
				prefetch.BytesForWrite(d.node, leafBytes)
			} else {
				prefetch.ForRead(d.node)
			}
		}
	}
}

// insertRecord adds record, whose key is not in the tree.
func (t *tree) insertRecord(record uint32) {
	if sibling := t.insertBelow(t.getNode(t.root), t.height, record); sibling != 0 {
		t.root, t.height = t.addNode(t.getNode(t.root).records[0], t.root), t.height+1
		t.addEntry(t.getNode(t.root), t.getNode(sibling).records[0], sibling)
	}
}

// insertBelow returns the new right sibling of n, or 0 if n has not split.
func (t *tree) insertBelow(n *node, height int, record uint32) (sibling uint32) {
	if height == 0 {
		return t.addEntry(n, record, 0)
	}
	child := t.insertBelow(t.findChild(n, t.getData(record)), height-1, record)
	if child == 0 {
		return 0
	}
	return t.addEntry(n, t.getNode(child).records[0], child)
}

func (t *tree) findChild(n *node, key []byte) *node {
	count, _ := t.searchNode(n, key, n.followBranches(key))
	return t.getNode(n.children[count-1])
}

// addEntry inserts record, and child unless n is a leaf. It returns the sibling if n splits.
func (t *tree) addEntry(n *node, record, child uint32) (sibling uint32) {
	return t.addEntryNear(n, n.findSimilarKey(t.getData(record)), record, child)
}

// addEntryNear is like addEntry, given the result of n.findSimilarKey.
func (t *tree) addEntryNear(n *node, similar int, record, child uint32) (sibling uint32) {
	key := t.getData(record)
	index, bit := t.searchNode(n, key, similar)
	// bit separates key from the neighbor that it resembles. The other one keeps its distinction bit.
	n.insertEntry(index, index+1-int(getBit(key, bit)), bit, record, child)
	if n.count == nodeCapacity {
		sibling = t.splitNode(n)
	}
	if child != 0 {
		n.linkBranches()
		if sibling != 0 {
			t.getNode(sibling).linkBranches()
		}
	}
	return sibling
}

// insertEntry puts record at index, with child unless n is a leaf, and bit at bitIndex.
func (n *node) insertEntry(index, bitIndex int, bit, record, child uint32) {
	insertAt := func(values *[nodeCapacity]uint32, index int, value uint32) {
		copy(values[index+1:], values[index:n.count])
		values[index] = value
	}
	insertAt(&n.distinctionBits, bitIndex, bit)
	insertAt(&n.records, index, record)
	if child != 0 {
		insertAt(&n.children, index, child)
	}
	n.count++
}

// splitNode moves the upper half of the full n to a new node.
func (t *tree) splitNode(n *node) (sibling uint32) {
	const half = nodeCapacity / 2
	sibling = t.addNode(0, 0)
	right := t.getNode(sibling)
	copy(right.distinctionBits[:], n.distinctionBits[half:])
	copy(right.records[:], n.records[half:])
	copy(right.children[:], n.children[half:])
	n.count, right.count, n.next, right.next = half, half, sibling, n.next
	return sibling
}

// findLeaf returns the leaf of key, and the index of its first record at or after key, which may be its count.
func (t *tree) findLeaf(key []byte) (leaf *node, start int) {
	leaf = t.getNode(t.root)
	for range t.height {
		leaf = t.findChild(leaf, key)
		prefetch.ForRead(leaf)
	}
	start, bit := t.searchNode(leaf, key, leaf.findSimilarKey(key))
	if bit == noBit {
		start--
	}
	return leaf, start
}
