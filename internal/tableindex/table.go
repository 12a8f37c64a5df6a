package tableindex

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// runsPerGroup runs share one separator.
const runsPerGroup = 2

// run locates the entries between two restart points of a data block.
type run struct {
	offset, length uint32
	// checksum is computed from the verified block, so that a lookup need not read the whole block.
	checksum uint32
}

// table is the index of one SST file. It is immutable.
type table struct {
	// slots is an open-addressing table with at least one empty slot, which is 0. The bits of
	// runMask hold the index of the key's run plus 1, and the others come from the key's hash.
	slots   []uint32
	runMask uint32
	runs    []run
	// separators concatenates, for each group of runs, a key that is above all keys of the earlier
	// groups and at most the first of its own. The first one is empty. separatorOffsets bounds them.
	separators       []byte
	separatorOffsets []uint32
	file             vfs.File
	// descriptor is that of file, or vfs.InvalidFd if file is in memory.
	descriptor uintptr
	// misses is shared by all tables.
	misses *missLimiter
}

func (t *table) getMemoryBytes() int64 {
	const wordBytes = 4
	return int64((len(t.slots)+len(t.separatorOffsets))*wordBytes + len(t.runs)*int(unsafe.Sizeof(run{})) + len(t.separators))
}

func (t *table) getGroupCount() int { return len(t.separatorOffsets) - 1 }

func (t *table) getSeparator(group int) []byte {
	return t.separators[t.separatorOffsets[group]:t.separatorOffsets[group+1]]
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

// findKey returns a copy of the table's value of key, which is nil for a deletion.
func (t *table) findKey(key []byte, hash uint64, mayBlock bool) (value []byte, exists, isKnown bool) {
	for index := t.getHomeSlot(hash); t.slots[index] != 0; index = t.getNextSlot(index) {
		if slot := t.slots[index]; (slot^uint32(hash))&^t.runMask == 0 {
			if value, exists, isKnown = t.searchRun(t.runs[slot&t.runMask-1], key, mayBlock); exists || !isKnown {
				return value, exists, isKnown
			}
		}
	}
	return nil, false, true
}

func (t *table) searchRun(r run, key []byte, mayBlock bool) (value []byte, exists, isKnown bool) {
	reader := runReaderPool.Get().(*runReader)
	defer runReaderPool.Put(reader)
	reader.buffer = slices.Grow(reader.buffer[:0], int(r.length))
	data := reader.buffer[:r.length]
	if !t.readAt(data, r.offset, mayBlock) || computeChecksum(data) != r.checksum {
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

// readAt reports whether it has filled data. Unless mayBlock is set, it reads only the page cache.
func (t *table) readAt(data []byte, offset uint32, mayBlock bool) bool {
	if mayBlock || t.descriptor == vfs.InvalidFd {
		count, _ := t.file.ReadAt(data, int64(offset))
		return count == len(data)
	}
	if !t.misses.admitRead() {
		return false
	}
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	// The call never sleeps, so the scheduler need not know about it.
	count, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, t.descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if count != uintptr(len(data)) {
		t.misses.recordMiss()
		return false
	}
	return true
}
