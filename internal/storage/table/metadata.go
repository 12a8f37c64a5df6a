package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/zephyrline/zephyr/internal/storage"
)

const nameSuffix = ".table"

// ID identifies a file. The checksum of every block covers it.
type ID struct {
	// Number gives the name of the file.
	Number uint64
	// Salt differs between files that may get the same number.
	Salt uint64
}

// FormatName returns the name of the file with number.
func FormatName(number uint64) string { return fmt.Sprintf("%08d%s", number, nameSuffix) }

// ParseName is the inverse of FormatName.
func ParseName(name string) (number uint64, isTable bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, nameSuffix), 10, 64)
	return number, err == nil && name == FormatName(number)
}

// Metadata is what a reader must know of a file. The file ends with a copy, which must match.
type Metadata struct {
	ID
	// FirstKey and LastKey are the keys of the first and the last record.
	FirstKey, LastKey []byte
	// RecordCount includes the deletions.
	RecordCount, DeletionCount uint64

	// The sections of the file start at block 0, indexStart, filterStart and rootStart.
	indexStart, filterStart, rootStart, blockCount uint32
	// digest covers the checksums of all frames before the root.
	digest uint32
}

// GetSize returns the bytes of the file.
func (m *Metadata) GetSize() int64 { return int64(m.blockCount) * blockBytes }

// GetDataSize returns the bytes of the file's pages.
func (m *Metadata) GetDataSize() int64 { return int64(m.indexStart) * blockBytes }

// GetIndexSize returns the bytes of the file's index blocks.
func (m *Metadata) GetIndexSize() int64 { return int64(m.filterStart-m.indexStart) * blockBytes }

// GetFilterSize returns the bytes of the file's filter.
func (m *Metadata) GetFilterSize() int64 { return int64(m.rootStart-m.filterStart) * blockBytes }

func (m *Metadata) getFixedFields() ([4]*uint64, [5]*uint32) {
	return [...]*uint64{&m.Number, &m.Salt, &m.RecordCount, &m.DeletionCount},
		[...]*uint32{&m.indexStart, &m.filterStart, &m.rootStart, &m.blockCount, &m.digest}
}

// Append appends the encoding of the metadata to buffer.
func (m *Metadata) Append(buffer []byte) []byte {
	longFields, shortFields := m.getFixedFields()
	for _, field := range longFields {
		buffer = binary.LittleEndian.AppendUint64(buffer, *field)
	}
	for _, field := range shortFields {
		buffer = binary.LittleEndian.AppendUint32(buffer, *field)
	}
	for _, key := range [][]byte{m.FirstKey, m.LastKey} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
	}
	return buffer
}

var errMalformedMetadata = fmt.Errorf("%w: malformed table metadata", storage.ErrCorrupt)

// DecodeMetadata decodes what Append has written at the start of data. The result does not alias data.
func DecodeMetadata(data []byte) (m Metadata, rest []byte, err error) {
	longFields, shortFields := m.getFixedFields()
	if len(data) < 8*len(longFields)+4*len(shortFields) {
		return Metadata{}, nil, errMalformedMetadata
	}
	for _, field := range longFields {
		*field, data = binary.LittleEndian.Uint64(data), data[8:]
	}
	for _, field := range shortFields {
		*field, data = binary.LittleEndian.Uint32(data), data[4:]
	}
	for _, key := range []*[]byte{&m.FirstKey, &m.LastKey} {
		length, size := binary.Uvarint(data)
		if size <= 0 || length > uint64(len(data)-size) {
			return Metadata{}, nil, errMalformedMetadata
		}
		*key, data = bytes.Clone(data[size:][:length]), data[size:][length:]
	}
	if m.RecordCount == 0 || m.indexStart == 0 || m.indexStart >= m.filterStart || m.filterStart > m.rootStart || m.rootStart >= m.blockCount {
		return Metadata{}, nil, errMalformedMetadata
	}
	return m, data, nil
}
