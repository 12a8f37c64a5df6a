package apply

import (
	"errors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

// NewForSalvage returns a state machine that only applies entries. It reads no deduplication record, so
// their damage does not matter. If the error wraps storage.ErrCorrupt, only the summary is incomplete.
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

// IsRejected reports whether the range of d ignores command.
func IsRejected(d *wire.Descriptor, command *wire.Command) bool { return isRejected(d, command) }
