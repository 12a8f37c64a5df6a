package storage

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// maxWatchDepth bounds the work per write. A deeper directory is watched as a part of its ancestor.
	maxWatchDepth = 16
	// maxSuffixBytes makes a slot one cache line.
	maxSuffixBytes = 46
	// watchGroupSize is the number of slots whose cache misses overlap.
	watchGroupSize = 64
)

// PrefixWatches tells how many of the keys with a prefix are as they were at an earlier time, without reading
// them. It is safe for concurrent use.
//
// A watch covers a directory: the keys that share a prefix up to a slash or a zero byte. Its slot has the lowest
// key that has been written there since the watch began. So a write costs one hash for each level of its key at
// which anything is watched, whatever the number of watches. The watches of a directory share its slot, so
// after a write the first one that is renewed ends the others.
//
// The engine reports each change while no view can be opened, and before the call that makes it returns.
type PrefixWatches struct {
	// tags has, for each of slots, bits of its directory's hash, or 0.
	tags  []atomic.Uint32
	slots []watchSlot
	// depths has a bit for each number of separators that a watched directory has had, less one.
	depths atomic.Uint32
	// hasFirstByte is set for the first byte of each prefix that has been watched.
	hasFirstByte [256]atomic.Bool
	// epoch rises with each change whose keys are not known one by one, and ends all watches.
	epoch atomic.Uint64
}

type watchSlot struct {
	mutex sync.Mutex
	// generation rises whenever the slot forgets a write, or changes its directory.
	generation uint64
	// If isWritten, suffix[:suffixLength] is the start of what follows the directory in the lowest written key.
	isWritten    bool
	suffixLength uint8
	suffix       [maxSuffixBytes]byte
}

// PrefixWatch is the state of one watcher. The zero value has ended.
type PrefixWatch struct {
	slot              *watchSlot
	generation, epoch uint64
	directoryLength   int
}

// NewPrefixWatches returns a table with slotCount slots of 68 bytes. Watches that need the same slot end each other.
func NewPrefixWatches(slotCount int) *PrefixWatches {
	return &PrefixWatches{tags: make([]atomic.Uint32, slotCount), slots: make([]watchSlot, slotCount)}
}

// findSeparator returns the offset of the first slash or zero byte from offset on, or len(key).
func findSeparator(key []byte, offset int) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(key); offset += 8 {
		zeros := binary.LittleEndian.Uint64(key[offset:])
		slashes := zeros ^ '/'*lowBits
		// A borrow can mark only bytes above the first match.
		if matches := ((zeros-lowBits)&^zeros | (slashes-lowBits)&^slashes) & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(key) && key[offset] != '/' && key[offset] != 0 {
		offset++
	}
	return offset
}

func (w *PrefixWatches) locateDirectory(directory []byte) (index int, tag uint32) {
	hash := xxh3.Hash(directory)
	high, _ := bits.Mul64(hash, uint64(len(w.slots)))
	return int(high), uint32(hash) | 1
}

// RenewWatch starts watch anew on the keys with prefix, which has a slash or a zero byte. It returns the
// result of AppendUnchangedEnd for the previous period, which must have had the same prefix.
func (w *PrefixWatches) RenewWatch(watch *PrefixWatch, buffer, prefix []byte) []byte {
	depth, length := 0, 0
	for offset := findSeparator(prefix, 0); offset < len(prefix) && depth < maxWatchDepth; offset = findSeparator(prefix, length) {
		depth, length = depth+1, offset+1
	}
	if bit := uint32(1) << (depth - 1); w.depths.Load()&bit == 0 || !w.hasFirstByte[prefix[0]].Load() {
		w.depths.Or(bit)
		w.hasFirstByte[prefix[0]].Store(true)
	}
	index, tag := w.locateDirectory(prefix[:length])
	slot, epoch := &w.slots[index], w.epoch.Load()
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	buffer = watch.appendUnchangedEnd(buffer, prefix, epoch)
	if slot.isWritten || w.tags[index].Load() != tag {
		w.tags[index].Store(tag)
		slot.generation, slot.isWritten = slot.generation+1, false
	}
	*watch = PrefixWatch{slot: slot, generation: slot.generation, epoch: epoch, directoryLength: length}
	return buffer
}

