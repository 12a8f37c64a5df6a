package controller

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// The keys of a lost cell get new, empty ranges in four steps. See journal/lost-cells.md.
//
//  1. Each remaining cell confirms that it has no range with those keys, and that the lost cell's leases have run out.
//  2. The root removes the cell for good, and gives its spans to a target cell, in a generation above all of its ranges.
//  3. The target creates a closed range for each span, as a recovery without a survivor. Its versions follow its generation.
//     It starts again if the only copy is lost before a majority has the range. No restore has begun to load it by then.
//  4. "zephyr restore" loads and opens the ranges.
//
// If the lost cell boots again, its controller asks the other cells first, and then answers no node. So its stores
// form no quorum, its witnesses get no lease, and its disks stay as they are. If no cell answers, it must
// serve, and keeps asking. Once it knows, its stores exit. No cache or client that knows uses the cell.

const (
	// replacementGenerationGap allows for 256 recoveries of which the directory knows nothing.
	replacementGenerationGap = 256 * routing.RecoveryGenerationGap
	// lastCellVersionBits make a version the highest of its epoch, so that no later term of a replaced cell supersedes its record.
	lastCellVersionBits = 1<<cellEpochShift - 1
	// replacementQueryTimeout is what a silent cell adds to the boot of another one. It exceeds the time in which a
	// cell elects its controller after a power loss. replacementQueryInterval is that of later queries.
	replacementQueryTimeout, replacementQueryInterval = 10 * time.Second, time.Second
	// attemptIDBits are the low bits of a new range's ID, which count the attempts to create it.
	attemptIDBits = 8
	// spanIDBits follow them, and count the spans of one epoch.
	spanIDBits = 20
)

func (c *rootController) handleReplaceCell(r request, order *wire.ReplaceCell) {
	lost, target := c.directory.GetCell(order.GetCell()), c.directory.GetCell(order.GetTargetCell())
	switch {
	case c.getClusterVersion() < clusterversion.V5 || c.isRebuilding():
		r.fail(wire.Code_CODE_UNAVAILABLE, "the root range is being upgraded or rebuilt")
		return
	case lost == nil || lost.Replacement == nil && (target == nil || target == lost || target.State == wire.CellState_CELL_STATE_REMOVED):
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "cell %d cannot replace cell %d", order.GetTargetCell(), order.GetCell())
		return
	}
	var spans []*wire.Span
	var maxGeneration uint64 // A range of the lost cell may have absorbed one that has come from any cell.
	c.directory.Ascend(nil, func(span *wire.Span) bool {
		if maxGeneration = max(maxGeneration, span.Generation); span.Cell == lost.Id {
			spans = append(spans, span.CloneVT())
		}
		return true
	})
	if lost.Replacement == nil {
		c.logger.Warn("replacing a lost cell", "cell", lost.Id, "target_cell", target.Id, "span_count", len(spans))
		lost = &wire.Cell{Id: lost.Id, Version: lost.Version | lastCellVersionBits, State: wire.CellState_CELL_STATE_REMOVED, Replacement: &wire.CellReplacement{
			TargetCell: target.Id, TargetEpoch: GetCellEpoch(target), Generation: maxGeneration + replacementGenerationGap,
			RestoreVersion: max(order.RestoreVersion, lost.RestoreVersion), // The remaining cells may all be younger than the restore.
		}}
		c.updateDirectory(&wire.RoutingUpdate{Cells: []*wire.Cell{lost}})
	}
	for chunk := range slices.Chunk(spans, routing.SpansPerUpdate) {
		for _, span := range chunk {
			span.Cell, span.Generation = lost.Replacement.TargetCell, lost.Replacement.Generation
		}
		c.updateDirectory(&wire.RoutingUpdate{Spans: chunk})
	}
	c.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}

// replacementSet is a cell's part in replacements, which may include its own.
type replacementSet struct {
	cell *cellController
	// pendingAnswerCount is the number of cells that have yet to say whether this one is replaced.
	pendingAnswerCount int
	// hasRunningStore means that a store has outlasted the boot of this one. The cell then needs no answer, as if that store led.
	hasRunningStore bool
	// queryCount selects the cell that queryNextCell asks.
	queryCount int
	// haveLeasesEnded has an entry for each lost cell for which this term waits or has waited.
	haveLeasesEnded map[uint32]*bool
	// isRequested has the lost cells whose replacement an operator has asked for since the last tick that could act on it.
	isRequested map[uint32]bool
}

