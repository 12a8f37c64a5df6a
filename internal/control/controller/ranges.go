package controller

import (
	"bytes"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// rangeTable is what the controller knows about ranges. It is soft state, built from reports.
type rangeTable struct {
	cell *cellController
	// routes also holds ranges that have moved to other cells, as evidence against their replicas.
	routes *routing.Table
	// records holds the cell's ranges, and those for which it has reserved stores.
	records map[uint64]*rangeRecord
	// summaries has one element per record, kept current, so that a plan starts from a plain copy.
	summaries []*placement.Range
	backlogs  backlogTable
	// boundsChangedAt is when a range last appeared or changed its bounds.
	boundsChangedAt time.Duration
}

type rangeRecord struct {
	id uint64
	// route is nil while the range is only expected from another cell.
	route *wire.Route
	// index is the record's index in summaries, or -1 once the record has been removed.
	index int

	load loadEstimate
	// hasLaggingVoter is from the last report of load.
	hasLaggingVoter bool
	// busyBuckets is from the last report of load. It is replaced and never modified.
	busyBuckets                  []string
	moveBackoff, transferBackoff backoff
	// settledAt is placement.Range.SettledAt.
	settledAt    time.Duration
	exportableAt time.Duration

	// operation is nil unless one is running or cooling down.
	operation *operation
	// failureCount counts the operations that have failed since the last success.
	failureCount int
	// offerFailure is that of the range's last offer to another cell, or nil.
	offerFailure *wire.Error
	// failedTargets is placement.Range.FailedTargets. It is replaced and never modified.
	failedTargets []uint32
	// triedSuccessors is placement.Range.TriedSuccessors. It is replaced and never modified.
	triedSuccessors []uint32
}

func newRangeTable(c *cellController) *rangeTable {
	return &rangeTable{cell: c, routes: routing.NewTable(), records: map[uint64]*rangeRecord{}, backlogs: backlogTable{}}
}

// find returns the record of a range that is in the cell, or nil.
func (t *rangeTable) find(rangeID uint64) *rangeRecord {
	if record := t.records[rangeID]; record != nil && record.route != nil {
		return record
	}
	return nil
}

func (t *rangeTable) getSummary(record *rangeRecord) *placement.Range {
	return t.summaries[record.index]
}

func (t *rangeTable) applyReport(store *node, report *wire.StoreReport) {
	t.cell.liveness.updateLoad(store, report)
	t.cell.restores.raiseRestoreVersion(report.RestoreVersion) // The cell may have been founded after the restore.
	for _, route := range report.Replicas {
		d := route.GetRange()
		if d == nil {
			continue
		}
		if !t.cell.recoveries.supersedesPartly(d) { // It would make the other replicas of its remaining keys obsolete.
			t.updateRoute(route)
		}
		if newest := t.routes.FindByID(d.RangeId).GetRange(); newest.GetGeneration() == d.Generation {
			d = newest // one copy serves all stores
		}
		store.replicas[d.RangeId] = reportedReplica{
			descriptor: d, isLeader: route.LeaderStoreId == store.Id, leaderStoreID: route.LeaderStoreId,
			isStopped: slices.Contains(report.StoppedRangeIds, d.RangeId),
		}
		t.cell.cleaner.enqueue(d.RangeId)
		t.reviewReports(d.RangeId)
	}
	for _, rangeID := range report.RemovedRangeIds {
		delete(store.replicas, rangeID)
		t.reviewReports(rangeID)
	}
	if report.IsFirst { // The store's earlier reports no longer count.
		for _, summary := range t.summaries {
			t.reviewReports(summary.ID)
		}
	}
	for _, load := range report.Loads {
		if record := t.find(load.RangeId); record != nil && record.route.LeaderStoreId == store.Id {
			record.load.addReport(store.Id, placement.DecodeLoad(load))
			t.backlogs.setReport(record.id, load.ChangeBacklog)
			record.busyBuckets, record.hasLaggingVoter = nil, load.HasLaggingVoter
			for _, name := range load.BusyBuckets {
				record.busyBuckets = append(record.busyBuckets, strings.ToValidUTF8(string(name), "?"))
			}
			t.refresh(record)
		}
	}
}

// updateRoute adds a route from any source. route may be nil.
func (t *rangeTable) updateRoute(route *wire.Route) {
	c, d := t.cell, route.GetRange()
	if d == nil {
		return
	}
	previous, previousAtEnd := t.routes.Find(d.StartKey).GetRange(), t.routes.FindBefore(d.EndKey).GetRange()
	isChanged, removedRangeIDs := t.routes.Replace(route)
	if !isChanged {
		return
	}
	for _, old := range []*wire.Descriptor{previous, previousAtEnd} {
		if old != nil && old.Generation < d.Generation { // Its other keys have lost their current route.
			c.coverage.expectKeys(old.StartKey, d.StartKey)
			c.coverage.expectKeys(d.EndKey, old.EndKey)
		}
	}
	if c.hasAllReports && previous.GetCell() == c.term.Cell &&
		previous.Generation < d.Generation && !bytes.Equal(previous.StartKey, d.StartKey) {
		c.events.add("split", d.RangeId, "split from range %d at %s", previous.RangeId, keys.Format(d.StartKey))
	}
	for _, rangeID := range removedRangeIDs {
		if record := t.records[rangeID]; record != nil {
			t.remove(record)
		}
		c.cleaner.enqueue(rangeID)
	}
	if !routing.IsSystem(d) {
		c.feed.publish(&wire.RoutingUpdate{Routes: []*wire.Route{route}})
	}
	if newest := t.routes.FindByID(d.RangeId); newest != nil {
		t.reviewRoute(newest)
	}
}

// reviewSpan reviews the routes whose keys the directory has reassigned.
func (t *rangeTable) reviewSpan(span *wire.Span) {
	t.routes.Ascend(span.StartKey, func(route *wire.Route) bool {
		if bytes.Compare(route.Range.StartKey, span.EndKey) >= 0 {
			return false
		}
		if t.routes.FindByID(route.Range.RangeId) == route {
			t.reviewRoute(route)
		}
		return true
	})
}

// reviewRoute creates, updates or removes the record for the newest route of a range.
func (t *rangeTable) reviewRoute(route *wire.Route) {
	c, d := t.cell, route.Range
	c.cleaner.enqueue(d.RangeId)
	c.rootClient.reportMove(d)
	record := t.records[d.RangeId]
	if c.directory.findCell(d) != c.term.Cell && !c.migrations.isStranded(d) {
		if record != nil && record.route != nil {
			t.remove(record)
		}
		return
	}
	switch {
	case record == nil:
		record = t.add(d.RangeId)
		t.delayBalancing(record)
	case record.route == nil:
		t.holdLoad(record)
		c.operator.finishInboundMigration(record)
	case !bytes.Equal(record.route.Range.EndKey, d.EndKey):
		record.load.release()
		t.delayBalancing(record)
	case record.route.LeaderStoreId != route.LeaderStoreId:
		t.holdLoad(record)
	}
	if record.route.GetLeaderStoreId() != route.LeaderStoreId {
		record.triedSuccessors = nil
	}
	record.route = route
	t.refresh(record)
}

func (t *rangeTable) delayBalancing(record *rangeRecord) {
	t.boundsChangedAt = t.cell.loop.Now()
	record.settledAt = t.cell.loop.Now() + partSettlePeriod
	t.cell.loop.After(partSettlePeriod, t.cell.scheduler.requestPlan)
}

func (t *rangeTable) holdLoad(record *rangeRecord) {
	if record.load.hold(t.cell.loop.Now(), t.cell.config.Policy.GetMaxMergeDelay()) {
		for _, period := range []time.Duration{rateHoldPeriod, record.load.sizeHoldPeriod} {
			t.cell.loop.After(period, func() { t.refresh(record) })
		}
	}
}

// add returns a new record, which the caller must refresh.
func (t *rangeTable) add(rangeID uint64) *rangeRecord {
	record := &rangeRecord{id: rangeID, index: len(t.summaries)}
	t.records[rangeID], t.summaries = record, append(t.summaries, nil)
	t.backlogs[rangeID] = &wire.ChangeBacklog{}
	return record
}

func (t *rangeTable) remove(record *rangeRecord) {
	lastIndex := len(t.summaries) - 1
	last := t.summaries[lastIndex]
	t.summaries[record.index], t.records[last.ID].index = last, record.index
	t.summaries = slices.Delete(t.summaries, lastIndex, lastIndex+1)
	delete(t.records, record.id)
	delete(t.backlogs, record.id)
	record.index = -1
	t.cell.scheduler.requestPlan()
}

// refresh rebuilds the summary of record, unless the record has been removed.
func (t *rangeTable) refresh(record *rangeRecord) {
	if record.index < 0 {
		return
	}
	summary := &placement.Range{
		ID: record.id, MovableAt: record.moveBackoff.endsAt, TransferableAt: record.transferBackoff.endsAt, MigratableAt: record.exportableAt,
		SettledAt: record.settledAt, HasLaggingVoter: record.hasLaggingVoter,
		FailedTargets: record.failedTargets, TriedSuccessors: record.triedSuccessors,
	}
	record.load.fillSummary(summary, t.cell.loop.Now(), t.cell.config.MergeMaxRate, t.cell.scheduler.getTotalUsage())
	if record.route != nil {
		d := record.route.Range
		summary.Generation, summary.NextID, summary.Placement = d.Generation, d.NextRangeId, getPlacement(record.route)
		summary.IsSystem, summary.IsBusy, summary.IsPinned = routing.IsSystem(d), !routing.IsSettled(d), t.cell.pins.contains(d.StartKey)
		summary.IsRoot, summary.OriginalID, summary.IsInconsistent = isRootRange(d), d.OriginalRangeId, t.cell.alarms.isRaised(d)
		if left := t.findLeftOfLostBoundary(d); left != nil {
			summary.OriginalID = left.NextRangeId
		}
		for _, witness := range d.RecoveryWitnesses {
			summary.RecoveryWitnesses = append(summary.RecoveryWitnesses, witness.Address)
		}
		summarizeReports(summary, record.route, t.cell.members.find, t.cell.foreignProbes)
	}
	if operation := record.operation; operation != nil {
		summary.IsBusy, summary.Target, summary.IsCopying = true, operation.target, operation.isCopying
		summary.IsCopyingForLoad = operation.isCopying && operation.reason == placement.ForLoad
	}
	t.summaries[record.index] = summary
	t.cell.scheduler.requestPlan()
}

// findLeftOfLostBoundary returns the left neighbour of d if routing.LacksBoundaryID holds, or nil.
func (t *rangeTable) findLeftOfLostBoundary(d *wire.Descriptor) *wire.Descriptor {
	if left := t.routes.FindBefore(d.StartKey).GetRange(); routing.LacksBoundaryID(left, d) {
		return left
	}
	return nil
}

func isRootRange(d *wire.Descriptor) bool {
	return routing.IsSystem(d) && keys.GetSystemCell(d.StartKey) == rootCell
}

func getPlacement(route *wire.Route) placement.Placement {
	p := placement.Placement{Leader: route.LeaderStoreId}
	for _, replica := range route.Range.Replicas {
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_VOTER || replica.Role == wire.ReplicaRole_REPLICA_ROLE_INCOMING {
			p.Stores = append(p.Stores, replica.Store.GetId())
		}
	}
	for _, witness := range route.Range.Witnesses {
		p.Witnesses = append(p.Witnesses, witness.Id)
	}
	return p
}

// isStoreNamed reports whether a range that is in the cell, or still leaving it, lists the store.
func (t *rangeTable) isStoreNamed(storeID uint32) (isNamed bool) {
	t.routes.Ascend(nil, func(route *wire.Route) bool {
		d := route.Range
		isNamed = routing.FindReplicaOnStore(d, storeID) != nil && (t.find(d.RangeId) != nil || t.cell.ranges.isReported(d.RangeId))
		return !isNamed
	})
	return isNamed
}

func (t *rangeTable) handleLookup(r request, lookup *wire.LookupRange) {
	// The descriptor counts as the report of one of the cell's stores would, which can be just as outdated.
	if c, d := t.cell, lookup.GetMigratingRange(); d.GetCell() == c.term.Cell && !c.recoveries.supersedesPartly(d) {
		c.restores.raiseRestoreVersion(lookup.RestoreVersion)
		t.updateRoute(&wire.Route{Range: d.CloneVT()})
	}
	route := t.routes.Find(lookup.GetKey())
	if lookup.GetIsBefore() {
		route = t.routes.FindBefore(lookup.Key)
	}
	if route == nil {
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no route for %s", t.cell.term.Cell, keys.Format(lookup.GetKey()))
		return
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_LookupRange{LookupRange: route}})
}

// getStoreAddresses returns the stores of d, the given one first.
func getStoreAddresses(d *wire.Descriptor, firstStoreID uint32) (addresses []string) {
	for _, replica := range d.Replicas {
		if replica.Store.GetId() == firstStoreID {
			addresses = slices.Insert(addresses, 0, replica.Store.GetAddress())
		} else {
			addresses = append(addresses, replica.Store.GetAddress())
		}
	}
	return addresses
}
