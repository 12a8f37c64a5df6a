package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxTransfersPerStore bounds the leaders that one store gives up in one plan.
	maxTransfersPerStore = 32
	// maxTargetsPerZone bounds the stores that are tried as the target of a move.
	maxTargetsPerZone = 8

	// An action's score is its gain per cost, so small hot ranges go first. The cost of a move is
	// its data and moveCostBytes.
	moveCostBytes     = 8 << 20
	transferCostBytes = 2 << 20
	// minScoreRatio is how far an action may fall behind the best one, which may have to wait for
	// a cooldown or a copy budget. Without it, cold ranges would be moved out of the way of hot
	// ones that are about to scatter, and then moved back.
	minScoreRatio = 0.125

	// splitFraction is the part of a range whose move must be useful to justify a split: what
	// three successive splits make available.
	splitFraction = 0.125
	// minSplitLevel is the part of a store's mean below which a range is fine enough.
	minSplitLevel = 0.05
)

// shift is a candidate action that takes usage from one store to another. r is nil for none.
type shift struct {
	r     *Range
	to    *node
	score float64
	cause dimension
}

// criteria limit a search for the best shift.
type criteria struct {
	tolerance  vector
	isEligible func(*Range) bool
	// fraction is the part of the range that shifts: 1, or less to judge a split.
	fraction   float64
	minScore   float64
	copyBudget int
}

// balanceStores tries the remedies in the order of their cost: transfers are nearly free, a move
// copies data, and a split invalidates cached entries. It returns true if no transfer or move gains,
// not even after a wait.
func (p *planner) balanceStores() (isStable bool) {
	if p.IsSettled && !p.hasImbalance(&resumeTolerance) {
		return true
	}
	minScore := p.findBestScore() * minScoreRatio
	if minScore > 0 && !p.balanceLeaders(&criteria{tolerance: transferTolerance, isEligible: p.isTransferable, fraction: 1, minScore: minScore}) {
		return false
	}
	// A settled cell copies nothing until it has seen the result of its transfers.
	if p.isIdle() && p.planTransferPair() || p.IsSettled && !p.isIdle() {
		return false
	}
	// The parts of a new hot range are the cheapest to move, and the ranges that its load has left
	// may not have reported that yet. Other copies would only take the budget.
	if slices.ContainsFunc(p.Ranges, func(r *Range) bool { return r.IsAboutToSplit }) {
		return false
	}
	if minScore > 0 {
		isMovable := func(r *Range) bool { return p.Now >= r.MovableAt && p.isMovable(r) }
		p.balanceReplicas(&criteria{
			tolerance: moveTolerance, isEligible: isMovable, fraction: 1, minScore: minScore, copyBudget: copyBudget,
		})
	} else if p.isIdle() {
		p.splitCoarseRanges()
	}
	return minScore == 0
}

// findBestScore returns the score of the best action that is possible now or after a wait.
func (p *planner) findBestScore() (score float64) {
	isEligible := func(r *Range) bool { return p.isMovable(r) || r.Target != nil && p.hasOnlyLiveStores(r) }
	transfers := &criteria{tolerance: transferTolerance, fraction: 1, isEligible: func(r *Range) bool {
		return p.isTransferable(r) || r.Target != nil
	}}
	for _, from := range p.findTransferSources() {
		score = max(score, p.findTransfer(from, transfers).score)
	}
	moves := &criteria{tolerance: moveTolerance, fraction: 1, isEligible: isEligible, copyBudget: math.MaxInt}
	p.visitImbalances(moves, func(from *node, targets []*node) { score = max(score, p.findMove(from, targets, moves).score) })
	return score
}

// balanceLeaders returns false if it stopped at its limit.
func (p *planner) balanceLeaders(c *criteria) (isComplete bool) {
	for range maxTransfersPerStore {
		actionCount := len(p.actions)
		for _, from := range p.findTransferSources() {
			if best := p.findTransfer(from, c); best.r != nil {
				p.addTransfer(best)
			}
		}
		if len(p.actions) == actionCount {
			return true
		}
	}
	return false
}

func (p *planner) addTransfer(transfer shift) {
	target := transfer.r.Placement
	target.Leader = transfer.to.ID
	p.addAction(Transfer, ForBalance, transfer.r, target).Imbalance = transfer.cause.String()
}

func (p *planner) hasImbalance(tolerance *vector) bool {
	for d := range dimensionCount {
		if p.sortIfImbalanced(d, tolerance) != nil {
			return true
		}
	}
	return false
}

// findTransferSources returns the live stores, busiest first, or none if leaders are balanced.
func (p *planner) findTransferSources() []*node {
	for _, d := range []dimension{leaderLoad, readLoad, leaderCount} {
		if stores := p.sortIfImbalanced(d, &transferTolerance); stores != nil {
			return stores
		}
	}
	return nil
}

// sortIfImbalanced returns the live stores by descending level, or nil if all are within tolerance.
func (p *planner) sortIfImbalanced(d dimension, tolerance *vector) []*node {
	if len(p.stores.live) < 2 {
		return nil
	}
	stores := slices.Clone(p.stores.live)
	slices.SortStableFunc(stores, func(a, b *node) int {
		return cmp.Compare(p.scale.getExcess(&b.bin, d), p.scale.getExcess(&a.bin, d))
	})
	if !p.scale.isImbalanced(&stores[0].bin, &stores[len(stores)-1].bin, d, tolerance) {
		return nil
	}
	return stores
}

