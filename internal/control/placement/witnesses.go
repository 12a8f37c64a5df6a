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
		if replaced := p.listReplacedNodes(r.Witnesses); len(replaced) > 0 {
			reason = replaced[0].getReplacementReason()
		}
		p.addAction(ChangeWitnesses, reason, r, target)
		if changeCount++; changeCount == maxWitnessChanges {
			return
		}
	}
}

// pickWitnesses returns a full set that keeps the usable ones of current and replaces as many of
// the others as the limits allow, dead ones first. It returns nil if it can improve nothing.
func (p *planner) pickWitnesses(current []uint32) []uint32 {
	if len(current) == 0 {
		set := p.extendMembers(&p.witnesses, routing.WitnessCount, nil, func(n *node) float64 { return n.witnessLoad })
		if len(set) < routing.WitnessCount {
			return nil
		}
		return set
	}
	set, limits := current, p.witnesses.getLimits(routing.WitnessCount)
	for _, replaced := range p.listReplacedNodes(current) {
		// A dead witness never returns under its ID, so it occupies no domain.
		members := slices.DeleteFunc(slices.Clone(set), func(id uint32) bool { return id != replaced.ID && p.getNode(id).State == Dead })
		candidates := p.listCandidates(&p.witnesses, routing.WitnessCount, members, replaced.ID)
		witness := p.pickNode(limits, candidates, removeID(members, replaced.ID), func(n *node) (float64, bool) { return n.witnessLoad, true })
		if witness != nil {
			set = replaceID(set, replaced.ID, witness.ID)
		}
	}
	if slices.Equal(set, current) {
		return nil
	}
	return set
}

// diversifyWitnesses replaces a witness of one range, if a live one shares fewer machines and zones
// with the other two. It takes one range per plan, because each loses its cached entries.
func (p *planner) diversifyWitnesses() {
	if len(p.witnesses.live) <= routing.WitnessCount {
		return
	}
	limits := p.witnesses.getLimits(routing.WitnessCount)
	for _, r := range p.Ranges {
		if !p.isMovable(r) || p.sumConflicts(limits, r.Witnesses) == 0 || p.countNodes(r.Witnesses, Live) < routing.WitnessCount {
			continue
		}
		for _, id := range r.Witnesses {
			others := removeID(r.Witnesses, id)
			candidates := p.listCandidates(&p.witnesses, routing.WitnessCount, r.Witnesses, id)
			best := p.pickNode(limits, candidates, others, func(n *node) (float64, bool) { return n.witnessLoad, true })
			if best != nil && p.getConflicts(limits, best, others, 0) < p.getConflicts(limits, p.getNode(id), others, 0) {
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
	if len(p.witnesses.live) <= routing.WitnessCount {
		return
	}
	compareLoad := func(a, b *node) int { return cmp.Compare(a.witnessLoad, b.witnessLoad) }
	from, to := slices.MaxFunc(p.witnesses.live, compareLoad), slices.MinFunc(p.witnesses.live, compareLoad)
	var mean float64
	for _, witness := range p.witnesses.live {
		mean += witness.witnessLoad / float64(len(p.witnesses.live))
	}
	if max(from.witnessLoad-mean, mean-to.witnessLoad) <= witnessTolerance*max(mean, minWitnessLoad) {
		return
	}
	// Ranges below the average weight cannot offset a hot one, and would only lose their cached entries.
	minLoad := (1 - minRelativeGap) * mean * float64(len(p.witnesses.live)) / float64(routing.WitnessCount*max(1, p.usage.RangeCount))
	var best *Range
	limits := p.witnesses.getLimits(routing.WitnessCount)
	for _, r := range p.Ranges {
		if p.isMovable(r) && slices.Contains(r.Witnesses, from.ID) && !slices.Contains(r.Witnesses, to.ID) &&
			r.getWitnessLoad() >= minLoad && r.getWitnessLoad() <= (from.witnessLoad-to.witnessLoad)/2 &&
			p.getConflicts(limits, to, r.Witnesses, from.ID) <= p.getConflicts(limits, from, r.Witnesses, from.ID) &&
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
