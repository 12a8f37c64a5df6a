package page

import "math/bits"

const (
	asciiSymbols = 128
	// maxRanges admits both variants of base64, with padding. Each range costs five instructions
	// per word of text.
	maxRanges = 6
	// binaryWidth is the width of the alphabet of all bytes, whose codes are the bytes themselves.
	binaryWidth = 8
)

// symbolRange is the bytes from first to last, inclusive.
type symbolRange struct{ first, last byte }

// alphabet numbers the symbols of a few ranges of ASCII in ascending order, or has no ranges and
// holds all bytes. It translates eight symbols at a time by arithmetic, so a lookup builds no table.
type alphabet struct {
	// width is the size of a code in bits.
	width, rangeCount int
	ranges            [maxRanges]symbolRange
	// gaps[i] lies between ranges[i] and ranges[i+1].
	gaps [maxRanges - 1]struct {
		// codeBias sets the high bit of the codes above the gap when it is added to a word of codes.
		codeBias, length uint64
	}
}

// setRanges initializes the alphabet from ascending, disjoint ranges.
func (a *alphabet) setRanges(ranges []symbolRange) {
	a.width, a.rangeCount = binaryWidth, copy(a.ranges[:], ranges)
	symbolCount := 0
	for i, current := range ranges {
		if i > 0 {
			a.gaps[i-1].codeBias = uint64(asciiSymbols-symbolCount) * lowBits
			a.gaps[i-1].length = uint64(current.first - ranges[i-1].last - 1)
		}
		symbolCount += int(current.last-current.first) + 1
		a.width = getCodeWidth(symbolCount)
	}
}

func getCodeWidth(symbolCount int) int { return bits.Len(uint(symbolCount-1) | 1) }

func (a *alphabet) measure(s *sizer) { s.byteCount += 1 + 2*a.rangeCount }

func (a *alphabet) write(o *output) {
	o.addParameter(a.rangeCount)
	for _, current := range a.ranges[:a.rangeCount] {
		o.header = append(o.header, current.first, current.last)
	}
}

func (a *alphabet) parse(in *input) {
	var storage [maxRanges]symbolRange
	ranges, minimum := storage[:in.readParameter(maxRanges)], byte(0)
	bounds := in.page[in.takeHeader(2*len(ranges)):in.headerOffset]
	for i := range len(bounds) / 2 {
		first, last := bounds[2*i], bounds[2*i+1]
		in.require(minimum <= first && first <= last && last < asciiSymbols)
		ranges[i], minimum = symbolRange{first, last}, last+1
	}
	a.setRanges(ranges)
}

// pack writes the codes of the length symbols at arena[start:].
func (a *alphabet) pack(writer bitWriter, data, arena []byte, start, length int) bitWriter {
	if a.width == binaryWidth {
		copy(data[writer.bitOffset>>3:], arena[start:start+length])
		return bitWriter{bitOffset: writer.bitOffset + 8*length}
	}
	lanes, gaps, lowest := &lanesByWidth[a.width&7], a.gaps[:a.rangeCount-1], uint64(a.ranges[0].first)*lowBits
	for ; length > 0; start, length = start+wordBytes, length-wordBytes {
		// Bytes after the text borrow and carry only upward, into the bits that the mask drops.
		codes := loadWord(arena, start) - lowest
		for i := range gaps {
			codes -= (codes + gaps[i].codeBias) >> 7 & lowBits * gaps[i].length
		}
		count := min(length, wordBytes)
		codes &= ^uint64(0) >> ((64 - 8*count) & 63)
		writer = writer.write(data, lanes.gather(codes), count*a.width)
	}
	return writer
}

// unpack decodes length symbols from bitOffset of page to text[offset:]. It may overwrite one more word.
func (a *alphabet) unpack(text []byte, offset int, page []byte, bitOffset, length int) {
	if a.width == binaryWidth {
		copy(text[offset:offset+length], page[bitOffset>>3:])
		return
	}
	lanes, gaps, lowest := &lanesByWidth[a.width&7], a.gaps[:a.rangeCount-1], uint64(a.ranges[0].first)*lowBits
	for end := offset + length; offset < end; offset, bitOffset = offset+wordBytes, bitOffset+8*a.width {
		codes := lanes.spread(loadBits(page, bitOffset))
		symbols := codes + lowest
		for i := range gaps {
			symbols += (codes + gaps[i].codeBias) >> 7 & lowBits * gaps[i].length
		}
		storeWord(text, offset, symbols)
	}
}

// alphabetLearner finds the narrowest alphabet for the texts that it has observed.
type alphabetLearner struct {
	alphabet
	isSeen [256]bool
	// wasSeen is the part of isSeen from which the alphabet was derived.
	wasSeen [asciiSymbols]bool
	// isBinary is set by the first byte outside ASCII. Nothing is observed after it.
	isBinary bool
}

func (l *alphabetLearner) reset() {
	*l = alphabetLearner{}
	l.width = binaryWidth
}

func (l *alphabetLearner) observe(text []byte) {
	if l.isBinary {
		return
	}
	var union uint64
	for ; len(text) >= wordBytes; text = text[wordBytes:] {
		union |= loadWord(text, 0)
		l.isSeen[text[0]], l.isSeen[text[1]], l.isSeen[text[2]], l.isSeen[text[3]] = true, true, true, true
		l.isSeen[text[4]], l.isSeen[text[5]], l.isSeen[text[6]], l.isSeen[text[7]] = true, true, true, true
	}
	for _, symbol := range text {
		union |= uint64(symbol)
		l.isSeen[symbol] = true
	}
	l.isBinary = union&highBits != 0
}

// update makes the alphabet cover everything observed.
func (l *alphabetLearner) update() {
	isSeen := (*[asciiSymbols]bool)(l.isSeen[:])
	if l.isBinary {
		l.setRanges(nil)
	} else if *isSeen != l.wasSeen {
		l.wasSeen = *isSeen
		var storage [asciiSymbols / 2]symbolRange
		l.setRanges(mergeRanges(appendRanges(storage[:0], isSeen)))
	}
}

func appendRanges(ranges []symbolRange, isSeen *[asciiSymbols]bool) []symbolRange {
	for symbol := 0; symbol < asciiSymbols; symbol++ {
		if isSeen[symbol] {
			first := symbol
			for symbol+1 < asciiSymbols && isSeen[symbol+1] {
				symbol++
			}
			ranges = append(ranges, symbolRange{byte(first), byte(symbol)})
		}
	}
	return ranges
}

// mergeRanges closes the shortest gaps until at most maxRanges remain, and then as long as the codes
// get no wider.
func mergeRanges(ranges []symbolRange) []symbolRange {
	symbolCount := 0
	for _, current := range ranges {
		symbolCount += int(current.last-current.first) + 1
	}
	for len(ranges) > 1 {
		index, shortestGap := 0, asciiSymbols
		for i := 1; i < len(ranges); i++ {
			if gap := int(ranges[i].first-ranges[i-1].last) - 1; gap < shortestGap {
				index, shortestGap = i, gap
			}
		}
		if len(ranges) <= maxRanges && getCodeWidth(symbolCount+shortestGap) > getCodeWidth(symbolCount) {
			break
		}
		symbolCount += shortestGap
		ranges[index-1].last = ranges[index].last
		ranges = append(ranges[:index], ranges[index+1:]...)
	}
	return ranges
}
