package controller

import (
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	// maxOperations bounds the operations in progress. The plan's own limits are per store.
	maxOperations    = 1024
	operationTimeout = 5 * time.Second
	// A copy gets minCopyTimeout, and time for its size. Each failure doubles that timeout, and the
	// delay before the range's next operation, up to the given number of times.
	minCopyTimeout        = 20 * time.Second
	minCopyBytesPerSecond = 8 << 20
	maxTimeoutDoublings   = 3
	failureDelay          = 250 * time.Millisecond
	maxDelayDoublings     = 6

	// After a success the range counts at its target and is left alone, until the reports show
	// the result. Balancing also waits for the load to be measured again.
	repairCooldown  = 200 * time.Millisecond
	balanceCooldown = time.Second
	// Each move for balance doubles the delay before the range's next one, up to maxMoveBackoff,
	// so load that shifts faster than data can follow causes few moves. A pause as long resets it.
	maxMoveBackoff = 64 * time.Second
	// Transfers for balance have such a delay too. It outlasts the rates that are held from the previous leader.
	minTransferBackoff = rateHoldPeriod + balanceCooldown
	// partSettlePeriod after a split, the reports have shown whether its parts must move for their load.
	partSettlePeriod = 2 * time.Second

	offerTimeout = 2 * time.Second
)

// operator carries out actions, one at a time per range. It persists nothing: a leader settles an
// abandoned move by itself, and an abandoned merge is finished from the descriptors.
type operator struct {
	cell         *cellController
	runningCount int
	// finishingMerges holds the frozen ranges for which a request is in flight.
	finishingMerges map[uint64]bool
}

// operation is an action from its start to the end of its cooldown.
type operation struct {
	// target is nil after a failure.
	target    *placement.Placement
	isCopying bool
	reason    placement.Reason
}

// startAction starts action unless its range has changed since the summary. total is the
// summary's.
func (o *operator) startAction(action placement.Action, total *wire.CellUsage) {
	record := o.cell.ranges.find(action.Range.ID)
	if record == nil || record.operation != nil ||
		record.route.Range.Generation != action.Range.Generation || o.runningCount >= maxOperations {
		o.cell.scheduler.requestPlan()
		return
	}
	if action.Kind == placement.Transfer && o.cell.members.isLeaderIneligible(action.Target.Leader) {
		return
	}
	switch action.Kind {
	case placement.Transfer, placement.Move, placement.ChangeWitnesses:
		o.startReconfiguration(record, action)
	case placement.Split:
		o.beginOperation(record, action.Target, false, action.Reason)
		request := &wire.StoreRequest{RangeId: record.id, Operation: &wire.StoreRequest_Split{Split: &wire.Split{IsByLoad: action.Reason == placement.ForLoad}}}
		o.cell.stores.callLeader(request, operationTimeout, func(reply *wire.Message) {
			if action.Reason == placement.ForLoad && reply.GetError() != nil {
				o.extendBackoff(&record.moveBackoff, balanceCooldown)
			}
			o.endOperation(record, "split", reply.GetError(), balanceCooldown)
		})
	case placement.Merge:
		o.startMerge(record)
	case placement.MigrateOut:
		offer := &wire.OfferRange{Source: action.Source, Total: total, IsManual: action.Reason == placement.ForDrain, IsForLoad: action.Reason == placement.ForLoad}
		o.startMigration(record, action.Cell, offer, action.Reason)
	case placement.MigrateIn:
	}
}

func (o *operator) beginOperation(record *rangeRecord, target placement.Placement, isCopying bool, reason placement.Reason) {
	o.runningCount++
	o.setOperation(record, &operation{target: &target, isCopying: isCopying, reason: reason})
}

// endOperation starts the cooldown of the range, or its backoff if failure is not nil.
func (o *operator) endOperation(record *rangeRecord, kind string, failure *wire.Error, cooldown time.Duration) {
	o.runningCount--
	next := &operation{target: record.operation.target}
	if failure == nil {
		record.failureCount, record.failedTargets = 0, nil
	} else {
		next.target, cooldown = nil, failureDelay<<min(record.failureCount, maxDelayDoublings)
		record.failureCount++
		o.cell.metrics.failedOperations.WithLabelValues(kind).Inc()
		o.cell.logger.Info("operation failed", "kind", kind, "range", record.id, "error", failure.Message)
	}
	o.setOperation(record, next)
	o.clearOperationAfter(record, cooldown)
}

func (o *operator) setOperation(record *rangeRecord, next *operation) {
	record.operation = next
	o.cell.ranges.refresh(record)
}

func (o *operator) clearOperationAfter(record *rangeRecord, delay time.Duration) {
	o.cell.loop.After(delay, func() { o.setOperation(record, nil) })
}

