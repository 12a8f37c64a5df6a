package witness

import (
	"math"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// stamp is a position of one tag, compressed to 32 bits with its order kept. 0 is no position.
type stamp uint32

// maxStampSpans is the number of recent terms whose positions are represented exactly.
const maxStampSpans = 16

// stampCodec converts between the positions and the stamps of one tag.
//
// The positions of a term are consecutive, so a span of stamps per term represents them exactly.
// A position outside all spans, such as a late one from a deposed leader, is rounded up to the
// start of the next span. That is an announced position too, and a higher bound is always safe.
type stampCodec struct {
	// spans ascend in both fields. Each ends where the stamps of the next one start.
	spans    []stampSpan
	maxStamp stamp
}

type stampSpan struct {
	firstPosition routing.Position
	firstStamp    stamp
}

// isExhausted reports whether encode must not be called any more.
func (c *stampCodec) isExhausted() bool { return c.maxStamp == math.MaxUint32 }

// encode returns a stamp that decodes to position or a later one.
func (c *stampCodec) encode(position routing.Position) stamp {
	last := len(c.spans) - 1
	index := last
	for index >= 0 && c.spans[index].firstPosition > position {
		index--
	}
	if index < 0 && last >= 0 {
		return c.spans[0].firstStamp
	}
	if index >= 0 {
		span := c.spans[index]
		offset := uint64(position - span.firstPosition)
		if index < last {
			return span.firstStamp + stamp(min(offset, uint64(c.spans[index+1].firstStamp-span.firstStamp)))
		}
		if offset <= uint64(math.MaxUint32-span.firstStamp) {
			encoded := span.firstStamp + stamp(offset)
			c.maxStamp = max(c.maxStamp, encoded)
			return encoded
		}
	}
	if len(c.spans) == maxStampSpans {
		c.spans = c.spans[1:]
	}
	c.maxStamp++
	c.spans = append(c.spans, stampSpan{position, c.maxStamp})
	return c.maxStamp
}

func (c *stampCodec) decode(value stamp) routing.Position {
	if value == 0 {
		return 0
	}
	for i := len(c.spans) - 1; i >= 0; i-- {
		if span := c.spans[i]; span.firstStamp <= value {
			return span.firstPosition + routing.Position(value-span.firstStamp)
		}
	}
	return c.spans[0].firstPosition
}
