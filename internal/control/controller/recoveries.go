package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// recoverySet carries out confirmed recoveries. The replicas that a recovery gives up may be running
// despite checkLostStores, and may have split into ranges that nobody here knows. Those that boot later
// wait for handleList.
//
//  1. The controller commits the plan, and a fence against the range and every store that is down.
//  2. It waits until no quorum of witnesses lacks the fence. The old replicas then commit nothing, and no
//     cache passes a check with their entries, because a witness forgets all tags when it adopts the fence.
//  3. It has the survivor create the new range. The fence is final, so any later controller repeats
//     this step until it succeeds.
//  4. It takes a store off the fence once that store reports no superseded replica.
type recoverySet struct {
	cell     *cellController
	attempts []*recoveryAttempt
}

// recoveryAttempt is a record, and what this term has done for it.
type recoveryAttempt struct {
	*wire.RecoveryRecord
	cell      *cellController
	waiters   []request
	isCalling bool
	// lastFailure is that of the last call to the survivor, or nil. The survivor answers RESOURCE_EXHAUSTED while
	// it reads its replica, and NOT_FOUND if that is damaged.
	lastFailure *wire.Error
}

func newRecoverySet(c *cellController, records []*wire.RecoveryRecord) *recoverySet {
	s := &recoverySet{cell: c}
	for _, record := range records {
		s.attempts = append(s.attempts, &recoveryAttempt{RecoveryRecord: record, cell: c})
	}
	return s
}

// find returns the last attempt to recover a range, or nil.
func (s *recoverySet) find(rangeID uint64) *recoveryAttempt {
	if index := slices.IndexFunc(s.attempts, func(a *recoveryAttempt) bool { return a.Range.RangeId == rangeID }); index >= 0 {
		return s.attempts[index]
	}
	return nil
}

// handleList confirms the leadership first, because a deposed controller may not know of a recovery.
func (s *recoverySet) handleList(r request, storeID uint32) {
	c := s.cell
	if c.members.find(storeID) == nil { // checkLostStores takes a removed store for stopped.
		r.fail(wire.Code_CODE_UNAVAILABLE, "store %d is not a member of cell %d", storeID, c.term.Cell)
		return
	}
	list := &wire.RecoveryList{Spans: slices.Clone(c.members.record.ForeignRecoveries)}
	for _, attempt := range s.attempts {
		list.Spans = append(list.Spans, attempt.getSpan())
	}
	c.term.Range.ConfirmLeadership(func() {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ListRecoveries{ListRecoveries: list}})
	})
}

// handleAdd lists a recovery of another cell, whose range may have reached stores of this one that are removed.
// It succeeds once the witnesses have forgotten the tags that the range had here.
func (s *recoverySet) handleAdd(r request, span *wire.Span) {
	m := s.cell.members
	if !slices.ContainsFunc(m.record.ForeignRecoveries, span.EqualVT) {
		m.record.ForeignRecoveries = append(m.record.ForeignRecoveries, span.CloneVT())
		m.cell.recoveries.changeFence(func(fence *wire.RecoveryFence) { fence.RecoveryCount++ })
	}
	if !m.cell.recoveries.isFenceEffective(m.record.RecoveryFence.GetVersion()) {
		r.fail(wire.Code_CODE_UNAVAILABLE, "the witnesses of cell %d have yet to adopt the fence", s.cell.term.Cell)
		return
	}
	s.cell.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}

