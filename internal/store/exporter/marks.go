package exporter

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	markInterval = 30 * time.Second
	// maxMarksPerRange is enough for gaps that are a fraction of their age, over any uptime.
	maxMarksPerRange = 64
)

// rangeMark says that the engine had a state of a range at mark.
type rangeMark struct {
	mark     storage.ChangeMark
	position uint64
	// bounds are those of the range in that state.
	bounds storage.Span
}

// markHistory translates a range's positions, which are equal on all replicas, into marks of this store's engine.
// It is safe for concurrent use.
type markHistory struct {
	mutex sync.Mutex
	// marksByRange has ascending positions.
	marksByRange map[uint64][]rangeMark
}

// addAll records states, which are all that the engine had at mark, and forgets the ranges that it had lost by then.
func (h *markHistory) addAll(states []*wire.RangeState, mark storage.ChangeMark) {
	exists := map[uint64]bool{}
	for _, state := range states {
		exists[state.Range.RangeId] = true
		h.add(state, mark)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for rangeID, marks := range h.marksByRange {
		if !exists[rangeID] && marks[len(marks)-1].mark.Sequence <= mark.Sequence {
			delete(h.marksByRange, rangeID)
		}
	}
}

func (h *markHistory) add(state *wire.RangeState, mark storage.ChangeMark) {
	if state.LacksKeys {
		return
	}
	added := rangeMark{mark, state.AppliedPosition, storage.Span{Start: backup.EncodeBound(state.Range.StartKey), End: backup.EncodeBound(state.Range.EndKey)}}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.marksByRange == nil {
		h.marksByRange = map[uint64][]rangeMark{}
	}
	marks := h.marksByRange[state.Range.RangeId]
	index, exists := slices.BinarySearchFunc(marks, added.position, func(m rangeMark, position uint64) int { return cmp.Compare(m.position, position) })
	if !exists {
		marks = slices.Insert(marks, index, added)
	} else if marks[index].mark.Sequence < mark.Sequence {
		marks[index] = added
	}
	if len(marks) > maxMarksPerRange {
		index := findLeastUseful(marks)
		marks = slices.Delete(marks, index, index+1)
	}
	h.marksByRange[state.Range.RangeId] = marks
}

// findLeastUseful returns the inner element whose removal leaves the smallest gap, relative to its age.
func findLeastUseful(marks []rangeMark) (bestIndex int) {
	newest, minShare := float64(marks[len(marks)-1].mark.Sequence), math.Inf(1)
	for index := 1; index < len(marks)-1; index++ {
		older, newer := float64(marks[index-1].mark.Sequence), float64(marks[index+1].mark.Sequence)
		if share := (newer - older) / max(newest-older, 1); share < minShare {
			bestIndex, minShare = index, share
		}
	}
	return bestIndex
}

// find returns the newest mark at which the engine had the span of part in the part's state or an earlier one, or nil.
// Where the range did not have the span at a mark, another replica may have had a later state of it.
func (h *markHistory) find(part *zephyrv1.BackupPart) *storage.ChangeMark {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, m := range slices.Backward(h.marksByRange[part.RangeId]) {
		if m.position <= part.Position && bytes.Compare(m.bounds.Start, part.StartBound) <= 0 && bytes.Compare(part.EndBound, m.bounds.End) <= 0 {
			return &m.mark
		}
	}
	return nil
}
