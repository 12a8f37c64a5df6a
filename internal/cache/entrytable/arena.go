package entrytable

import (
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/offheap"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// blockBytes is the unit of allocation, and the size of the largest record.
	blockBytes      = 16 << 10
	recordAlignment = 16
	headerBytes     = int(unsafe.Sizeof(record{}))
	slotBytes       = int(unsafe.Sizeof(slot(0)))
	// Smaller indexes are on the Go heap, which has no huge pages.
	minMappedSlotCount = 2048
)

// address locates a record in the arena, in units of recordAlignment.
type address uint32

func (a address) add(byteCount int) address { return a + address(byteCount/recordAlignment) }

// arena is the memory of all records and of the large indexes. All shards take blocks and slots
// from the low ends of its regions.
type arena struct {
	records, slots *offheap.Region
	usedBlockCount atomic.Int64
	usedSlotBytes  atomic.Int64
}

func newArena(blockCount, maxEntries int) (*arena, error) {
	records, err := offheap.Map(blockCount * blockBytes)
	if err != nil {
		return nil, err
	}
	// An index has under three slots per entry, and its predecessors together have fewer than it.
	slots, err := offheap.Map(2 * 3 * slotBytes * maxEntries)
	if err != nil {
		records.Close()
		return nil, err
	}
	return &arena{records: records, slots: slots}, nil
}

func (a *arena) close() {
	a.records.Close()
	a.slots.Close()
}

// allocateSlots returns count empty slots.
func (a *arena) allocateSlots(count int) []slot {
	if count < minMappedSlotCount {
		return make([]slot, count)
	}
	end := int(a.usedSlotBytes.Add(int64(count * slotBytes)))
	a.slots.MarkUsed(end)
	memory := a.slots.Bytes[end-count*slotBytes : end]
	return unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), count)
}

func (a *arena) releaseSlots(slots []slot) {
	if len(slots) >= minMappedSlotCount {
		a.slots.Release(unsafe.Slice((*byte)(unsafe.Pointer(&slots[0])), len(slots)*slotBytes))
	}
}

// allocateBlock returns a block that was never used. The shards' quotas add up to the arena's size.
func (a *arena) allocateBlock() address {
	usedBlockCount := a.usedBlockCount.Add(1)
	a.records.MarkUsed(int(usedBlockCount) * blockBytes)
	return address((usedBlockCount - 1) * (blockBytes / recordAlignment))
}

func (a *arena) getRecord(at address) *record {
	return (*record)(unsafe.Pointer(&a.records.Bytes[int(at)*recordAlignment]))
}

// record is the header of an entry in the arena. The key and the value follow it.
type record struct {
	rangeID      uint64
	position     routing.Position
	witnessEpoch uint32
	hash         uint32
	sizeBytes    uint16 // header and padding included; a shorter value does not reduce it
	keyBytes     uint16
	valueBytes   uint16
	frequency    uint8 // reads that eviction has not yet credited, up to maxFrequency
	queue        queueID
}

func getRecordSize(keyBytes, valueBytes int) int {
	return (headerBytes + keyBytes + valueBytes + recordAlignment - 1) &^ (recordAlignment - 1)
}

func (r *record) getBytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), r.sizeBytes) }

func (r *record) getKey() []byte { return r.getBytes()[headerBytes:][:r.keyBytes] }

func (r *record) getValue() []byte { return r.getBytes()[headerBytes+int(r.keyBytes):][:r.valueBytes] }

func (r *record) getTag() routing.Tag {
	return routing.Tag{RangeID: r.rangeID, WitnessEpoch: r.witnessEpoch}
}

// setEntry requires that the value fits in the record.
func (r *record) setEntry(entry Entry) {
	r.rangeID, r.witnessEpoch, r.position = entry.Tag.RangeID, entry.Tag.WitnessEpoch, entry.Position
	r.valueBytes = uint16(len(entry.Value))
	copy(r.getValue(), entry.Value)
}
