package page

import (
	"encoding/binary"
	"slices"
)

// zeroWord ends the arena and the page, so that any of their bytes can be loaded as part of a word.
var zeroWord [wordBytes]byte

// Builder encodes records, added in strictly ascending key order, as one page. Call Reset before
// each page. A Builder keeps its buffers, so reuse it.
type Builder struct {
	targetBytes int
	isFull      bool
	// isRejectedKeyForeign means that Add has rejected a key without the common prefix of the page's
	// keys. A listing of that prefix may copy the page, so it must show no trace of that record.
	isRejectedKeyForeign bool
	decodedBytes         int
	// arena holds the keys and values, and then zeroWord.
	arena  []byte
	keys   keyEncoder
	values valueEncoder
	output output
}

// Reset starts an empty page that Add fills up to targetBytes.
func (b *Builder) Reset(targetBytes int) {
	b.targetBytes, b.isFull, b.arena = targetBytes, false, append(b.arena[:0], zeroVector[:]...)
	b.isRejectedKeyForeign, b.decodedBytes = false, 0
	b.keys.reset()
	b.values.reset()
}

// Add copies a record into the page and returns true, or returns false if the page would then exceed
// its target size or MaxRecords, or has one record above that size. After false, call Finish and add the record to the next page. An
// empty page accepts any record, so only a page of one record can exceed its target. The value of a
// deletion is ignored.
func (b *Builder) Add(key, value []byte, isDelete bool) bool {
	if b.isFull || b.Len() == MaxRecords {
		return false
	}
	// A second record rarely makes a page smaller, and a rejected one has both analysed once more.
	if b.Len() == 1 && b.decodedBytes > b.targetBytes {
		return false
	}
	decodedBytes := b.decodedBytes
	b.appendRecord(key, value, isDelete)
	// While the plain encoding fits, the statistics wait, because they are cheaper in one batch.
	if b.Len() == 1 || b.addFraming(b.keys.getPlainBytes()+b.values.getPlainBytes()) <= b.targetBytes ||
		b.update() <= b.targetBytes {
		return true
	}
	b.keys.removeLast()
	b.values.removeLast()
	b.isFull, b.decodedBytes = true, decodedBytes
	first, last := b.GetKey(0), b.GetKey(b.Len()-1)
	b.isRejectedKeyForeign = countSharedPrefix(first, key) < countSharedPrefix(first, last)
	return false
}

func (b *Builder) appendRecord(key, value []byte, isDelete bool) {
	if isDelete {
		value = nil
	}
	start := len(b.arena) - vectorBytes
	b.arena = append(append(append(b.arena[:start], key...), value...), zeroVector[:]...)
	b.keys.add(b.arena, newTextCell(start, len(key)))
	b.values.add(b.arena, newTextCell(start+len(key), len(value)), isDelete)
	b.decodedBytes += len(key) + len(value)
}

// GetKey returns the key of the record with index. It is valid until the page changes.
func (b *Builder) GetKey(index int) []byte { return b.keys.keys[index].getText(b.arena) }

// HasDeletions reports whether a record is a deletion.
func (b *Builder) HasDeletions() bool {
	return slices.ContainsFunc(b.values.shapes, func(s shape) bool { return s.kind == shapeDeletion })
}

// Len returns the number of records in the page.
func (b *Builder) Len() int { return len(b.keys.keys) }

// Finish appends the page to buffer.
func (b *Builder) Finish(buffer []byte) []byte {
	o := &b.output
	o.header, o.data = o.header[:0], o.data[:0]
	o.addParameter(b.Len())
	if b.Len() > 0 {
		o.header = binary.AppendUvarint(o.header, uint64(b.decodedBytes))
		// The statistics still cover a rejected record. That is correct, but may widen the columns.
		if b.isRejectedKeyForeign || b.update() > b.targetBytes && b.isFull {
			b.rebuildStatistics()
		}
		b.keys.write(o, b.arena)
		b.values.write(o, b.arena)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(o.header)))
	return append(append(append(buffer, o.header...), o.data...), zeroWord[:]...)
}

// update chooses the encodings of keys and values, and returns the size of the page.
func (b *Builder) update() int {
	return b.addFraming(b.keys.update(b.arena) + b.values.update(b.arena))
}

// addFraming returns the size of a page whose keys and values take byteCount bytes. It counts the
// header's length as if the header were the whole page.
func (b *Builder) addFraming(byteCount int) int {
	byteCount += getUvarintBytes(uint64(b.Len())) + getUvarintBytes(uint64(b.decodedBytes))
	return getUvarintBytes(uint64(byteCount)) + byteCount + wordBytes
}

func (b *Builder) rebuildStatistics() {
	keys, values := b.keys.keys, b.values.values
	b.keys.reset()
	b.values.reset()
	for i := range keys {
		b.keys.add(b.arena, keys[i].cell)
		b.values.add(b.arena, values[i].cell, values[i].isDelete)
	}
	b.update()
}
