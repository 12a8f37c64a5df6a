package storage

import "bytes"

// Span is the keys in [Start, End). It is empty unless Start is below End.
type Span struct{ Start, End []byte }

// AllKeys contains every key that an engine stores: none starts with two bytes 0xff.
var AllKeys = Span{Start: []byte{0}, End: []byte{0xff, 0xff}}

// IsEmpty reports whether the span can contain no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether a key can be in both spans.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// Intersect returns the keys that are in both spans.
func (s Span) Intersect(other Span) Span {
	return Span{Start: GetMaxKey(s.Start, other.Start), End: GetMinKey(s.End, other.End)}
}

// Extend returns the smallest span that contains both spans.
func (s Span) Extend(other Span) Span {
	return Span{Start: GetMinKey(s.Start, other.Start), End: GetMaxKey(s.End, other.End)}
}

// GetMinKey returns the key that sorts first.
func GetMinKey(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

// GetMaxKey returns the key that sorts last.
func GetMaxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}
