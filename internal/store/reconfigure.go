package store

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/routing"
)

// reconfiguration is a move that the leader carries out. It lives only in the leader's memory:
// a leader without one leaves a joint configuration and removes learners, which brings the range
// to a settled state from anywhere, and the controller asks again.
type reconfiguration struct {
	call          call
	stores        []*wire.Member
	witnesses     []*wire.Member
	cell          uint32
	leaderStoreID uint32
}

func (l *leadership) handleReconfigure(c call, request *wire.Reconfigure) {
	d := l.replica.descriptor()
	goal := &reconfiguration{
		call: c, stores: request.GetStores(), witnesses: request.GetWitnesses(),
		cell: cmp.Or(request.GetCell(), d.Cell), leaderStoreID: request.GetLeaderStoreId(),
	}
	if len(goal.stores) == 0 {
		for _, member := range d.Replicas {
			goal.stores = append(goal.stores, member.Store)
		}
	}
	if len(goal.witnesses) == 0 {
		goal.witnesses = d.Witnesses
	}
	switch {
	case request.GetGeneration() != d.Generation:
		c.fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is in generation %d, not %d", d.RangeId, d.Generation, request.GetGeneration())
	case l.goal != nil || !routing.IsSettled(d):
		c.fail(wire.Code_CODE_UNAVAILABLE, "range %d is being moved or merged", d.RangeId)
	case !isPlacementValid(d, goal.stores, goal.witnesses):
		c.fail(wire.Code_CODE_INVALID_ARGUMENT, "range %d cannot have %d stores and %d witnesses", d.RangeId, len(goal.stores), len(goal.witnesses))
	default:
		l.goal = goal
		l.replica.wake()
		l.advanceReconfiguration()
	}
}

func isPlacementValid(d *wire.Descriptor, stores, witnesses []*wire.Member) bool {
	hasValidWitnesses := len(witnesses) == 0 || !routing.IsSystem(d) && len(witnesses) == routing.WitnessCount
	return len(stores) >= minReplicaCount && hasValidWitnesses && areDistinct(stores) && areDistinct(witnesses)
}

func areDistinct(members []*wire.Member) bool {
	for index, member := range members {
		if member.GetId() == 0 || containsMember(members[:index], member) {
			return false
		}
	}
	return true
}

func containsMember(members []*wire.Member, member *wire.Member) bool {
	return slices.ContainsFunc(members, func(other *wire.Member) bool { return other.Id == member.Id })
}

// advanceReconfiguration takes the next step toward the goal, or toward a settled state.
func (l *leadership) advanceReconfiguration() {
	r := l.replica
	if l.goal != nil && l.goal.call.deadline <= r.store.loop.Now() {
		l.abandonGoal(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline has passed")
	}
	d := r.descriptor()
	if l.goal == nil && (d.FrozenFor != nil || routing.IsSettled(d)) || !l.canPropose() {
		return
	}
	if isJoint(d) {
		l.leaveJointConfiguration()
		return
	}
	next := l.newDescriptor()
	if l.changeLearner(next) {
		l.proposeChange(call{}, &wire.Change{Range: next})
		return
	}
	if slices.ContainsFunc(d.Replicas, func(member *wire.Replica) bool { return member.Role == roleLearner && !l.isCaughtUp(member) }) {
		return
	}
	if l.goal.applyPlacement(next) {
		l.proposeChange(call{}, &wire.Change{Range: next})
		return
	}
	l.finishReconfiguration()
}

// changeLearner removes one learner that the goal does not name, or adds one that it does.
func (l *leadership) changeLearner(next *wire.Descriptor) (isChanged bool) {
	var stores []*wire.Member
	if l.goal != nil {
		stores = l.goal.stores
	}
	for index, member := range next.Replicas {
		if member.Role == roleLearner && !containsMember(stores, member.Store) {
			next.Replicas = slices.Delete(next.Replicas, index, index+1)
			return true
		}
	}
	for _, store := range stores {
		if routing.FindReplicaOnStore(next, store.Id) == nil {
			next.Replicas = append(next.Replicas, &wire.Replica{Id: next.NextReplicaId, Store: store, Role: roleLearner})
			next.NextReplicaId++
			return true
		}
	}
	return false
}

// applyPlacement changes voters, witnesses and cell in one step, so that a range which moves to
// another cell never depends on half of each.
func (g *reconfiguration) applyPlacement(next *wire.Descriptor) (isChanged bool) {
	for _, member := range next.Replicas {
		if member.Role == roleLearner {
			member.Role = roleIncoming
		} else if !containsMember(g.stores, member.Store) {
			member.Role = roleOutgoing
		}
	}
	hasNewWitness := slices.ContainsFunc(g.witnesses, func(witness *wire.Member) bool { return !containsMember(next.Witnesses, witness) })
	if hasNewWitness {
		next.Witnesses = g.witnesses
		next.WitnessEpoch++
	}
	isChanged = isJoint(next) || hasNewWitness || next.Cell != g.cell
	next.Cell = g.cell
	return isChanged
}

func (l *leadership) leaveJointConfiguration() {
	r := l.replica
	if routing.FindReplica(r.descriptor(), r.id).Role == roleOutgoing {
		var preferredStoreID uint32
		if l.goal != nil {
			preferredStoreID = l.goal.leaderStoreID
		}
		if successor := l.chooseSuccessor(preferredStoreID); successor != nil {
			l.transferTo(successor)
			l.reportGoalReached()
		}
		r.wake()
		return
	}
	next := l.newDescriptor()
	next.Replicas = slices.DeleteFunc(next.Replicas, func(member *wire.Replica) bool { return member.Role == roleOutgoing })
	for _, member := range next.Replicas {
		member.Role = roleVoter
	}
	l.proposeChange(call{}, &wire.Change{Range: next})
}

func (l *leadership) finishReconfiguration() {
	if storeID := l.goal.leaderStoreID; storeID != 0 && storeID != l.replica.store.self.Id {
		if successor := l.chooseSuccessor(storeID); successor.GetStore().GetId() == storeID && !slices.Contains(l.backloggedIDs, successor.Id) {
			l.transferTo(successor)
		}
		l.replica.wake() // heartbeats renew backloggedIDs for the controller's next attempt
	}
	l.reportGoalReached()
}

func (l *leadership) abandonGoal(code wire.Code, reason string) {
	l.goal.call.fail(code, "range %d abandoned its move: %s", l.replica.getRangeID(), reason)
	l.goal = nil
}

func (l *leadership) reportGoalReached() {
	if l.goal != nil {
		l.goal.call.replyWithRoute(l.replica)
		l.goal = nil
	}
}
