// Package versionedkeys tracks which keys of a range may have a version history. A write without versioning must not
// replace a version, and reads its key only if the key is in this set. See journal/unversioned-writes.md.
package versionedkeys

import (
	"bytes"
	"slices"
	"sort"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxSpanCount bounds the record of a range that has many small buckets. Beyond it, a set also has keys between them.
const maxSpanCount = 32

// Set has the ascending start and end of each of some spans, which consist of whole buckets and do not touch. It is part of
// a range's replicated state, so the methods are deterministic. They modify neither a Set nor its elements.
type Set [][]byte

// Contains reports whether key may have a version history.
func (s Set) Contains(key []byte) bool {
	return len(s) > 0 && sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index], key) > 0 })%2 == 1
}

// AddKey returns s with the bucket of key.
func (s Set) AddKey(key []byte) Set {
	if s.Contains(key) {
		return s
	}
	start := key[:bytes.IndexByte(key, 0)+1]
	return s.Union(Set{start, keys.GetPrefixEnd(start)})
}

// AddRecord returns s with the owner of a stored record, if that is a versioned object or part of a history.
func (s Set) AddRecord(key, value []byte) Set {
	keyspace := keys.FindKeyspace(key)
	if keyspace != keys.History && (keyspace != keys.Objects || s.Contains(key) || !keys.DecodeVersionFields(value).IsVersioned) {
		return s
	}
	if owner, _ := keyspace.DecodeKey(key); bytes.IndexByte(owner, 0) > 0 {
		return s.AddKey(owner)
	}
	return s
}

// Union returns a set with the keys of both. It does not alias other.
func (s Set) Union(other Set) Set {
	if len(other) == 0 {
		return s
	}
	spans := s.listSpans()
	for _, span := range other.listSpans() {
		spans = append(spans, storage.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	slices.SortStableFunc(spans, func(a, b storage.Span) int { return bytes.Compare(a.Start, b.Start) })
	var union Set
	for _, span := range spans {
		if last := len(union) - 1; last > 0 && bytes.Compare(span.Start, union[last]) <= 0 {
			union[last] = storage.GetMaxKey(union[last], span.End)
		} else {
			union = append(union, span.Start, span.End)
		}
	}
	for len(union) > 2*maxSpanCount {
		index := union.findNarrowestGap()
		union = slices.Delete(union, index, index+2)
	}
	return union
}

// findNarrowestGap returns the index of the end that shares the longest prefix with the next start.
func (s Set) findNarrowestGap() (narrowestIndex int) {
	maxLength := -1
	for index := 1; index+1 < len(s); index += 2 {
		length := 0
		for length < min(len(s[index]), len(s[index+1])) && s[index][length] == s[index+1][length] {
			length++
		}
		if length > maxLength {
			narrowestIndex, maxLength = index, length
		}
	}
	return narrowestIndex
}

// Restrict returns the spans of s that overlap bounds.
func (s Set) Restrict(bounds storage.Span) (restricted Set) {
	for _, span := range s.listSpans() {
		if span.Overlaps(bounds) {
			restricted = append(restricted, span.Start, span.End)
		}
	}
	return restricted
}

func (s Set) listSpans() (spans []storage.Span) {
	for index := 0; index+1 < len(s); index += 2 {
		spans = append(spans, storage.Span{Start: s[index], End: s[index+1]})
	}
	return spans
}