func newReplacementSet(c *cellController) *replacementSet {
	s := &replacementSet{cell: c, haveLeasesEnded: map[uint32]*bool{}, isRequested: map[uint32]bool{}}
	if c.term.IsAfterBoot {
		for _, other := range s.listOtherCells() {
			s.pendingAnswerCount++
			s.queryOwnRecord(other, func() { s.pendingAnswerCount-- })
		}
	}
	event.Every(c.loop, replacementQueryInterval, s.queryNextCell)
	event.Every(c.loop, replacementQueryInterval, s.probeLostCells)
	return s
}

// listOtherCells returns the cells that would know of this one's replacement. One that this cell knows as lost may have returned since.
func (s *replacementSet) listOtherCells() []*wire.Cell {
	c := s.cell
	if c.getClusterVersion() < clusterversion.V5 {
		return nil
	}
	return slices.DeleteFunc(c.directory.listCells(), func(other *wire.Cell) bool { return other.Id == c.term.Cell })
}

// queryOwnRecord adopts this cell's replacement if other knows of one, and calls done after the reply or the timeout.
func (s *replacementSet) queryOwnRecord(other *wire.Cell, done func()) {
	c := s.cell
	query := &wire.Control{Cell: other.Id, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{BriefForCell: new(c.term.Cell)}}}
	c.rootClient.caller.Call(query, replacementQueryTimeout, func(reply *wire.Message) {
		for _, record := range reply.GetControlResponse().GetListCells().GetRecords() {
			if record.Id == c.term.Cell && routing.IsReplaced(record) {
				c.rootClient.updateDirectory(&wire.RoutingUpdate{Cells: []*wire.Cell{record.CloneVT()}})
			}
		}
		done()
		c.learnEpochs(reply.GetControlResponse().GetListCells())
	})
}

// queryNextCell asks the other cells in turn, unless the root would tell this one of its replacement. A root range
// in this cell would not: it was rebuilt elsewhere before the replacement.
func (s *replacementSet) queryNextCell() (shouldRepeat bool) {
	c := s.cell
	if c.rootClient.isDirectoryCurrent && !c.mayHostRoot() {
		return true
	}
	if others := s.listOtherCells(); len(others) > 0 {
		s.queryCount++
		s.queryOwnRecord(others[s.queryCount%len(others)], func() {})
	}
	return !routing.IsReplaced(c.directory.GetCell(c.term.Cell))
}

// probeLostCells withdraws the declaration of each lost cell whose controller answers. The finalization and the
// restore of another cell would otherwise skip that cell whenever it is silent.
func (s *replacementSet) probeLostCells() (shouldRepeat bool) {
	c := s.cell
	for _, cell := range c.members.record.LostCells {
		if record := c.directory.GetCell(cell); record == nil || record.State == wire.CellState_CELL_STATE_REMOVED {
			continue
		}
		query := &wire.Control{Cell: cell, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
		c.rootClient.caller.Call(query, replacementQueryInterval, func(reply *wire.Message) {
			if reply.GetError() == nil && !routing.IsReplaced(c.directory.GetCell(cell)) {
				c.migrations.withdrawLoss(cell)
			}
		})
	}
	return true
}

// checkOwnCell returns a failure while the cell is or may be replaced.
func (s *replacementSet) checkOwnCell() *wire.Message {
	switch cell := s.cell.term.Cell; {
	case s.cell.directory.GetCell(cell).GetReplacement() != nil:
		failure := rpc.NewError(wire.Code_CODE_UNAVAILABLE, `cell %d was declared lost, and "zephyr restore" has given its keys to other cells; stop its nodes`, cell)
		failure.GetError().IsCellReplaced = true
		return failure
	case s.pendingAnswerCount > 0 && !s.hasRunningStore:
		return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the controller of cell %d is starting", cell)
	}
	return nil
}

func (s *replacementSet) handleCheck(r request, order *wire.ReplaceCell) {
	s.continueCheck(r, order, nil)
}

// continueCheck answers r. outdated has the ranges whose replicas in this cell were found to be older than the backup.
func (s *replacementSet) continueCheck(r request, order *wire.ReplaceCell, outdated []*wire.Descriptor) {
	c, lostCell := s.cell, order.GetCell()
	replacement := c.directory.GetCell(lostCell).GetReplacement()
	if replacement == nil {
		if failure := s.findObjection(lostCell); failure != nil {
			r.send(failure)
			return
		}
		if d := s.findMigratingRange(lostCell, outdated); d != nil {
			s.compareWithBackup(r, order, d, func() { s.continueCheck(r, order, append(outdated, d)) })
			return
		}
	}
	response := &wire.ReplaceCellResponse{RestoreVersion: c.members.record.RestoreVersion, LostCells: slices.Clone(c.members.record.LostCells)}
	if s.isRequested[lostCell] = true; c.scheduler.assessment != nil {
		response.Obstacle, response.CannotCreateRange = describePlacementObstacle(c), s.pickMembers(&wire.Descriptor{}).Stores == nil
	}
	if replacement != nil && !c.directory.hasSpans(lostCell) {
		// The command finds the closed ranges by a listing, which lacks those that no store has reported.
		isUnreported := func(span *wire.Span) bool {
			return span.Generation >= replacement.Generation && !c.coverage.isCovered(span)
		}
		response.IsComplete = c.rootClient.isDirectoryCurrent && c.coverage.nextKey == nil && !slices.ContainsFunc(c.coverage.missing, isUnreported) &&
			(replacement.TargetCell != c.term.Cell || len(s.listMissingSpans(replacement)) == 0 &&
				!slices.ContainsFunc(c.recoveries.attempts, func(a *recoveryAttempt) bool { return a.Request.EmptyRange != nil && !a.isFinished() }))
	}
	c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ReplaceCell{ReplaceCell: response}}) })
}

