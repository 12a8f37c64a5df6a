package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// handleRecover rebuilds a range without a majority from its most advanced surviving replica.
func handleRecover(c *cellController, r request, query *zephyrv1.RecoverRequest) {
	record := c.ranges.find(query.GetRangeId())
	if record == nil {
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no range %d", c.term.Cell, query.GetRangeId())
		return
	}
	d, voters := record.route.Range, getPlacement(record.route).Stores
	var survivors []*node
	votingCount := 0
	for _, replica := range d.Replicas {
		if n := c.members.find(replica.Store.GetId()); n != nil && n.state != placement.Dead {
			survivors = append(survivors, n)
			if slices.Contains(voters, n.Id) {
				votingCount++
			}
		}
	}
	switch {
	case routing.IsSystem(d):
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "range %d is a system range and cannot be recovered", d.RangeId)
	case routing.IsSettled(d) && votingCount > len(voters)/2:
		r.fail(wire.Code_CODE_FAILED_PRECONDITION,
			"range %d has a majority on stores that are not dead; a store is dead after %s of silence",
			d.RangeId, c.config.DeadTimeout)
	case isFromBeforeSplit(c, d):
		r.fail(wire.Code_CODE_FAILED_PRECONDITION,
			"no replica of range %d has its current bounds: some of its keys belong to a newer range", d.RangeId)
	default:
		findBestSurvivor(c, d, survivors, func(survivor *node, state *wire.RangeState) {
			if survivor == nil {
				r.fail(wire.Code_CODE_FAILED_PRECONDITION,
					"no reachable store has a replica of range %d with its current bounds", d.RangeId)
			} else {
				recoverRange(c, r, survivor, state, query.Confirm)
			}
		})
	}
}

// isFromBeforeSplit reports whether d is from before a split. The table has such a descriptor if only an
// outdated replica has reported the range. Its recovery would outrank, and so destroy, the ranges
// that were split off.
func isFromBeforeSplit(c *cellController, d *wire.Descriptor) (isOutdated bool) {
	c.ranges.routes.Ascend(d.StartKey, func(route *wire.Route) bool {
		isOverlapping := routing.IsOverlapping(route.Range, d)
		isOutdated = isOverlapping && route.Range.RangeId != d.RangeId
		return isOverlapping && !isOutdated
	})
	return isOutdated || slices.ContainsFunc(c.directory.FindOverlaps(d.StartKey, d.EndKey), func(span *wire.Span) bool {
		return span.Cell != c.term.Cell && span.Generation > d.Generation
	})
}

// findBestSurvivor calls done with the replica that has applied the most, or with nil. One with
// other bounds than d does not count, because its recovery would take keys from a live range.
func findBestSurvivor(c *cellController, d *wire.Descriptor, survivors []*node, done func(*node, *wire.RangeState)) {
	var best *node
	var bestState *wire.RangeState
	var inspect func(index int)
	inspect = func(index int) {
		if index == len(survivors) {
			done(best, bestState)
			return
		}
		request := &wire.StoreRequest{
			RangeId: d.RangeId, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}},
		}
		c.stores.call(survivors[index].getMember(), request, offerTimeout, func(reply *wire.Message) {
			if state := reply.GetRangeState(); bytes.Equal(state.GetRange().GetEndKey(), d.EndKey) &&
				state.AppliedPosition > bestState.GetAppliedPosition() {
				best, bestState = survivors[index], state
			}
			inspect(index + 1)
		})
	}
	inspect(0)
}

func recoverRange(c *cellController, r request, survivor *node, state *wire.RangeState, isConfirmed bool) {
	rangeID := state.Range.RangeId
	replicationFactor := len(c.term.Bootstrap.Stores)
	recovery := &wire.Recover{
		Stores: append([]*wire.Member{survivor.getMember()},
			pickLeastLoaded(c, wire.NodeRole_NODE_ROLE_STORE, replicationFactor-1, survivor)...),
		Witnesses: pickLeastLoaded(c, wire.NodeRole_NODE_ROLE_WITNESS, routing.WitnessCount, nil),
	}
	if len(recovery.Stores) < replicationFactor {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "recovery needs %d live stores in cell %d", replicationFactor, c.term.Cell)
		return
	}
	response := &zephyrv1.RecoverResponse{Description: fmt.Sprintf(
		"range %d is rebuilt on %s from the replica on %s at position %s; acknowledged writes after that position are lost",
		rangeID, c.operator.formatDifference(recovery.Stores, nil), survivor.getName(), routing.Position(state.AppliedPosition))}
	reply := func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Recover{Recover: response}}) }
	if !isConfirmed {
		reply()
		return
	}
	request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_Recover{Recover: recovery}}
	supersedeTags(c, r, rangeID, func() {
		c.stores.call(survivor.getMember(), request, r.deadline-c.loop.Now(), func(result *wire.Message) {
			if failure := result.GetError(); failure != nil {
				r.fail(failure.Code, "recover range %d on %s: %s", rangeID, survivor.getName(), failure.Message)
				return
			}
			response.NewRangeId = result.GetRoute().GetRange().GetRangeId()
			c.events.add("recover", response.NewRangeId, "%s", response.Description)
			reply()
		})
	})
}

// supersedeTags calls done once no witness quorum answers for any tag of the range, or fails r.
//
// No log entry ends the tags of a recovered range, so a cache that misses the new route would
// keep passing its checks with old entries. A witness forgets a tag once a later epoch is checked,
// and cannot initialize it again without a leader. All of the cell's witnesses are asked, because
// the lost replicas may have had a later set than any known descriptor.
func supersedeTags(c *cellController, r request, rangeID uint64, done func()) {
	witnesses := slices.DeleteFunc(slices.Clone(c.members.nodes), (*node).isStore)
	pendingCount, failureCount := len(witnesses), 0
	finish := func() {
		if failureCount >= routing.WitnessQuorum {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION,
				"%d witnesses of cell %d do not answer; retry when they are back or revoked", failureCount, c.term.Cell)
		} else {
			done()
		}
	}
	if pendingCount == 0 {
		finish()
	}
	for _, witness := range witnesses {
		check := &wire.CheckRequest{
			WitnessId: witness.Id, RangeIds: []uint64{rangeID}, WitnessEpochs: []uint32{math.MaxUint32}, KeyHashes: []uint64{0},
		}
		c.stores.peers.Get(witness.Node.Address).Call(&wire.Message{
			Body: &wire.Message_CheckRequest{CheckRequest: check},
		}, offerTimeout, func(reply *wire.Message) {
			if reply.GetCheckResponse() == nil {
				failureCount++
			}
			if pendingCount--; pendingCount == 0 {
				finish()
			}
		})
	}
}

// pickLeastLoaded returns the count live nodes of a role with the fewest ranges, or none if there are
// fewer. Placement corrects their machines and zones once the range has a majority again.
func pickLeastLoaded(c *cellController, role wire.NodeRole, count int, except *node) (members []*wire.Member) {
	nodes := slices.DeleteFunc(slices.Clone(c.members.nodes), func(n *node) bool {
		return n.Node.Role != role || n.state != placement.Live || n == except
	})
	if len(nodes) < count {
		return nil
	}
	usage := c.scheduler.assessment.Nodes
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(usage[a.Id].RangeCount, usage[b.Id].RangeCount) })
	for _, n := range nodes[:count] {
		members = append(members, n.getMember())
	}
	return members
}
