package placement

import (
	"cmp"
	"slices"
)

const (
	// maxTransfersPerStore bounds the leaders that one store gives up in one plan.
	maxTransfersPerStore = 32
	// maxTargetsPerZone bounds the stores that are tried as the target of a move.
	maxTargetsPerZone = 8
	// moveOverheadBytes is the cost of a move apart from its data. Moves are ranked by gain per
	// cost, so small hot ranges go first.
	moveOverheadBytes = 8 << 20
	// splitFraction is the part of a range whose move must be useful to justify a split: what
	// two successive splits make available.
	splitFraction = 0.25
	// minSplitLevel is the part of a store's mean below which a range is fine enough.
	minSplitLevel = 0.05
)

// shift is a candidate action that takes usage from one store to another.
type shift struct {
	r     *Range
	to    *node
	score float64
}

// balanceLeaders plans transfers. It returns false if it stopped at its limit.
func (p *planner) balanceLeaders() (isComplete bool) {
	for range maxTransfersPerStore {
		actionCount := len(p.actions)
		for _, from := range p.findTransferSources() {
			if best := p.findTransfer(from, 1, &transferTolerance, p.isAvailable); best.r != nil {
				target := best.r.Placement
				target.Leader = best.to.ID
				p.addAction(Transfer, ForBalance, best.r, target)
			}
		}
		if len(p.actions) == actionCount {
			return true
		}
	}
	return false
}

// findTransferSources returns the live stores, busiest first, or none if leaders are balanced.
func (p *planner) findTransferSources() []*node {
	for _, d := range []dimension{leaderLoad, leaderCount} {
		if stores := p.sortIfImbalanced(d, &transferTolerance); stores != nil {
			return stores
		}
	}
	return nil
}

// sortIfImbalanced returns the live stores by descending level, or nil if all are within tolerance.
func (p *planner) sortIfImbalanced(d dimension, tolerance *vector) []*node {
	if len(p.stores) < 2 {
		return nil
	}
	stores := slices.Clone(p.stores)
	slices.SortStableFunc(stores, func(a, b *node) int {
		return cmp.Compare(p.scale.getExcess(&b.bin, d), p.scale.getExcess(&a.bin, d))
	})
	if !p.scale.isImbalanced(&stores[0].bin, &stores[len(stores)-1].bin, d, tolerance) {
		return nil
	}
	return stores
}

// findTransfer returns the best transfer of the given fraction of an eligible range that from leads.
func (p *planner) findTransfer(from *node, fraction float64, tolerance *vector, isEligible func(*Range) bool) (best shift) {
	for _, r := range from.ranges {
		if r.Leader != from.ID || !isEligible(r) {
			continue
		}
		var delta vector
		delta.add(r.getLeaderUsage(), fraction)
		for _, id := range r.Stores {
			if to := p.getNode(id); to != from && to.State == Live {
				if gain := p.scale.getGain(&from.bin, &to.bin, &delta, tolerance); gain > best.score {
					best = shift{r, to, gain}
				}
			}
		}
	}
	return best
}

// balanceReplicas plans moves until none gains or the copy budgets are used up.
func (p *planner) balanceReplicas() {
	for isImproving := true; isImproving; {
		isImproving = false
		p.visitImbalances(&moveTolerance, func(from *node, targets []*node) {
			best := p.findMove(from, targets, 1, &moveTolerance, p.isMovable)
			if best.r == nil {
				return
			}
			target := best.r.Placement
			target.Stores = replaceID(target.Stores, from.ID, best.to.ID)
			if target.Leader == from.ID {
				target.Leader = best.to.ID
			}
			p.addAction(Move, ForBalance, best.r, target)
			isImproving = true
		})
	}
}

// visitImbalances calls visit, in each dimension, with each store that is above the mean and the
// least used stores that it could relieve or be relieved by.
func (p *planner) visitImbalances(tolerance *vector, visit func(from *node, targets []*node)) {
	for d := range dimensionCount {
		stores := p.sortIfImbalanced(d, tolerance)
		// The lowest stores of each zone come first, because a replica may have to stay in its zone.
		var zones [][]*node
		for _, store := range slices.Backward(stores) {
			zones = append(zones, make([][]*node, max(0, store.zoneIndex+1-len(zones)))...)
			zones[store.zoneIndex] = append(zones[store.zoneIndex], store)
		}
		for _, from := range stores {
			var targets []*node
			for index, zone := range zones {
				for len(zone) > 0 && zone[0].copyCost > copyBudget-maxCopyCost && len(zone) > maxTargetsPerZone {
					zone = zone[1:]
				}
				zones[index] = zone
				for _, to := range zone[:min(len(zone), maxTargetsPerZone)] {
					if to.copyCost < copyBudget && p.scale.isImbalanced(&from.bin, &to.bin, d, tolerance) {
						targets = append(targets, to)
					}
				}
			}
			if len(targets) > 0 {
				visit(from, targets)
			}
		}
	}
}

// findMove returns the best move of the given fraction of an eligible replica on from. The
// leadership moves with the replica.
func (p *planner) findMove(from *node, targets []*node, fraction float64, tolerance *vector, isEligible func(*Range) bool) (best shift) {
	for _, r := range from.ranges {
		var delta vector
		delta.add(r.getReplicaUsage(), fraction)
		if r.Leader == from.ID {
			delta.add(r.getLeaderUsage(), fraction)
		}
		for _, to := range targets {
			if !to.canCopy(r, copyBudget) || slices.Contains(r.Stores, to.ID) {
				continue
			}
			score := p.scale.getGain(&from.bin, &to.bin, &delta, tolerance) / float64(r.SizeBytes+moveOverheadBytes)
			if score > best.score && isEligible(r) && p.getNode(r.Leader).canCopy(r, copyBudget) && to.hasSpaceFor(r) &&
				p.getConflicts(to, r.Stores, from.ID) <= p.getConflicts(from, r.Stores, from.ID) {
				best = shift{r, to, score}
			}
		}
	}
	return best
}

// splitCoarseRanges splits ranges of which a part could correct an imbalance that no whole range can.
func (p *planner) splitCoarseRanges() {
	tolerance := p.getSplitTolerance()
	isEligible := func(r *Range) bool { return p.isSplittable(r, &p.scale, 1) }
	p.visitImbalances(&tolerance, func(from *node, targets []*node) {
		best := p.findTransfer(from, splitFraction, &tolerance, isEligible)
		if best.r == nil {
			best = p.findMove(from, targets, splitFraction, &tolerance, isEligible)
		}
		// A split invalidates cached entries, so one is tried before the next is planned.
		if best.r != nil && len(p.actions) == 0 {
			p.addAction(Split, ForBalance, best.r, best.r.Placement)
		}
	})
}

func (p *planner) getSplitTolerance() vector {
	tolerance := splitTolerance
	if p.policy.DisableLoadSplits {
		tolerance[leaderLoad], tolerance[writeLoad] = never, never
	}
	return tolerance
}

// isSplittable reports whether r is coarse for a bin of storeCount stores, and large enough to split.
func (p *planner) isSplittable(r *Range, s *scale, storeCount float64) bool {
	usage := r.getReplicaUsage()
	usage.add(r.getLeaderUsage(), 1)
	level := max(usage[leaderLoad]*s.perUnit[leaderLoad], usage[writeLoad]*s.perUnit[writeLoad], usage[storedBytes]*s.perUnit[storedBytes])
	return r.SizeBytes >= p.policy.MinSplitBytes && level >= minSplitLevel*storeCount && p.isMovable(r)
}