// findTransfer returns the best transfer of a range that from leads.
func (p *planner) findTransfer(from *node, c *criteria) shift {
	best, gradients := shift{score: c.minScore}, map[*node]*gradient{}
	for _, r := range from.ranges {
		if r.Leader != from.ID {
			continue
		}
		var delta vector
		delta.add(r.getLeaderUsage(), c.fraction)
		for _, id := range r.Stores {
			if to := p.getNode(id); to != from && to.State == Live {
				if gradients[to] == nil {
					gradients[to] = p.scale.getGradient(&from.bin, &to.bin, &c.tolerance)
				}
				gain, cause := gradients[to].getGain(&delta)
				if score := gain / transferCostBytes; score > best.score && c.isEligible(r) {
					best = shift{r, to, score, cause}
				}
			}
		}
	}
	return best
}

// balanceReplicas plans moves until none is good enough or the copy budgets are used up.
func (p *planner) balanceReplicas(c *criteria) {
	for isImproving := true; isImproving; {
		isImproving = false
		p.visitImbalances(c, func(from *node, targets []*node) {
			best := p.findMove(from, targets, c)
			if best.r == nil {
				return
			}
			target := best.r.Placement
			target.Stores = replaceID(target.Stores, from.ID, best.to.ID)
			if target.Leader == from.ID {
				target.Leader = best.to.ID
			}
			p.addAction(Move, ForBalance, best.r, target).Imbalance = best.cause.String()
			isImproving = true
		})
	}
}

// visitImbalances calls visit with each store that is out of balance, busiest first, and the least
// used stores that could relieve it in some dimension.
func (p *planner) visitImbalances(c *criteria, visit func(from *node, targets []*node)) {
	var orders [dimensionCount][]*node
	var sources []*node
	for d := range dimensionCount {
		if orders[d] = p.sortIfImbalanced(d, &c.tolerance); sources == nil {
			sources = orders[d]
		}
	}
	for _, from := range sources {
		var targets []*node
		for d, stores := range orders {
			// Each zone contributes targets, because a replica may have to stay in its zone.
			zoneCounts := map[int]int{}
			for _, to := range slices.Backward(stores) {
				if !p.scale.isImbalanced(&from.bin, &to.bin, dimension(d), &c.tolerance) {
					break
				}
				if to.copyCost < c.copyBudget && zoneCounts[to.zoneIndex] < maxTargetsPerZone && !slices.Contains(targets, to) {
					zoneCounts[to.zoneIndex]++
					targets = append(targets, to)
				}
			}
		}
		if len(targets) > 0 {
			visit(from, targets)
		}
	}
}

// findMove returns the best move of a replica on from. The leadership moves with the replica.
func (p *planner) findMove(from *node, targets []*node, c *criteria) shift {
	best, gradients := shift{score: c.minScore}, make([]*gradient, len(targets))
	for index, to := range targets {
		gradients[index] = p.scale.getGradient(&from.bin, &to.bin, &c.tolerance)
	}
	for _, r := range from.ranges {
		if !p.getNode(r.Leader).canCopy(r, c.copyBudget) {
			continue
		}
		var delta vector
		delta.add(r.getReplicaUsage(), c.fraction)
		if r.Leader == from.ID {
			delta.add(r.getLeaderUsage(), c.fraction)
		}
		for index, to := range targets {
			if !to.canCopy(r, c.copyBudget) || slices.Contains(r.Stores, to.ID) {
				continue
			}
			gain, cause := gradients[index].getGain(&delta)
			score := gain / float64(r.SizeBytes+moveCostBytes)
			if score > best.score && to.hasSpaceFor(uint64(c.fraction*float64(r.SizeBytes))) &&
				p.keepsSpread(r, from, to) && c.isEligible(r) {
				best = shift{r, to, score, cause}
			}
		}
	}
	return best
}

// splitCoarseRanges splits ranges of which a part could correct an imbalance that no whole range
// can. A split invalidates cached entries, so each store tries one before its next is planned.
func (p *planner) splitCoarseRanges() {
	c := &criteria{
		tolerance: p.getSplitTolerance(), fraction: splitFraction, copyBudget: math.MaxInt,
		isEligible: func(r *Range) bool { return p.isSplittable(r, &p.scale, 1) },
	}
	p.visitImbalances(c, func(from *node, targets []*node) {
		// Stores below the mean may differ. They are there because of load that no split can spread.
		if best := cmp.Or(p.findTransfer(from, c), p.findMove(from, targets, c)); best.r != nil && p.scale.getExcess(&from.bin, best.cause) > 0 {
			p.addSplit(best)
		}
	})
}

// addSplit halves the range of useful in the dimension that a shift of its part would correct.
func (p *planner) addSplit(useful shift) {
	action := p.addAction(Split, ForBalance, useful.r, useful.r.Placement)
	action.Imbalance, action.IsByLoad = useful.cause.String(), useful.cause != storedBytes
}

func (p *planner) getSplitTolerance() vector {
	tolerance := splitTolerance
	if p.policy.DisableLoadSplits {
		tolerance[leaderLoad], tolerance[readLoad], tolerance[writeLoad] = never, never, never
	}
	return tolerance
}

// isSplittable reports whether r is coarse for a bin of storeCount stores, and large enough to split.
// A hot range is left to its leader, which samples its keys. If the leader keeps it whole, no cut
// spreads its load.
func (p *planner) isSplittable(r *Range, s *scale, storeCount float64) bool {
	usage := r.getReplicaUsage()
	usage.add(r.getLeaderUsage(), 1)
	level := max(usage[leaderLoad]*s.perUnit[leaderLoad], usage[writeLoad]*s.perUnit[writeLoad], usage[storedBytes]*s.perUnit[storedBytes])
	return !r.IsFluctuating && !r.IsHot(p.total) && r.SizeBytes >= p.policy.MinSplitBytes && level >= minSplitLevel*storeCount && p.isMovable(r)
}
