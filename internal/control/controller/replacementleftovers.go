package controller

import (
	"fmt"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// A migration to or from a lost cell can leave replicas in this one. Their keys get the newer of two states: that of the
// best replica, by a recovery before the replacement, or that of the backup, by the replacement.

// findMigratingRange returns a range that was migrating to or from lostCell, has a replica in this cell and is not among skipped, or nil.
func (s *replacementSet) findMigratingRange(lostCell uint32, skipped []*wire.Descriptor) (found *wire.Descriptor) {
	c := s.cell
	isOutsideLostCell := func(member *wire.Replica) bool { return routing.GetIssuingCell(member.Store.Id) != lostCell }
	isLostSpan := func(span *wire.Span) bool { return span.Cell == lostCell }
	c.ranges.routes.Ascend([]byte(keys.UserStart), func(route *wire.Route) bool {
		// The table keeps a range's earlier descriptor for keys that were split off in another cell. It may also
		// end with the joint configuration of a finished migration, of which no replica is left to recover.
		d, record := route.Range, c.ranges.find(route.Range.RangeId)
		if record != nil && record.route.Range.Generation == d.Generation && c.ranges.isReported(d.RangeId) && !slices.ContainsFunc(skipped, d.EqualVT) &&
			(slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), isLostSpan) || !routing.HasQuorum(d, isOutsideLostCell)) {
			found = d
		}
		return found == nil
	})
	return found
}

// compareWithBackup calls onNewerBackup if the backup of order has a later state of all keys of d than any replica in this cell, or fails r.
func (s *replacementSet) compareWithBackup(r request, order *wire.ReplaceCell, d *wire.Descriptor, onNewerBackup func()) {
	c := s.cell
	objection := fmt.Sprintf(`range %d was migrating to or from cell %d, and has a replica in cell %d; run "zephyr recover %[1]d" first`, d.RangeId, order.GetCell(), c.term.Cell)
	index := slices.IndexFunc(order.GetBackupPositions(), func(backup *zephyrv1.BackupPositions) bool {
		return backup.RangeId == d.RangeId && backup.Generation == d.Generation
	})
	// A range that was entering this cell has acknowledged no write without a majority of its stores here.
	if index < 0 || d.Cell != order.Cell || c.recoveries.find(d.RangeId) != nil {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%s", objection)
		return
	}
	for _, replica := range d.Replicas {
		if n := c.members.find(replica.Store.Id); n != nil && n.state == placement.Suspect {
			r.fail(wire.Code_CODE_UNAVAILABLE, "%s is neither live nor dead, and may have a newer replica of range %d than the backup", n.getName(), d.RangeId)
			return
		}
	}
	backup := order.BackupPositions[index]
	findBestSurvivor(c, r, d, true, func(_ *wire.Member, position routing.Position, _ string) {
		switch {
		case backup.MinPosition > uint64(position):
			onNewerBackup()
		case backup.MaxPosition > uint64(position):
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%s, which loses writes: the backup is newer than that replica for some of its keys, and older for others", objection)
		default:
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%s; the backup is not newer than that replica", objection)
		}
	})
}

// removeLeftoverReplicas removes the replicas that would block the creation of d, whose replacement has superseded them in generation.
// Every store of the cell may have one.
func (s *replacementSet) removeLeftoverReplicas(d *wire.Descriptor, generation uint64) {
	for _, store := range s.cell.members.nodes {
		for _, rangeID := range slices.Sorted(maps.Keys(store.replicas)) {
			held := store.replicas[rangeID].descriptor
			if !store.isWorking() || held.GetCell() != d.RestoringCell || held.Generation >= generation || !routing.IsOverlapping(held, d) {
				continue
			}
			evidence := held.CloneVT()
			evidence.Generation, evidence.Replicas = generation, nil
			removal := &wire.StoreRequest_RemoveReplica{RemoveReplica: &wire.RemoveReplica{Evidence: evidence}}
			s.cell.stores.call(store.getMember(), &wire.StoreRequest{RangeId: rangeID, Operation: removal}, cleanupDelay, func(*wire.Message) {})
		}
	}
}
