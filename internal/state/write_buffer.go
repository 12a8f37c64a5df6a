package state

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
)

// bufferedWrite is the newest state of one key.
type bufferedWrite struct {
	key, value []byte
	isDelete   bool
	// result is the result of the write that set this state, if the caller asked for it. It belongs
	// to the entry with the number entryNumber.
	result      *wire.WriteResult
	entryNumber int
}

// writeBuffer holds the key changes of a batch. Compared with an indexed Pebble batch, it is
// cheaper to search, drops overwritten values, and inserts into the memtable in key order, which
// lets the skiplist reuse the previous search path.
type writeBuffer struct {
	// arena holds the keys and values. Written bytes are immutable until reset.
	arena  []byte
	writes []bufferedWrite
	// indexByKey maps a key, which aliases the arena, to its index in writes.
	indexByKey map[string]int
	sorted     []*bufferedWrite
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
		b.writes = append(b.writes, bufferedWrite{key: key})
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
	buffered.value, buffered.isDelete = b.arena[valueStart:], write.IsDelete
	return buffered
}

// deleteSpan turns the buffered writes in [start, end) into deletions.
func (b *writeBuffer) deleteSpan(start, end []byte) {
	for index := range b.writes {
		if w := &b.writes[index]; bytes.Compare(start, w.key) <= 0 && bytes.Compare(w.key, end) < 0 {
			w.value, w.isDelete = nil, true
		}
	}
}

// copyTo adds the buffered writes to batch in key order.
func (b *writeBuffer) copyTo(batch *pebble.Batch) error {
	for index := range b.writes {
		b.sorted = append(b.sorted, &b.writes[index])
	}
	slices.SortFunc(b.sorted, func(x, y *bufferedWrite) int { return bytes.Compare(x.key, y.key) })
	for _, w := range b.sorted {
		var err error
		if w.isDelete {
			err = batch.Delete(w.key, nil)
		} else {
			err = batch.Set(w.key, w.value, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *writeBuffer) reset() {
	clear(b.indexByKey)
	clear(b.writes)
	b.arena, b.writes, b.sorted = b.arena[:0], b.writes[:0], b.sorted[:0]
}
