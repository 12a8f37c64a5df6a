package controller

import (
	"bytes"
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// handleRecover rebuilds a range without a majority from its most advanced surviving replica.
func handleRecover(c *cellController, r request, query *zephyrv1.RecoverRequest) {
	record, earlier := c.ranges.find(query.GetRangeId()), c.recoveries.find(query.GetRangeId())
	switch {
	case record == nil && (earlier == nil || !query.Confirm):
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no range %d", c.term.Cell, query.GetRangeId())
	case earlier != nil && (record == nil || earlier.canSurvivorFinish()):
		answerRecover(c, r, query, earlier.RecoveryRecord)
	default:
		d := record.route.Range
		if failure := c.checkClusterCells(d, query.ClusterCells); failure != nil && !routing.IsSystem(d) {
			r.send(failure)
			return
		}
		findDestroyedReplicas(c, d, func(destroyed []*wire.Replica) {
			planRecovery(c, r, d, destroyed, func(plan *wire.RecoveryRecord) {
				if c.recoveries.find(record.id) != earlier || record.index < 0 || record.route.Range.Generation != d.Generation ||
					!bytes.Equal(findNewerSuffix(c, d).GetStartKey(), plan.Request.RightNeighbour.GetStartKey()) {
					r.fail(wire.Code_CODE_UNAVAILABLE, "range %d has changed during the planning", record.id)
				} else {
					answerRecover(c, r, query, plan)
				}
			})
		})
	}
}

// answerRecover describes plan or, if query confirms it, carries it out.
func answerRecover(c *cellController, r request, query *zephyrv1.RecoverRequest, plan *wire.RecoveryRecord) {
	switch {
	case query.PlanId != "" && query.PlanId != plan.Response.PlanId:
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the confirmed plan is out of date; by the current one, %s", plan.Response.Description)
	case query.Confirm:
		c.recoveries.start(plan).addWaiter(r)
	default:
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Recover{Recover: plan.Response}})
	}
}

// findDestroyedReplicas calls done with the replicas of d whose stores have a tombstone for them. There are
// some if d is from a survivor that has missed a move. Without a tombstone, the store awaits a snapshot.
func findDestroyedReplicas(c *cellController, d *wire.Descriptor, done func(destroyed []*wire.Replica)) {
	missing := slices.DeleteFunc(slices.Clone(d.Replicas), func(replica *wire.Replica) bool {
		n := c.members.find(replica.Store.Id)
		return n == nil || !n.isWorking() || n.replicas[d.RangeId].descriptor != nil
	})
	pendingCount := len(missing)
	if pendingCount == 0 {
		done(nil)
	}
	var destroyed []*wire.Replica
	for _, replica := range missing {
		query := &wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: &wire.EvidenceRequest{RangeIds: []uint64{d.RangeId}}}}
		c.stores.peers.GetMember(replica.Store).Call(query, offerTimeout, func(reply *wire.Message) {
			if answers := reply.GetEvidenceResponse().GetReplicas(); len(answers) > 0 && answers[0].Tombstone >= replica.Id {
				destroyed = append(destroyed, replica)
			}
			if pendingCount--; pendingCount == 0 {
				done(destroyed)
			}
		})
	}
}

