package controller

import (
	"bytes"
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// migrationLog persists each outbound migration from before its start until its outcome is known.
// While the root is down, nothing else tells a later controller that a range may live in another
// cell, where the recovery of an outdated replica would destroy it.
type migrationLog struct {
	cell *cellController
	// spans has, by range ID, the range's bounds and generation at the start, and the target cell.
	spans map[uint64]*wire.Span
}

func (l *migrationLog) add(d *wire.Descriptor, targetCell uint32) {
	span := newSpan(d)
	span.Cell = targetCell
	l.spans[d.RangeId] = span
	l.cell.storage.commit(newRecord(newNumberKey(migrationPrefix, d.RangeId), span))
}

func (l *migrationLog) listRangeIDs() []uint64 { return slices.Sorted(maps.Keys(l.spans)) }

func (l *migrationLog) tick() {
	var deletions []systemrange.Record
	for _, rangeID := range l.listRangeIDs() {
		if span := l.spans[rangeID]; l.isInDirectory(span) || l.hasFailed(span) {
			delete(l.spans, rangeID)
			deletions = append(deletions, systemrange.Record{Key: newNumberKey(migrationPrefix, rangeID)})
		}
	}
	l.cell.storage.commit(deletions...)
}

func (l *migrationLog) isInDirectory(span *wire.Span) bool {
	overlaps := l.cell.directory.FindOverlaps(span.StartKey, span.EndKey)
	return !slices.ContainsFunc(overlaps, func(current *wire.Span) bool { return current.Generation <= span.Generation })
}

// hasFailed requires a later generation, in which a delayed request for the migration is refused.
func (l *migrationLog) hasFailed(span *wire.Span) bool {
	c := l.cell
	d := c.ranges.routes.Find(span.StartKey).GetRange()
	return d.GetGeneration() > span.Generation && d.Cell == c.term.Cell && routing.IsSettled(d) && c.members.isHeldByQuorum(d)
}

// checkTargets calls done if no cell to which keys of d were migrating has a newer range for them, or fails r.
func (l *migrationLog) checkTargets(r request, d *wire.Descriptor, done func()) {
	var spans []*wire.Span
	for _, rangeID := range l.listRangeIDs() {
		span := l.spans[rangeID]
		if isSpanOverlapping(span, d) && l.cell.directory.GetCell(span.Cell).GetState() != wire.CellState_CELL_STATE_REMOVED {
			spans = append(spans, span)
		}
	}
	l.askTargets(r, d, spans, done)
}

func (l *migrationLog) askTargets(r request, d *wire.Descriptor, spans []*wire.Span, done func()) {
	if len(spans) == 0 {
		done()
		return
	}
	cell := spans[0].Cell
	query := &wire.ListRanges{IsLookup: true, StartKey: slices.MaxFunc([][]byte{d.StartKey, spans[0].StartKey}, bytes.Compare)}
	l.cell.uplink.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}}, offerTimeout, func(reply *wire.Message) {
		switch ranges := reply.GetControlResponse().GetListRanges().GetRanges(); {
		case reply.GetError() != nil:
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d may have migrated to cell %d, which does not answer: %s", d.RangeId, cell, reply.GetError().Message)
		case len(ranges) > 0 && ranges[0].Generation > d.Generation:
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the keys of range %d have migrated to range %d of cell %d", d.RangeId, ranges[0].Id, cell)
		default:
			l.askTargets(r, d, spans[1:], done)
		}
	})
}
