package placement

import (
	"cmp"
	"slices"
)

const (
	// maxTransfersPerStore bounds the leaders that one store gives up in one plan.
	maxTransfersPerStore = 32
	// While the cell is below idleUtilization, the numbers of leaders are evened out instead of the loads.
	// Otherwise two stores must differ by minTransferGap of their capacity.
	idleUtilization = 0.005
	minTransferGap  = 0.005
	// A split invalidates cached entries. It prepares a transfer only from a store above minSplitUtilization, to one
	// that is lower by the fraction minSplitGap.
	minSplitUtilization = 0.3
	minSplitGap         = 0.2
)

// getLeaderLevel returns by what the leaders of store are balanced, after the addition of delta.
func (p *planner) getLeaderLevel(store *node, delta usage) float64 {
	if p.isLoadNegligible {
		return store.leaderCount + delta.leaderCount
	}
	return (store.load + delta.load) / store.loadCapacity
}

// balanceLeaders evens out the stores by transfers, which copy nothing, and reports whether it planned one.
func (p *planner) balanceLeaders() (isPlanned bool) {
	isEligible := func(r *Range) bool { return p.isTransferable(r) && p.Now >= max(r.TransferableAt, r.SettledAt) }
	for range maxTransfersPerStore {
		actionCount := len(p.actions)
		for _, from := range p.sortStores(func(b *bin) float64 { return p.getLeaderLevel(p.getNode(b.id), usage{}) }) {
			if r, to := p.findTransfer(from, 1, isEligible); r != nil {
				p.addAction(Transfer, ForBalance, r, Placement{Stores: r.Stores, Leader: to.ID, Witnesses: r.Witnesses})
			}
		}
		if len(p.actions) == actionCount {
			break
		}
		isPlanned = true
	}
	return isPlanned
}

// findTransfer returns the range that from leads and the store whose gap a fraction of its leader's load closes best, or nil.
func (p *planner) findTransfer(from *node, fraction float64, isEligible func(*Range) bool) (best *Range, bestTarget *node) {
	high, bestScore := p.getLeaderLevel(from, usage{}), 0.0
	isLower := func(to *node) bool {
		return to.State == Live && !to.IsLeaderIneligible && p.getLeaderLevel(to, usage{}) < high-max(minRelativeGap*high, minTransferGap)
	}
	if !slices.ContainsFunc(p.stores.live, isLower) {
		return nil, nil
	}
	for _, r := range from.ranges {
		if r.Leader != from.ID {
			continue
		}
		for _, id := range r.Stores {
			to := p.getNode(id)
			if !isLower(to) || !to.reachesAll(r.Stores) {
				continue
			}
			low := p.getLeaderLevel(to, usage{})
			size := fraction * (p.getLeaderLevel(to, r.getLeaderUsage()) - low)
			if score := size * (high - low - size); score > bestScore && isShiftUseful(high, low, size) && isEligible(r) {
				best, bestTarget, bestScore = r, to, score
			}
		}
	}
	return best, bestTarget
}

// splitForTransfers splits one range of each busy store whose ranges are too coarse for a transfer.
func (p *planner) splitForTransfers() {
	for _, from := range p.stores.live {
		if from.getUtilization() <= minSplitUtilization ||
			p.getDivisibleLoad(storeSource{planner: p, store: from}) <= minSplitUtilization*from.loadCapacity {
			continue
		}
		r, to := p.findTransfer(from, splitFraction, p.isSplittableByLoad)
		if r != nil && to.getUtilization() < (1-minSplitGap)*from.getUtilization() {
			p.addSplit(r, ForLoad)
		}
	}
}

// pickLeader returns the live one of stores that should lead r, or 0.
func (p *planner) pickLeader(r *Range, stores []uint32) uint32 {
	return cmp.Or(p.pickLeaderReaching(r, stores, slices.Concat(r.Stores, stores)), p.pickLeaderReaching(r, stores, nil))
}

// pickLeaderReaching is like pickLeader, but requires a link to each of followers.
func (p *planner) pickLeaderReaching(r *Range, stores, followers []uint32) (leader uint32) {
	var bestLevel float64
	for _, id := range stores {
		if store := p.getNode(id); store.State == Live && !store.IsLeaderIneligible && store.reachesAll(followers) {
			if level := p.getLeaderLevel(store, r.getLeaderUsage()); leader == 0 || level < bestLevel {
				leader, bestLevel = id, level
			}
		}
	}
	return leader
}

func (n *Node) reachesAll(stores []uint32) bool {
	return !slices.ContainsFunc(n.UnreachableStores, func(id uint32) bool { return slices.Contains(stores, id) })
}
