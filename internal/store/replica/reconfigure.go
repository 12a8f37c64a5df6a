package replica

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A range's load has ended below endedLoadFraction of it. Saturation alone does not lower a rate that far.
const endedLoadFraction = 0.125

// reconfiguration is a move that the leader carries out. It lives only in the leader's memory:
// a leader without one leaves a joint configuration and removes learners, which brings the range
// to a settled state from anywhere, and the controller asks again.
type reconfiguration struct {
	call          rpc.IncomingCall
	stores        []*wire.Member
	witnesses     []*wire.Member
	cell          uint32
	leaderStoreID uint32
	// minRate is the operations per second below which the move would relieve nothing, or 0.
	minRate float64
	catchUp catchUpTimer
}

// Reconfigure starts to move the range to the stores, witnesses and leader of request. It requires CanPropose.
// rate is the range's operations per second.
func (l *Leader) Reconfigure(call rpc.IncomingCall, request *wire.Reconfigure, rate float64) Actions {
	r, d := l.replica, l.replica.GetDescriptor()
	target := &reconfiguration{
		call: call, stores: request.GetStores(), witnesses: request.GetWitnesses(),
		cell: cmp.Or(request.GetCell(), d.Cell), leaderStoreID: request.GetLeaderStoreId(),
	}
	if request.GetIsForLoad() {
		target.minRate = rate * endedLoadFraction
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
		r.outbox.addError(call, wire.Code_CODE_FAILED_PRECONDITION, "range %d is in generation %d, not %d", d.RangeId, d.Generation, request.GetGeneration())
	case l.reconfiguration != nil || !routing.IsSettled(d):
		r.outbox.addError(call, wire.Code_CODE_UNAVAILABLE, "range %d is being moved or merged", d.RangeId)
	case !IsPlacementValid(d, target.stores, target.witnesses):
		r.outbox.addError(call, wire.Code_CODE_INVALID_ARGUMENT, "range %d cannot have %d stores and %d witnesses",
			d.RangeId, len(target.stores), len(target.witnesses))
	default:
		l.reconfiguration = target
		r.wake()
		l.advanceReconfiguration()
	}
	return r.getActions()
}

// AbandonMove ends the move in progress, unless there is none or it is a repair.
func (l *Leader) AbandonMove(reason string) Actions {
	if l.reconfiguration != nil && !l.IsRepairing() {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, reason)
	}
	return l.replica.getActions()
}

// HandleRate takes the range's operations per second. The copy of a flood's previous prefix would compete with its next.
func (l *Leader) HandleRate(rate float64) Actions {
	if l.reconfiguration != nil && rate < l.reconfiguration.minRate && !isJoint(l.replica.GetDescriptor()) && l.adminEntry == nil {
		return l.AbandonMove("its load has ended")
	}
	return l.replica.getActions()
}

// HandleLearnerRefused ends the move in progress, if it has the learner replicaID.
func (l *Leader) HandleLearnerRefused(replicaID uint32) Actions {
	if l.reconfiguration != nil && routing.FindReplica(l.replica.GetDescriptor(), replicaID).GetRole() == roleLearner {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "the store of a learner is draining")
	}
	return l.replica.getActions()
}

// IsPlacementValid reports whether the range of d may have stores and witnesses.
func IsPlacementValid(d *wire.Descriptor, stores, witnesses []*wire.Member) bool {
	hasValidWitnesses := len(witnesses) == 0 || !routing.IsSystem(d) && len(witnesses) == routing.WitnessCount
	return len(stores) >= MinVoterCount && hasValidWitnesses && areDistinct(stores) && areDistinct(witnesses)
}

func areDistinct(members []*wire.Member) bool {
	for index, member := range members {
		if member.GetId() == 0 || routing.ContainsMember(members[:index], member.Id) {
			return false
		}
	}
	return true
}

