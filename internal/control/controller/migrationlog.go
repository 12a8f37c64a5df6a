package controller

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// lookupInterval separates the lookups of a migration's missing routes.
const lookupInterval = 500 * time.Millisecond

// migrationLog persists each outbound migration from before its start until its outcome is known.
// While the root is down, nothing else tells a later controller that a range may live in another
// cell, where the recovery of an outdated replica would destroy it. A finished migration stays until its
// target confirms that no voter is left in the joint configuration, in which it needs the old stores.
type migrationLog struct {
	cell *cellController
	// spans has, by range ID, the range's bounds and generation at the start, and the target cell.
	spans map[uint64]*wire.Span
	// sources has the descriptors at the start, but only for the migrations of this term.
	sources      map[uint64]*wire.Descriptor
	isConfirming map[uint64]bool
}

func (l *migrationLog) add(d *wire.Descriptor, targetCell uint32) {
	span := newSpan(d)
	span.Cell = targetCell
	l.spans[d.RangeId], l.sources[d.RangeId] = span, d
	l.cell.storage.commit(newRecord(newNumberKey(migrationPrefix, d.RangeId), span))
	l.withdrawLoss(targetCell)
}

// withdrawLoss notes that cell runs, although an operator may have declared it lost.
func (l *migrationLog) withdrawLoss(cell uint32) {
	if m := l.cell.members; l.isCellLost(cell) {
		m.record.LostCells = slices.DeleteFunc(m.record.LostCells, func(lost uint32) bool { return lost == cell })
		m.save()
		delete(l.cell.replacements.haveLeasesEnded, cell)
		l.cell.events.add("join", 0, "cell %d has returned, and no longer counts as lost", cell)
	}
}

func (l *migrationLog) listRangeIDs() []uint64 { return slices.Sorted(maps.Keys(l.spans)) }

func (l *migrationLog) tick() {
	var deletions []systemrange.Record
	for _, rangeID := range l.listRangeIDs() {
		switch span := l.spans[rangeID]; {
		case l.hasFailed(span):
			deletions = append(deletions, l.removeSpan(rangeID))
		case !l.hasLeft(span):
			l.lookUpMissingRoute(rangeID, span)
		case l.isCellLost(span.Cell) || l.cell.directory.GetCell(span.Cell).GetState() == wire.CellState_CELL_STATE_REMOVED:
			deletions = append(deletions, l.removeSpan(rangeID))
		case !l.isConfirming[rangeID]:
			l.requestConfirmation(rangeID, span)
		}
	}
	l.cell.storage.commit(deletions...)
}

// lookUpMissingRoute asks the target of an earlier controller's migration for the first route that the table lacks. Until the
// root has recorded the migration, the directory assigns its keys to this cell, and only a route leads the caches to them.
func (l *migrationLog) lookUpMissingRoute(rangeID uint64, span *wire.Span) {
	c := l.cell
	if l.sources[rangeID] != nil || keys.IsSystem(span.StartKey) || c.uptime%lookupInterval != 0 {
		return
	}
	for key := span.StartKey; bytes.Compare(key, span.EndKey) < 0; {
		d := c.ranges.routes.Find(key).GetRange()
		if d == nil {
			c.rootClient.lookUpRange(span.Cell, &wire.LookupRange{Key: key})
			return
		}
		key = d.EndKey
	}
}

// removeSpan returns the deletion that the caller must commit.
func (l *migrationLog) removeSpan(rangeID uint64) systemrange.Record {
	delete(l.spans, rangeID)
	delete(l.sources, rangeID)
	return systemrange.Record{Key: newNumberKey(migrationPrefix, rangeID)}
}

func (l *migrationLog) requestConfirmation(rangeID uint64, span *wire.Span) {
	c, source := l.cell, span.CloneVT()
	source.Cell, l.isConfirming[rangeID] = c.term.Cell, true
	control := &wire.Control{Cell: span.Cell, Body: &wire.Control_ConfirmMigration{ConfirmMigration: source}}
	c.rootClient.caller.Call(control, offerTimeout, func(reply *wire.Message) {
		delete(l.isConfirming, rangeID)
		if reply.GetError() == nil && l.spans[rangeID] == span {
			c.storage.commit(l.removeSpan(rangeID))
		}
	})
}

