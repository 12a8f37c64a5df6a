package page

import "math/bits"

// span is the positions in a text, or the symbols, from start to end, exclusive.
type span struct{ start, end int }

func (s span) getLength() int { return s.end - s.start }

// appendSpans appends the maximal spans of ones in flags, which is whole words of bytes that are 0 or 1.
func appendSpans(spans []span, flags []byte) []span {
	var previous uint64
	for offset := 0; offset < len(flags); offset += wordBytes {
		// An edge is a flag that differs from the one before it.
		word := loadWord(flags, offset)
		for edges := word ^ (word<<8 | previous>>56); edges != 0; edges &= edges - 1 {
			if position := offset + bits.TrailingZeros64(edges)>>3; flags[position] != 0 {
				spans = append(spans, span{position, len(flags)})
			} else {
				spans[len(spans)-1].end = position
			}
		}
		previous = word
	}
	return spans
}
