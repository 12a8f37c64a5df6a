package page

import "google.golang.org/protobuf/encoding/protowire"

const (
	maxFields = 128
	maxDepth  = 3
)

// shapeKind says which records a shape holds.
type shapeKind uint8

const (
	// shapeMessage holds protobuf messages with the same sequence of tags.
	shapeMessage shapeKind = iota
	// shapeOpaque holds any value, as the text of its one field.
	shapeOpaque
	shapeDeletion
)

// field is a tag of one byte, a varint, and for a string that many bytes. A nested message is a field
// without text, followed by its own fields. Its length is a number like any other, so nothing has
// to track the nesting.
type field struct {
	tag     byte
	hasText bool
	// cells holds the rows of the shape, and stale cells after them.
	cells  []cell
	number numberEncoder
	text   textEncoder
}

func (f *field) setCell(row int, c cell) {
	if row == len(f.cells) {
		f.cells = append(f.cells, c)
	}
	f.cells[row] = c
}

// shape encodes the values that split into the same fields, as one template.
type shape struct {
	kind     shapeKind
	rowCount int
	fields   []field
}

func (s *shape) reset(kind shapeKind) {
	s.kind, s.rowCount, s.fields = kind, 0, s.fields[:0]
	if kind == shapeOpaque {
		s.addField(0, true)
	}
}

func (s *shape) addField(tag byte, hasText bool) {
	s.fields = extend(s.fields)
	f := &s.fields[len(s.fields)-1]
	f.tag, f.hasText = tag, hasText
	f.number.reset()
	f.text.reset()
}

// learnFields adds the fields of the message arena[offset:end]. It returns false if that is not a
// message of varints and strings with tags of one byte and canonical varints.
func (s *shape) learnFields(arena []byte, offset, end, depth int) bool {
	for offset < end {
		tag := arena[offset]
		fieldNumber, wireType := protowire.DecodeTag(uint64(tag))
		number, length := readUvarint(arena, offset+1)
		offset += 1 + length
		if tag >= 0x80 || fieldNumber == 0 || length == 0 || offset > end || len(s.fields) == maxFields {
			return false
		}
		switch {
		case wireType == protowire.VarintType:
			s.addField(tag, false)
		case wireType == protowire.BytesType && number <= uint64(end-offset):
			s.learnString(tag, arena, offset, offset+int(number), depth)
			offset += int(number)
		default:
			return false
		}
	}
	return true
}

// learnString adds arena[offset:end] as a nested message if it is one that starts with field 1, which
// random bytes rarely are, and otherwise as a text.
func (s *shape) learnString(tag byte, arena []byte, offset, end, depth int) {
	fieldCount := len(s.fields)
	if fieldNumber, _ := protowire.DecodeTag(uint64(arena[offset])); offset < end && fieldNumber == 1 && depth < maxDepth {
		if s.addField(tag, false); s.learnFields(arena, offset, end, depth+1) {
			return
		}
	}
	s.fields = s.fields[:fieldCount]
	s.addField(tag, true)
}

// tryAddMessage adds value as a row if it consists of the fields of the shape.
func (s *shape) tryAddMessage(arena []byte, value cell) bool {
	offset, end := value.start, value.start+value.getLength()
	for i := range s.fields {
		f := &s.fields[i]
		if offset >= end || arena[offset] != f.tag {
			return false
		}
		number, length := uint64(arena[offset+1]), 1
		if number >= 0x80 {
			number, length = readUvarint(arena, offset+1)
		}
		offset += 1 + length
		f.setCell(s.rowCount, cell{number, offset})
		if length == 0 || f.hasText && number > uint64(value.getLength()) {
			return false
		}
		if f.hasText {
			offset += int(number)
		}
	}
	if offset != end {
		return false
	}
	s.rowCount++
	return true
}

// addWhole adds a row to an opaque shape or to the shape of deletions.
func (s *shape) addWhole(value cell) {
	if s.kind == shapeOpaque {
		s.fields[0].setCell(s.rowCount, value)
	}
	s.rowCount++
}

func (s *shape) getParameter() int {
	if s.kind == shapeDeletion {
		return s.rowCount<<1 | 1
	}
	return s.rowCount << 1
}

// update returns the encoded size of the shape.
func (s *shape) update(arena []byte) int {
	var size sizer
	size.addParameter(s.getParameter())
	for i := range s.fields {
		f := &s.fields[i]
		if s.kind == shapeMessage {
			size.addLiteral(1)
			f.number.update(f.cells[:s.rowCount])
			f.number.measure(&size)
		}
		if f.hasText {
			f.text.update(arena, f.cells[:s.rowCount])
			f.text.measure(&size)
		}
	}
	size.startColumn()
	return size.byteCount
}

func (s *shape) write(o *output, arena []byte) {
	o.addParameter(s.getParameter())
	for i := range s.fields {
		f := &s.fields[i]
		if s.kind == shapeMessage {
			o.literal = append(o.literal, f.tag)
			f.number.write(o, f.cells[:s.rowCount])
		}
		if f.hasText {
			f.text.write(o, arena, f.cells[:s.rowCount])
		}
	}
	o.startColumn(kindEnd)
}

type shapeDecoder struct {
	rowCount int
	isDelete bool
	template template
}

func (d *shapeDecoder) parse(in *input) {
	parameter := in.readParameter(MaxRecords<<1 | 1)
	d.rowCount, d.isDelete = parameter>>1, parameter&1 != 0
	in.require(d.rowCount > 0)
	d.template.parse(in, d.rowCount)
}
