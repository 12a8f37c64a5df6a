package apply

import (
	"errors"

	"github.com/zephyrline/zephyr/internal/storage"
)

// NewForSalvage returns a state machine that only applies entries. It reads no deduplication record, so
// their damage does not matter. If the error wraps storage.ErrCorrupt, only the summary is incomplete: it has
// either all ranges or none.
func NewForSalvage(engine storage.Engine) (*StateMachine, Summary, error) {
	m := &StateMachine{engine: engine, requests: &requestStore{engine: engine}}
	m.loadUploads()
	reader, err := m.NewReader(storage.AllKeys)
	if err != nil {
		return m, Summary{}, err
	}
	defer reader.Close()
	if _, err := reader.checkFormat(); err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return m, Summary{}, err
	}
	var summary Summary
	if summary.Ranges, summary.Tombstones, err = reader.readRanges(); err == nil {
		summary.RecoveryPoint, err = reader.readRecoveryPoint()
	}
	return m, summary, err
}
