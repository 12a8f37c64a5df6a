package page

import (
	"encoding/binary"
	"slices"
)

// cell is one row of a column that is being built: a number, or the text arena[start:][:number].
// A vector always follows a text in the arena.
type cell struct {
	number uint64
	start  int
}

func newTextCell(start, length int) cell { return cell{uint64(length), start} }

func (c cell) getLength() int { return int(c.number) }

func (c cell) getText(arena []byte) []byte { return arena[c.start : c.start+c.getLength()] }

// output collects the two sections of a page. The header is contiguous, so that a lookup learns the
// offsets of all columns from a few cache lines.
type output struct {
	header, data []byte
	// literal holds the constant bytes since the last column of the current template.
	literal []byte
	// text is scratch space for the symbols of a column.
	text []byte
}

func (o *output) addParameter(number int) { o.header = binary.AppendUvarint(o.header, uint64(number)) }

func (o *output) addLiteral(text []byte) { o.literal = append(o.literal, text...) }

// startColumn ends the pending literal. The column's parameters follow.
func (o *output) startColumn(kind columnKind) {
	o.addParameter(len(o.literal)<<kindBits | int(kind))
	o.header, o.literal = append(o.header, o.literal...), o.literal[:0]
}

// reservePacked extends the data by count numbers of width bits. It returns that space and one more
// word, for a bitWriter.
func (o *output) reservePacked(count, width int) []byte {
	start, byteCount := len(o.data), getPackedBytes(count, width)
	o.data = slices.Grow(o.data, byteCount+wordBytes)[:start+byteCount]
	return o.data[start : start+byteCount+wordBytes]
}

// addPacked appends getNumber(0) to getNumber(count-1) to the data.
func (o *output) addPacked(count, width int, getNumber func(index int) int) {
	data, writer := o.reservePacked(count, width), bitWriter{}
	for index := range count {
		writer = writer.write(data, uint64(getNumber(index)), width)
	}
}

// addSymbols appends the codes of text, which has a word of spare capacity, to the data.
func (o *output) addSymbols(symbols *alphabet, text []byte) {
	if symbols.width == binaryWidth {
		o.data = append(o.data, text...)
	} else {
		packSymbols(o.reservePacked(len(text), symbols.width), text, symbols)
	}
}

// sizer counts the bytes that the same calls would add to an output.
type sizer struct {
	byteCount, literalLength int
}

func (s *sizer) addParameter(number int) {
	for s.byteCount++; number >= 0x80; number >>= 7 {
		s.byteCount++
	}
}

func (s *sizer) addLiteral(length int) { s.literalLength += length }

func (s *sizer) startColumn() {
	s.addParameter(s.literalLength << kindBits)
	s.byteCount, s.literalLength = s.byteCount+s.literalLength, 0
}

func (s *sizer) addPacked(count, width int) { s.byteCount += getPackedBytes(count, width) }

func (s *sizer) getTotalBytes() int { return s.byteCount + s.literalLength }

// input parses the header of a page and assigns the data to its columns. After isCorrupt is set,
// the results are meaningless but small, so callers check it once, before they touch any data.
type input struct {
	page []byte
	// The unparsed header is page[headerOffset:headerEnd].
	headerOffset, headerEnd int
	// The unassigned data is page[dataOffset:dataEnd]. A word follows it.
	dataOffset, dataEnd int
	isCorrupt           bool
}

func (in *input) require(isValid bool) {
	if !isValid {
		in.isCorrupt = true
	}
}

func (in *input) readUvarint() uint64 {
	if offset := in.headerOffset; offset < in.headerEnd && in.page[offset] < 0x80 {
		in.headerOffset++
		return uint64(in.page[offset])
	}
	number, length := binary.Uvarint(in.page[in.headerOffset:in.headerEnd])
	in.require(length > 0)
	in.headerOffset += max(length, 0)
	return number
}

// readParameter reads a number that must not exceed limit.
func (in *input) readParameter(limit int) int {
	if number := in.readUvarint(); number <= uint64(limit) {
		return int(number)
	}
	in.isCorrupt = true
	return 0
}

// takeHeader skips byteCount bytes of the header and returns their offset.
func (in *input) takeHeader(byteCount int) int {
	offset := in.headerOffset
	in.require(byteCount <= in.headerEnd-offset)
	in.headerOffset = min(offset+byteCount, in.headerEnd)
	return offset
}

// takePacked assigns the next count numbers of width bits of the data.
func (in *input) takePacked(count, width int) packedArray {
	offset, byteCount := in.dataOffset, getPackedBytes(count, width)
	in.require(byteCount <= in.dataEnd-offset)
	in.dataOffset = min(offset+byteCount, in.dataEnd)
	return packedArray{8 * offset, width, getMask(width)}
}

// takeBytes assigns the next byteCount bytes of the data and returns them.
func (in *input) takeBytes(byteCount int) []byte {
	offset := in.dataOffset
	in.takePacked(byteCount, 8)
	return in.page[offset:in.dataOffset]
}
