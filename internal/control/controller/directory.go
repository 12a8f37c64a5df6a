package controller

import (
	"bytes"
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// rootCell is the cell number that addresses the root controller.
const rootCell = 0

// directory is the persistent list of cells and map of spans. The root owns it, and every cell
// keeps a copy, with which it serves while the root is down.
type directory struct {
	*routing.SpanMap
	// header.Version counts the root's changes. A copy has every change up to that version.
	header *wire.DirectoryRecord
	// isKnownComplete caches a true result of hasAllSpans. No key ever loses its span.
	isKnownComplete bool
}

func newDirectory() *directory {
	return &directory{SpanMap: routing.NewSpanMap(), header: &wire.DirectoryRecord{}}
}

// merge applies update. It returns the part of update that was new, and the records that make it
// persistent.
func (d *directory) merge(update *wire.RoutingUpdate) (change *wire.RoutingUpdate, records []systemrange.Record) {
	change = &wire.RoutingUpdate{}
	for _, cell := range update.GetCells() {
		if d.UpdateCells(cell) {
			change.Cells = append(change.Cells, cell)
			records = append(records, newRecord(newNumberKey(cellPrefix, uint64(cell.Id)), cell))
		}
	}
	// There is one record per span of the map. It is nil here if the span no longer exists.
	touched := map[string]*wire.Span{}
	for _, span := range update.GetSpans() {
		overlaps := d.FindOverlaps(span.StartKey, span.EndKey)
		if !d.UpdateSpan(span) {
			continue
		}
		change.Spans = append(change.Spans, span)
		start, end := span.StartKey, span.EndKey
		for _, old := range overlaps {
			touched[string(old.StartKey)] = nil
			start = slices.MinFunc([][]byte{start, old.StartKey}, bytes.Compare)
			end = slices.MaxFunc([][]byte{end, old.EndKey}, bytes.Compare)
		}
		for _, current := range d.FindOverlaps(start, end) {
			touched[string(current.StartKey)] = current
		}
	}
	for _, start := range slices.Sorted(maps.Keys(touched)) {
		if span := touched[start]; span != nil {
			records = append(records, newRecord(spanPrefix+start, span))
		} else {
			records = append(records, systemrange.Record{Key: spanPrefix + start})
		}
	}
	return change, records
}

// isOutdatedBy reports whether descriptor is newer than a span that puts its keys in another cell.
func (d *directory) isOutdatedBy(descriptor *wire.Descriptor) bool {
	return slices.ContainsFunc(d.FindOverlaps(descriptor.StartKey, descriptor.EndKey), func(span *wire.Span) bool {
		return span.Cell != descriptor.Cell && span.Generation < descriptor.Generation
	})
}

// findCell returns the cell of a range, by its descriptor or by a newer span.
func (d *directory) findCell(descriptor *wire.Descriptor) uint32 {
	cell := descriptor.Cell
	d.Ascend(descriptor.StartKey, func(span *wire.Span) bool {
		if span.Generation > descriptor.Generation && bytes.Compare(span.StartKey, descriptor.StartKey) <= 0 {
			cell = span.Cell
		}
		return false
	})
	return cell
}

// listCells returns the cells that have not been removed.
func (d *directory) listCells() []*wire.Cell {
	return slices.DeleteFunc(slices.Clone(d.Cells()), func(cell *wire.Cell) bool { return cell.State == wire.CellState_CELL_STATE_REMOVED })
}

// hasSpans reports whether any key is assigned to cell. It examines every span.
func (d *directory) hasSpans(cell uint32) (isFound bool) {
	d.Ascend(nil, func(span *wire.Span) bool {
		isFound = span.Cell == cell
		return !isFound
	})
	return isFound
}

func (d *directory) handleListCells(r request, query *wire.ListCells, reachesRoot bool) {
	if d.header.Version == 0 {
		r.fail(wire.Code_CODE_UNAVAILABLE, "the cell has not reached the root controller yet")
		return
	}
	response := &wire.ListCellsResponse{CellOfKey: d.FindCellID(query.GetKey()), Records: d.Cells(), RootEpoch: d.getRootEpoch(), ReachesRoot: reachesRoot}
	if query != nil && query.BriefForCell != nil {
		response.Records = slices.DeleteFunc(slices.Clone(response.Records), func(cell *wire.Cell) bool {
			return cell.Id != response.CellOfKey && cell.Id != *query.BriefForCell
		})
	}
	if query.GetListsNextCells() {
		response.NextCells, response.NextCellsEndKey = d.listNextCells(query.Key)
		response.Records = slices.DeleteFunc(slices.Clone(response.Records), func(cell *wire.Cell) bool { return !slices.Contains(response.NextCells, cell.Id) })
	}
	for _, cell := range d.listCells() {
		response.Cells = append(response.Cells, cell.Id)
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ListCells{ListCells: response}})
}

// listNextCells returns the cells of the first spans from key on, and the end of the last of those spans.
func (d *directory) listNextCells(key []byte) (cells []uint32, endKey []byte) {
	const maxCellCount, maxSpanCount = 16, routing.SpansPerUpdate
	spanCount := 0
	d.Ascend(key, func(span *wire.Span) bool {
		if !slices.Contains(cells, span.Cell) {
			if len(cells) == maxCellCount {
				return false
			}
			cells = append(cells, span.Cell)
		}
		endKey, spanCount = span.EndKey, spanCount+1
		return spanCount < maxSpanCount
	})
	return cells, endKey
}

func (d *directory) handleLookupSpans(r request, lookup *wire.LookupSpans) {
	update := &wire.RoutingUpdate{}
	for _, key := range lookup.GetKeys() {
		d.Ascend(key, func(span *wire.Span) bool {
			update.Spans = append(update.Spans, span)
			return false
		})
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_LookupSpans{LookupSpans: update}})
}

func newSpan(d *wire.Descriptor) *wire.Span {
	return &wire.Span{StartKey: d.StartKey, EndKey: d.EndKey, Cell: d.Cell, Generation: d.Generation}
}
