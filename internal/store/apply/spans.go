package apply

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// GetSpan returns the keys of the range that d describes, without its garbage records.
func GetSpan(d *wire.Descriptor) storage.Span { return storage.Span{Start: d.StartKey, End: d.EndKey} }

// GetSpans returns everything that the range stores, in key order.
func GetSpans(d *wire.Descriptor) []storage.Span { return AddGarbageSpan(GetSpan(d)) }

// AddGarbageSpan returns span, followed by the span of its garbage records unless it is a system range's.
func AddGarbageSpan(span storage.Span) []storage.Span {
	if keys.IsSystem(span.Start) {
		return []storage.Span{span}
	}
	return []storage.Span{span, {Start: keys.GetGarbageBound(span.Start), End: keys.GetGarbageBound(span.End)}}
}

// GetOwnerSpan returns the keys whose ranges own the records of stored, which is the span of a file.
func GetOwnerSpan(stored storage.Span) storage.Span {
	if keys.IsGarbage(stored.Start) {
		stored.Start, stored.End = keys.DecodeGarbageSpan(stored.Start, stored.End)
	}
	return stored
}

// EstimateSize returns the approximate bytes of a range on disk. They include its garbage, or the ranges
// of a deleted bucket would merge into one that is too large to move.
func (m *StateMachine) EstimateSize(d *wire.Descriptor) (uint64, error) {
	_, totalBytes, err := m.measureSpans(d)
	return totalBytes, err
}

// FindSplitKey returns a key that halves the objects of a range, or its garbage if that is larger. It
// returns nil if there is none.
func (m *StateMachine) FindSplitKey(d *wire.Descriptor) ([]byte, error) {
	largest, _, err := m.measureSpans(d)
	if err != nil {
		return nil, err
	}
	key, err := m.engine.FindSplitKey(largest)
	if !keys.IsGarbage(key) {
		return key, err
	}
	if key = keys.DecodeGarbageKey(key); bytes.Equal(key, d.StartKey) {
		// The versions of one key cannot be divided.
		return m.engine.FindSplitKey(GetSpan(d))
	}
	return key, nil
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
