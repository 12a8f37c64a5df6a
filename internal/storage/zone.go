package storage

import (
	"bytes"
	"sort"
)

// Zone is a span whose records have similar lifetimes. No new file crosses the start of a zone, so rewriting the
// records of one does not rewrite those of another, and a damaged file loses records of only one.
type Zone struct {
	Start []byte
	// IsCold keeps newly written files out of the cache.
	IsCold bool
	// HasPlainValues leaves the values of new files uncompressed, which saves most of the CPU of writing them.
	HasPlainValues bool
	// IsAppended lets a new file that overlaps no other skip the merges.
	IsAppended bool
	// IsTransient marks records that are read once, at boot, and soon deleted. Their files are not preloaded,
	// and not rewritten to free the space of deleted spans.
	IsTransient bool
}

// Zones ascends by Start. The keys below the first element are a zone without properties.
type Zones []Zone

// Find returns the zone that contains key, and its span.
func (z Zones) Find(key []byte) (zone Zone, span Span) {
	next := sort.Search(len(z), func(index int) bool { return bytes.Compare(z[index].Start, key) > 0 })
	span = AllKeys
	if next > 0 {
		zone, span.Start = z[next-1], z[next-1].Start
	}
	if next < len(z) {
		span.End = z[next].Start
	}
	return zone, span
}

// GetZone returns the first result of Find.
func (z Zones) GetZone(key []byte) Zone {
	zone, _ := z.Find(key)
	return zone
}

// GetSpan returns the second result of Find.
func (z Zones) GetSpan(key []byte) Span {
	_, span := z.Find(key)
	return span
}
