package apply

import (
	"bytes"
	"hash/maphash"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const minSlotCount = 256

var writeHashSeed = maphash.MakeSeed()

// bufferedWrite is the newest state of one key.
type bufferedWrite struct {
	storage.Write
	// result is the result of the write that set this state, if the caller asked for it. It belongs
	// to the entry with the number entryNumber.
	result      *wire.WriteResult
	entryNumber int
}

// writeBuffer holds the key changes of a batch, for the conditions of its later writes.
type writeBuffer struct {
	// arena holds the keys and values. Written bytes are immutable until reset.
	arena  []byte
	writes []bufferedWrite
	// slots is an open-addressing index of writes, at most half full. A slot is 0, or an index plus 1.
	// Unlike a map, it costs a small batch nothing that an earlier batch was large.
	slots []int32
}

// findSlot returns the slot of key, or the empty one where it belongs.
func (b *writeBuffer) findSlot(key []byte) *int32 {
	mask := uint64(len(b.slots) - 1)
	for index := maphash.Bytes(writeHashSeed, key); ; index++ {
		if slot := &b.slots[index&mask]; *slot == 0 || bytes.Equal(b.writes[*slot-1].Key, key) {
			return slot
		}
	}
}

func (b *writeBuffer) rebuildSlots(slotCount int) {
	b.slots = append(b.slots[:0], make([]int32, slotCount)...)
	for index := range b.writes {
		*b.findSlot(b.writes[index].Key) = int32(index + 1)
	}
}

// findWrite returns the buffered state of key, or nil.
func (b *writeBuffer) findWrite(key []byte) *bufferedWrite {
	if len(b.writes) > 0 {
		if slot := *b.findSlot(key); slot != 0 {
			return &b.writes[slot-1]
		}
	}
	return nil
}

// addWrite buffers next as the state of key. The returned pointer is valid until the next call.
func (b *writeBuffer) addWrite(key []byte, next *writeop.Mutation) *bufferedWrite {
	if 2*len(b.writes) >= len(b.slots) {
		b.rebuildSlots(max(minSlotCount, 4*len(b.slots)))
	}
	if byteCount := len(key) + len(next.Body) + keys.MaxValueOverheadBytes; byteCount > cap(b.arena)-len(b.arena) {
		b.arena = make([]byte, 0, max(2*cap(b.arena), byteCount)) // The earlier writes keep the old memory, so a copy would only add to it.
	}
	slot := b.findSlot(key)
	if *slot == 0 {
		b.arena = append(b.arena, key...)
		b.writes = append(b.writes, bufferedWrite{Write: storage.Write{Key: b.arena[len(b.arena)-len(key):]}})
		*slot = int32(len(b.writes))
	}
	buffered := &b.writes[*slot-1]
	valueStart := len(b.arena)
	switch {
	case next.IsDelete:
	case next.Version == 0:
		b.arena = append(b.arena, next.Body...)
	default:
		b.arena = keys.AppendRevisedValue(b.arena, next.Version, next.Revision, next.ModifiedUnixNanoseconds, next.Body)
	}
	buffered.Value, buffered.IsDelete = b.arena[valueStart:], next.IsDelete
	return buffered
}

// deleteSpan turns the buffered writes in [start, end) into deletions.
func (b *writeBuffer) deleteSpan(start, end []byte) {
	for index := range b.writes {
		if w := &b.writes[index]; bytes.Compare(start, w.Key) <= 0 && bytes.Compare(w.Key, end) < 0 {
			w.Value, w.IsDelete = nil, true
		}
	}
}

func (b *writeBuffer) reset() {
	clear(b.writes)
	b.arena, b.writes, b.slots = b.arena[:0], b.writes[:0], b.slots[:0]
}
