package placement

import (
	"maps"
	"slices"
)

// repairReplicas replaces the replicas on dead, draining and full stores, the ranges closest to losing
// their quorum first, and then separates replicas that share a machine or zone.
func (p *planner) repairReplicas() {
	var conflicting []*Range
	damaged := map[int][]*Range{} // by urgency
	achievableConflicts := p.getAchievableConflicts()
	for _, r := range p.Ranges {
		switch leader := p.getNode(r.Leader); {
		case !p.isAvailable(r) || !p.hasQuorum(r):
		case leader.IsCutOffFromCaches && leader.State < Draining: // It would receive no request for a move.
			p.handOffRange(r)
		case len(r.Stores) < p.ReplicationFactor || slices.ContainsFunc(r.Stores, p.needsReplacement):
			urgency := p.getUrgency(r)
			damaged[urgency] = append(damaged[urgency], r)
		case p.needsHandOff(r):
			p.handOffRange(r)
		case p.sumConflicts(r.Stores) > achievableConflicts && !r.IsInconsistent:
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

func (p *planner) needsHandOff(r *Range) bool {
	leader := p.getNode(r.Leader)
	return r.IsSystem && leader.IsCutOffFromCaches || !r.IsSystem && leader.IsUnfitToLead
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
	return n.State == Dead || n.State == Draining || n.State == Live && n.IsFull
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
	if !p.getNode(r.Leader).canCopy(r, repairCopyBudget) {
		return
	}
	reason := ForRepair
	if len(r.Stores) >= p.ReplicationFactor {
		replaced := p.findWorstNode(r.Stores)
		if replaced.State == Draining {
			reason = ForDrain
		}
		target.Stores = removeID(r.Stores, replaced.ID)
	}
	if store := p.pickStore(r, target.Stores, repairCopyBudget); store != nil {
		target.Stores = append(slices.Clone(target.Stores), store.ID)
		p.addMove(reason, r, target)
	}
}

// markBlockedRepair marks the stores that could replace a lost replica of r, if none of them has the space. It
// skips one that is receiving a replica, whose bytes count twice until the copy has ended.
func (p *planner) markBlockedRepair(r *Range) {
	if r.IsCopying || p.countNodes(r.Stores, Suspect) >= p.ReplicationFactor {
		return
	}
	isCandidate := func(store *node) bool { return !slices.Contains(r.Stores, store.ID) }
	if slices.ContainsFunc(p.stores, func(store *node) bool { return isCandidate(store) && store.hasSpaceFor(r.SizeBytes) }) {
		return
	}
	for _, store := range p.stores {
		if isCandidate(store) && store.incomingBytes == 0 {
			store.holdings.LacksRepairSpace = true
		}
	}
}

// findWorstNode returns a dead one of ids if there is one, and otherwise a draining or full one, or nil.
func (p *planner) findWorstNode(ids []uint32) (worst *node) {
	for _, id := range ids {
		if n := p.getNode(id); p.needsReplacement(id) && (worst == nil || n.State < worst.State) {
			worst = n
		}
	}
	return worst
}

// addMove adds a move to the stores of target, with a new leader if the old one is not among them.
func (p *planner) addMove(reason Reason, r *Range, target Placement) {
	if !slices.Contains(target.Stores, target.Leader) {
		target.Leader = p.pickLeader(r, target.Stores)
	}
	p.addAction(Move, reason, r, target)
}

func (p *planner) diversifyRange(r *Range) {
	if !p.hasOnlyLiveStores(r) || !p.getNode(r.Leader).canCopy(r, copyBudget) {
		return
	}
	for _, id := range r.Stores {
		others := removeID(r.Stores, id)
		store := p.pickStore(r, others, copyBudget)
		if store != nil && p.getConflicts(store, others, 0) < p.getConflicts(p.getNode(id), others, 0) {
			p.addMove(ForDiversity, r, Placement{Stores: append(others, store.ID), Leader: r.Leader, Witnesses: r.Witnesses})
			return
		}
	}
}

func (p *planner) sumConflicts(ids []uint32) (conflicts int) {
	for index, id := range ids {
		conflicts += p.getConflicts(p.getNode(id), ids[:index], 0)
	}
	return conflicts
}

// getAchievableConflicts returns the conflicts of a well-spread set of live stores. On a single
// machine every set has that many.
func (p *planner) getAchievableConflicts() int {
	var ids []uint32
	for range p.ReplicationFactor {
		if store := p.pickNode(p.stores, ids, func(*node) (float64, bool) { return 0, true }); store != nil {
			ids = append(ids, store.ID)
		}
	}
	return p.sumConflicts(ids)
}
