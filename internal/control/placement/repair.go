package placement

import (
	"cmp"
	"maps"
	"slices"
)

// repairReplicas replaces the replicas on dead, draining and full stores, the ranges closest to losing
// their quorum first, and then separates replicas that share a machine or zone.
func (p *planner) repairReplicas() {
	var conflicting []*Range
	damaged := map[int][]*Range{} // by urgency
	// On a single machine, every set of stores has the conflicts of a well-spread one.
	limits := p.getVoterLimits()
	achievableConflicts := p.sumConflicts(limits, p.extendMembers(&p.stores, p.ReplicationFactor, nil, func(*node) float64 { return 0 }))
	for _, r := range p.Ranges {
		switch leader := p.getNode(r.Leader); {
		case !p.isAvailable(r):
		case p.tryMoveController(r):
		case !p.hasQuorum(r):
		case leader.IsUnreachableFromCaches && leader.State < Draining: // It would receive no request for a move.
			p.handOffRange(r)
		case len(r.Stores) != p.ReplicationFactor || slices.ContainsFunc(r.Stores, p.needsReplacement):
			urgency := p.getUrgency(r)
			damaged[urgency] = append(damaged[urgency], r)
		case p.needsHandOff(r):
			p.handOffRange(r)
		case !r.IsInconsistent && p.sumConflicts(limits, r.Stores) > achievableConflicts:
			conflicting = append(conflicting, r)
		}
	}
	for _, urgency := range slices.Backward(slices.Sorted(maps.Keys(damaged))) {
		for _, r := range damaged[urgency] {
			if p.repairRange(r); p.isAvailable(r) && p.needsHandOff(r) { // The repair may never find a store.
				p.handOffRange(r)
			}
		}
	}
	for _, r := range conflicting {
		p.diversifyRange(r)
	}
}

// tryMoveController passes the cell's system range to a voter with a link to each store that only its leader does not reach.
// Such a store would otherwise count as dead.
func (p *planner) tryMoveController(r *Range) bool {
	if !r.IsSystem || r.IsRoot {
		return false
	}
	isMissedBy := func(id uint32) bool {
		return slices.ContainsFunc(p.stores.all, func(store *node) bool { return !store.mayReach(id) })
	}
	if !isMissedBy(r.Leader) {
		return false
	}
	isRepairBlocked := p.isRepairBlockedByLinks()
	if p.IsControllerPinned && !isRepairBlocked {
		return false
	}
	candidates := slices.DeleteFunc(slices.Clone(r.Stores), func(id uint32) bool { return isMissedBy(id) || len(p.getNode(id).UnreachableStores) > 0 })
	successor := p.pickLeader(r, candidates)
	if successor == 0 && isRepairBlocked && !p.IsControllerPinned { // A voter reports no link to a store with which it shares no range.
		successor = p.pickLeader(r, removeID(r.Stores, r.Leader))
	}
	if successor != 0 {
		p.addAction(Transfer, ForLinks, r, Placement{Stores: r.Stores, Leader: successor})
	}
	return successor != 0
}

// isRepairBlockedByLinks reports whether the only dead replicas left to replace are in ranges whose leader or majority needs a running
// store that the controller does not reach. That store must count as dead, so each term lasts for at least the dead timeout.
func (p *planner) isRepairBlockedByLinks() (isBlocked bool) {
	isUnreached := func(id uint32) bool { return p.getNode(id).State == Dead && len(p.getNode(id).LinkedStores) > 0 }
	isLost := func(id uint32) bool { return p.getNode(id).State == Dead && !isUnreached(id) }
	for _, r := range p.Ranges {
		switch {
		case r.IsCopying:
			return false
		case !slices.ContainsFunc(r.Stores, isLost):
		case p.hasQuorum(r) && !isUnreached(r.Leader):
			return false
		default:
			running := slices.DeleteFunc(slices.Clone(r.Stores), func(id uint32) bool { return !p.isWorking(id) && !isUnreached(id) })
			isBlocked = isBlocked || len(running) >= getQuorumSize(len(r.Stores))
		}
	}
	return isBlocked
}

func (p *planner) needsHandOff(r *Range) bool {
	leader := p.getNode(r.Leader)
	return leader.IsInMaintenance && leader.State == Draining || r.IsSystem && leader.IsUnreachableFromCaches || !r.IsSystem && leader.IsLeaderIneligible ||
		!leader.reachesAll(r.Stores) && p.pickLeaderReaching(r, r.Stores, r.Stores) != 0
}

func (p *planner) handOffRange(r *Range) {
	if leader := p.pickSuccessor(r); leader != 0 {
		p.addAction(Transfer, ForRepair, r, Placement{Stores: r.Stores, Leader: leader, Witnesses: r.Witnesses})
	}
}

// pickSuccessor returns the next store to which the leader of r should pass it, or 0. The stores take
// turns, because the leader may be unable to reach the best one.
func (p *planner) pickSuccessor(r *Range) uint32 {
	untried := slices.DeleteFunc(slices.Clone(r.Stores), func(id uint32) bool { return slices.Contains(r.TriedSuccessors, id) })
	successor := p.pickLeader(r, untried)
	for index := 0; successor == 0 && index < len(r.TriedSuccessors); index++ {
		if id := r.TriedSuccessors[index]; slices.Contains(r.Stores, id) {
			successor = p.pickLeader(r, []uint32{id})
		}
	}
	return successor
}

