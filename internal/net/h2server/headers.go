package h2server

import (
	"encoding/binary"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// typicalFieldCount is above that of a call from gRPC or Connect.
	typicalFieldCount = 12
	staticFieldCount  = 61
	// fieldOverheadBytes is what HTTP/2 counts for a field beyond its name and value.
	fieldOverheadBytes = 32

	errCompression = http2.ConnectionError(http2.ErrCodeCompression)
)

// The first bits of each element of a block, which are followed by an integer.
const (
	indexedFieldPrefix, insertedFieldPrefix, tableSizePrefix, sensitiveFieldPrefix = 0x80, 0x40, 0x20, 0x10
	huffmanPrefix                                                                  = 0x80
)

// staticFields has the table of RFC 7541, appendix A.
var staticFields = func() (fields [staticFieldCount]hpack.HeaderField) {
	for index := range fields {
		decoded, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{indexedFieldPrefix | byte(index+1)}) // Each index is valid.
		fields[index] = decoded[0]
	}
	return fields
}()

// headerBlock is a HEADERS frame with the fields of itself and its CONTINUATION frames, which are not validated.
type headerBlock struct {
	http2.FrameHeader
	fields []hpack.HeaderField
	// byteCount is the size of all fields by the rule of HTTP/2. Those beyond the limit are not in fields.
	byteCount   int
	isTruncated bool
}

func (b *headerBlock) endsStream() bool { return b.Flags.Has(http2.FlagHeadersEndStream) }

// headerDecoder decodes whole HPACK blocks. hpack.Decoder would be a third of the cost of a refusal, because it
// passes each field through several calls, and keeps an encoder's maps. journal/http-gate.md has the measurements.
type headerDecoder struct {
	maxBytes int
	block    headerBlock
	// table is the dynamic table, oldest first.
	table                     []hpack.HeaderField
	tableBytes, maxTableBytes int
}

func newHeaderDecoder(maxBytes int) *headerDecoder {
	return &headerDecoder{maxBytes: maxBytes, maxTableBytes: headerTableBytes}
}

// readBlock reads the rest of the block that first begins, and decodes it.
func (d *headerDecoder) readBlock(framer *http2.Framer, first *http2.HeadersFrame) (*headerBlock, error) {
	header, encoded := first.FrameHeader, first.HeaderBlockFragment()
	// Counting the frame headers also ends a sequence of empty frames.
	for frameCount, isLast := 1, first.HeadersEnded(); !isLast; frameCount++ {
		if frameCount*frameHeaderBytes+len(encoded) > 2*d.maxBytes {
			return nil, errProtocol
		} else if frameCount == 1 {
			encoded = append([]byte(nil), encoded...) // framer reuses its buffer.
		}
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		next := frame.(*http2.ContinuationFrame) // framer checks the order of frames.
		encoded, isLast = append(encoded, next.HeaderBlockFragment()...), next.HeadersEnded()
	}
	return d.decodeBlock(header, encoded)
}

// decodeBlock returns a result that is valid until the next call.
func (d *headerDecoder) decodeBlock(header http2.FrameHeader, encoded []byte) (*headerBlock, error) {
	block := &d.block
	if clear(block.fields); cap(block.fields) > 4*typicalFieldCount {
		block.fields = nil
	}
	block.FrameHeader, block.fields, block.byteCount = header, block.fields[:0], 0
	for input := (blockReader{rest: encoded}); len(input.rest) > 0; {
		var field *hpack.HeaderField
		switch first := input.rest[0]; {
		case first >= indexedFieldPrefix:
			field = d.findField(input.readInteger(indexedFieldPrefix))
		case first >= insertedFieldPrefix:
			if literal, isValid := d.readLiteral(&input, insertedFieldPrefix); isValid {
				d.table, d.tableBytes, field = append(d.table, literal), d.tableBytes+int(literal.Size()), &literal
				d.evictFields()
			}
		case first >= tableSizePrefix:
			if d.maxTableBytes = input.readInteger(tableSizePrefix); input.hasFailed || d.maxTableBytes > headerTableBytes || block.byteCount > 0 {
				return nil, errCompression
			}
			d.evictFields()
			continue
		default:
			if literal, isValid := d.readLiteral(&input, sensitiveFieldPrefix); isValid {
				literal.Sensitive, field = first >= sensitiveFieldPrefix, &literal
			}
		}
		if field == nil {
			return nil, errCompression
		}
		if block.byteCount += len(field.Name) + len(field.Value) + fieldOverheadBytes; block.byteCount <= d.maxBytes {
			block.fields = append(block.fields, *field)
		}
	}
	block.isTruncated = block.byteCount > d.maxBytes
	return block, nil
}

// findField returns nil if neither table has index.
func (d *headerDecoder) findField(index int) *hpack.HeaderField {
	switch {
	case index == 0 || index > staticFieldCount+len(d.table):
		return nil
	case index <= staticFieldCount:
		return &staticFields[index-1]
	default:
		return &d.table[len(d.table)-(index-staticFieldCount)]
	}
}

func (d *headerDecoder) readLiteral(input *blockReader, prefix byte) (field hpack.HeaderField, isValid bool) {
	if index := input.readInteger(prefix); index == 0 {
		field.Name = input.readString()
	} else if named := d.findField(index); named != nil {
		field.Name = named.Name
	} else {
		return field, false
	}
	field.Value = input.readString()
	return field, !input.hasFailed
}

func (d *headerDecoder) evictFields() {
	for d.tableBytes > d.maxTableBytes {
		d.tableBytes -= int(d.table[0].Size())
		d.table[0], d.table = hpack.HeaderField{}, d.table[1:]
	}
}

// blockReader reads the primitives of RFC 7541, section 5. One that is invalid or incomplete sets hasFailed, and is read as zero.
type blockReader struct {
	rest      []byte
	hasFailed bool
}

// readInteger reads the integer that starts in the bits below prefix. rest must not be empty.
func (r *blockReader) readInteger(prefix byte) int {
	value := r.rest[0] & (prefix - 1)
	if r.rest = r.rest[1:]; value < prefix-1 {
		return int(value)
	}
	return r.readIntegerSuffix(int(value))
}

func (r *blockReader) readIntegerSuffix(base int) int {
	const maxSuffix = 1 << 30
	suffix, length := binary.Uvarint(r.rest)
	if length <= 0 || suffix > maxSuffix {
		r.hasFailed = true
		return 0
	}
	r.rest = r.rest[length:]
	return base + int(suffix)
}

func (r *blockReader) readString() string {
	if len(r.rest) > 0 {
		isHuffman := r.rest[0] >= huffmanPrefix
		if length := r.readInteger(huffmanPrefix); length <= len(r.rest) {
			data := r.rest[:length]
			if r.rest = r.rest[length:]; !isHuffman {
				return string(data)
			} else if text, err := hpack.HuffmanDecodeToString(data); err == nil {
				return text
			}
		}
	}
	r.hasFailed = true
	return ""
}
