package page

import (
	"encoding/binary"
	"math/bits"
)

// positionMask has a bit for each of up to 64 positions of a text.
type positionMask uint64

const maxScatteredLength = 64

func getPositionMask(positions span) positionMask {
	return positionMask(getMask(positions.getLength()) << positions.start)
}

func (m positionMask) countPositions() int { return bits.OnesCount64(uint64(m)) }

// getExtent returns the position after the last one.
func (m positionMask) getExtent() int { return bits.Len64(uint64(m)) }

// invert returns the other positions within the extent.
func (m positionMask) invert() positionMask { return m ^ getPositionMask(span{0, m.getExtent()}) }

// cutSpan returns the lowest span of positions, and the positions after it.
func (m positionMask) cutSpan() (lowest span, rest positionMask) {
	carried := m + m&-m
	return span{bits.TrailingZeros64(uint64(m)), bits.TrailingZeros64(uint64(carried))}, m & carried
}

// appendSelected appends the bytes of text at the positions.
func (m positionMask) appendSelected(buffer, text []byte) []byte {
	for m != 0 {
		var positions span
		positions, m = m.cutSpan()
		buffer = append(buffer, text[positions.start:positions.end]...)
	}
	return buffer
}

// scatter is the inverse of appendSelected.
func (m positionMask) scatter(text, selected []byte) {
	for m != 0 {
		var positions span
		positions, m = m.cutSpan()
		selected = selected[copy(text[positions.start:positions.end], selected):]
	}
}

// measureScattered sizes a column whose symbols, at the positions of isVarying, are interrupted by
// constants, like the digits of a UUID by its dashes. One such column is much faster than one for each span.
func measureScattered(s *sizer, isVarying positionMask, constantCount int) {
	s.byteCount += getUvarintBytes(uint64(isVarying)) + constantCount
}

// writeScattered writes the column that starts at position start of the texts of cells.
func writeScattered(o *output, symbols *alphabet, arena []byte, cells []cell, start int, isVarying positionMask) {
	o.header = binary.AppendUvarint(o.header, uint64(isVarying))
	o.header = isVarying.invert().appendSelected(o.header, arena[cells[0].start+start:])
	o.text = concatenateSelected(o.text, arena[start:], cells, isVarying)
	o.addSymbols(symbols, o.text)
}

// scatteredDecoder places the symbols that a fixedDecoder locates.
type scatteredDecoder struct {
	isVarying, isConstant positionMask
	extent                int
	// The constants are constantCount bytes of the header.
	constantsOffset, constantCount int
}

// parse returns the number of symbols in a row.
func (d *scatteredDecoder) parse(in *input) int {
	d.isVarying = positionMask(in.readUvarint())
	d.isConstant, d.extent = d.isVarying.invert(), d.isVarying.getExtent()
	d.constantCount = d.isConstant.countPositions()
	d.constantsOffset = in.takeHeader(d.constantCount)
	return d.extent - d.constantCount
}

// findLastConstant returns the last position at which every row has symbol as a constant, or -1.
func (d *scatteredDecoder) findLastConstant(page []byte, symbol byte) int {
	found, positions := -1, d.isConstant
	for _, constant := range page[d.constantsOffset:][:d.constantCount] {
		if constant == symbol {
			found = bits.TrailingZeros64(uint64(positions))
		}
		positions &= positions - 1
	}
	return found
}
