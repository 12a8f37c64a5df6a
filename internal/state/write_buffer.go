package state

import (
	"bytes"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/memtable"
)

// bufferedWrite is the newest state of one key.
type bufferedWrite struct {
	memtable.Write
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
	// indexByKey maps a key, which aliases the arena, to its index in writes.
	indexByKey map[string]int
}

// findWrite returns the buffered state of key, or nil.
func (b *writeBuffer) findWrite(key []byte) *bufferedWrite {
	if index, exists := b.indexByKey[string(key)]; exists {
		return &b.writes[index]
	}
	return nil
}

// addWrite buffers the effect of write. If version is 0, the body is stored verbatim. The returned
// pointer is valid until the next call.
func (b *writeBuffer) addWrite(write *wire.Write, version uint64, unixNanoseconds int64) *bufferedWrite {
	buffered := b.findWrite(write.Key)
	if buffered == nil {
		b.arena = append(b.arena, write.Key...)
		key := b.arena[len(b.arena)-len(write.Key):]
		b.indexByKey[unsafe.String(unsafe.SliceData(key), len(key))] = len(b.writes)
		b.writes = append(b.writes, bufferedWrite{Write: memtable.Write{Key: key}})
		buffered = &b.writes[len(b.writes)-1]
	}
	valueStart := len(b.arena)
	switch {
	case write.IsDelete:
	case version == 0:
		b.arena = append(b.arena, write.Body...)
	default:
		b.arena = keys.AppendValue(b.arena, version, unixNanoseconds, write.Body)
	}
	buffered.Value, buffered.IsDelete = b.arena[valueStart:], write.IsDelete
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
	clear(b.indexByKey)
	clear(b.writes)
	b.arena, b.writes = b.arena[:0], b.writes[:0]
}
