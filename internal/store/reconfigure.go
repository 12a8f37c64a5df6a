package store

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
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
	target := &reconfiguration{
		call: c, stores: request.GetStores(), witnesses: request.GetWitnesses(),
		cell: cmp.Or(request.GetCell(), d.Cell), leaderStoreID: request.GetLeaderStoreId(),
	}
	if len(target.stores) == 0 {
		for _, member := range d.Replicas {
			target.stores = append(target.stores, member.Store)
		}
	}
	if len(target.witnesses) == 0 {
		target.witnesses = d.Witnesses
	}
	switch {
	case request.GetGeneration() != d.Generation:
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is in generation %d, not %d", d.RangeId, d.Generation, request.GetGeneration())
	case l.reconfiguration != nil || !routing.IsSettled(d):
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is being moved or merged", d.RangeId)
	case !isPlacementValid(d, target.stores, target.witnesses):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "range %d cannot have %d stores and %d witnesses",
			d.RangeId, len(target.stores), len(target.witnesses))
	default:
		l.reconfiguration = target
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
		if member.GetId() == 0 || routing.ContainsMember(members[:index], member.Id) {
			return false
		}
	}
	return true
}

// isRepairing reports whether a move is in progress while one of the range's stores is down.
func (l *leadership) isRepairing() bool {
	r := l.replica
	return l.reconfiguration != nil && slices.ContainsFunc(r.descriptor().Replicas, func(member *wire.Replica) bool {
		return !r.store.peers.IsLive(member.Store.Id)
	})
}

// advanceReconfiguration takes the next step toward the target, or toward a settled state.
func (l *leadership) advanceReconfiguration() {
	r := l.replica
	if l.reconfiguration != nil && l.reconfiguration.call.Deadline <= r.store.loop.Now() {
		l.abortReconfiguration(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline has passed")
	}
	if l.reconfiguration == nil && (r.index.isSettled || r.getSummary().FrozenFor != nil) || !l.canPropose() {
		return
	}
	d := r.descriptor()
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
	if l.reconfiguration.applyPlacement(next) {
		l.proposeChange(call{}, &wire.Change{Range: next})
		return
	}
	l.finishReconfiguration()
}

// changeLearner removes one learner that the target does not name, or adds one that it does.
func (l *leadership) changeLearner(next *wire.Descriptor) (isChanged bool) {
	var stores []*wire.Member
	if l.reconfiguration != nil {
		stores = l.reconfiguration.stores
	}
	for index, member := range next.Replicas {
		if member.Role == roleLearner && !routing.ContainsMember(stores, member.Store.Id) {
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
		} else if !routing.ContainsMember(g.stores, member.Store.Id) {
			member.Role = roleOutgoing
		}
	}
	hasNewWitness := slices.ContainsFunc(g.witnesses, func(witness *wire.Member) bool { return !routing.ContainsMember(next.Witnesses, witness.Id) })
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
		if l.reconfiguration != nil {
			preferredStoreID = l.reconfiguration.leaderStoreID
		}
		if successor := l.chooseSuccessor(preferredStoreID); successor != nil {
			l.transferTo(successor)
			l.reportReconfigured()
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
	self, peers := l.replica.store.self, l.replica.store.peers
	if storeID := l.reconfiguration.leaderStoreID; storeID != 0 && storeID != self.Id {
		if successor := l.chooseSuccessor(storeID); successor.GetStore().GetId() == storeID &&
			!l.hasApplyBacklog(successor) && (!peers.IsDegraded(storeID) || peers.IsDegraded(self.Id)) {
			l.transferTo(successor)
		}
		l.replica.wake() // heartbeats renew applyBacklogs for the controller's next attempt
	}
	l.reportReconfigured()
}

func (l *leadership) abortReconfiguration(code wire.Code, reason string) {
	l.reconfiguration.call.Fail(code, "range %d abandoned its move: %s", l.replica.getRangeID(), reason)
	l.reconfiguration = nil
}

func (l *leadership) reportReconfigured() {
	if l.reconfiguration != nil {
		replyWithRoute(l.reconfiguration.call, l.replica)
		l.reconfiguration = nil
	}
}
