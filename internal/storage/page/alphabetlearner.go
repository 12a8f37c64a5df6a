package page

import "slices"

// alphabetLearner finds the narrowest alphabet for the texts that it has observed.
type alphabetLearner struct {
	alphabet
	ranges []span
	// isSeen is 1 for each observed byte.
	isSeen [256]byte
	// wasSeen is the part of isSeen from which the alphabet was derived.
	wasSeen [asciiSymbols]byte
	// isBinary is set by the first byte outside ASCII. Nothing is observed after it.
	isBinary bool
}

func (l *alphabetLearner) reset() {
	*l = alphabetLearner{ranges: l.ranges[:0]}
	l.setRanges(nil)
}

func (l *alphabetLearner) observe(text []byte) {
	if l.isBinary {
		return
	}
	var union uint64
	for ; len(text) >= wordBytes; text = text[wordBytes:] {
		union |= loadWord(text, 0)
		l.isSeen[text[0]], l.isSeen[text[1]], l.isSeen[text[2]], l.isSeen[text[3]] = 1, 1, 1, 1
		l.isSeen[text[4]], l.isSeen[text[5]], l.isSeen[text[6]], l.isSeen[text[7]] = 1, 1, 1, 1
	}
	for _, symbol := range text {
		union |= uint64(symbol)
		l.isSeen[symbol] = 1
	}
	l.isBinary = union&highBits != 0
}

// update makes the alphabet cover everything observed.
func (l *alphabetLearner) update() {
	isSeen := (*[asciiSymbols]byte)(l.isSeen[:])
	if l.isBinary {
		l.ranges = l.ranges[:0]
	} else if *isSeen != l.wasSeen {
		l.wasSeen = *isSeen
		l.ranges = mergeRanges(appendSpans(l.ranges[:0], isSeen[:]))
	}
	l.setRanges(l.ranges)
}

func (l *alphabetLearner) measure(s *sizer) { s.byteCount += 1 + 2*len(l.ranges) }

func (l *alphabetLearner) write(o *output) {
	o.addParameter(len(l.ranges))
	for _, current := range l.ranges {
		o.header = append(o.header, byte(current.start), byte(current.end))
	}
}

// mergeRanges closes the shortest gaps until at most maxRanges remain, and then as long as the codes
// get no wider.
func mergeRanges(ranges []span) []span {
	symbolCount := 0
	for _, current := range ranges {
		symbolCount += current.getLength()
	}
	for len(ranges) > 1 {
		index, shortestGap := 0, asciiSymbols
		for i := 1; i < len(ranges); i++ {
			if gap := ranges[i].start - ranges[i-1].end; gap < shortestGap {
				index, shortestGap = i, gap
			}
		}
		if len(ranges) <= maxRanges && getCodeWidth(symbolCount+shortestGap) > getCodeWidth(symbolCount) {
			break
		}
		symbolCount += shortestGap
		ranges[index-1].end = ranges[index].end
		ranges = slices.Delete(ranges, index, index+1)
	}
	return ranges
}
