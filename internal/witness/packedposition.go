package witness

import (
	"math"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// packedPosition is a position of one tag, compressed to 32 bits with its order kept. 0 is no position.
type packedPosition uint32

// maxPackedTerms is the number of recent terms whose positions are represented exactly.
const maxPackedTerms = 16

// positionCodec converts between the positions and the packed positions of one tag.
//
// The positions of a term are consecutive, so a span of packed positions per term represents them exactly.
// A position outside all spans, such as a late one from a deposed leader, is rounded up to the
// start of the next span. That is an announced position too, and a higher bound is always safe.
type positionCodec struct {
	// spans ascend in both fields. Each ends where the packed positions of the next one start.
	spans     []packedSpan
	maxPacked packedPosition
}

type packedSpan struct {
	firstPosition routing.Position
	firstPacked   packedPosition
}

// isExhausted reports whether encode must not be called any more.
func (c *positionCodec) isExhausted() bool { return c.maxPacked == math.MaxUint32 }

// encode returns a packed position that decodes to position or a later one.
func (c *positionCodec) encode(position routing.Position) packedPosition {
	last := len(c.spans) - 1
	index := last
	for index >= 0 && c.spans[index].firstPosition > position {
		index--
	}
	if index < 0 && last >= 0 {
		return c.spans[0].firstPacked
	}
	if index >= 0 {
		span := c.spans[index]
		offset := uint64(position - span.firstPosition)
		if index < last {
			return span.firstPacked + packedPosition(min(offset, uint64(c.spans[index+1].firstPacked-span.firstPacked)))
		}
		if offset <= uint64(math.MaxUint32-span.firstPacked) {
			encoded := span.firstPacked + packedPosition(offset)
			c.maxPacked = max(c.maxPacked, encoded)
			return encoded
		}
	}
	if len(c.spans) == maxPackedTerms {
		c.spans = c.spans[1:]
	}
	c.maxPacked++
	c.spans = append(c.spans, packedSpan{position, c.maxPacked})
	return c.maxPacked
}

func (c *positionCodec) decode(value packedPosition) routing.Position {
	if value == 0 {
		return 0
	}
	for i := len(c.spans) - 1; i >= 0; i-- {
		if span := c.spans[i]; span.firstPacked <= value {
			return span.firstPosition + routing.Position(value-span.firstPacked)
		}
	}
	return c.spans[0].firstPosition
}