// start commits plan, unless it is that of the range's last attempt.
func (s *recoverySet) start(plan *wire.RecoveryRecord) *recoveryAttempt {
	earlier, m := s.find(plan.Range.RangeId), s.cell.members
	if earlier != nil && earlier.RecoveryRecord == plan {
		return earlier
	}
	attempt := &recoveryAttempt{RecoveryRecord: plan, cell: s.cell}
	s.attempts = append(slices.DeleteFunc(s.attempts, func(a *recoveryAttempt) bool { return a == earlier }), attempt)
	if plan.Request.EmptyRange != nil { // No replica of this cell can commit for those keys, so it needs no fence.
		s.cell.storage.commit(attempt.encodeRecord())
		return attempt
	}
	plan.FenceVersion = m.record.RecoveryFence.GetVersion() + 1
	m.cell.recoveries.changeFence(func(fence *wire.RecoveryFence) {
		for _, n := range m.nodes {
			if n.isStore() && n.state == placement.Dead {
				fence.StoreIds = append(fence.StoreIds, n.Id)
			}
		}
		for _, departed := range m.record.DepartedMembers {
			if departed.Node.Role == wire.NodeRole_NODE_ROLE_STORE && departed.Id != 0 && m.find(departed.Id) == nil {
				fence.StoreIds = append(fence.StoreIds, departed.Id)
			}
		}
		for _, replica := range plan.Range.Replicas {
			if id := replica.Store.Id; m.find(id) == nil && routing.GetIssuingCell(id) == s.cell.term.Cell {
				fence.StoreIds = append(fence.StoreIds, id)
			}
		}
		fence.RecoveryCount, fence.RangeIds = fence.RecoveryCount+1, append(fence.RangeIds, plan.Range.RangeId)
	}, attempt.encodeRecord())
	return attempt
}

// changeFence commits the next version of the fence together with extraRecords, and tells the witnesses.
func (s *recoverySet) changeFence(modify func(fence *wire.RecoveryFence), extraRecords ...systemrange.Record) {
	fence := proto.CloneOf(cmp.Or(s.cell.members.record.RecoveryFence, &wire.RecoveryFence{}))
	modify(fence)
	slices.Sort(fence.StoreIds)
	slices.Sort(fence.RangeIds)
	fence.Version, fence.StoreIds, fence.RangeIds = fence.Version+1, slices.Compact(fence.StoreIds), slices.Compact(fence.RangeIds)
	s.cell.members.record.RecoveryFence = fence
	s.cell.members.save(extraRecords...)
	for _, n := range s.cell.members.nodes {
		if !n.isStore() {
			sendRosterChange(n.conn)
		}
	}
}

func (m *membership) isFenced(storeID uint32) bool {
	return slices.Contains(m.record.GetRecoveryFence().GetStoreIds(), storeID)
}

// getMissingFence returns the fence if witness has an older version, or nil.
func (s *recoverySet) getMissingFence(witness *node) *wire.RecoveryFence {
	if fence := s.cell.members.record.RecoveryFence; witness.recoveryFenceVersion < fence.GetVersion() {
		return fence
	}
	return nil
}

func (s *recoverySet) tick() {
	for _, attempt := range s.attempts {
		if !attempt.isFinished() {
			attempt.advance()
		}
	}
	m := s.cell.members
	for _, id := range m.record.RecoveryFence.GetStoreIds() {
		if n := m.find(id); n != nil && n.hasCurrentReport() && !s.hasSupersededReplica(n) {
			m.cell.recoveries.changeFence(func(fence *wire.RecoveryFence) {
				fence.StoreIds = slices.DeleteFunc(fence.StoreIds, func(other uint32) bool { return other == id })
			})
		}
	}
}

func (s *recoverySet) hasSupersededReplica(store *node) bool {
	for _, held := range store.replicas {
		if !held.isStopped && s.supersedes(held.descriptor) {
			return true
		}
	}
	return false
}

func (s *recoverySet) supersedes(d *wire.Descriptor) bool {
	return slices.ContainsFunc(s.attempts, func(a *recoveryAttempt) bool { return a.supersedes(d) })
}

// supersedesPartly reports whether a recovery has superseded d, but has not recovered all of its keys. The
// survivor has then missed a merge, or d is from before a split. The descriptor that a recovery has truncated does
// not count, because a further attempt needs its route.
func (s *recoverySet) supersedesPartly(d *wire.Descriptor) bool {
	return slices.ContainsFunc(s.attempts, func(a *recoveryAttempt) bool {
		isSource := d.RangeId == a.Range.RangeId && d.Generation == a.Range.Generation
		return !isSource && a.supersedes(d) && (bytes.Compare(d.StartKey, a.Range.StartKey) < 0 || bytes.Compare(d.EndKey, a.Range.EndKey) > 0)
	})
}