// planRecovery calls done with a plan, or fails r. It changes nothing.
func planRecovery(c *cellController, r request, d *wire.Descriptor, destroyed []*wire.Replica, done func(plan *wire.RecoveryRecord)) {
	earlier := c.recoveries.find(d.RangeId)
	if failure := checkRecoverable(c, d, destroyed, earlier != nil); failure != nil {
		r.send(failure)
		return
	}
	// A stopped, destroyed or fenced replica is of no use, although its store is reachable.
	ignoresMajority := earlier != nil || len(destroyed) > 0 || slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
		n := c.members.find(replica.Store.Id)
		return n != nil && n.replicas[d.RangeId].isStopped
	})
	findBestSurvivor(c, r, d, ignoresMajority, func(survivor *wire.Member, position routing.Position, damage string) {
		replicationFactor := c.getReplicaCount()
		neighbour := findNewerSuffix(c, d)
		recovered := routing.TruncateAt(d, neighbour)
		request := &wire.Recover{
			Cell: c.term.Cell, BaseGeneration: getBaseGeneration(c, d), IgnoresMajority: true, RightNeighbour: neighbour,
			RestoreVersion: c.members.record.RestoreVersion,
		}
		request.Stores, request.Witnesses = pickRecoveryMembers(c, survivor)
		if request.Witnesses == nil {
			request.Witnesses = d.Witnesses // Only witnesses can enforce the fence of a later recovery.
		}
		if len(request.Stores) < replicationFactor {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `recovery needs %d live stores in cell %d, spread over its machines and zones; `+
				`add stores, or run "zephyr remove" for the lost ones`, replicationFactor, c.term.Cell)
			return
		}
		if earlier != nil {
			request.BaseGeneration, request.EarlierAttemptCount = max(request.BaseGeneration, earlier.getGeneration()), earlier.Request.EarlierAttemptCount+1
		}
		response := &zephyrv1.RecoverResponse{PlanId: fmt.Sprintf("%d@%s", survivor.Id, position), Description: fmt.Sprintf(
			"range %d is rebuilt on %s from the replica on %s at position %s; acknowledged writes after that position are lost%s",
			d.RangeId, c.operator.formatDifference(request.Stores, nil), c.members.getName(survivor), position, damage)}
		if neighbour != nil {
			response.PlanId += fmt.Sprintf("-%d", neighbour.RangeId)
			response.Description += fmt.Sprintf("; it ends at %s, because newer ranges have its later keys", keys.Format(neighbour.StartKey))
		}
		checkWitnesses(c, r, func() {
			cells := c.migrations.listPossibleTargets(d)
			c.migrations.askCells(r, recovered, cells, d.StartKey, func() {
				checkLostStores(c, r, func() {
					if failure := checkRecoverable(c, d, destroyed, earlier != nil); failure != nil { // A store has returned meanwhile.
						r.send(failure)
					} else {
						done(&wire.RecoveryRecord{Range: recovered, Request: request, Response: response, UninformedCells: cells})
					}
				})
			})
		})
	})
}

// getBaseGeneration returns the highest generation that the keys of d can have got, through a merge
// or in another cell, without the knowledge of its surviving replicas.
func getBaseGeneration(c *cellController, d *wire.Descriptor) uint64 {
	generation := max(d.Generation, c.members.record.MaxMergedGeneration)
	for _, span := range c.directory.FindOverlaps(d.StartKey, d.EndKey) {
		generation = max(generation, span.Generation)
	}
	return generation
}

// checkRecoverable returns why the range of d must not be recovered now, or nil.
func checkRecoverable(c *cellController, d *wire.Descriptor, destroyed []*wire.Replica, isFenced bool) (failure *wire.Message) {
	mayVote := func(replica *wire.Replica) bool {
		n := c.members.find(replica.Store.GetId())
		return n != nil && n.state != placement.Dead && !n.replicas[d.RangeId].isStopped && !slices.Contains(destroyed, replica)
	}
	switch {
	case routing.IsSystem(d):
		return rpc.NewError(wire.Code_CODE_INVALID_ARGUMENT, `range %d is a system range, which only "zephyr rebuild" replaces`, d.RangeId)
	case !isFenced && routing.HasQuorum(d, mayVote):
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION,
			"range %d has a majority on stores that are not dead; a store is dead after %s of silence", d.RangeId, c.config.DeadTimeout)
	case isFromBeforeSplit(c, d):
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION,
			"no replica of range %d has its current bounds: some of its keys belong to a newer range", d.RangeId)
	case mayBeAbsorbed(c, d):
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION,
			"the lost stores may have merged range %d into range %d; recover that range first", d.RangeId, d.FrozenFor.LeftRangeId)
	}
	for _, n := range c.members.nodes {
		if n.isStore() && n.state == placement.Suspect {
			return rpc.NewError(wire.Code_CODE_UNAVAILABLE,
				"%s is neither live nor dead, and may have a newer replica of the keys of range %d", n.getName(), d.RangeId)
		}
	}
	return nil
}

