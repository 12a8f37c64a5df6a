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

// IntactRecords is what damage has left of the range records. Each kind of them has table files of its own.
type IntactRecords struct {
	// Descriptors is nil unless all of them can be read.
	Descriptors []*wire.Descriptor
	// ImportHistories has those of Descriptors, by range ID.
	ImportHistories map[uint64]*wire.ImportHistory
	// Applied has the readable applied records by range ID, as states with an empty descriptor.
	Applied map[uint64]*wire.RangeState
	// LacksPositions is set if Applied may lack a record.
	LacksPositions bool
	// Tombstones are those of [StateMachine.Load], and may lack some if LacksTombstones is set.
	Tombstones      map[uint64]uint32
	LacksTombstones bool
}

// ReadIntactRecords reads the applied records of rangeIDs and of the descriptors. Damage is no error.
func (m *StateMachine) ReadIntactRecords(rangeIDs []uint64) (records IntactRecords, err error) {
	reader, err := m.NewReader(localSpan)
	if err != nil {
		return records, err
	}
	defer reader.Close()
	isDamaged := func(readErr error) bool {
		if !errors.Is(readErr, storage.ErrCorrupt) {
			err = errors.Join(err, readErr)
		}
		return readErr != nil
	}
	records.ImportHistories = map[uint64]*wire.ImportHistory{}
	start, end := getLocalSpan(kindDescriptor)
	if isDamaged(reader.ScanRaw(start, end, func(key, value []byte) {
		state := &wire.RangeState{Range: &wire.Descriptor{}}
		err = errors.Join(err, decodeDescriptorRecord(state, value))
		records.ImportHistories[state.Range.RangeId] = state.ImportHistory
		records.Descriptors, rangeIDs = append(records.Descriptors, state.Range), append(rangeIDs, getKeyComponent(key, 0))
	})) {
		records.Descriptors, records.ImportHistories = nil, nil
	}
	tombstones, readErr := reader.readTombstones()
	records.Tombstones, records.LacksTombstones, records.Applied = tombstones, isDamaged(readErr), map[uint64]*wire.RangeState{}
	for _, rangeID := range rangeIDs {
		if value, readErr := reader.Get(encodeLocalKey(kindApplied, rangeID)); isDamaged(readErr) {
			records.LacksPositions = true
		} else if value != nil {
			records.Applied[rangeID], readErr = decodeAppliedRecord(rangeID, value)
			err = errors.Join(err, readErr)
		}
	}
	return records, err
}

// IsRejected reports whether the range of d ignores command.
func IsRejected(d *wire.Descriptor, command *wire.Command) bool { return isRejected(d, command) }