func (o *operator) startReconfiguration(record *rangeRecord, action placement.Action) {
	c, d, target := o.cell, record.route.Range, action.Target
	change := &wire.Reconfigure{Generation: d.Generation}
	kind := action.Kind.String()
	var before, after []*wire.Member
	switch action.Kind {
	case placement.Move:
		change.Stores, change.LeaderStoreId = o.resolveMembers(d, target.Stores), target.Leader
		o.markReason(change, action.Reason)
		before, after = o.resolveMembers(d, action.Range.Stores), change.Stores
	case placement.ChangeWitnesses:
		change.Witnesses = o.resolveMembers(d, target.Witnesses)
		before, after = d.Witnesses, change.Witnesses
	default:
		change.LeaderStoreId = target.Leader
		others := slices.DeleteFunc(slices.Clone(record.triedSuccessors), func(id uint32) bool { return id == target.Leader })
		record.triedSuccessors = slices.Concat(others, []uint32{target.Leader})
		before, after = o.resolveMembers(d, []uint32{action.Range.Leader}), o.resolveMembers(d, []uint32{target.Leader})
	}
	if after == nil {
		return // A target was retired, which has requested another plan.
	}
	timeout, cooldown := operationTimeout, repairCooldown
	if action.Kind == placement.Move {
		timeout = getCopyTimeout(action.Range.Load, record.failureCount)
	}
	isOptional := slices.Contains([]placement.Reason{placement.ForBalance, placement.ForLoad, placement.ForSpace}, action.Reason)
	if isOptional {
		cooldown = balanceCooldown
	}
	o.beginOperation(record, target, action.Kind == placement.Move, action.Reason)
	startedAt := c.loop.Now()
	c.stores.callLeader(newReconfigureRequest(record.id, change), timeout, func(reply *wire.Message) {
		if reply.GetError() == nil {
			c.events.add(kind, record.id, "from %s to %s (%s) in %v", o.formatDifference(before, after), o.formatDifference(after, before), action.Reason,
				(c.loop.Now() - startedAt).Round(time.Millisecond))
		}
		if action.Kind == placement.Move && isOptional {
			o.extendBackoff(&record.moveBackoff, balanceCooldown)
		}
		if action.Kind == placement.Transfer && action.Reason == placement.ForBalance {
			o.extendBackoff(&record.transferBackoff, minTransferBackoff)
		}
		if action.Kind == placement.Move && reply.GetError() != nil && record.route.Range.NextReplicaId > d.NextReplicaId {
			o.recordFailedTargets(record, action)
		}
		o.endOperation(record, kind, reply.GetError(), cooldown)
	})
}

func (o *operator) markReason(change *wire.Reconfigure, reason placement.Reason) {
	change.IsForLoad = reason == placement.ForLoad && o.cell.getClusterVersion() >= clusterversion.V5
}

// recordFailedTargets notes the new stores of a move that has added a learner and failed. It starts
// over once a store fails again, which happens only after all others have been tried.
func (o *operator) recordFailedTargets(record *rangeRecord, action placement.Action) {
	added := slices.DeleteFunc(slices.Clone(action.Target.Stores), func(id uint32) bool { return slices.Contains(action.Range.Stores, id) })
	if slices.ContainsFunc(added, func(id uint32) bool { return slices.Contains(record.failedTargets, id) }) {
		record.failedTargets = nil
	}
	record.failedTargets = slices.Concat(record.failedTargets, added)
}

// backoff delays the next move, or the next transfer, of one range.
type backoff struct{ delay, endsAt time.Duration }

func (o *operator) extendBackoff(b *backoff, minDelay time.Duration) {
	loop := o.cell.loop
	if loop.Now()-b.endsAt > maxMoveBackoff {
		b.delay = 0
	}
	b.delay = min(max(2*b.delay, minDelay), maxMoveBackoff)
	b.endsAt = loop.Now() + b.delay
	loop.After(b.delay, o.cell.scheduler.requestPlan)
}

func newReconfigureRequest(rangeID uint64, change *wire.Reconfigure) *wire.StoreRequest {
	return &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Reconfigure{Reconfigure: change}}
}

func getCopyTimeout(load placement.Load, failureCount int) time.Duration {
	return (minCopyTimeout + time.Duration(load.SizeBytes/minCopyBytesPerSecond)*time.Second) << min(failureCount, maxTimeoutDoublings)
}

// resolveMembers finds ids among the cell's members and in d, which may be nil. It returns nil if
// one is in neither.
func (o *operator) resolveMembers(d *wire.Descriptor, ids []uint32) (members []*wire.Member) {
	listed := slices.Clone(d.GetWitnesses())
	for _, replica := range d.GetReplicas() {
		listed = append(listed, replica.Store)
	}
	for _, id := range ids {
		if n := o.cell.members.find(id); n != nil {
			members = append(members, n.getMember())
		} else if index := slices.IndexFunc(listed, func(m *wire.Member) bool { return m.GetId() == id }); index >= 0 {
			members = append(members, listed[index])
		} else {
			return nil
		}
	}
	return members
}

