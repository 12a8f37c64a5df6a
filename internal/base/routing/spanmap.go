package routing

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// SpansPerUpdate is the number of spans in one chunk of a full export.
const SpansPerUpdate = 2048

// SpanMap maps keys to cells, and cells to their entry points. Updates may arrive in any order.
// It is safe for concurrent readers while nothing updates or clones it.
type SpanMap struct {
	CellTable
	spans intervalMap[spanOwner]
}

type spanOwner struct {
	generation uint64
	cell       uint32
}

// NewSpanMap returns an empty map.
func NewSpanMap() *SpanMap { return &SpanMap{spans: newIntervalMap[spanOwner]()} }

// Clone returns an independent copy in constant time.
func (m *SpanMap) Clone() *SpanMap { return &SpanMap{spans: m.spans.clone(), CellTable: m.CellTable} }

// Len returns the number of spans.
func (m *SpanMap) Len() int { return m.spans.tree.Len() }

// Apply adds the spans and cells of update, which must not be modified afterwards, and reports
// whether the map changed.
func (m *SpanMap) Apply(update *wire.RoutingUpdate) (isChanged bool) {
	isChanged = m.UpdateCells(update.GetCells()...)
	for _, span := range update.GetSpans() {
		isChanged = m.UpdateSpan(span) || isChanged
	}
	return isChanged
}

// UpdateSpan assigns to span's cell those of its keys that have no span of the same or a higher
// generation, and reports whether there were any.
func (m *SpanMap) UpdateSpan(span *wire.Span) bool {
	return overlaySpan(m.spans, interval[spanOwner]{span.StartKey, span.EndKey, spanOwner{span.Generation, span.Cell}})
}

func overlaySpan(spans intervalMap[spanOwner], span interval[spanOwner]) (isChanged bool) {
	isChanged, _ = spans.overlay(span, func(existing spanOwner) bool { return existing.generation < span.value.generation })
	return isChanged
}

func encodeSpan(span interval[spanOwner]) *wire.Span {
	return &wire.Span{StartKey: span.start, EndKey: span.end, Cell: span.value.cell, Generation: span.value.generation}
}

// FindCellID returns the ID of the cell that holds key, or 0 if no span contains it.
func (m *SpanMap) FindCellID(key []byte) uint32 {
	span, _ := m.spans.find(key)
	return span.value.cell
}

// FindCellIDBefore is like FindCellID for the keys just below key.
func (m *SpanMap) FindCellIDBefore(key []byte) uint32 {
	span, _ := m.spans.findBefore(key)
	return span.value.cell
}

// GetSnapshot returns all spans, or none if they exceed MaxSnapshotBytes.
func (m *SpanMap) GetSnapshot() []*wire.Span { return getSnapshot(m.spans) }

// Ascend visits the spans that end after from, in key order, until visit returns false. visit
// must not update the map.
func (m *SpanMap) Ascend(from []byte, visit func(*wire.Span) bool) {
	m.spans.ascend(from, func(span interval[spanOwner]) bool {
		return visit(encodeSpan(span))
	})
}

// FindOverlaps returns the spans that have a key from start up to, and not including, end.
func (m *SpanMap) FindOverlaps(start, end []byte) (spans []*wire.Span) {
	m.Ascend(start, func(span *wire.Span) bool {
		if bytes.Compare(span.StartKey, end) >= 0 {
			return false
		}
		spans = append(spans, span)
		return true
	})
	return spans
}

// ExportSpans returns up to SpansPerUpdate spans from the given key on, and the key at which to
// continue, which is nil at the end. It lets a sender pace a large map.
func (m *SpanMap) ExportSpans(from []byte) (spans []*wire.Span, next []byte) {
	m.Ascend(from, func(span *wire.Span) bool {
		if len(spans) == SpansPerUpdate {
			next = span.StartKey
			return false
		}
		spans = append(spans, span)
		return true
	})
	return spans, next
}
