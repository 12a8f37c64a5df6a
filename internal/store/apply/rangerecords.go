package apply

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// A RangeState is stored as two records, because every batch rewrites the applied position and
// the version counter, while the much larger descriptor rarely changes.

const (
	appliedRecordBytes = 16
	// lacksKeysSuffix ends the applied record of a replica without keys.
	lacksKeysSuffix = "\x01"
	// These precede the fields of a stored descriptor, if the range has an import history or versioned keys.
	importHistoryField, versionedBoundField = 1000, 1001
)

// putAppliedRecord appends the record's key and value to memory, which may be nil, and returns that.
func putAppliedRecord(batch *storage.Batch, state *wire.RangeState, memory []byte) []byte {
	keyStart := len(memory)
	memory = appendLocalKey(memory, kindApplied, state.Range.RangeId)
	valueStart := len(memory)
	if memory = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(memory, state.AppliedPosition), state.LastVersion); state.LacksKeys {
		memory = append(memory, lacksKeysSuffix...)
	}
	batch.Set(memory[keyStart:valueStart], memory[valueStart:])
	return memory
}

func putDescriptorRecord(batch *storage.Batch, state *wire.RangeState) error {
	descriptor, descriptorErr := state.Range.MarshalVT()
	history, historyErr := state.ImportHistory.MarshalVT()
	if err := errors.Join(descriptorErr, historyErr); err != nil {
		return err
	}
	var value []byte
	if state.ImportHistory != nil {
		value = appendBytesField(nil, importHistoryField, history)
	}
	for _, bound := range state.VersionedBounds {
		value = appendBytesField(value, versionedBoundField, bound)
	}
	if len(state.VersionedBounds) == 0 && mayHaveVersions(state.Range) {
		value = appendBytesField(value, versionedBoundField, nil)
	}
	batch.Set(encodeLocalKey(kindDescriptor, state.Range.RangeId), append(value, descriptor...))
	return nil
}

// decodeDescriptorRecord sets the descriptor, the import history and the versioned keys of state.
func decodeDescriptorRecord(state *wire.RangeState, value []byte) error {
	if fields := (keys.FieldReader{Rest: value}); fields.ReadNext() && fields.Number == importHistoryField {
		value, state.ImportHistory = fields.Rest, &wire.ImportHistory{}
		if err := state.ImportHistory.UnmarshalVT(fields.Data); err != nil {
			return err
		}
	}
	for fields := (keys.FieldReader{Rest: value}); fields.ReadNext() && fields.Number == versionedBoundField; {
		value, state.VersionedBounds = fields.Rest, append(state.VersionedBounds, bytes.Clone(fields.Data))
	}
	if err := state.Range.UnmarshalVT(value); err != nil {
		return err
	}
	if len(state.VersionedBounds) == 1 {
		state.VersionedBounds = nil
	} else if len(state.VersionedBounds) == 0 && mayHaveVersions(state.Range) { // The writer of the record did not track them.
		state.VersionedBounds = [][]byte{[]byte(keys.UserStart), []byte(keys.UserEnd)}
	}
	return checkState(state)
}

// mayHaveVersions reports whether the record of d has versionedBoundField even for an empty set, as one empty bound.
func mayHaveVersions(d *wire.Descriptor) bool {
	return clusterversion.GetRangeVersion(d) >= clusterversion.V5 && !routing.IsSystem(d)
}

// deleteRangeRecords deletes the state of a range and, unless it is 0, records tombstone. The
// tombstone is part of the key, so that the highest one wins without a read.
func deleteRangeRecords(batch *storage.Batch, rangeID uint64, tombstone uint32) {
	batch.Delete(encodeLocalKey(kindApplied, rangeID))
	batch.Delete(encodeLocalKey(kindDescriptor, rangeID))
	if tombstone != 0 {
		batch.Set(encodeLocalKey(kindTombstone, rangeID, uint64(tombstone)), nil)
	}
}

func (r *Reader) readRangeState(rangeID uint64) (*wire.RangeState, error) {
	descriptor, descriptorErr := r.Get(encodeLocalKey(kindDescriptor, rangeID))
	applied, appliedErr := r.Get(encodeLocalKey(kindApplied, rangeID))
	if err := errors.Join(descriptorErr, appliedErr); err != nil {
		return nil, err
	}
	if descriptor == nil {
		return nil, fmt.Errorf("the store has no replica of range %d", rangeID)
	}
	state, err := decodeAppliedRecord(rangeID, applied)
	if err != nil {
		return nil, err
	}
	if err := decodeDescriptorRecord(state, descriptor); err != nil {
		return nil, fmt.Errorf("decode the descriptor of range %d: %w", rangeID, err)
	}
	return state, nil
}

// decodeAppliedRecord returns a state with an empty descriptor.
func decodeAppliedRecord(rangeID uint64, applied []byte) (*wire.RangeState, error) {
	lacksKeys := len(applied) > appliedRecordBytes && string(applied[appliedRecordBytes:]) == lacksKeysSuffix
	if len(applied) != appliedRecordBytes && !lacksKeys {
		return nil, fmt.Errorf("the applied record of range %d has %d bytes, expected %d", rangeID, len(applied), appliedRecordBytes)
	}
	return &wire.RangeState{
		Range:           &wire.Descriptor{},
		AppliedPosition: binary.BigEndian.Uint64(applied),
		LastVersion:     binary.BigEndian.Uint64(applied[8:]),
		LacksKeys:       lacksKeys,
	}, nil
}

// Load returns the state of every range in key order, and for each range with a destroyed replica
// the highest destroyed replica ID.
func (m *StateMachine) Load() (ranges []*wire.RangeState, tombstones map[uint64]uint32, err error) {
	reader, err := m.NewReader(localSpan)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	return reader.readRanges()
}

// ReadMarkedStates returns the state of every range at mark.
func (m *StateMachine) ReadMarkedStates() (ranges []*wire.RangeState, mark storage.ChangeMark, err error) {
	reader, err := m.NewReader(localSpan)
	if err != nil {
		return nil, mark, err
	}
	defer reader.Close()
	ranges, _, err = reader.readRanges()
	return ranges, reader.view.GetChangeMark(), err
}

func (r *Reader) readRanges() (ranges []*wire.RangeState, tombstones map[uint64]uint32, err error) {
	var rangeIDs []uint64
	start, end := getLocalSpan(kindDescriptor)
	if err := r.ScanRaw(start, end, func(key, _ []byte) { rangeIDs = append(rangeIDs, getKeyComponent(key, 0)) }); err != nil {
		return nil, nil, err
	}
	for _, rangeID := range rangeIDs {
		state, err := r.readRangeState(rangeID)
		if err != nil {
			return nil, nil, err
		}
		ranges = append(ranges, state)
	}
	slices.SortStableFunc(ranges, func(a, b *wire.RangeState) int { return bytes.Compare(a.Range.StartKey, b.Range.StartKey) })

	tombstones, err = r.readTombstones()
	return ranges, tombstones, err
}

func (r *Reader) readTombstones() (map[uint64]uint32, error) {
	tombstones := map[uint64]uint32{}
	start, end := getLocalSpan(kindTombstone)
	err := r.ScanRaw(start, end, func(key, _ []byte) { tombstones[getKeyComponent(key, 0)] = uint32(getKeyComponent(key, 1)) })
	return tombstones, err
}
