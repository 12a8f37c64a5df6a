package placement

import (
	"cmp"
	"slices"

	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

const (
	// minReliefPerByte is the load that a copy must shift for each byte. A copied byte costs about 9 ns of
	// CPU, so the move pays for itself within an hour. A range of 12 GiB needs 3,200 lookups per second.
	minReliefPerByte = 2.5e-6
	// minReliefFraction is the part of its source's capacity below which a range relieves nothing.
	minReliefFraction = 0.005
	// A range of at most smallRangeBytes is copied within about a second.
	smallRangeBytes = 64 << 20
	// A bin with outlierFactor times the mean utilization of the others has load of its own, such as a flood. Waiting
	// writes alone show less: a peer's failure, a cold start and a busy host all cause them, and pass.
	outlierFactor = 1.5
	// A host that takes busyHostStealPercent of a store's time makes writes wait at any load.
	busyHostStealPercent = 20
	// A flood has begun on a bin if the ranges without HasUsualLoad have minSurgeFraction of its load.
	minSurgeFraction = 0.25
	// splitFraction is the part of a range whose shift must be useful to justify a split: what two successive splits make available.
	splitFraction = 0.25
)

func (r *Range) isSmall() bool { return r.SizeBytes <= smallRangeBytes }

// isSlowRelief reports whether r is large, and a copy of all its replicas shifts less than minReliefPerByte.
func (r *Range) isSlowRelief() bool {
	delta := r.getCellUsage(1)
	return !r.isSmall() && delta.load < minReliefPerByte*delta.getFootprint()
}

// relieveLoad shifts ranges from a source that is near its capacity to the least utilized of targets.
//
// A saturated bin shows only the load that it serves, not what is offered. So its small ranges spread
// until the bins are even: at once if it isOutlier because of new load, and otherwise once the overload has lasted and has no other
// explanation. A large one moves only
// if includesLarge, if its load is steady, and while the source is still near its capacity and has been for some time.
func (p *planner) relieveLoad(s source, targets []*bin, isOutlier, includesLarge bool) {
	from := s.getBin()
	if !from.isOverloadConfirmed && !hasSurge(s) {
		return
	}
	if !isOutlier && (!from.isOverloadConfirmed || from.getUtilization() <= highUtilization && p.hasImpairedStore()) {
		return
	}
	for _, r := range p.listReliefCandidates(s) {
		if !p.isMovable(r) || r.IsCooling || !r.isSmall() && (!includesLarge || !from.isNearCapacity() || !from.isOverloadConfirmed) {
			continue
		}
		switch to := findReliefTarget(s, r, targets, 1); {
		case to == nil:
			if includesLarge && p.isIdle() && p.isSplittableByLoad(r) && findReliefTarget(s, r, targets, splitFraction) != nil {
				p.addSplit(r, ForLoad)
			}
		case !r.isSmall() && p.isHotOn(s, r) && !p.policy.DisableLoadSplits:
			if p.Now >= r.MovableAt {
				p.addSplit(r, ForLoad) // Its load is on one key or one stream, which the leader cuts out.
			}
		case (r.isSmall() || !r.IsFluctuating) && s.isReady(r, to, ForLoad):
			s.addShift(r, to, ForLoad)
		}
	}
}

// hasSurge reports whether new load can explain why s is near its capacity. At its usual load, a stall is more likely.
func hasSurge(s source) bool {
	var newLoad float64
	for _, r := range s.listRanges() {
		if !r.HasUsualLoad {
			newLoad += s.getUsage(r).load
		}
	}
	return newLoad >= minSurgeFraction*s.getBin().load
}

// hasImpairedStore reports whether writes may wait for another cause than load. Copies would add to that wait, and
// their ranges would return once it had passed.
func (p *planner) hasImpairedStore() bool {
	return slices.ContainsFunc(p.Stores, func(store Node) bool {
		return store.State == Suspect || store.IsLeaderIneligible || store.StealPercent >= busyHostStealPercent
	})
}

// isOutlierAmong reports whether b has much more load for its capacity than the rest of bins, which may include it.
func (b *bin) isOutlierAmong(bins ...*bin) bool {
	var load, capacity float64
	for _, other := range bins {
		if other != b {
			load, capacity = load+other.load, capacity+other.loadCapacity
		}
	}
	return b.getUtilization()*capacity >= outlierFactor*load
}

// listReliefCandidates returns the ranges that are worth a copy, by descending load per byte, or none
// unless the source is near its capacity. They have at least the source's average load per byte, so
// cold ranges never make way for hot ones. Under a chronic overload, no relief is too small.
func (p *planner) listReliefCandidates(s source) (candidates []*Range) {
	from := s.getBin()
	if !from.isNearCapacity() {
		return nil
	}
	getDensity := func(r *Range) float64 {
		delta := s.getUsage(r)
		return delta.load / delta.getFootprint()
	}
	minDensity, isChronic := (1-minRelativeGap)*from.load/from.getFootprint(), from.isOverloadChronic && !p.hasImpairedStore()
	utilizationLimit := from.utilizationLimit
	if p.hasDominantRange() {
		utilizationLimit = highUtilization
	}
	isOverloadDivisible := p.getDivisibleLoad(s)/from.loadCapacity > utilizationLimit
	for _, r := range s.listRanges() {
		isFastRelief := getDensity(r) >= minReliefPerByte && s.getUsage(r).load >= minReliefFraction*from.loadCapacity
		isWorthCopying := getDensity(r) >= minDensity && (isFastRelief || isChronic)
		if p.isHotOn(s, r) || isOverloadDivisible && isWorthCopying {
			candidates = append(candidates, r)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Range) int { return cmp.Compare(getDensity(b), getDensity(a)) })
	return candidates
}

// hasDominantRange reports whether one hot range has most of the cell's writes. It then explains why writes wait, also on the
// stores that only share other ranges with its stores. Copies of those ranges would take the CPU that it lacks.
func (p *planner) hasDominantRange() bool {
	return p.isSaturated && slices.ContainsFunc(p.Ranges, func(r *Range) bool {
		return r.Writes > splitpolicy.DominantWriteFraction*p.usage.WritesPerSecond && r.IsHot(p.total)
	})
}

// isHotOn reports whether the leader of r looks for split keys: because of its rates, or because its writes dominate a saturated bin.
func (p *planner) isHotOn(s source, r *Range) bool {
	from := s.getBin()
	return r.IsHot(p.total) || from.isNearCapacity() && s.getUsage(r).writes > splitpolicy.DominantWriteFraction*from.writes && r.Writes >= splitpolicy.MinHotWriteRate
}

// getDivisibleLoad returns the load of s without its hottest range. That range's leader is about to split it,
// or has found that no split divides its load. It would then burden any other bin as much.
func (p *planner) getDivisibleLoad(s source) float64 {
	var hottestLoad float64
	for _, r := range s.listRanges() {
		if p.isHotOn(s, r) {
			hottestLoad = max(hottestLoad, s.getUsage(r).load)
		}
	}
	return s.getBin().load - hottestLoad
}

// findReliefTarget returns the least utilized of targets to which a fraction of r should move, or nil.
func findReliefTarget(s source, r *Range, targets []*bin, fraction float64) (best *bin) {
	load := fraction * s.getUsage(r).load
	for _, to := range targets {
		if (best == nil || to.getUtilization() < best.getUtilization()) && isLoadShiftUseful(s.getBin(), to, load) &&
			s.isPermitted(r, to) && s.hasSpace(to, uint64(fraction*float64(r.SizeBytes))) {
			best = to
		}
	}
	return best
}

// isSplittableByLoad leaves a hot range to its leader, which samples its keys.
func (p *planner) isSplittableByLoad(r *Range) bool {
	return !p.policy.DisableLoadSplits && !r.IsFluctuating && !r.IsHot(p.total) && r.SizeBytes >= p.policy.MinSplitBytes &&
		p.Now >= r.MovableAt && p.isMovable(r)
}

// addSplit halves the load of r or its bytes, as reason says.
func (p *planner) addSplit(r *Range, reason Reason) { p.addAction(Split, reason, r, r.Placement) }
