package page

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// The CPU cannot predict reads that alternate between columns, so a Reader prefetches.
const (
	// searchedBytes is about the size of the header and the keys of a 4 KiB page of objects.
	searchedBytes = 768
	iteratedBytes = 4096
)

// Result is the outcome of Find.
type Result uint8

const (
	// Absent means that the page has no record with the key.
	Absent Result = iota
	// Present means that the page has a value for the key.
	Present
	// Deleted means that the page has a deletion of the key.
	Deleted
)

// Reader searches and iterates over one page at a time. The zero value is ready for Reset. A Reader
// keeps its buffers and allocates nothing once they have grown, so reuse it. It never modifies the
// page, and never panics, whatever the page holds.
type Reader struct {
	input        input
	recordCount  int
	decodedBytes int
	keys         keyDecoder
	values       valueDecoder
	// hasParsedValues is false while values describes another page.
	hasParsedValues bool
	// index is that of the current record: -1 before the first one, and recordCount after the last.
	index int
	key   []byte
}

// Reset positions the reader before the first record of page, which must not change while it is read.
func (r *Reader) Reset(page []byte) error {
	_ = r.ResetLazily(page) // The error stays.
	r.parseValues()
	return r.Err()
}

// ResetLazily is like Reset, for a caller that may need only keys. The header of the values is parsed
// and checked at their first use.
func (r *Reader) ResetLazily(page []byte) error {
	prefetchStart(page, iteratedBytes)
	r.parseKeys(page)
	return r.Err()
}

func (r *Reader) parseValues() {
	if !r.hasParsedValues && r.recordCount > 0 {
		r.hasParsedValues = true
		r.values.parse(&r.input, r.recordCount)
	}
}

// parseKeys parses page up to its values, and reports whether it has records.
func (r *Reader) parseKeys(page []byte) bool {
	r.input, r.recordCount, r.decodedBytes, r.index, r.hasParsedValues = input{page: page}, 0, 0, -1, false
	in, dataEnd := &r.input, len(page)-wordBytes
	headerBytes, start := binary.Uvarint(page)
	if start <= 0 || start > dataEnd || headerBytes > uint64(dataEnd-start) {
		in.isCorrupt = true
		return false
	}
	in.headerOffset, in.headerEnd = start, start+int(headerBytes)
	in.dataOffset, in.dataEnd = in.headerEnd, dataEnd
	if r.recordCount = in.readParameter(MaxRecords); r.recordCount == 0 {
		return false
	}
	r.decodedBytes = in.readParameter(math.MaxInt32)
	r.keys.parse(in, r.recordCount)
	return true
}

// Len returns the number of records in the page.
func (r *Reader) Len() int { return r.recordCount }

// CountRecords returns what Len would for page, if that is valid, and never more than MaxRecords.
func CountRecords(page []byte) int {
	_, start := binary.Uvarint(page)
	count, _ := binary.Uvarint(page[max(start, 0):])
	return int(min(count, MaxRecords))
}

// GetDecodedBytes returns the total length of the keys and values, as the page's header states it.
func (r *Reader) GetDecodedBytes() int { return r.decodedBytes }

// Find looks up key in page. If the result is Present, it appends the value to buffer, like
// AppendValue. Afterwards the reader has no records until Reset.
func (r *Reader) Find(page, key, buffer []byte) ([]byte, Result, error) {
	defer func() { r.recordCount = 0 }()
	prefetchStart(page, searchedBytes)
	if !r.parseKeys(page) || !r.seekEqual(key) {
		return buffer, Absent, r.Err()
	}
	if r.IsDelete() {
		return buffer, Deleted, nil
	}
	if value := r.AppendValue(buffer); !r.input.isCorrupt {
		return value, Present, nil
	}
	return buffer, Absent, ErrCorrupt
}

// SeekGE moves to the first record whose key is at least key, and reports whether there is one.
func (r *Reader) SeekGE(key []byte) bool {
	// Find the last restart whose key is at most key, or else the first restart.
	interval := r.keys.getRestartInterval()
	low, high := 0, (r.recordCount+interval-1)/interval
	for high-low > 1 {
		middle := (low + high) / 2
		if !r.moveTo(middle * interval) {
			return false
		}
		switch bytes.Compare(r.key, key) {
		case 0:
			return true
		case -1:
			low = middle
		default:
			high = middle
		}
	}
	for hasRecord := r.moveTo(low * interval); hasRecord; hasRecord = r.Next() {
		if bytes.Compare(r.key, key) >= 0 {
			return true
		}
	}
	return false
}

// SeekLast moves to the last record, and reports whether there is one.
func (r *Reader) SeekLast() bool {
	last := r.recordCount - 1
	hasRecord := r.moveTo(last - last%r.keys.getRestartInterval())
	for hasRecord && r.index < last {
		hasRecord = r.Next()
	}
	return hasRecord
}

// Next moves to the next record. It returns false at the end of the page or after an error.
func (r *Reader) Next() bool { return r.moveTo(r.index + 1) }

// moveTo moves to a restart or to the next record.
func (r *Reader) moveTo(index int) bool {
	if r.index = min(index, r.recordCount); !r.hasRecord() {
		return false
	}
	var isValid bool
	r.key, isValid = r.keys.decode(r.key, r.input.page, index)
	r.input.require(isValid)
	return isValid
}

func (r *Reader) hasRecord() bool { return uint(r.index) < uint(r.recordCount) && !r.input.isCorrupt }

// Index returns the index of the current record in the page.
func (r *Reader) Index() int { return r.index }

// Key returns the key of the current record. It is valid until the reader moves.
func (r *Reader) Key() []byte { return r.key }

// IsDelete reports whether the current record is a deletion.
func (r *Reader) IsDelete() bool {
	r.parseValues()
	return r.hasRecord() && r.values.isDelete(r.input.page, r.index)
}

// AppendValue decodes the value of the current record and appends it to buffer. It may overwrite the
// spare capacity of buffer. Records whose value is not requested cost only their key. Check Err
// before using the result.
func (r *Reader) AppendValue(buffer []byte) []byte {
	if r.parseValues(); !r.hasRecord() {
		return buffer
	}
	buffer, isValid := r.values.appendValue(buffer, r.input.page, r.index)
	r.input.require(isValid)
	return buffer
}

// Err returns ErrCorrupt if the reader has met an invalid encoding since Reset.
func (r *Reader) Err() error {
	if r.input.isCorrupt {
		return ErrCorrupt
	}
	return nil
}

func prefetchStart(page []byte, byteCount int) {
	if len(page) > 0 {
		prefetch.BytesForRead(&page[0], min(len(page), byteCount))
	}
}
