package memtable

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// A table has one finger for each bytesPerFinger of its capacity.
	bytesPerFinger = 2048
	fingerTagMask  = cacheLineBytes - 1
)

// finger is where the last new key of a directory went. Many names ascend within their directory, as do the deletions
// of the oldest objects, and such a key then needs no descent. A finger of another directory only costs time.
type finger struct {
	// taggedLeaf has bits of the directory's hash in fingerTagMask. The leaf may have split since. record is 0 if there is none.
	taggedLeaf, record uint32
}

// insertion is a record on its way into the tree.
type insertion struct {
	record, tag uint32
	finger      *finger
}

func (i *insertion) hasFinger() bool {
	return i.finger.record != 0 && i.finger.taggedLeaf&fingerTagMask == i.tag
}

func (i *insertion) getLeaf() uint32 { return i.finger.taggedLeaf &^ fingerTagMask }

func (i *insertion) setFinger(leaf uint32) { *i.finger = finger{leaf | i.tag, i.record} }

// newInsertion also prefetches the finger of record.
func (t *tree) newInsertion(record uint32, write *storage.Write) insertion {
	hash := xxh3.Hash(write.Key[:bytes.LastIndexByte(write.Key, '/')+1])
	if write.IsDelete { // A queue has its deletions at the other end.
		hash = ^hash
	}
	i := insertion{record, uint32(hash) & fingerTagMask, &t.fingers[hash>>32*uint64(len(t.fingers))>>32]}
	prefetch.ForWrite(i.finger)
	return i
}

// insertAtFingers returns the insertions that need a descent. It overwrites insertions.
func (t *tree) insertAtFingers(insertions []insertion) (remaining []insertion) {
	for index := range insertions {
		if i := &insertions[index]; i.hasFinger() {
			prefetch.BytesForWrite(t.getNode(i.getLeaf()), leafBytes)
			t.prefetchRecord(i.finger.record)
		}
	}
	remaining = insertions[:0]
	for _, i := range insertions {
		isInserted := i.hasFinger() && t.tryInsertAtFinger(i)
		if !isInserted {
			remaining = append(remaining, i)
		}
	}
	return remaining
}

// tryInsertAtFinger succeeds if the distinction bits alone prove that the key lies between two keys of the finger's leaf.
func (t *tree) tryInsertAtFinger(i insertion) bool {
	offset := i.getLeaf()
	leaf := t.getNode(offset)
	previous := slices.Index(leaf.records[:leaf.count], i.finger.record)
	if previous < 0 && leaf.next != 0 {
		offset, leaf = leaf.next, t.getNode(leaf.next)
		previous = slices.Index(leaf.records[:leaf.count], i.finger.record)
	}
	if previous < 0 || leaf.count == nodeCapacity-1 {
		return false
	}
	key := t.getData(i.record)
	bit := findDistinctionBit(key, t.getData(i.finger.record))
	index := leaf.skipSubtrie(previous, bit)
	if !hasBit(key, bit) || index == int(leaf.count) || leaf.distinctionBits[index] == bit {
		return false
	}
	leaf.insertEntry(index, index, bit, i.record, 0)
	i.setFinger(offset)
	return true
}
