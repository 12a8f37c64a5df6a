package importhistory

import (
	"bytes"
	"slices"
	"sort"

	"github.com/zephyrline/zephyr/internal/storage"
)

// SpanSet has ascending spans, of which no two overlap or are adjacent.
type SpanSet []storage.Span

// NewSpanSet returns the union of spans, which it reorders.
func NewSpanSet(spans []storage.Span) (set SpanSet) {
	slices.SortFunc(spans, func(a, b storage.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(set) - 1; last >= 0 && bytes.Compare(span.Start, set[last].End) <= 0 {
			set[last] = set[last].Extend(span)
		} else {
			set = append(set, span)
		}
	}
	return set
}

// FindNext returns the first span that ends after key, or else an empty one.
func (s SpanSet) FindNext(key []byte) storage.Span {
	if index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].End, key) > 0 }); index < len(s) {
		return s[index]
	}
	return storage.Span{}
}

// Contains reports whether key is in the set.
func (s SpanSet) Contains(key []byte) bool { return s.FindNext(key).Contains(key) }

// Overlaps reports whether a key of span is in the set.
func (s SpanSet) Overlaps(span storage.Span) bool { return s.FindNext(span.Start).Overlaps(span) }

// Covers reports whether every key of span is in the set.
func (s SpanSet) Covers(span storage.Span) bool {
	next := s.FindNext(span.Start)
	return next.Contains(span.Start) && bytes.Compare(span.End, next.End) <= 0
}
