package tableindex

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"unsafe"
)

// runsPerGroup runs share one separator.
const runsPerGroup = 4

// run locates the entries between two restart points of a data block.
type run struct {
	offset, length uint32
	// checksum is computed from the verified block, so that a lookup need not read the whole block.
	checksum uint32
}

// table is the index of one SST file. Only its file has mutable state.
type table struct {
	// slots is an open-addressing table with at least one empty slot, which is 0. The bits of
	// runMask hold the index of the key's run plus 1, and the others come from the key's hash.
	// It is nil if memory is short. A lookup then seeks, and needs a read even for an absent key.
	slots   []uint32
	runMask uint32
	runs    []run
	// keysPerRun is the average, and at least 1.
	keysPerRun int
	// separators concatenates, for each group of runs, a key that is above all keys of the earlier
	// groups and at most the first of its own. The first one is empty. separatorOffsets bounds them.
	separators       []byte
	separatorOffsets []uint32
	file             *tableFile
}

const wordBytes = 4

func (t *table) getSlotBytes() int64 { return int64(len(t.slots) * wordBytes) }

// getOrderedBytes returns the memory of all but the slots.
func (t *table) getOrderedBytes() int64 {
	return int64(len(t.separatorOffsets)*wordBytes + len(t.runs)*int(unsafe.Sizeof(run{})) + len(t.separators))
}

// getRunsEnd returns the file offset after the first runCount runs.
func (t *table) getRunsEnd(runCount int) uint32 {
	last := &t.runs[runCount-1]
	return last.offset + last.length
}

func (t *table) getGroupCount() int { return len(t.separatorOffsets) - 1 }

func (t *table) getSeparator(group int) []byte {
	return t.separators[t.separatorOffsets[group]:t.separatorOffsets[group+1]]
}

// hasGroupUpTo reports whether group exists and its separator is at most key.
func (t *table) hasGroupUpTo(group int, key []byte) bool {
	return group < t.getGroupCount() && bytes.Compare(t.getSeparator(group), key) <= 0
}

// prefetchRun does nothing at the end of the table.
func (t *table) prefetchRun(index int) {
	if index < len(t.runs) {
		t.file.prefetchBytes(t.runs[index].offset, t.runs[index].length)
	}
}

func (t *table) getHomeSlot(hash uint64) int {
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(index)
}

func (t *table) getNextSlot(index int) int {
	if index++; index == len(t.slots) {
		return 0
	}
	return index
}

func (t *table) insertKey(hash uint64, runIndex int) {
	index := t.getHomeSlot(hash)
	for t.slots[index] != 0 {
		index = t.getNextSlot(index)
	}
	t.slots[index] = uint32(hash)&^t.runMask | uint32(runIndex+1)
}

// runReader is the reusable memory of a lookup.
type runReader struct {
	entryDecoder
	buffer []byte
}

var runReaderPool = sync.Pool{New: func() any { return new(runReader) }}

// findRuns yields the runs that may have a key with the given hash.
func (t *table) findRuns(hash uint64) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for index := t.getHomeSlot(hash); t.slots[index] != 0; index = t.getNextSlot(index) {
			if slot := t.slots[index]; (slot^uint32(hash))&^t.runMask == 0 && !yield(&t.runs[slot&t.runMask-1]) {
				return
			}
		}
	}
}

// findKey returns a copy of the table's value of key, which is nil for a deletion.
func (t *table) findKey(key []byte, hash uint64, mayBlock bool) (value []byte, exists, isKnown bool) {
	if t.slots == nil {
		return t.seekKey(key, mayBlock)
	}
	for r := range t.findRuns(hash) {
		if value, exists, isKnown = t.searchRun(*r, key, mayBlock); exists || !isKnown {
			return value, exists, isKnown
		}
	}
	return nil, false, true
}

var tableIteratorPool = sync.Pool{New: func() any { return new(tableIterator) }}

func (t *table) seekKey(key []byte, mayBlock bool) (value []byte, exists, isKnown bool) {
	if !mayBlock {
		return nil, false, false
	}
	iterator := tableIteratorPool.Get().(*tableIterator)
	defer tableIteratorPool.Put(iterator)
	iterator.reset(t, slices.Concat(key, []byte{0}))
	if err := seekForward([]*tableIterator{iterator}, key, 0); err != nil || iterator.key == nil {
		return nil, false, err == nil
	}
	return bytes.Clone(iterator.value), true, true
}

func (t *table) searchRun(r run, key []byte, mayBlock bool) (value []byte, exists, isKnown bool) {
	reader := runReaderPool.Get().(*runReader)
	defer runReaderPool.Put(reader)
	reader.buffer = slices.Grow(reader.buffer[:0], int(r.length))
	data := reader.buffer[:r.length]
	if !t.file.readAt(data, r.offset, mayBlock) || computeChecksum(data) != r.checksum {
		return nil, false, false
	}
	for len(data) > 0 {
		var err error
		if data, err = reader.decodeEntry(data); err != nil {
			return nil, false, false
		}
		if bytes.Equal(reader.getKey(), key) {
			return bytes.Clone(reader.value), true, true
		}
	}
	return nil, false, true
}
