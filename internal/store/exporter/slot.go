package exporter

import (
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// retentionTimeout is how long a view waits for the next request of a command that may have ended.
const retentionTimeout = 10 * time.Second

// slot is a running export, or the view that one has retained for the next part of the same key.
type slot struct {
	// snapshot may be nil, and belongs to the export's workers unless isRetained is set.
	snapshot   *apply.Snapshot
	isRetained bool
	// retentionCount identifies the timer that may release the slot.
	retentionCount int
}

func (s *slot) closeView() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot = nil
	}
}

// acquireSlot returns a slot that has retained view, or else a new one, or nil if none is free. view may be nil.
func (e *Exporter) acquireSlot(view *zephyrv1.RangePosition) *slot {
	for _, s := range e.slots {
		if s.isRetained && s.snapshot.GetState().Range.RangeId == view.GetRangeId() && s.snapshot.GetState().AppliedPosition == view.GetPosition() {
			s.isRetained = false
			return s
		}
	}
	if len(e.slots) == backup.MaxExportsPerStore {
		return nil
	}
	s := &slot{}
	e.slots = append(e.slots, s)
	return s
}

func (e *Exporter) retainSlot(s *slot) {
	retentionCount := s.retentionCount + 1
	s.isRetained, s.retentionCount = true, retentionCount
	e.loop.After(retentionTimeout, func() {
		if s.isRetained && s.retentionCount == retentionCount {
			e.releaseSlot(s)
		}
	})
}

func (e *Exporter) releaseSlot(s *slot) {
	s.closeView()
	e.slots = slices.DeleteFunc(e.slots, func(other *slot) bool { return other == s })
}

func (e *Exporter) hasRunningExport() bool {
	return slices.ContainsFunc(e.slots, func(s *slot) bool { return !s.isRetained })
}

// CloseViews must follow the end of all workers, and precede that of the storage engine.
func (e *Exporter) CloseViews() {
	for _, s := range e.slots {
		s.closeView()
	}
}
