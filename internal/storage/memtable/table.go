// Package memtable holds recent writes in memory, with lookups by hash and iteration in key order.
//
// A skiplist, the usual choice, costs about 20 dependent cache misses per
// insertion or lookup. Here a lookup costs one or two, and the insertion of a new key about six,
// which overlap with those of the other keys in its batch.
package memtable

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/offheap"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// writeOverheadBytes covers two headers with their padding, and a share of half-full nodes.
	writeOverheadBytes = 56
	// Every new key is charged at least minWriteBytes, so at most 80% of the hash slots are used.
	minWriteBytes = 160
	// A further version of a key needs neither a slot nor a node. minVersionBytes bounds the versions that an old view passes.
	minVersionBytes = 32
	bytesPerSlot    = 128
	slotBytes       = 8
	// reservedBytes covers the first node of each height.
	reservedBytes = 8 << 10

	writeGroupSize   = 32
	maxPrefetchBytes = 8 << 10
)

var hashSeed = maphash.MakeSeed()

// GetBatchSize returns the capacity that b needs in a table. It takes up less if the table has some of its keys.
func GetBatchSize(b storage.Batch) int {
	size := len(b.DeletedSpans) * minWriteBytes
	for index := range b.Writes {
		size += GetWriteSize(len(b.Writes[index].Key) + len(b.Writes[index].Value))
	}
	return size
}

// GetWriteSize returns the capacity that the write of a new key takes up, whose key and value have byteCount together.
func GetWriteSize(byteCount int) int { return max(byteCount+writeOverheadBytes, minWriteBytes) }

// deletedSpan hides its keys in older tables, and their versions below offset in its own.
type deletedSpan struct {
	storage.Span
	offset uint32
}

// Table is a multi-version map of fixed capacity, outside the Go heap. It is safe for concurrent
// use, except for Reset and Close, which also invalidate every slice that it has returned.
type Table struct {
	region   *offheap.Region
	capacity int
	// slots is an open-addressing index. A slot is 0, or 32 bits of a key's hash above the offset of
	// its record. Get reads slots, records, versions and deletedSpans without the mutex.
	slots []atomic.Uint64
	// deletedSpans points to an immutable slice.
	deletedSpans atomic.Pointer[[]deletedSpan]

	// mutex guards the fields below, and the tree's nodes.
	mutex sync.RWMutex
	tree  tree
	// insertions is memory for applyWrites.
	insertions [writeGroupSize]insertion
	// size is what all batches take up. GetSize reads it without the mutex.
	size atomic.Int64
}

// GetMemoryBytes returns the memory of a table with the given capacity.
func GetMemoryBytes(capacity int) int {
	return (getSlotCount(capacity)+getFingerCount(capacity))*slotBytes + reservedBytes + capacity
}

func getSlotCount(capacity int) int { return capacity/bytesPerSlot + 1 }

// getFingerCount counts the fingers, which follow the slots and have their size.
func getFingerCount(capacity int) int { return capacity/bytesPerFinger + 1 }

// New returns an empty table for batches whose sizes add up to capacity, which is below 2 GiB.
func New(capacity int) (*Table, error) {
	slotCount := getSlotCount(capacity)
	region, err := offheap.Map(GetMemoryBytes(capacity))
	if err != nil {
		return nil, err
	}
	t := &Table{region: region, capacity: capacity, slots: unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&region.Bytes[0])), slotCount)}
	t.tree.bytes = region.Bytes
	t.tree.fingers = unsafe.Slice((*finger)(unsafe.Pointer(&region.Bytes[slotCount*slotBytes])), getFingerCount(capacity))
	t.initialize()
	return t, nil
}

// initialize requires empty slots and fingers.
func (t *Table) initialize() {
	t.size.Store(0)
	t.tree.usedBytes = uint32((len(t.slots) + len(t.tree.fingers)) * slotBytes)
	t.tree.initialize()
	t.deletedSpans.Store(new([]deletedSpan))
	t.region.MarkUsed(int(t.tree.usedBytes))
}

// Reset empties the table. Its memory stays resident, which makes it cheaper than a new one.
func (t *Table) Reset() {
	clear(t.slots)
	clear(t.tree.fingers)
	t.initialize()
}