// findObjection returns why lostCell must not be replaced now, or nil.
func (s *replacementSet) findObjection(lostCell uint32) (failure *wire.Message) {
	c := s.cell
	if !c.migrations.isCellLost(lostCell) {
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION,
			`cell %d does not know cell %d as lost; if no store of that cell ever runs again, run "zephyr remove --cell %[2]d"`, c.term.Cell, lostCell)
	}
	if s.haveLeasesEnded[lostCell] == nil {
		haveEnded := new(false)
		s.haveLeasesEnded[lostCell] = haveEnded
		c.revoker.runAfterLeases(func() { *haveEnded = true })
	}
	if !*s.haveLeasesEnded[lostCell] || !c.rootClient.isDirectoryCurrent || len(c.rootClient.unconfirmedSpans) > 0 {
		return rpc.NewError(wire.Code_CODE_UNAVAILABLE, `cell %d waits for the leases of cell %d to run out, and for the root range; `+
			`if that range was in cell %[2]d, first run "zephyr rebuild --root --cell %[1]d"`, c.term.Cell, lostCell)
	}
	return nil
}

// listMissingSpans returns the keys of replacement, whose target is this cell, that have neither a route nor an attempt.
func (s *replacementSet) listMissingSpans(replacement *wire.CellReplacement) (missing []*wire.Span) {
	c := s.cell
	var spans, unassigned []*wire.Span
	c.directory.Ascend([]byte(keys.UserStart), func(span *wire.Span) bool {
		if span.Generation == replacement.Generation {
			spans = append(spans, span.CloneVT())
		} else if span.Generation == 0 && span.Cell == c.term.Cell {
			unassigned = append(unassigned, span.CloneVT())
		}
		return true
	})
	// A rebuild of the only cell and the root has lost all spans, and has given the keys generation 0.
	if len(spans) == 0 && c.getEpoch() > replacement.TargetEpoch && c.directory.getRootEpoch() > 0 {
		spans = unassigned
	}
	for _, span := range spans {
		for _, gap := range s.listGaps(span) {
			isAttempted := func(a *recoveryAttempt) bool {
				return a.getGeneration() > gap.Generation && isSpanOverlapping(gap, a.Range)
			}
			if !slices.ContainsFunc(c.recoveries.attempts, isAttempted) {
				missing = append(missing, gap)
			}
		}
	}
	return missing
}

// listGaps returns the parts of span without a route of at least its generation.
func (s *replacementSet) listGaps(span *wire.Span) (gaps []*wire.Span) {
	start := span.StartKey
	addGapBefore := func(end []byte) {
		if end = slices.MinFunc([][]byte{end, span.EndKey}, bytes.Compare); bytes.Compare(start, end) < 0 {
			gaps = append(gaps, &wire.Span{StartKey: start, EndKey: end, Cell: span.Cell, Generation: span.Generation})
		}
	}
	s.cell.ranges.routes.Ascend(start, func(route *wire.Route) bool {
		if d := route.Range; d.Generation >= span.Generation {
			addGapBefore(d.StartKey)
			start = slices.MaxFunc([][]byte{start, d.EndKey}, bytes.Compare)
		}
		return bytes.Compare(start, span.EndKey) < 0
	})
	addGapBefore(span.EndKey)
	return gaps
}