// handleConfirm answers for the target. Keys that have moved on to another cell need no store of source.Cell.
func (l *migrationLog) handleConfirm(r request, source *wire.Span) {
	c := l.cell
	isConfirmed := l.isInDirectory(source) && c.coverage.isCovered(source)
	c.ranges.routes.Ascend(source.StartKey, func(route *wire.Route) bool {
		d := route.Range
		if !isConfirmed || !isSpanOverlapping(source, d) {
			return false
		}
		// The table keeps a range's earlier descriptor for keys that were split off in another cell.
		if record := c.ranges.find(d.RangeId); record != nil && record.route.Range.Generation == d.Generation {
			isConfirmed = c.ranges.isHeldByQuorum(d) && !slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
				n := c.members.find(replica.Store.Id)
				return n != nil && n.state != placement.Dead && hasVoterInCell(n.replicas[d.RangeId].descriptor, source.Cell)
			})
		}
		isConfirmed = isConfirmed && (!routing.IsSystem(d) || !hasVoterInCell(d, source.Cell)) // The directory has no span for it.
		return true
	})
	if isConfirmed {
		r.send(&wire.Message{})
	} else {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "a voter may still need the stores of cell %d", source.Cell)
	}
}

// hasVoterInCell accepts a nil d.
func hasVoterInCell(d *wire.Descriptor, cell uint32) bool {
	return slices.ContainsFunc(d.GetReplicas(), func(replica *wire.Replica) bool {
		return routing.IsVoter(replica) && routing.GetIssuingCell(replica.Store.Id) == cell
	})
}

// describeUnconfirmed returns why a range that has left may need the store with storeID, or any store if that is 0, or "".
func (l *migrationLog) describeUnconfirmed(storeID uint32) string {
	for _, rangeID := range l.listRangeIDs() {
		span, source := l.spans[rangeID], l.sources[rangeID]
		if l.hasLeft(span) && (storeID == 0 || source == nil || routing.FindReplicaOnStore(source, storeID) != nil) {
			return fmt.Sprintf("cell %d has yet to confirm that all voters of range %d have finished its migration", span.Cell, rangeID)
		}
	}
	return ""
}

func (l *migrationLog) hasLeft(span *wire.Span) bool {
	if keys.IsSystem(span.StartKey) {
		return !l.cell.mayHostRoot() || l.cell.ranges.routes.Find(span.StartKey).GetRange().GetCell() == span.Cell
	}
	return l.isInDirectory(span)
}

func (l *migrationLog) isInDirectory(span *wire.Span) bool {
	overlaps := l.cell.directory.FindOverlaps(span.StartKey, span.EndKey)
	return !slices.ContainsFunc(overlaps, func(current *wire.Span) bool { return current.Generation <= span.Generation })
}

// hasFailed requires a later generation, in which a delayed request for the migration is refused.
func (l *migrationLog) hasFailed(span *wire.Span) bool {
	c := l.cell
	d := c.ranges.routes.Find(span.StartKey).GetRange()
	return d.GetGeneration() > span.Generation && d.Cell == c.term.Cell && routing.IsSettled(d) && c.ranges.isHeldByQuorum(d)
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
// A rebuild has lost the spans that would tell.
func (l *migrationLog) listPossibleTargets(d *wire.Descriptor) (cells []uint32) {
	if d.Cell != l.cell.term.Cell || l.cell.getEpoch() > 0 || slices.ContainsFunc(l.listRangeIDs(), func(rangeID uint64) bool { return isSpanOverlapping(l.spans[rangeID], d) }) {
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
	l.cell.rootClient.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}}, offerTimeout, func(reply *wire.Message) {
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