// mayBeAbsorbed reports whether d is frozen for a left neighbour that can still apply the merge. A
// recovery of d alone would supersede the merged range, but never make its replicas obsolete.
func mayBeAbsorbed(c *cellController, d *wire.Descriptor) bool {
	left := c.ranges.find(d.FrozenFor.GetLeftRangeId())
	return left != nil && left.route.Range.Generation == d.FrozenFor.LeftGeneration && c.ranges.isReported(left.id)
}

// isFromBeforeSplit reports whether d, up to findNewerSuffix, is from before a split. The table has such a descriptor if only an
// outdated replica has reported the range. Its recovery would outrank, and so destroy, the ranges
// that were split off.
func isFromBeforeSplit(c *cellController, d *wire.Descriptor) bool {
	neighbour := findNewerSuffix(c, d)
	d = routing.TruncateAt(d, neighbour)
	return neighbour == nil && !c.ranges.routes.Covers(newSpan(d)) ||
		slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), func(span *wire.Span) bool {
			return span.Cell != c.term.Cell && span.Generation > d.Generation
		}) ||
		slices.ContainsFunc(c.recoveries.attempts, func(a *recoveryAttempt) bool { return a.Range.RangeId != d.RangeId && a.supersedes(d) })
}

// findNewerSuffix returns the first of the newer ranges that have all keys of d from some key on, or nil. The lost
// stores have then split d, or a range that had absorbed it. A recovery deletes the survivor's copy of those keys,
// so each of these ranges must have a working majority.
func findNewerSuffix(c *cellController, d *wire.Descriptor) *wire.Descriptor {
	_, _, boundary := c.ranges.routes.FindInterval(d.StartKey)
	suffix := &wire.Span{StartKey: boundary, EndKey: d.EndKey, Generation: d.Generation + 1}
	if !routing.ContainsKey(d, boundary) || !c.ranges.routes.Covers(suffix) {
		return nil
	}
	for key := boundary; routing.ContainsKey(d, key); {
		newer := c.ranges.routes.Find(key).Range
		if !c.ranges.isHeldByQuorum(newer) || c.recoveries.supersedes(newer) {
			return nil
		}
		key = newer.EndKey
	}
	return c.ranges.routes.Find(boundary).Range
}