func (s *replacementSet) tick() {
	c := s.cell
	if c.scheduler.assessment == nil {
		return
	}
	for _, lost := range c.directory.Cells() {
		replacement := lost.Replacement
		if replacement.GetTargetCell() != c.term.Cell || replacement.TargetEpoch > c.getEpoch() {
			continue
		}
		// A rebuild has lost the attempts, so keys without a route may have a range on a store that has yet to report.
		// If none has, the new ranges must still outrank those of the lost stores.
		rebuildCount := uint64(c.getEpoch() - replacement.TargetEpoch)
		if rebuildCount > 0 && (!s.isRequested[lost.Id] || !c.coverage.isFinal()) ||
			!slices.ContainsFunc(c.coverage.missing, func(span *wire.Span) bool { return rebuildCount > 0 || span.Generation == replacement.Generation }) {
			continue
		}
		c.restores.raiseRestoreVersion(replacement.RestoreVersion)
		s.isRequested[lost.Id] = false
		for _, span := range s.listMissingSpans(replacement) {
			// Serial number 0 of the lost cell is no store, so no split allocates these IDs.
			rangeID := uint64(routing.NewNodeID(lost.Id, 0))<<32 | uint64(uint32(rebuildCount<<spanIDBits+uint64(len(c.recoveries.attempts)+1))<<attemptIDBits)
			s.startAttempt(&wire.Descriptor{
				RangeId: rangeID, StartKey: span.StartKey, EndKey: span.EndKey, RestoringCell: lost.Id, StateMachineVersion: c.getClusterVersion().Encode(),
			}, replacement.Generation+rebuildCount*replacementGenerationGap, 0)
		}
	}
	for _, a := range slices.Clone(c.recoveries.attempts) {
		if a.Request.EmptyRange != nil && !a.isFinished() && !a.canSurvivorFinish() && !s.hasWorkingCopy(a.Request.EmptyRange) && a.Request.EarlierAttemptCount+2 < 1<<attemptIDBits {
			s.startAttempt(a.Range, a.getGeneration(), a.Request.EarlierAttemptCount+1)
		}
	}
}

// hasWorkingCopy reports whether a store has the range of d, and can send it to the others.
func (s *replacementSet) hasWorkingCopy(d *wire.Descriptor) bool {
	return slices.ContainsFunc(s.cell.members.nodes, func(n *node) bool {
		return n.isWorking() && n.replicas[d.RangeId].descriptor != nil && !n.replicas[d.RangeId].isStopped
	})
}

// pickMembers returns a request with the stores and witnesses for a new range with the keys of d. The first store creates it.
// It has no stores while the cell lacks a live majority for a range.
func (s *replacementSet) pickMembers(d *wire.Descriptor) *wire.Recover {
	c, request := s.cell, &wire.Recover{}
	// A leftover of a migration would block the creation. On the other stores, the new range makes it obsolete.
	candidates := slices.DeleteFunc(slices.Clone(c.members.nodes), func(n *node) bool {
		for _, held := range n.replicas {
			if held.descriptor != nil && routing.IsOverlapping(held.descriptor, d) {
				return true
			}
		}
		return !n.isStore() || !n.isWorking() || n.IsDraining
	})
	for index := 0; index < len(candidates) && request.Stores == nil; index++ {
		creator := candidates[(len(c.recoveries.attempts)+index)%len(candidates)].getMember()
		if request.Stores, request.Witnesses = pickRecoveryMembers(c, creator); request.Stores == nil {
			request.Stores = pickMajorityMembers(c, creator)
		}
	}
	return request
}

// startAttempt starts none while the cell lacks the stores for a range. d is the same in all attempts for its keys.
func (s *replacementSet) startAttempt(d *wire.Descriptor, baseGeneration uint64, earlierAttemptCount uint32) {
	c := s.cell
	if request := s.pickMembers(d); request.Stores != nil {
		request.Cell, request.BaseGeneration, request.EarlierAttemptCount = c.term.Cell, baseGeneration, earlierAttemptCount
		request.RestoreVersion, request.EmptyRange = c.members.record.RestoreVersion, d.CloneVT()
		request.EmptyRange.RangeId += uint64(earlierAttemptCount) + 1
		description := fmt.Sprintf("an empty range replaces the keys of cell %d from %s", d.RestoringCell, keys.Format(d.StartKey))
		c.recoveries.start(&wire.RecoveryRecord{Range: d, Request: request, Response: &zephyrv1.RecoverResponse{Description: description}})
	} else {
		s.removeLeftoverReplicas(d, baseGeneration)
	}
}
