package placement

import (
	"cmp"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// A new witness set invalidates a range's cached entries. Repairs are therefore spread over
	// several plans, and balancing waits for an imbalance of witnessTolerance.
	maxWitnessChanges = 64
	witnessTolerance  = 0.3
	// idleWitnessLoad is the weight of an idle range, in operations per second.
	idleWitnessLoad = 100
	// minWitnessLoad is the lowest mean against which an imbalance is measured.
	minWitnessLoad = 20 * idleWitnessLoad
)

func (l Load) getWitnessLoad() float64 { return idleWitnessLoad + l.Reads + l.Writes }

// repairWitnesses gives witnesses to the ranges that have none, and replaces dead and draining ones.
func (p *planner) repairWitnesses() {
	changeCount := 0
	for _, r := range p.Ranges {
		if r.IsSystem || !p.isAvailable(r) || !p.hasQuorum(r) ||
			len(r.Witnesses) > 0 && !slices.ContainsFunc(r.Witnesses, p.needsReplacement) {
			continue
		}
		target := r.Placement
		if target.Witnesses = p.pickWitnesses(r.Witnesses); target.Witnesses == nil {
			continue
		}
		reason := ForRepair
		if worst := p.findWorstNode(r.Witnesses); worst != nil && worst.State == Draining {
			reason = ForDrain
		}
		p.addAction(ChangeWitnesses, reason, r, target)
		if changeCount++; changeCount == maxWitnessChanges {
			return
		}
	}
}

// pickWitnesses returns a full set that keeps the usable ones of current and replaces as many of
// the others as it can, dead ones first. It returns nil if it can improve nothing.
func (p *planner) pickWitnesses(current []uint32) []uint32 {
	set := slices.DeleteFunc(slices.Clone(current), p.needsReplacement)
	keptCount := len(set)
	for len(set) < routing.WitnessCount {
		witness := p.pickNode(p.witnesses, set, func(n *node) (float64, bool) { return n.witnessLoad, true })
		if witness == nil {
			break
		}
		set = append(set, witness.ID)
	}
	if len(set) == keptCount {
		return nil
	}
	for _, state := range []State{Draining, Dead} {
		for _, id := range current {
			if len(set) < routing.WitnessCount && p.getNode(id).State == state {
				set = append(set, id)
			}
		}
	}
	if len(set) < routing.WitnessCount {
		return nil
	}
	return set
}

// diversifyWitnesses replaces a witness of one range, if a live one shares fewer machines and zones
// with the other two. It takes one range per plan, because each loses its cached entries.
func (p *planner) diversifyWitnesses() {
	if len(p.witnesses) <= routing.WitnessCount {
		return
	}
	for _, r := range p.Ranges {
		if !p.isMovable(r) || p.sumConflicts(r.Witnesses) == 0 || p.countNodes(r.Witnesses, Live) < routing.WitnessCount {
			continue
		}
		for _, id := range r.Witnesses {
			others := removeID(r.Witnesses, id)
			best := p.pickNode(p.witnesses, others, func(n *node) (float64, bool) { return n.witnessLoad, true })
			if p.getConflicts(best, others, 0) < p.getConflicts(p.getNode(id), others, 0) {
				target := r.Placement
				target.Witnesses = replaceID(r.Witnesses, id, best.ID)
				p.addAction(ChangeWitnesses, ForDiversity, r, target)
				return
			}
		}
	}
}

// balanceWitnesses moves at most one range from the busiest witness to the idlest.
func (p *planner) balanceWitnesses() {
	if len(p.witnesses) <= routing.WitnessCount {
		return
	}
	compareLoad := func(a, b *node) int { return cmp.Compare(a.witnessLoad, b.witnessLoad) }
	from, to := slices.MaxFunc(p.witnesses, compareLoad), slices.MinFunc(p.witnesses, compareLoad)
	var mean float64
	for _, witness := range p.witnesses {
		mean += witness.witnessLoad / float64(len(p.witnesses))
	}
	if max(from.witnessLoad-mean, mean-to.witnessLoad) <= witnessTolerance*max(mean, minWitnessLoad) {
		return
	}
	var best *Range
	for _, r := range p.Ranges {
		if p.isMovable(r) && slices.Contains(r.Witnesses, from.ID) && !slices.Contains(r.Witnesses, to.ID) &&
			r.getWitnessLoad() <= (from.witnessLoad-to.witnessLoad)/2 &&
			p.getConflicts(to, r.Witnesses, from.ID) <= p.getConflicts(from, r.Witnesses, from.ID) &&
			(best == nil || r.getWitnessLoad() > best.getWitnessLoad()) {
			best = r
		}
	}
	if best != nil {
		target := best.Placement
		target.Witnesses = replaceID(best.Witnesses, from.ID, to.ID)
		p.addAction(ChangeWitnesses, ForBalance, best, target)
	}
}
