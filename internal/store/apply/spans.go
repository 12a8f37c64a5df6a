package apply

import (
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
