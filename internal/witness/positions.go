package witness

import (
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// positionTable holds the highest announced position of ranges that have no tag state. No read depends
// on it. It vetoes the skip of a silent voter, which a range needs whether or not caches check it.
//
// It remembers at least the generationSize ranges that were raised last, and at most twice as many.
type positionTable struct {
	generationSize    int
	current, previous intmap.Map[routing.Position]
}

// get returns 0 for an unknown range.
func (t *positionTable) get(rangeID uint64) routing.Position {
	return max(t.current.Get(rangeID), t.previous.Get(rangeID))
}

func (t *positionTable) raise(rangeID uint64, position routing.Position) {
	if t.current.Set(rangeID, max(position, t.get(rangeID))); t.current.Len() >= t.generationSize {
		t.current, t.previous = intmap.Map[routing.Position]{}, t.current
	}
}
