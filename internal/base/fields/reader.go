// Package fields reads records that are a fixed sequence of protowire values without tags.
package fields

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

const fixed64Bytes = 8

// ErrTruncated is the error of a [Reader] that has met an incomplete or overlong field.
var ErrTruncated = errors.New("a field exceeds its record")

// Reader consumes the fields of Remaining. From its first error on it returns zero values, so a caller
// reads a whole record and then checks Err once.
type Reader struct {
	Remaining []byte
	Err       error
}

// ReadVarint reads what protowire.AppendVarint has written.
func (r *Reader) ReadVarint() uint64 {
	value, length := protowire.ConsumeVarint(r.Remaining)
	r.skipBytes(length)
	return value
}

// ReadFixed64 reads what protowire.AppendFixed64 has written.
func (r *Reader) ReadFixed64() uint64 {
	if len(r.Remaining) < fixed64Bytes {
		r.SetError(ErrTruncated)
		return 0
	}
	value := binary.LittleEndian.Uint64(r.Remaining)
	r.Remaining = r.Remaining[fixed64Bytes:]
	return value
}

// ReadBytes reads what protowire.AppendBytes has written. The result aliases the input.
func (r *Reader) ReadBytes() []byte {
	value, length := protowire.ConsumeBytes(r.Remaining)
	r.skipBytes(length)
	return value
}

// CopyBytes is ReadBytes for a result that must not keep the whole input in memory.
func (r *Reader) CopyBytes() []byte { return bytes.Clone(r.ReadBytes()) }

// SetError ends the input with err, unless the reader has an error already.
func (r *Reader) SetError(err error) {
	if r.Err == nil {
		r.Remaining, r.Err = nil, err
	}
}

// skipBytes takes a length from protowire, which is negative for an error.
func (r *Reader) skipBytes(length int) {
	if length < 0 {
		r.SetError(ErrTruncated)
	} else {
		r.Remaining = r.Remaining[length:]
	}
}
