package page

import "encoding/binary"

// Builder encodes records, added in strictly ascending key order, as one page. Call Reset before
// each page. A Builder keeps its buffers, so reuse it.
type Builder struct {
	targetBytes int
	recordCount int
	records     []byte
}

// Reset starts an empty page that Add fills up to targetBytes.
func (b *Builder) Reset(targetBytes int) {
	*b = Builder{targetBytes: targetBytes, records: b.records[:0]}
}

// Add copies a record into the page and returns true, or returns false if the page would then exceed
// its target size or MaxRecords. After false, call Finish and add the record to the next page. An
// empty page accepts any record, so only a page of one record can exceed its target. The value of a
// deletion is ignored.
func (b *Builder) Add(key, value []byte, isDelete bool) bool {
	start, valueHeader := len(b.records), uint64(len(value)+1)
	if isDelete {
		value, valueHeader = nil, 0
	}
	b.records = append(binary.AppendUvarint(b.records, uint64(len(key))), key...)
	b.records = append(binary.AppendUvarint(b.records, valueHeader), value...)
	if b.recordCount > 0 && (2+len(b.records) > b.targetBytes || b.recordCount == MaxRecords) {
		b.records = b.records[:start]
		return false
	}
	b.recordCount++
	return true
}

// Len returns the number of records in the page.
func (b *Builder) Len() int { return b.recordCount }

// Finish appends the page to buffer.
func (b *Builder) Finish(buffer []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(b.recordCount)), b.records...)
}
