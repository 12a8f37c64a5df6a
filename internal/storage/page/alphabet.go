package page

import "math/bits"

const (
	asciiSymbols = 128
	// maxRanges admits both variants of base64, with padding. Each range costs five instructions
	// per word of text.
	maxRanges = 6
	// previousAlphabet, as a number of ranges, repeats the alphabet of the preceding column.
	previousAlphabet = maxRanges + 1
	// binaryWidth is the width of the alphabet of all bytes, whose codes are the bytes themselves.
	binaryWidth = 8
)

// gap is the bytes between two ranges.
type gap struct {
	// codeBias sets the high bit of the codes above the gap when it is added to a word of codes.
	codeBias, length uint64
}

// alphabet numbers the symbols of a few ranges of ASCII in ascending order, or has no ranges and
// holds all bytes. It translates many symbols at a time by arithmetic, so a lookup builds no table.
type alphabet struct {
	// width is the size of a code in bits.
	width int
	// lowest has the symbol of code 0 in each byte.
	lowest   uint64
	gapCount int
	gaps     [maxRanges - 1]gap
}

// setRanges initializes the alphabet from ascending, disjoint ranges.
func (a *alphabet) setRanges(ranges []span) {
	if len(ranges) == 0 {
		a.width, a.lowest, a.gapCount = binaryWidth, 0, 0
		return
	}
	symbolCount := ranges[0].getLength()
	for i, current := range ranges[1:] {
		a.gaps[i] = gap{uint64(asciiSymbols-symbolCount) * lowBits, uint64(current.start - ranges[i].end)}
		symbolCount += current.getLength()
	}
	a.width, a.lowest, a.gapCount = getCodeWidth(symbolCount), uint64(ranges[0].start)*lowBits, len(ranges)-1
}

func getCodeWidth(symbolCount int) int { return bits.Len(uint(symbolCount-1) | 1) }

// contains reports whether any code decodes to symbol. That includes the unused codes after the last range.
func (a *alphabet) contains(symbol byte) bool {
	if a.width == binaryWidth {
		return true
	}
	code := int(symbol) - int(byte(a.lowest))
	for _, g := range a.gaps[:a.gapCount] {
		if firstCode := asciiSymbols - int(byte(g.codeBias)); code >= firstCode {
			if code -= int(g.length); code < firstCode {
				return false
			}
		}
	}
	return code >= 0 && code < 1<<a.width
}

// parse reads an alphabet. previous is that of the preceding column, or nil.
func (a *alphabet) parse(in *input, previous *alphabet) {
	rangeCount := in.readParameter(previousAlphabet)
	if rangeCount == previousAlphabet {
		if in.require(previous != nil); previous != nil {
			*a = *previous
		}
		return
	}
	var storage [maxRanges]span
	ranges, minimum := storage[:rangeCount], 0
	bounds := in.page[in.takeHeader(2*len(ranges)):in.headerOffset]
	for i := range len(bounds) / 2 {
		start, end := int(bounds[2*i]), int(bounds[2*i+1])
		in.require(minimum <= start && start < end && end <= asciiSymbols)
		ranges[i], minimum = span{start, end}, end
	}
	a.setRanges(ranges)
}

// unpack decodes length symbols from bitOffset of page to text[offset:]. It may overwrite one more word.
func (a *alphabet) unpack(text []byte, offset int, page []byte, bitOffset, length int) {
	if a.width == binaryWidth {
		copy(text[offset:offset+length], page[bitOffset>>3:])
		return
	}
	lanes, gaps, lowest := &lanesByWidth[a.width&7], a.gaps[:a.gapCount], a.lowest
	for end := offset + length; offset < end; offset, bitOffset = offset+wordBytes, bitOffset+8*a.width {
		codes := lanes.spread(loadBits(page, bitOffset))
		symbols := codes + lowest
		for i := range gaps {
			symbols += (codes + gaps[i].codeBias) >> 7 & lowBits * gaps[i].length
		}
		storeWord(text, offset, symbols)
	}
}
