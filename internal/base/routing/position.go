// Package routing holds the identifiers and descriptors of ranges, and the tables that map keys
// to ranges and cells.
package routing

import (
	"cmp"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Position is a Raft (term, index) pair, packed so that integer order is lexicographic order.
// Every log starts at InitialPosition, so 0 is no position.
type Position uint64

// An index has 40 bits, which last 34 years at 1,000 entries per second. A term has the other 24.
const indexBits = 40

// InitialPosition is the applied position of a new range.
const InitialPosition = Position(1<<indexBits | 1)

// NewPosition packs term and index. It panics if either does not fit, because a wrapped position
// would let a stale value pass a barrier.
func NewPosition(term, index uint64) Position {
	if !FitsPosition(term, index) {
		panic(fmt.Sprintf("term %d or index %d does not fit in a position", term, index))
	}
	return Position(term<<indexBits | index)
}

// FitsPosition reports whether NewPosition accepts term and index.
func FitsPosition(term, index uint64) bool { return term < 1<<(64-indexBits) && index < 1<<indexBits }

// Term returns the Raft term.
func (p Position) Term() uint64 { return uint64(p) >> indexBits }

// Index returns the log index.
func (p Position) Index() uint64 { return uint64(p) & (1<<indexBits - 1) }

func (p Position) String() string { return fmt.Sprintf("%d/%d", p.Term(), p.Index()) }

// Tag scopes witness state and cache entries. Positions are comparable only under one tag.
type Tag struct {
	RangeID      uint64
	WitnessEpoch uint32
}

// IsDurablePositionAfter reports whether a store advertised position later than other. Either may be nil.
func IsDurablePositionAfter(position, other *wire.DurableLogPosition) bool {
	return cmp.Or(cmp.Compare(position.GetBootEpoch(), other.GetBootEpoch()), cmp.Compare(position.GetSequence(), other.GetSequence())) > 0
}