// AppendUnchangedEnd appends a bound to buffer: no key below it with the prefix of watch has changed since
// RenewWatch. That covers every change that has returned, and every one that an open view has. The bound may be lower
// than necessary, and is empty once the watch has ended.
func (w *PrefixWatches) AppendUnchangedEnd(watch *PrefixWatch, buffer, prefix []byte) []byte {
	if watch.slot == nil {
		return buffer
	}
	watch.slot.mutex.Lock()
	defer watch.slot.mutex.Unlock()
	return watch.appendUnchangedEnd(buffer, prefix, w.epoch.Load())
}

// appendUnchangedEnd requires the mutex of the slot, if there is one.
func (watch *PrefixWatch) appendUnchangedEnd(buffer, prefix []byte, epoch uint64) []byte {
	switch slot := watch.slot; {
	case slot == nil || slot.generation != watch.generation || epoch != watch.epoch:
		return buffer
	case slot.isWritten:
		return append(append(buffer, prefix[:watch.directoryLength]...), slot.suffix[:slot.suffixLength]...)
	default:
		buffer = append(buffer, prefix[:watch.directoryLength]...)
		buffer[len(buffer)-1]++ // The separator's successor sorts after the whole directory.
		return buffer
	}
}

// watchedWrite is the rest of a written key, in a directory that probably has the slot with index.
type watchedWrite struct {
	suffix []byte
	index  int
	tag    uint32
}

// RecordBatch follows the commit of batch.
func (w *PrefixWatches) RecordBatch(batch Batch) {
	depths := w.depths.Load()
	if depths == 0 {
		return
	}
	for _, span := range batch.DeletedSpans {
		if w.mayOverlap(span) {
			w.EndAll()
		}
	}
	group := make([]watchedWrite, 0, watchGroupSize+maxWatchDepth)
	for writeIndex := range batch.Writes {
		key := batch.Writes[writeIndex].Key
		if !w.hasFirstByte[key[0]].Load() {
			continue
		}
		for end, remainingDepths := 0, depths; remainingDepths != 0; remainingDepths >>= 1 {
			if end = findSeparator(key, end) + 1; end > len(key) {
				break
			}
			if remainingDepths&1 != 0 {
				index, tag := w.locateDirectory(key[:end])
				group = append(group, watchedWrite{key[end:], index, tag})
			}
		}
		if len(group) >= watchGroupSize {
			w.recordWrites(group)
			group = group[:0]
		}
	}
	w.recordWrites(group)
}

func (w *PrefixWatches) mayOverlap(span Span) bool {
	for symbol := range w.hasFirstByte {
		first := []byte{byte(symbol)}
		if w.hasFirstByte[symbol].Load() && bytes.Compare(span.Start[:min(1, len(span.Start))], first) <= 0 && bytes.Compare(first, span.End) < 0 {
			return true
		}
	}
	return false
}

func (w *PrefixWatches) recordWrites(writes []watchedWrite) {
	matches := writes[:0]
	for _, write := range writes {
		if w.tags[write.index].Load() == write.tag {
			prefetch.ForWrite(&w.slots[write.index])
			matches = append(matches, write)
		}
	}
	for _, write := range matches {
		slot := &w.slots[write.index]
		slot.mutex.Lock()
		if !slot.isWritten || bytes.Compare(write.suffix, slot.suffix[:slot.suffixLength]) < 0 {
			slot.isWritten, slot.suffixLength = true, uint8(copy(slot.suffix[:], write.suffix))
		}
		slot.mutex.Unlock()
	}
}

// EndAll follows a change whose keys are not known one by one.
func (w *PrefixWatches) EndAll() { w.epoch.Add(1) }
