package importer

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// noModifiedAt is the modifiedAt of a line without that field.
const noModifiedAt = math.MinInt64

// origin is the location of a line.
type origin struct{ inputIndex, lineNumber uint64 }

func (o origin) format(inputs []Input) string {
	return fmt.Sprintf("%s, line %d", inputs[o.inputIndex].Name, o.lineNumber)
}

// record is one parsed line.
type record struct {
	origin
	// key is a storage key, and body the result of keys.AppendBody.
	key, body []byte
	// modifiedAt is in Unix nanoseconds.
	modifiedAt int64
}

// lengthBytes is the size of the length that precedes an encoded record.
const lengthBytes = 4

// appendEncoding appends the form that a sorted run has.
func (r *record) appendEncoding(buffer []byte) []byte {
	start := len(buffer)
	buffer = protowire.AppendBytes(binary.LittleEndian.AppendUint32(buffer, 0), r.key)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.inputIndex), r.lineNumber)
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(r.modifiedAt)), r.body...)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start))
	return buffer
}

// getEncodedSize returns the size of the encoded record at the start of data.
func getEncodedSize(data []byte) int { return int(binary.LittleEndian.Uint32(data)) }

func getEncodedKey(encoded []byte) []byte {
	key, _ := protowire.ConsumeBytes(encoded[lengthBytes:])
	return key
}

// decode makes r alias encoded.
func (r *record) decode(encoded []byte) {
	var keyBytes, indexBytes, numberBytes int
	r.key, keyBytes = protowire.ConsumeBytes(encoded[lengthBytes:])
	rest := encoded[lengthBytes+keyBytes:]
	r.inputIndex, indexBytes = binary.Uvarint(rest)
	r.lineNumber, numberBytes = binary.Uvarint(rest[indexBytes:])
	rest = rest[indexBytes+numberBytes:]
	r.modifiedAt, r.body = int64(binary.LittleEndian.Uint64(rest)), rest[8:]
}

// appendValue appends the stored value. defaultModifiedAt is for a line without a time.
func (r *record) appendValue(buffer []byte, version uint64, defaultModifiedAt int64) []byte {
	if r.modifiedAt == noModifiedAt {
		return keys.AppendValue(buffer, version, defaultModifiedAt, r.body)
	}
	return keys.AppendValue(buffer, version, r.modifiedAt, r.body)
}
