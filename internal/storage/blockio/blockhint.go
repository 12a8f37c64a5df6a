package blockio

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// LineBytes is the size and the alignment of what CopyHintedLine reads.
const LineBytes = 64

// BlockHint remembers the frame of one block, so that a reader of one line needs neither Find nor Pin, and writes no
// shared memory. It suits blocks that rarely leave the cache, because the eviction of one ends all hints. The zero
// value has ended. It is safe for concurrent use.
type BlockHint struct {
	// state has Cache.hintEpoch above the frame.
	state atomic.Uint64
}

// SetHint requires a pin of frame.
func (c *Cache) SetHint(hint *BlockHint, frame Frame) {
	c.headers[frame].state.Or(isHinted)
	hint.state.Store(uint64(c.hintEpoch.Load())<<32 | uint64(frame))
}

// PrefetchHintedLine prepares a call of CopyHintedLine.
func (c *Cache) PrefetchHintedLine(hint *BlockHint, offset uint32) {
	if frame := Frame(hint.state.Load()); frame != 0 {
		prefetch.ForRead(&c.getBlock(frame)[offset])
	}
}

// CopyHintedLine copies the bytes at offset in the block of hint, or returns false if hint has ended.
func (c *Cache) CopyHintedLine(line *[LineBytes]byte, hint *BlockHint, offset uint32) bool {
	state := hint.state.Load()
	if Frame(state) == 0 {
		return false
	}
	// The frame may get another block at any time. Atomic loads precede that of hintEpoch, which then reveals it.
	words := (*[LineBytes / 8]atomic.Uint64)(unsafe.Pointer(&c.getBlock(Frame(state))[offset:][:LineBytes][0]))
	for index := range words {
		binary.NativeEndian.PutUint64(line[8*index:], words[index].Load())
	}
	return uint32(state>>32) == c.hintEpoch.Load()
}
