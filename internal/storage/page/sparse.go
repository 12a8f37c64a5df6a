package page

import "google.golang.org/protobuf/encoding/protowire"

// AppendSparseValue is like AppendValue for a caller that reads values as protobuf messages, and needs no field longer than
// maxFieldBytes. Such a field keeps its tag and its length, but its content may be any bytes.
func (r *Reader) AppendSparseValue(buffer []byte, maxFieldBytes int) []byte {
	if r.parseValues(); !r.hasRecord() || len(r.values.shapes) == 0 || r.decodedBytes <= maxFieldBytes*r.recordCount {
		return r.AppendValue(buffer)
	}
	s, row := r.values.findRow(r.input.page, r.index)
	if r.input.require(s != nil); s == nil {
		return buffer
	}
	buffer, isValid := s.template.appendSparseRow(buffer, r.input.page, row, maxFieldBytes)
	r.input.require(isValid)
	return buffer
}

// appendSparseRow is like appendRow, but does not unpack a column of more than maxFieldBytes that lies within one field.
func (t *template) appendSparseRow(buffer, page []byte, row, maxFieldBytes int) (_ []byte, isValid bool) {
	fields := fieldLocator{end: len(buffer)}
	for segments := t.segments; ; {
		offset := len(buffer)
		buffer = reserve(buffer, t.reservedBytes)
		index, offset := expandShortSegments(buffer, offset, page, segments, row, maxFieldBytes)
		s := &segments[index]
		var bitOffset, length int
		switch s.kind {
		case kindEnd:
			return buffer[:offset], true
		case kindFixed:
			bitOffset, length = s.fixed.bitOffset+row*s.fixed.rowBits, s.fixed.length
		default:
			if bitOffset, length, isValid = s.locateText(page, row); !isValid {
				return buffer[:offset], false
			}
		}
		if buffer = reserve(buffer[:offset], length+wordBytes); length <= maxFieldBytes || !fields.isInOneField(buffer[:offset], length) {
			s.symbols.unpack(buffer, offset, page, bitOffset, length)
		}
		buffer, segments = buffer[:offset+length], segments[index+1:]
	}
}

// expandShortSegments is like expandSegments, but also stops at a fixed column of more than maxLength symbols.
func expandShortSegments(text []byte, offset int, page []byte, segments []segment, row, maxLength int) (index, end int) {
	for index := range segments {
		if s := &segments[index]; s.kind == kindFixed && s.fixed.length > maxLength {
			s.kind = kindEnd
			index, end = expandSegments(text, offset, page, segments, row)
			s.kind = kindFixed
			return index, end
		}
	}
	return expandSegments(text, offset, page, segments, row)
}

// fieldLocator follows the fields of a message while it is decoded. A page does not tell which of its values are
// messages, and a column of any other value can span several fields.
type fieldLocator struct {
	// end is the offset after the last field whose tag and length have been read.
	end int
}

// isInOneField reports whether the length bytes after decoded are content of one field. decoded grows from call to call.
func (l *fieldLocator) isInOneField(decoded []byte, length int) bool {
	for l.end < len(decoded) {
		tag := decoded[l.end]
		number, numberBytes := protowire.ConsumeVarint(decoded[l.end+1:])
		switch wireType := protowire.Type(tag & 7); {
		case tag >= 0x80 || numberBytes < 0:
			return false
		case wireType == protowire.VarintType:
			l.end += 1 + numberBytes
		case wireType == protowire.BytesType && number < 1<<30:
			l.end += 1 + numberBytes + int(number)
		default:
			return false
		}
	}
	return l.end >= len(decoded)+length
}
