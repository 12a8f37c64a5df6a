package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxMergesPerPlan  = 32
	defaultMergeDelay = 30 * time.Second
	// The stores do not see reads that hit a cache, and a merge invalidates the cached entries.
	// Neighbours that are not nearly empty therefore wait nonEmptyMergeDelayFactor times longer.
	nearlyEmptyBytes         = 1 << 20
	nonEmptyMergeDelayFactor = 10
)

// GetMaxMergeDelay returns how long neighbours that are not nearly empty must be cold to merge.
func (p Policy) GetMaxMergeDelay() time.Duration {
	return cmp.Or(p.MergeDelay, defaultMergeDelay) * nonEmptyMergeDelayFactor
}

// planMerges merges small cold neighbours, and first moves the right one to the stores of the
// left one where they differ.
func (p *planner) planMerges() {
	coldRanges := map[uint64]*Range{}
	maxBytes := p.getMaxMergedBytes()
	for _, r := range p.Ranges {
		if r.IsCold && !r.IsPinned && r.SizeBytes <= maxBytes && p.Now-r.ColdSince >= p.policy.MergeDelay {
			coldRanges[cmp.Or(r.OriginalID, r.ID)] = r
		}
	}
	if len(coldRanges) == 0 {
		return
	}
	limit := len(p.actions) + maxMergesPerPlan
	// Colocated pairs go first, so that a move is followed by its merge and not by another move.
	for _, requiresColocation := range []bool{true, false} {
		for _, left := range p.Ranges {
			right := coldRanges[left.NextID]
			if right == nil || p.reserved[left.ID] || p.reserved[right.ID] || !p.isMergeable(left, right, maxBytes) ||
				isColocated(left, right) != requiresColocation {
				continue
			}
			if len(p.actions) < limit && p.isMovable(left) && p.isMovable(right) {
				p.addMergeStep(left, right)
			}
			// Balancing must not separate a pair that is waiting for its turn.
			p.reserved[left.ID], p.reserved[right.ID] = true, true
		}
	}
}

// getMaxMergedBytes returns the largest result of a merge: well below what a store splits for its
// size, and below what shiftSpace would split again.
func (p *planner) getMaxMergedBytes() uint64 {
	meanBytes := float64(p.usage.SizeBytes) * float64(p.ReplicationFactor) / float64(max(1, p.usage.StoreCount))
	return min(p.policy.MaxRangeBytes/4, max(p.policy.MinSplitBytes, uint64(minSplitFraction*meanBytes))/2)
}

func (p *planner) isMergeable(left, right *Range, maxBytes uint64) bool {
	size, delay := left.SizeBytes+right.SizeBytes, p.policy.MergeDelay
	if size > nearlyEmptyBytes {
		delay = p.policy.GetMaxMergeDelay()
	}
	// The right range is frozen until every store has confirmed that, and a slow one would miss the timeout.
	isSlow := func(id uint32) bool { return p.getNode(id).IsLeaderIneligible }
	return !left.IsSystem && left.IsCold && size <= maxBytes && p.Now-max(left.ColdSince, right.ColdSince) >= delay && !slices.ContainsFunc(left.Stores, isSlow)
}

func isColocated(left, right *Range) bool {
	return len(left.Stores) == len(right.Stores) &&
		!slices.ContainsFunc(left.Stores, func(id uint32) bool { return !slices.Contains(right.Stores, id) })
}

func (p *planner) addMergeStep(left, right *Range) {
	if isColocated(left, right) {
		p.addAction(Merge, ForMerge, left, left.Placement)
		return
	}
	isBlocked := slices.ContainsFunc(left.Stores, func(id uint32) bool {
		store := p.getNode(id)
		return !slices.Contains(right.Stores, id) && (!store.canCopy(right, ForMerge) || !store.hasSpaceFor(right.SizeBytes))
	})
	limits := p.getVoterLimits()
	if !isBlocked && p.getNode(right.Leader).canCopy(right, ForMerge) && p.sumConflicts(limits, left.Stores) <= p.sumConflicts(limits, right.Stores) {
		p.addMove(ForMerge, right, Placement{Stores: left.Stores, Leader: right.Leader, Witnesses: right.Witnesses})
	}
}
