package entrytable

import (
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/offheap"
	"github.com/zephyrline/zephyr/internal/routing"
)

const (
	// blockBytes is the unit of allocation, and the size of the largest record.
	blockBytes      = 16 << 10
	recordAlignment = 16
	headerBytes     = int(unsafe.Sizeof(record{}))
)

// address locates a record in the arena, in units of recordAlignment.
type address uint32

func (a address) add(byteCount int) address { return a + address(byteCount/recordAlignment) }

// arena is the memory of all records. All shards take blocks from its low end.
type arena struct {
	*offheap.Region
	usedBlockCount atomic.Int64
}

func newArena(blockCount int) (*arena, error) {
	region, err := offheap.Map(blockCount * blockBytes)
	return &arena{Region: region}, err
}

// allocateBlock returns a block that was never used. The shards' quotas add up to the arena's size.
func (a *arena) allocateBlock() address {
	usedBlockCount := a.usedBlockCount.Add(1)
	a.MarkUsed(int(usedBlockCount) * blockBytes)
	return address((usedBlockCount - 1) * (blockBytes / recordAlignment))
}

func (a *arena) getRecord(at address) *record {
	return (*record)(unsafe.Pointer(&a.Bytes[int(at)*recordAlignment]))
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
