package liveness

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// markTable holds the newest fsynced mark of each store that this one has heard from.
type markTable struct {
	marks map[uint32]*wire.Mark
	// unsavedIDs has the stores whose marks have changed since the last SaveMarks.
	unsavedIDs map[uint32]bool
}

func newMarkTable(saved map[uint32]*wire.Mark) markTable {
	t := markTable{marks: map[uint32]*wire.Mark{}, unsavedIDs: map[uint32]bool{}}
	maps.Copy(t.marks, saved)
	return t
}

// GetMark returns the newest mark of storeID, or nil.
func (t *markTable) GetMark(storeID uint32) *wire.Mark { return t.marks[storeID] }

// HasUnsavedMarks reports whether SaveMarks would save any.
func (t *markTable) HasUnsavedMarks() bool { return len(t.unsavedIDs) > 0 }

// SaveMarks passes each mark that has changed since the last call to save.
func (t *markTable) SaveMarks(save func(storeID uint32, mark *wire.Mark)) {
	for _, storeID := range slices.Sorted(maps.Keys(t.unsavedIDs)) {
		save(storeID, t.marks[storeID])
	}
	clear(t.unsavedIDs)
}

func (t *markTable) recordMark(storeID uint32, mark *wire.Mark) {
	if routing.IsMarkAfter(mark, t.marks[storeID]) {
		t.marks[storeID], t.unsavedIDs[storeID] = mark, true
	}
}
