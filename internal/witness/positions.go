package witness

import (
	"cmp"

	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// positionTable holds the highest announced position of ranges that have no tag state. No read depends
// on it. It decides about the skip of a silent voter, which a range needs whether or not caches check it.
//
// It remembers at least the generationSize ranges that were raised last, and at most twice as many.
type positionTable struct {
	generationSize    int
	current, previous intmap.Map[positionRecord]
}

type positionRecord struct {
	position routing.Position
	// hasBaseline means that the record covers the time before it was created. It is evicted with position.
	hasBaseline bool
}

func (t *positionTable) getRecord(rangeID uint64) positionRecord {
	return cmp.Or(t.current.Get(rangeID), t.previous.Get(rangeID))
}

// get returns 0 for an unknown range.
func (t *positionTable) get(rangeID uint64) routing.Position { return t.getRecord(rangeID).position }

func (t *positionTable) raise(rangeID uint64, position routing.Position) {
	t.mergeRecord(rangeID, positionRecord{position: position})
}

func (t *positionTable) mergeRecord(rangeID uint64, added positionRecord) {
	known := t.getRecord(rangeID)
	t.current.Set(rangeID, positionRecord{max(known.position, added.position), known.hasBaseline || added.hasBaseline})
	if t.current.Len() >= t.generationSize {
		t.current, t.previous = intmap.Map[positionRecord]{}, t.current
	}
}
