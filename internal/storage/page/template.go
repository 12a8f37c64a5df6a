package page

import (
	"encoding/binary"
	"slices"
)

// columnKind says what follows a literal of a template.
type columnKind uint8

const (
	kindEnd columnKind = iota
	kindNumber
	kindFixed
	kindScattered
	kindVariable
	kindDictionary

	kindBits = 3
)

// segment is a literal and the column after it. Only the decoders that its kind uses are initialized.
type segment struct {
	kind                         columnKind
	literalOffset, literalLength int
	number                       numberDecoder
	fixed                        fixedDecoder
	scattered                    scatteredDecoder
	symbols                      alphabet
	variable                     variableDecoder
	dictionary                   dictionaryDecoder
}

// template decodes the rows of a sequence of literals and columns.
type template struct {
	segments []segment
	// reservedBytes bounds what a row writes outside its variable and dictionary columns.
	reservedBytes int
}

// parse reads a template of at least one row.
func (t *template) parse(in *input, rowCount int) {
	t.segments, t.reservedBytes = t.segments[:0], vectorBytes
	var previous *alphabet
	for !in.isCorrupt {
		t.segments = extend(t.segments)
		s, parameter := &t.segments[len(t.segments)-1], in.readParameter(len(in.page)<<kindBits)
		s.kind, s.literalLength = columnKind(parameter%(1<<kindBits)), parameter>>kindBits
		s.literalOffset = in.takeHeader(s.literalLength)
		t.reservedBytes += s.literalLength
		switch s.kind {
		case kindEnd:
			return
		case kindNumber:
			s.number.parse(in, rowCount)
			t.reservedBytes += binary.MaxVarintLen64
		case kindFixed:
			s.symbols.parse(in, previous)
			s.fixed.parse(in, rowCount, in.readParameter(8*len(in.page)), s.symbols.width)
			t.reservedBytes, previous = t.reservedBytes+s.fixed.length, &s.symbols
		case kindScattered:
			s.symbols.parse(in, previous)
			s.fixed.parse(in, rowCount, s.scattered.parse(in), s.symbols.width)
			t.reservedBytes, previous = t.reservedBytes+s.scattered.extent, &s.symbols
		case kindVariable:
			s.symbols.parse(in, nil)
			s.variable.parse(in, rowCount, s.symbols.width)
		case kindDictionary:
			s.symbols.setRanges(nil)
			s.dictionary.parse(in, rowCount)
		default:
			in.isCorrupt = true
		}
	}
}

// appendRow appends row to buffer, whose spare capacity it may overwrite.
func (t *template) appendRow(buffer, page []byte, row int) (_ []byte, isValid bool) {
	for segments := t.segments; ; {
		offset := len(buffer)
		buffer = reserve(buffer, t.reservedBytes)
		index, offset := expandSegments(buffer, offset, page, segments, row)
		s := &segments[index]
		if s.kind == kindEnd {
			return buffer[:offset], true
		}
		bitOffset, length, isValid := s.locateText(page, row)
		if !isValid {
			return buffer[:offset], false
		}
		buffer = reserve(buffer[:offset], length+wordBytes)
		s.symbols.unpack(buffer, offset, page, bitOffset, length)
		buffer, segments = buffer[:offset+length], segments[index+1:]
	}
}

func (s *segment) locateText(page []byte, row int) (bitOffset, length int, isValid bool) {
	if s.kind == kindDictionary {
		return s.dictionary.locate(page, row)
	}
	return s.variable.locate(page, row)
}

// reserve lengthens buffer by byteCount bytes of any content.
func reserve(buffer []byte, byteCount int) []byte {
	return slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
}

// extend lengthens items by one element, which keeps the buffers that it had before.
func extend[T any](items []T) []T { return slices.Grow(items, 1)[:len(items)+1] }