// mayBeLastCopy reports whether d is superseded, and has keys for which no newer range is known.
func (s *recoverySet) mayBeLastCopy(d *wire.Descriptor) bool {
	c := s.cell
	return s.supersedesPartly(d) && slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), func(span *wire.Span) bool {
		part := &wire.Span{
			StartKey: slices.MaxFunc([][]byte{span.StartKey, d.StartKey}, bytes.Compare),
			EndKey:   slices.MinFunc([][]byte{span.EndKey, d.EndKey}, bytes.Compare), Generation: d.Generation + 1,
		}
		return span.Generation <= d.Generation && !c.ranges.routes.Covers(part)
	})
}

// isSpareSurvivor reports whether held is from before a recovery whose range, newest, may have only one copy. That
// copy may be damaged. A replica that blocks a snapshot stays only if newest can get a majority without its store.
func (s *recoverySet) isSpareSurvivor(held *wire.Descriptor, storeID uint32, newest *wire.Route) bool {
	c, d := s.cell, newest.Range
	if routing.CountRecoveries(d.Generation) <= routing.CountRecoveries(held.Generation) || d.RangeId == held.RangeId {
		return false
	}
	record := c.ranges.find(d.RangeId)
	if record == nil { // Its stores report to another cell, but only those with a copy elect a leader.
		return newest.Term == 0
	}
	if record.route.Range.Generation > d.Generation { // A majority has since committed a split, and none reports d again.
		return false
	}
	blocksSnapshot := func(store *node) bool {
		return bytes.Compare(store.replicas[held.RangeId].descriptor.GetEndKey(), d.EndKey) > 0
	}
	canInstall := func(replica *wire.Replica) bool {
		store := c.members.find(replica.Store.Id)
		return store != nil && store.state != placement.Dead && !blocksSnapshot(store)
	}
	blocksMajority := routing.FindReplicaOnStore(d, storeID) != nil && blocksSnapshot(c.members.find(storeID)) && !routing.HasQuorum(d, canInstall)
	return s.supersedes(held) && !blocksMajority && !c.ranges.isHeldByQuorum(d)
}

func (s *recoverySet) describeUnfinished() (descriptions []string) {
	for _, a := range s.attempts {
		switch {
		case a.isFinished() || a.Request.EmptyRange != nil:
		case len(a.UninformedCells) > 0 && !s.cell.migrations.isCellLost(a.UninformedCells[0]):
			descriptions = append(descriptions, fmt.Sprintf(`Range %d takes no write until the controller and the witnesses of cell %d know of its recovery. `+
				`If all stores of that cell are lost, run "zephyr remove --cell %[2]d".`, a.Range.RangeId, a.UninformedCells[0]))
		default:
			descriptions = append(descriptions, fmt.Sprintf(
				`Range %[1]d takes no write until its recovery on %[2]s has finished. If %[2]s is lost or damaged, run "zephyr recover %[1]d" again.`,
				a.Range.RangeId, s.cell.members.getName(a.getSurvivor())))
		}
	}
	return descriptions
}

func (a *recoveryAttempt) isFinished() bool          { return a.Response.NewRangeId != 0 }
func (a *recoveryAttempt) getSurvivor() *wire.Member { return a.Request.Stores[0] }

// getGeneration returns the lowest generation that the new range can have.
func (a *recoveryAttempt) getGeneration() uint64 {
	return a.Request.BaseGeneration + routing.RecoveryGenerationGap
}

func (a *recoveryAttempt) supersedes(d *wire.Descriptor) bool {
	return routing.IsSupersededBy(d, a.getSpan())
}

func (a *recoveryAttempt) getSpan() *wire.Span {
	return &wire.Span{StartKey: a.Range.StartKey, EndKey: a.Range.EndKey, Generation: a.getGeneration()}
}

func (a *recoveryAttempt) encodeRecord() systemrange.Record {
	return newRecord(newNumberKey(recoveryPrefix, a.Range.RangeId), a.RecoveryRecord)
}

// canSurvivorFinish reports whether a repeated request has to wait for this attempt instead of starting another.
func (a *recoveryAttempt) canSurvivorFinish() bool {
	id := a.getSurvivor().Id
	if routing.GetIssuingCell(id) != a.cell.term.Cell {
		return !a.isFinished() && (a.lastFailure == nil || a.lastFailure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED)
	}
	n := a.cell.members.find(id)
	if n == nil || n.state == placement.Dead || a.isSurvivorDamaged() {
		return false
	}
	return a.isFinished() || a.Request.EmptyRange != nil || !n.hasCurrentReport() || n.replicas[a.Range.RangeId].descriptor != nil
}

