package page

import (
	"bytes"
	"cmp"
	"math/bits"
)

// seekEqual moves to the record with key, and reports whether there is one.
//
// Keys of equal length differ only in their columns, so they are in the order of the symbols of the
// first one. Most steps of the search therefore compare one word of symbols, and decode no key. If key
// has other constants than the page, the search may go anywhere, and its last step finds no match.
func (r *Reader) seekEqual(key []byte) bool {
	column, positions := r.findLeadingSymbols()
	if column == nil {
		return r.SeekGE(key) && bytes.Equal(r.key, key)
	}
	if len(key) < column.literalLength+positions.getExtent() {
		return false
	}
	var target uint64
	symbolCount := min(positions.countPositions(), wordBytes)
	for range symbolCount {
		target = target<<8 | uint64(key[column.literalLength+bits.TrailingZeros64(uint64(positions))])
		positions &= positions - 1
	}
	var symbols [wordBytes]byte
	for low, high := 0, r.recordCount; low < high; {
		middle := (low + high) / 2
		column.symbols.unpack(symbols[:], 0, r.input.page, column.fixed.bitOffset+middle*column.fixed.rowBits, symbolCount)
		order := cmp.Compare(bits.ReverseBytes64(loadWord(symbols[:], 0))>>(64-8*symbolCount), target)
		if order == 0 {
			if !r.moveTo(middle) {
				return false
			}
			order = bytes.Compare(r.key, key)
		}
		switch order {
		case 0:
			return true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return false
}

// findLeadingSymbols returns the first column of keys of equal length, and the positions of its
// first symbols after its literal. It returns nil for other keys.
func (r *Reader) findLeadingSymbols() (*segment, positionMask) {
	if r.input.isCorrupt || len(r.keys.heads.entries) > 0 {
		return nil, 0
	}
	switch first := &r.keys.tail.segments[0]; first.kind {
	case kindFixed:
		return first, getPositionMask(span{0, min(first.fixed.length, wordBytes)})
	case kindScattered:
		return first, first.scattered.isVarying
	default:
		return nil, 0
	}
}
