package page

import (
	"encoding/binary"
	"math/bits"
)

const (
	wordBytes = 8
	// maxUnalignedWidth is the most bits that one word holds at any bit offset.
	maxUnalignedWidth = 56

	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+wordBytes])
}

func storeWord(data []byte, offset int, word uint64) {
	binary.LittleEndian.PutUint64(data[offset:offset+wordBytes], word)
}

// loadBits returns at least maxUnalignedWidth bits from bitOffset on.
func loadBits(data []byte, bitOffset int) uint64 {
	return loadWord(data, bitOffset>>3) >> (bitOffset & 7)
}

// getMask returns a word with the width lowest bits set.
func getMask(width int) uint64 { return 1<<uint(width) - 1 }

// getPackedBytes returns the size of count numbers of width bits.
func getPackedBytes(count, width int) int { return (count*width + 7) >> 3 }

// getWidth returns the width in bits of packed numbers up to maximum. Each of them loads as one word.
func getWidth(maximum uint64) int {
	if width := bits.Len64(maximum); width <= maxUnalignedWidth {
		return width
	}
	return 64
}

// bitWriter packs numbers from the lowest bit up. It is passed by value to stay in registers.
type bitWriter struct {
	// pending holds the bits of the last, incomplete byte.
	pending   uint64
	bitOffset int
}

// write stores number, which must fit width bits, and overwrites up to a word after it. width is at
// most maxUnalignedWidth, or 64 in all calls.
func (w bitWriter) write(data []byte, number uint64, width int) bitWriter {
	word := w.pending | number<<(w.bitOffset&7)
	storeWord(data, w.bitOffset>>3, word)
	return bitWriter{word >> uint((w.bitOffset&7+width)&^7), w.bitOffset + width}
}

// packedArray locates numbers of equal width in a page.
type packedArray struct {
	bitOffset, width int
	mask             uint64
}

func (a *packedArray) get(page []byte, index int) uint64 {
	return loadBits(page, a.bitOffset+index*a.width) & a.mask
}

// lanes converts between eight adjacent codes of equal width and one code in each byte of a word.
// Each of three steps moves the upper half of every group of codes.
type lanes struct {
	mask uint64
	// upperHalves selects the bits that a step of spread moves, and factors is 2^shifts - 1.
	upperHalves, factors [3]uint64
	shifts               [3]uint8
}

// lanesByWidth is indexed by the width of a code in bits.
var lanesByWidth = func() (table [8]lanes) {
	for width := range table {
		table[width].mask = getMask(8 * width)
		for step, groups := range [3]uint64{1, 1<<32 | 1, 0x0001000100010001} {
			halfCodes := 4 >> step
			shift := halfCodes * (8 - width)
			table[width].upperHalves[step] = getMask(halfCodes*width) << (halfCodes * width) * groups
			table[width].factors[step] = getMask(shift)
			table[width].shifts[step] = uint8(shift)
		}
	}
	return table
}()

// spread moves the eight lowest codes of word into one byte each.
func (l *lanes) spread(word uint64) uint64 {
	word &= l.mask
	word += word & l.upperHalves[0] * l.factors[0]
	word += word & l.upperHalves[1] * l.factors[1]
	return word + word&l.upperHalves[2]*l.factors[2]
}

// gather is the inverse of spread.
func (l *lanes) gather(word uint64) uint64 {
	word = word&0x00ff00ff00ff00ff | word&0xff00ff00ff00ff00>>(l.shifts[2]&63)
	word = word&0x0000ffff0000ffff | word&0xffff0000ffff0000>>(l.shifts[1]&63)
	return word&0x00000000ffffffff | word&0xffffffff00000000>>(l.shifts[0]&63)
}

func getUvarintBytes(number uint64) int { return (9*bits.Len64(number) + 64) >> 6 }

// putUvarint is like binary.PutUvarint without a branch on the length, which is unpredictable. It
// returns the offset after the number and may overwrite a word.
func putUvarint(data []byte, offset int, number uint64) int {
	if number>>maxUnalignedWidth != 0 {
		return offset + binary.PutUvarint(data[offset:], number)
	}
	length := getUvarintBytes(number)
	storeWord(data, offset, lanesByWidth[7].spread(number)|0x0080808080808080>>((64-8*length)&63))
	return offset + length
}

// readUvarint decodes the varint at offset, which a word must follow. The length is 0 unless
// putUvarint writes the same bytes.
func readUvarint(data []byte, offset int) (number uint64, length int) {
	word := loadWord(data, offset)
	if lastBytes := ^word & highBits; lastBytes != 0 {
		number = lanesByWidth[7].gather(word & (lastBytes ^ (lastBytes - 1)) &^ highBits)
		length = bits.TrailingZeros64(lastBytes)>>3 + 1
	} else {
		number, length = binary.Uvarint(data[offset:])
	}
	if length != getUvarintBytes(number) {
		return 0, 0
	}
	return number, length
}

// countSharedPrefix returns the length of the common prefix of a and b.
func countSharedPrefix(a, b []byte) int {
	limit, count := min(len(a), len(b)), 0
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := loadWord(a, count) ^ loadWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)>>3
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// countSharedSuffix returns the length of the common suffix of a and b.
func countSharedSuffix(a, b []byte) int {
	count := 0
	for count < min(len(a), len(b)) && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}