// formatDifference names those of members that are not in others.
func (o *operator) formatDifference(members, others []*wire.Member) string {
	var names []string
	for _, m := range members {
		if !slices.ContainsFunc(others, func(other *wire.Member) bool { return other.Id == m.Id }) {
			names = append(names, o.cell.members.getName(m))
		}
	}
	if names == nil {
		return "none"
	}
	return strings.Join(names, ", ")
}

// startManualMigration moves the range to cell, unless the range is busy or cell refuses.
func (o *operator) startManualMigration(record *rangeRecord, cell uint32) {
	c := o.cell
	if !c.ranges.getSummary(record).IsBusy && o.runningCount < maxOperations {
		o.startMigration(record, cell, &wire.OfferRange{IsManual: true}, "manual")
	}
}

// startMigration adds the range's load to offer, obtains a placement from cell and moves the range there.
func (o *operator) startMigration(record *rangeRecord, cell uint32, offer *wire.OfferRange, reason placement.Reason) {
	c, d := o.cell, record.route.Range
	load, startedAt := c.ranges.getSummary(record).Load, c.loop.Now()
	offer.Load = &wire.RangeLoad{RangeId: record.id, ReadsPerSecond: load.Reads, WritesPerSecond: load.Writes, SizeBytes: load.SizeBytes}
	if c.pins.contains(d.StartKey) {
		offer.PinnedKey = d.StartKey
	}
	o.beginOperation(record, placement.Placement{}, true, reason)
	c.rootClient.caller.Call(&wire.Control{
		Cell: cell, Body: &wire.Control_OfferRange{OfferRange: offer},
	}, offerTimeout, func(reply *wire.Message) {
		change := reply.GetControlResponse().GetOfferRange()
		if record.offerFailure = reply.GetError().CloneVT(); change == nil {
			// A refusal says nothing about the range, so the target waits and the range does not.
			c.rootClient.dropMigrationTarget(cell)
			o.runningCount--
			o.setOperation(record, nil)
			return
		}
		if change.Generation = d.Generation; routing.IsSystem(d) {
			change.Witnesses = nil
		}
		o.markReason(change, reason)
		c.migrations.add(d, cell)
		c.storage.runAfterCommits(func() {
			c.stores.callLeader(newReconfigureRequest(record.id, change), getCopyTimeout(load, record.failureCount), func(reply *wire.Message) {
				if reply.GetError() == nil {
					c.events.add("export", record.id, "to cell %d (%s), %d MiB in %v", cell, reason, load.SizeBytes>>20, (c.loop.Now() - startedAt).Round(time.Millisecond))
				} else {
					o.withdrawOffer(record.id, cell)
				}
				o.endOperation(record, "export", reply.GetError(), balanceCooldown)
			})
		})
	})
}

// withdrawOffer keeps cell from counting the load of a range that will not arrive. It would refuse the parts of a range that has split instead.
func (o *operator) withdrawOffer(rangeID uint64, cell uint32) {
	if o.cell.getClusterVersion() >= clusterversion.V5 {
		offer := &wire.OfferRange{Load: &wire.RangeLoad{RangeId: rangeID}, IsWithdrawal: true}
		o.cell.rootClient.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_OfferRange{OfferRange: offer}}, offerTimeout, func(*wire.Message) {})
	}
}

// reserveInboundMigration counts a range of another cell at its granted placement, until it arrives or its
// copy must have timed out. It returns that placement, or nil if it is no longer possible.
func (o *operator) reserveInboundMigration(action placement.Action) *wire.Reconfigure {
	c, target := o.cell, action.Target
	grant := &wire.Reconfigure{
		Cell: c.term.Cell, LeaderStoreId: target.Leader,
		Stores: o.resolveMembers(nil, target.Stores), Witnesses: o.resolveMembers(nil, target.Witnesses),
	}
	if grant.Stores == nil || grant.Witnesses == nil || c.ranges.records[action.Range.ID] != nil {
		return nil
	}
	record := c.ranges.add(action.Range.ID)
	record.load.addReport(0, action.Range.Load)
	o.setOperation(record, &operation{target: &target, isCopying: true, reason: action.Reason})
	c.loop.After(getCopyTimeout(action.Range.Load, 0), func() {
		if record.route == nil && record.index >= 0 {
			c.ranges.remove(record)
		}
	})
	return grant
}

// finishInboundMigration starts the cooldown of a reserved range that has arrived.
func (o *operator) finishInboundMigration(record *rangeRecord) {
	o.cell.events.add("import", record.id, "from another cell")
	record.exportableAt = o.cell.loop.Now() + o.cell.config.MigrationCooldown
	record.operation = &operation{target: record.operation.target}
	o.clearOperationAfter(record, balanceCooldown)
}
