package apply

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// GetSpan returns the keys of the range that d describes, without their dependent records.
func GetSpan(d *wire.Descriptor) storage.Span { return storage.Span{Start: d.StartKey, End: d.EndKey} }

// GetSpans returns everything that the range stores, in key order.
func GetSpans(d *wire.Descriptor) []storage.Span { return getStoredSpans(GetSpan(d)) }

// getStoredSpans returns the records of owners, with one span per keyspace. A system range has no dependent records.
func getStoredSpans(owners storage.Span) []storage.Span {
	if keys.IsSystem(owners.Start) {
		return []storage.Span{owners}
	}
	spans := make([]storage.Span, len(keys.Keyspaces))
	for index, keyspace := range keys.Keyspaces {
		spans[index] = storage.Span{Start: keyspace.GetBound(owners.Start), End: keyspace.GetBound(owners.End)}
	}
	return spans
}

// GetOwnerSpan returns the keys whose ranges own the records of stored, which is the span of a file.
func GetOwnerSpan(stored storage.Span) storage.Span {
	stored.Start, stored.End = keys.GetOwnerSpan(stored.Start, stored.End)
	return stored
}

// EstimateSize returns the approximate bytes of a range on disk. They include all keyspaces, or the ranges
// of a deleted bucket would merge into one that is too large to move.
func (m *StateMachine) EstimateSize(d *wire.Descriptor) (uint64, error) {
	_, totalBytes, err := m.measureSpans(d)
	return totalBytes, err
}

// FindSplitKey returns a key that halves the largest keyspace of a range, or nil if there is none.
func (m *StateMachine) FindSplitKey(d *wire.Descriptor) ([]byte, error) {
	largest, _, err := m.measureSpans(d)
	if err != nil {
		return nil, err
	}
	key, err := m.engine.FindSplitKey(largest)
	if keys.FindKeyspace(key) == keys.Objects {
		return key, err
	}
	owner := keys.GetOwnerKey(key)
	if bytes.Equal(owner, d.StartKey) {
		// The records of one owner cannot be divided.
		return m.engine.FindSplitKey(GetSpan(d))
	}
	return owner, nil
}

func (m *StateMachine) measureSpans(d *wire.Descriptor) (largest storage.Span, totalBytes uint64, err error) {
	var largestBytes uint64
	for index, span := range GetSpans(d) {
		byteCount, err := m.engine.EstimateSize(span)
		if err != nil {
			return largest, 0, err
		}
		if totalBytes += byteCount; index == 0 || byteCount > largestBytes {
			largest, largestBytes = span, byteCount
		}
	}
	return largest, totalBytes, nil
}