// getUrgency is higher with fewer working replicas, and then for a system range.
func (p *planner) getUrgency(r *Range) int {
	urgency := -2 * p.countNodes(r.Stores, Draining)
	if r.IsSystem {
		urgency++
	}
	return urgency
}

func (p *planner) needsReplacement(id uint32) bool {
	n := p.getNode(id)
	return n.State == Dead || n.State == Draining && !n.IsInMaintenance || n.State == Live && n.IsFull
}

func (p *planner) repairRange(r *Range) {
	target := r.Placement
	if p.getNode(r.Leader).State == Draining {
		// The reads leave a draining store at once, and it does not have to send the snapshot.
		if target.Leader = p.pickSuccessor(r); target.Leader != 0 {
			p.addAction(Transfer, ForDrain, r, target)
			return
		}
	}
	if !p.getNode(r.Leader).canCopy(r, ForRepair) {
		return
	}
	if len(r.Stores) != p.ReplicationFactor && p.changeVoterCount(r) {
		return
	}
	// The limits can forbid the replacement of one store, whose zone is down, and allow that of the next.
	for _, replaced := range p.listReplacedNodes(r.Stores) {
		if store := p.pickStore(r, r.Stores, replaced.ID, ForRepair); store != nil {
			target.Stores = replaceID(r.Stores, replaced.ID, store.ID)
			if !p.handOffForMove(replaced.getReplacementReason(), r, target.Stores) {
				p.addMove(replaced.getReplacementReason(), r, target)
			}
			return
		}
	}
}

// handOffForMove transfers r to a voter that reaches all of stores if its leader does not, and reports whether it did.
func (p *planner) handOffForMove(reason Reason, r *Range, stores []uint32) bool {
	if p.getNode(r.Leader).reachesAll(stores) {
		return false
	}
	leader := p.pickLeaderReaching(r, r.Stores, stores)
	if leader != 0 {
		p.addAction(Transfer, reason, r, Placement{Stores: r.Stores, Leader: leader, Witnesses: r.Witnesses})
	}
	return leader != 0
}

// markBlockedRepair marks the stores that could replace a lost replica of r, if none of them has the space. It
// skips one that is receiving a replica, whose bytes count twice until the copy has ended.
func (p *planner) markBlockedRepair(r *Range) {
	if r.IsCopying || p.countNodes(r.Stores, Suspect) >= p.ReplicationFactor {
		return
	}
	survivors := slices.DeleteFunc(slices.Clone(r.Stores), func(id uint32) bool { return p.getNode(id).State == Dead })
	candidates := p.listCandidates(&p.stores, p.ReplicationFactor, survivors, 0)
	if slices.ContainsFunc(candidates, func(store *node) bool { return store.hasSpaceFor(r.SizeBytes) }) {
		return
	}
	for _, store := range candidates {
		if store.incomingBytes == 0 {
			store.holdings.LacksRepairSpace = true
		}
	}
}

// listReplacedNodes returns those of ids that need a replacement: the dead ones, and then the draining and the full ones.
func (p *planner) listReplacedNodes(ids []uint32) (nodes []*node) {
	for _, id := range ids {
		if p.needsReplacement(id) {
			nodes = append(nodes, p.getNode(id))
		}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.State, b.State) })
	return nodes
}

func (n *node) getReplacementReason() Reason {
	if n.State == Draining {
		return ForDrain
	}
	return ForRepair
}

// addMove adds a move to the stores of target, with a new leader if the old one is not among them.
func (p *planner) addMove(reason Reason, r *Range, target Placement) {
	if !slices.Contains(target.Stores, target.Leader) {
		target.Leader = p.pickLeader(r, target.Stores)
	}
	p.addAction(Move, reason, r, target)
}

// diversifyRange moves the replica whose move removes the most conflicts. A violation of the limits is as urgent as a repair.
func (p *planner) diversifyRange(r *Range) {
	limits, urgency := p.getVoterLimits(), ForDiversity
	if p.sumConflicts(limits, r.Stores) >= violationConflict {
		urgency = ForRepair
	}
	if !p.hasOnlyLiveStores(r) || !p.getNode(r.Leader).canCopy(r, urgency) {
		return
	}
	target, bestGain := r.Placement, 0
	for _, id := range r.Stores {
		store := p.pickStore(r, r.Stores, id, urgency)
		if store == nil {
			continue
		}
		if gain := p.getConflicts(limits, p.getNode(id), r.Stores, id) - p.getConflicts(limits, store, r.Stores, id); gain > bestGain {
			target.Stores, bestGain = replaceID(r.Stores, id, store.ID), gain
		}
	}
	if bestGain > 0 {
		p.addMove(ForDiversity, r, target)
	}
}

// keepsSpread reports whether a replica of r has no more conflicts on to than on from.
func (p *planner) keepsSpread(r *Range, from, to *node) bool {
	limits := p.getVoterLimits()
	return p.getConflicts(limits, to, r.Stores, from.ID) <= p.getConflicts(limits, from, r.Stores, from.ID)
}