// IsMoving reports whether a call of Reconfigure is in progress.
func (l *Leader) IsMoving() bool { return l.reconfiguration != nil }

// IsRepairing reports whether a move is in progress while one of the range's stores is down.
func (l *Leader) IsRepairing() bool {
	return l.reconfiguration != nil && !l.replica.areAllMembersLive()
}

// advanceReconfiguration takes the next step toward the target, or toward a settled state.
func (l *Leader) advanceReconfiguration() {
	r := l.replica
	if l.reconfiguration != nil && l.reconfiguration.call.Deadline <= r.env.Clock.Now() {
		l.abortReconfiguration(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline has passed")
	}
	if l.reconfiguration != nil && slices.ContainsFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool {
		return member.Role == roleLearner && r.env.Peers.HasExceededLinkTimeout(member.Store.Id)
	}) {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "the store of a learner is down")
	}
	if l.reconfiguration == nil && (r.index.isSettled || r.GetSummary().FrozenFor != nil) || !l.CanPropose() {
		return
	}
	d := r.GetDescriptor()
	if isJoint(d) {
		l.leaveJointConfiguration()
		return
	}
	next := l.newDescriptor()
	if l.changeLearners(next) {
		l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
		return
	}
	if !l.mayPromoteLearners() {
		return
	}
	if l.reconfiguration.applyPlacement(next) {
		l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
		return
	}
	l.finishReconfiguration()
}

// changeLearners removes the learners that the target does not name, and adds those that it does. On a saturated store
// each further entry would take as long as the copy of a small range.
func (l *Leader) changeLearners(next *wire.Descriptor) (isChanged bool) {
	var stores []*wire.Member
	if l.reconfiguration != nil {
		stores = l.reconfiguration.stores
	}
	previousCount := len(next.Replicas)
	next.Replicas = slices.DeleteFunc(next.Replicas, func(member *wire.Replica) bool {
		return member.Role == roleLearner && !routing.ContainsMember(stores, member.Store.Id)
	})
	isChanged = len(next.Replicas) < previousCount
	for _, store := range stores {
		if routing.FindReplicaOnStore(next, store.Id) == nil {
			next.Replicas = append(next.Replicas, &wire.Replica{Id: next.NextReplicaId, Store: store, Role: roleLearner})
			next.NextReplicaId++
			isChanged = true
		}
	}
	return isChanged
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

func (l *Leader) leaveJointConfiguration() {
	r := l.replica
	if routing.FindReplica(r.GetDescriptor(), r.id).Role == roleOutgoing {
		var preferredStoreID uint32
		if l.reconfiguration != nil {
			preferredStoreID = l.reconfiguration.leaderStoreID
		}
		if successor := l.ChooseSuccessor(preferredStoreID); successor != nil {
			l.TransferTo(successor)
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
	l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
}

func (l *Leader) finishReconfiguration() {
	selfID, peers := l.replica.storeID, l.replica.env.Peers
	if storeID := l.reconfiguration.leaderStoreID; storeID != 0 && storeID != selfID {
		if successor := l.ChooseSuccessor(storeID); successor.GetStore().GetId() == storeID &&
			!l.hasApplyBacklog(successor) && l.canOpenGate(successor) && (!peers.IsDegraded(storeID) || peers.IsDegraded(selfID)) {
			l.TransferTo(successor)
		}
		l.replica.wake() // heartbeats renew applyBacklogs for the controller's next attempt
	}
	l.reportReconfigured()
}

func (l *Leader) abortReconfiguration(code wire.Code, reason string) {
	l.replica.outbox.addError(l.reconfiguration.call, code, "range %d abandoned its move: %s", l.replica.GetRangeID(), reason)
	l.reconfiguration = nil
}

func (l *Leader) reportReconfigured() {
	if l.reconfiguration != nil {
		l.replica.outbox.addRouteReply(l.reconfiguration.call, l.replica.GetRoute())
		l.reconfiguration = nil
	}
}