// Close releases the memory.
func (t *Table) Close() { t.region.Close() }

// GetCapacity returns the argument of New.
func (t *Table) GetCapacity() int { return t.capacity }

// GetSize returns the used part of the capacity.
func (t *Table) GetSize() int { return int(t.size.Load()) }

// TryApply copies batch into the table, or returns false if it does not fit.
func (t *Table) TryApply(batch storage.Batch) bool {
	size := GetBatchSize(batch)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.GetSize()+size > t.capacity {
		return false
	}
	for _, span := range batch.DeletedSpans {
		t.deleteSpan(span)
	}
	for group := range slices.Chunk(batch.Writes, writeGroupSize) {
		size -= t.applyWrites(group)
	}
	t.size.Add(int64(size))
	t.region.MarkUsed(int(t.tree.usedBytes))
	return true
}

// deleteSpan also forgets the earlier spans within span, so that a growing span stays one element.
func (t *Table) deleteSpan(span storage.Span) {
	spans := slices.DeleteFunc(slices.Clone(*t.deletedSpans.Load()), func(old deletedSpan) bool {
		return bytes.Compare(span.Start, old.Start) <= 0 && bytes.Compare(old.End, span.End) <= 0
	})
	t.deletedSpans.Store(new(append(spans, deletedSpan{storage.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, t.tree.usedBytes})))
}

// applyWrites takes each step for all writes before the next, so that their cache misses overlap. It returns how much
// less than GetWriteSize they take up.
func (t *Table) applyWrites(writes []storage.Write) (savedBytes int) {
	var hashes [writeGroupSize]uint64
	dataBytes := 0
	for index := range writes {
		hashes[index] = maphash.Bytes(hashSeed, writes[index].Key)
		prefetch.ForWrite(&t.slots[t.getHomeSlot(hashes[index])])
		dataBytes += 2*headerBytes + len(writes[index].Key) + len(writes[index].Value)
	}
	prefetch.BytesForWrite(&t.tree.bytes[t.tree.usedBytes], min(dataBytes, maxPrefetchBytes))
	for _, hash := range hashes[:len(writes)] {
		if content := t.slots[t.getHomeSlot(hash)].Load(); uint32(content>>32) == uint32(hash) {
			t.tree.prefetchRecord(uint32(content))
		}
	}
	insertions := t.insertions[:0]
	for index, hash := range hashes[:len(writes)] {
		slot, record := t.findSlot(writes[index].Key, hash)
		if write := &writes[index]; record != 0 {
			t.tree.addVersion(record, write)
			savedBytes += GetWriteSize(len(write.Key)+len(write.Value)) - max(headerBytes+wordBytes+len(write.Value), minVersionBytes)
			continue
		}
		record = t.tree.addRecord(writes[index].Key)
		t.tree.addVersion(record, &writes[index])
		slot.Store(hash<<32 | uint64(record))
		insertions = append(insertions, t.tree.newInsertion(record, &writes[index]))
	}
	t.tree.insertRecords(insertions)
	return savedBytes
}

func (t *Table) getHomeSlot(hash uint64) int {
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(index)
}

// findSlot returns the slot and the record of key, or an empty slot and 0.
func (t *Table) findSlot(key []byte, hash uint64) (slot *atomic.Uint64, record uint32) {
	for index := t.getHomeSlot(hash); ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		content := t.slots[index].Load()
		if content == 0 || uint32(content>>32) == uint32(hash) && bytes.Equal(t.tree.getData(uint32(content)), key) {
			return &t.slots[index], uint32(content)
		}
	}
}

// Get returns the newest value of key, which is nil if the table deletes it. If exists is false,
// older data decides. Get never waits, and may see a part of a concurrent batch.
func (t *Table) Get(key []byte) (value []byte, exists bool) { return t.GetHashed(HashKey(key)) }

// GetHashed is like Get.
func (t *Table) GetHashed(key HashedKey) (value []byte, exists bool) {
	return View{table: t, endOffset: math.MaxUint32, deletedSpans: *t.deletedSpans.Load()}.getHashed(key)
}
