package page

import "slices"

// The inner loops of the package. Each has an equivalent in kernels_amd64.s, which runs if
// hasVectorKernels. The assembly checks no bounds: it relies on template.parse and on the invariants of cell.

const vectorBytes = 32

var zeroVector [vectorBytes]byte

// expandSegments writes the literals and columns of row to text[offset:], which has the template's
// reservedBytes. It stops after the literal of the first segment of another kind than number, fixed or scattered,
// and returns the index of that segment and the new offset.
func expandSegments(text []byte, offset int, page []byte, segments []segment, row int) (index, end int) {
	if hasVectorKernels {
		index, length := expandSegmentsVector(&text[offset], &page[0], &segments[0], row)
		return index, offset + length
	}
	for ; ; index++ {
		s := &segments[index]
		offset += copy(text[offset:], page[s.literalOffset:s.literalOffset+s.literalLength])
		switch s.kind {
		case kindNumber:
			offset = putUvarint(text, offset, s.number.get(page, row))
		case kindFixed:
			s.symbols.unpack(text, offset, page, s.fixed.bitOffset+row*s.fixed.rowBits, s.fixed.length)
			offset += s.fixed.length
		case kindScattered:
			var symbols [maxScatteredLength + wordBytes]byte
			s.symbols.unpack(symbols[:], 0, page, s.fixed.bitOffset+row*s.fixed.rowBits, s.fixed.length)
			s.scattered.isVarying.scatter(text[offset:], symbols[:])
			s.scattered.isConstant.scatter(text[offset:], page[s.scattered.constantsOffset:])
			offset += s.scattered.extent
		default:
			return index, offset
		}
	}
}

// concatenateTrimmed fills buffer with the texts of cells without their prefixes and suffixes,
// byteCount bytes in all. A vector of spare capacity follows the result.
func concatenateTrimmed(buffer, arena []byte, cells []cell, prefixLength, suffixLength, byteCount int) []byte {
	buffer = slices.Grow(buffer[:0], byteCount+vectorBytes)
	if hasVectorKernels {
		concatenateTrimmedVector(&buffer[:1][0], &arena[prefixLength], cells, prefixLength+suffixLength)
		return buffer[:byteCount]
	}
	for _, c := range cells {
		buffer = append(buffer, arena[c.start+prefixLength:c.start+c.getLength()-suffixLength]...)
	}
	return buffer
}

// concatenateSelected is like concatenateTrimmed for the given positions of each text.
func concatenateSelected(buffer, arena []byte, cells []cell, positions positionMask) []byte {
	byteCount := len(cells) * positions.countPositions()
	buffer = slices.Grow(buffer[:0], byteCount+vectorBytes)
	if hasVectorKernels {
		concatenateSelectedVector(&buffer[:1][0], &arena[0], cells, positions)
		return buffer[:byteCount]
	}
	for _, c := range cells {
		buffer = positions.appendSelected(buffer, arena[c.start:])
	}
	return buffer
}

// packSymbols writes the codes of text in the ASCII alphabet a to data. data has a spare word, and
// text a vector of spare capacity.
func packSymbols(data, text []byte, a *alphabet) {
	if hasVectorKernels {
		packSymbolsVector(&data[0], text, a)
		return
	}
	lanes, gaps := &lanesByWidth[a.width], a.gaps[:a.gapCount]
	for offset := 0; offset < len(text); offset += wordBytes {
		// Bytes after the text borrow and carry only upward, into the bits that the mask drops.
		codes := loadWord(text[:cap(text)], offset) - a.lowest
		for i := range gaps {
			codes -= (codes + gaps[i].codeBias) >> 7 & lowBits * gaps[i].length
		}
		storeWord(data, offset/wordBytes*a.width, lanes.gather(codes&getMask(8*(len(text)-offset))))
	}
}

// countConformingRows returns a number of leading cells that would not change the statistics of e:
// they equal first at its constant positions, and have only known symbols at the others. It is a
// shortcut, so 0 is always right.
func countConformingRows(e *fixedEncoder, arena []byte, first cell, cells []cell) int {
	if hasVectorKernels {
		return countConformingRowsVector(e, &arena[0], first.start, cells)
	}
	return 0
}
