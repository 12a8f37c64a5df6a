package page

import (
	"bytes"
	"encoding/binary"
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
	records     []byte
	remaining   []byte
	recordCount int
	index       int
	key, value  []byte
	isDelete    bool
	err         error
}

// Reset positions the reader before the first record of page, which must not change while it is read.
func (r *Reader) Reset(page []byte) error {
	*r = Reader{index: -1}
	if len(page) < 2 {
		r.err = ErrCorrupt
		return r.err
	}
	r.recordCount, r.records, r.remaining = int(binary.LittleEndian.Uint16(page)), page[2:], page[2:]
	return nil
}

// Len returns the number of records in the page.
func (r *Reader) Len() int { return r.recordCount }

// Find resets the reader to page and looks up key. If the result is Present, it appends the value
// to buffer. It leaves the reader's position undefined.
func (r *Reader) Find(page, key, buffer []byte) ([]byte, Result, error) {
	if r.Reset(page) != nil || !r.SeekGE(key) || !bytes.Equal(r.key, key) {
		return buffer, Absent, r.err
	}
	if r.isDelete {
		return buffer, Deleted, nil
	}
	return r.AppendValue(buffer), Present, r.err
}

// SeekGE moves to the first record whose key is at least key, and reports whether there is one.
func (r *Reader) SeekGE(key []byte) bool {
	r.index, r.remaining = -1, r.records
	for r.Next() {
		if bytes.Compare(r.key, key) >= 0 {
			return true
		}
	}
	return false
}

// Next moves to the next record. It returns false at the end of the page or after an error.
func (r *Reader) Next() bool {
	if r.err != nil || r.index+1 >= r.recordCount {
		return false
	}
	r.index++
	r.key = r.readBytes(r.readUvarint())
	valueHeader := r.readUvarint()
	r.isDelete = valueHeader == 0
	r.value = r.readBytes(max(valueHeader, 1) - 1)
	return r.err == nil
}

// Index returns the index of the current record in the page.
func (r *Reader) Index() int { return r.index }

// Key returns the key of the current record. It is valid until the reader moves.
func (r *Reader) Key() []byte { return r.key }

// IsDelete reports whether the current record is a deletion.
func (r *Reader) IsDelete() bool { return r.isDelete }

// AppendValue decodes the value of the current record and appends it to buffer. It may overwrite the
// spare capacity of buffer. Records whose value is not requested cost only their key. Check Err
// before using the result.
func (r *Reader) AppendValue(buffer []byte) []byte { return append(buffer, r.value...) }

// Err returns ErrCorrupt if the reader has met an invalid encoding since Reset.
func (r *Reader) Err() error { return r.err }

func (r *Reader) readUvarint() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.err = ErrCorrupt
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

func (r *Reader) readBytes(length uint64) []byte {
	if length > uint64(len(r.remaining)) {
		r.err = ErrCorrupt
		return nil
	}
	result := r.remaining[:length]
	r.remaining = r.remaining[length:]
	return result
}
