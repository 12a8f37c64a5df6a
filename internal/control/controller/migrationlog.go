package controller

import (
	"bytes"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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
	if m := l.cell.members; l.isCellLost(targetCell) { // It has returned after all.
		m.record.LostCells = slices.DeleteFunc(m.record.LostCells, func(cell uint32) bool { return cell == targetCell })
		m.save()
	}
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

// handleDeclareCellLost takes an operator's word that cell never returns.
func (l *migrationLog) handleDeclareCellLost(r request, cell uint32) {
	if m := l.cell.members; !l.isCellLost(cell) {
		m.record.LostCells = append(m.record.LostCells, cell)
		m.save()
		l.cell.ranges.reviewSpan(&wire.Span{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)})
		l.cell.events.add("retire", 0, "an operator has declared cell %d lost", cell)
	}
	l.cell.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}

func (l *migrationLog) isCellLost(cell uint32) bool {
	return slices.Contains(l.cell.members.record.LostCells, cell)
}

// isStranded reports whether d was in the last step of a migration from this cell to one that is lost.
// It then counts as a range of this cell, which alone can recover it.
func (l *migrationLog) isStranded(d *wire.Descriptor) bool {
	c := l.cell
	return l.isCellLost(d.Cell) && !routing.IsSystem(d) &&
		slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool { return routing.GetIssuingCell(replica.Store.Id) == c.term.Cell }) &&
		!slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), func(span *wire.Span) bool { return span.Generation > d.Generation })
}

// listPossibleTargets returns all other cells if keys of d were migrating, because the target may have passed them on.
func (l *migrationLog) listPossibleTargets(d *wire.Descriptor) (cells []uint32) {
	if d.Cell != l.cell.term.Cell || slices.ContainsFunc(l.listRangeIDs(), func(rangeID uint64) bool { return isSpanOverlapping(l.spans[rangeID], d) }) {
		for _, cell := range l.cell.directory.listCells() {
			if cell.Id != l.cell.term.Cell {
				cells = append(cells, cell.Id)
			}
		}
	}
	return cells
}

// askCells calls done if none of cells can have a newer range for keys of d, or fails r. It lists the
// ranges of the first from startKey on.
func (l *migrationLog) askCells(r request, d *wire.Descriptor, cells []uint32, startKey []byte, done func()) {
	if len(cells) == 0 {
		done()
		return
	}
	cell, query := cells[0], &wire.ListRanges{StartKey: startKey}
	l.cell.uplink.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}}, offerTimeout, func(reply *wire.Message) {
		page := reply.GetControlResponse().GetListRanges()
		newerIndex := slices.IndexFunc(page.GetRanges(), func(other *zephyrv1.RangeStatus) bool {
			return routing.IsSupersededBy(d, &wire.Span{StartKey: other.StartKey, EndKey: other.EndKey, Generation: other.Generation})
		})
		switch {
		case reply.GetError() != nil && !l.isCellLost(cell):
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `range %d may have migrated to cell %d, which does not answer; `+
				`start that cell, or run "zephyr remove --cell %[2]d" if all its stores are lost: %s`, d.RangeId, cell, reply.GetError().Message)
		case newerIndex >= 0:
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the keys of range %d have migrated to range %d of cell %d", d.RangeId, page.Ranges[newerIndex].Id, cell)
		case page.GetDownStore() != "":
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `range %d may have migrated to %s of cell %d, which is down; start it or run "zephyr remove %[2]s"`,
				d.RangeId, page.DownStore, cell)
		case len(page.GetNextKey()) > 0 && bytes.Compare(page.NextKey, d.EndKey) < 0:
			l.askCells(r, d, cells, page.NextKey, done)
		default:
			l.askCells(r, d, cells[1:], d.StartKey, done)
		}
	})
}