func (a *recoveryAttempt) isSurvivorDamaged() bool {
	return a.lastFailure.GetCode() == wire.Code_CODE_NOT_FOUND
}

func (a *recoveryAttempt) handleSurvivorReply(reply *wire.Message) {
	if a.isCalling, a.lastFailure = false, reply.GetError(); !a.isSurvivorDamaged() {
		return
	}
	for _, r := range a.waiters {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, `the replica on %s is damaged (%s); run "zephyr recover %d" again to use another`,
			a.cell.members.getName(a.getSurvivor()), a.lastFailure.Message, a.Range.RangeId)
	}
	a.waiters = nil
}

func (a *recoveryAttempt) addWaiter(r request) {
	if a.waiters = append(a.waiters, r); a.isFinished() {
		a.answerWaiters()
	}
}

func (a *recoveryAttempt) answerWaiters() {
	for _, r := range a.waiters {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Recover{Recover: a.Response}})
	}
	a.waiters = nil
}

// isFenceEffective counts all of the cell's witnesses, because the lost replicas may have had a later set than
// any known descriptor.
func (s *recoverySet) isFenceEffective(version uint64) bool {
	unconfirmed := slices.DeleteFunc(slices.Clone(s.cell.members.nodes), func(n *node) bool {
		return n.isStore() || n.recoveryFenceVersion >= version
	})
	return len(unconfirmed) < routing.WitnessQuorum
}

func (a *recoveryAttempt) advance() {
	c := a.cell
	a.waiters = slices.DeleteFunc(a.waiters, func(r request) bool { return r.deadline < c.loop.Now() })
	if d := c.ranges.routes.Find(a.Range.StartKey).GetRange(); d.GetGeneration() >= a.getGeneration() {
		// Without a survivor to recover from again, the attempt lasts until a majority has the range, which any change proves.
		if a.Request.EmptyRange != nil && d.Generation == a.getGeneration() && !c.ranges.isHeldByQuorum(d) {
			return
		}
		a.Response.NewRangeId, a.NewRange = d.RangeId, d
		c.events.add("recover", d.RangeId, "%s", a.Response.Description)
		c.storage.commit(a.encodeRecord())
		a.answerWaiters()
	} else if len(a.UninformedCells) > 0 {
		a.informNextCell()
	} else if !a.isCalling && c.recoveries.isFenceEffective(a.FenceVersion) {
		a.isCalling = true
		c.storage.runAfterCommits(func() {
			c.stores.call(a.getSurvivor(), newRecoverRequest(a.Range.RangeId, a.Request), operationTimeout, a.handleSurvivorReply)
		})
	}
}

// informNextCell saves no progress. A later controller repeats the calls, which are idempotent.
func (a *recoveryAttempt) informNextCell() {
	if a.isCalling {
		return
	}
	c, cell := a.cell, a.UninformedCells[0]
	a.isCalling = true
	finish := func(isInformed bool) {
		if a.isCalling = false; isInformed {
			a.UninformedCells = a.UninformedCells[1:]
		}
	}
	if c.migrations.isCellLost(cell) { // No fence reaches its witnesses, but they get no further lease.
		c.revoker.runAfterLeases(func() { finish(c.migrations.isCellLost(cell)) })
		return
	}
	c.storage.runAfterCommits(func() {
		c.rootClient.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_AddRecovery{AddRecovery: a.getSpan()}}, offerTimeout, func(reply *wire.Message) {
			finish(reply.GetError() == nil)
		})
	})
}

// recordMergedGeneration notes that a range is about to inherit the generation and the versions of
// another, which may be old or recovered. A later recovery from a replica that has missed the merge has to outrank both.
func (s *recoverySet) recordMergedGeneration(generation uint64) {
	if generation > s.cell.members.record.MaxMergedGeneration {
		s.cell.members.record.MaxMergedGeneration = generation
		s.cell.members.save()
	}
}