// findBestSurvivor calls done with the replica that has the newest log, or fails r. One with other
// bounds than d does not count, because its recovery would take keys from a live range. Neither does
// a damaged one, which damage then describes.
func findBestSurvivor(c *cellController, r request, d *wire.Descriptor, ignoresMajority bool,
	done func(survivor *wire.Member, position routing.Position, damage string),
) {
	// A migrating range also has replicas in another cell, whose stores do not report here.
	isForeign := func(store *wire.Member) bool { return routing.GetIssuingCell(store.Id) != c.term.Cell }
	candidates := slices.DeleteFunc(slices.Clone(d.Replicas), func(replica *wire.Replica) bool {
		if n := c.members.find(replica.Store.Id); n != nil && n.isWorking() {
			return n.replicas[d.RangeId].descriptor == nil
		}
		return !isForeign(replica.Store) || c.migrations.isCellLost(routing.GetIssuingCell(replica.Store.Id))
	})
	var best *wire.Member
	var bestPosition uint64
	var damage string
	var inspect func(index int)
	inspect = func(index int) {
		switch {
		case index < len(candidates):
		case best == nil && damage != "":
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `range %d has no intact survivor, so it needs a lost store or "zephyr salvage"%s`, d.RangeId, damage)
			return
		case best == nil:
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "no reachable store has a replica of range %d with its current bounds; "+
				"to recover from a survivor that has missed a split or merge, first restart the store of the controller", d.RangeId)
			return
		default:
			done(best, routing.Position(bestPosition), damage)
			return
		}
		store := candidates[index].Store
		// A survivor that has missed a move would count the replaced stores.
		n := c.members.find(store.Id)
		hasMissedMove := n != nil && !haveSameVoters(n.replicas[d.RangeId].descriptor, d)
		request := newRecoverRequest(d.RangeId, &wire.Recover{IsDryRun: true, IgnoresMajority: ignoresMajority || hasMissedMove})
		// A replica that is reported as stopped refuses, unless it only awaits a snapshot.
		mayFail := isForeign(store) || n != nil && n.replicas[d.RangeId].isStopped
		c.stores.call(store, request, operationTimeout, func(reply *wire.Message) {
			failure := reply.GetError()
			switch isScanning := failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED; {
			case isScanning && r.deadline-c.loop.Now() > operationTimeout:
				c.loop.After(leaderRetryDelay, func() { inspect(index) })
				return
			case failure.GetCode() == wire.Code_CODE_NOT_FOUND:
				damage += fmt.Sprintf("; the replica on %s is damaged (%s)", c.members.getName(store), failure.Message)
			case isScanning || failure.GetCode() == wire.Code_CODE_FAILED_PRECONDITION || failure != nil && !mayFail:
				r.fail(failure.Code, "inspect range %d on %s: %s", d.RangeId, c.members.getName(store), failure.Message)
				return
			}
			for _, evidence := range reply.GetEvidenceResponse().GetReplicas() {
				if bytes.Equal(evidence.Committed.GetEndKey(), d.EndKey) && evidence.LastPosition > bestPosition {
					best, bestPosition = store, evidence.LastPosition
				}
			}
			inspect(index + 1)
		})
	}
	inspect(0)
}

func newRecoverRequest(rangeID uint64, request *wire.Recover) *wire.StoreRequest {
	return &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Recover{Recover: request}}
}

// checkWitnesses calls done if enough witnesses answer for a fence to take effect, or fails r.
func checkWitnesses(c *cellController, r request, done func()) {
	witnesses := slices.DeleteFunc(slices.Clone(c.members.nodes), (*node).isStore)
	pendingCount, failureCount := len(witnesses), 0
	if pendingCount == 0 {
		done()
	}
	for _, witness := range witnesses {
		c.stores.peers.GetMember(witness.getMember()).Call(newPing(), offerTimeout, func(reply *wire.Message) {
			if reply.GetError() != nil {
				failureCount++
			}
			switch pendingCount--; {
			case pendingCount > 0:
			case failureCount >= routing.WitnessQuorum:
				r.fail(wire.Code_CODE_FAILED_PRECONDITION,
					"%d witnesses of cell %d do not answer; retry when they are back or revoked", failureCount, c.term.Cell)
			default:
				done()
			}
		})
	}
}

// pickRecoveryMembers returns the survivor and the live stores and witnesses with the fewest ranges. Either list
// is nil if the cell cannot fill it within the limits on machines and zones.
func pickRecoveryMembers(c *cellController, survivor *wire.Member) (stores, witnesses []*wire.Member) {
	storeNodes, witnessNodes := c.departures.summarizeWithDeparted()
	rangeCounts := map[uint32]float64{}
	for id, usage := range c.scheduler.assessment.Nodes {
		rangeCounts[id] = float64(usage.RangeCount)
	}
	voterCount := c.getReplicaCount()
	if ids := placement.PickNodes(storeNodes, voterCount, []uint32{survivor.Id}, rangeCounts); len(ids) == voterCount {
		stores = append([]*wire.Member{survivor}, c.operator.resolveMembers(nil, ids[1:])...)
	}
	if ids := placement.PickNodes(witnessNodes, routing.WitnessCount, nil, rangeCounts); len(ids) == routing.WitnessCount {
		witnesses = c.operator.resolveMembers(nil, ids)
	}
	return stores, witnesses
}
