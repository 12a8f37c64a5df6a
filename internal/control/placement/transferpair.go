package placement

import "math"

const (
	// maxPairCandidates bounds the ranges of one store that the search for a pair tries. A store
	// with more has ranges that are fine enough for single transfers.
	maxPairCandidates = 32
	// A pair must lower the deviation by minPairCorrection, and to at most maxRemainingDeviation.
	// Noise would otherwise pass a deviation that no pair can correct from store to store.
	minPairCorrection     = 0.05
	maxRemainingDeviation = 0.25
)

// planTransferPair plans the best pair of transfers in which one store receives a leader and gives
// up another, or returns false. The store's load changes by only the difference. So a pair balances
// ranges that are too coarse for single transfers, without a copy or a split.
func (p *planner) planTransferPair() bool {
	candidates := map[*node][]shift{}
	stores := p.findTransferSources()
	for _, from := range stores {
		candidates[from] = p.listTransfers(from)
	}
	var best [2]shift
	var bestGain float64
	for _, from := range stores {
		for _, first := range candidates[from] {
			for _, second := range candidates[first.to] {
				if gain := p.getPairGain(from, first, second); gain > bestGain {
					best, bestGain = [2]shift{first, second}, gain
				}
			}
		}
	}
	if bestGain == 0 {
		return false
	}
	p.addTransfer(best[0])
	p.addTransfer(best[1])
	return true
}

// listTransfers returns the possible transfers of up to maxPairCandidates ranges that from leads.
func (p *planner) listTransfers(from *node) (transfers []shift) {
	rangeCount := 0
	for _, r := range from.ranges {
		if r.Leader != from.ID || !p.isTransferable(r) {
			continue
		}
		for _, id := range r.Stores {
			if to := p.getNode(id); to != from && to.State == Live {
				transfers = append(transfers, shift{r: r, to: to, cause: leaderLoad})
			}
		}
		if rangeCount++; rangeCount == maxPairCandidates {
			break
		}
	}
	return transfers
}

// getPairGain returns by how much two transfers lower the potential. It returns 0 unless the worst
// deviation of their stores is outside the tolerance, and falls enough.
func (p *planner) getPairGain(from *node, first, second shift) float64 {
	before := []bin{from.bin, first.to.bin, second.to.bin}
	after, lastIndex := [3]bin(before), 2
	if second.to == from {
		before, lastIndex = before[:2], 0
	}
	firstUsage, secondUsage := first.r.getLeaderUsage(), second.r.getLeaderUsage()
	after[0].shiftUsage(&after[1], firstUsage)
	after[1].shiftUsage(&after[lastIndex], secondUsage)

	oldPotential, oldDeviation := p.scale.measureLeaders(before)
	newPotential, newDeviation := p.scale.measureLeaders(after[:len(before)])
	if oldDeviation <= transferTolerance[leaderLoad] || newDeviation > min(oldDeviation-minPairCorrection, maxRemainingDeviation) {
		return 0
	}
	return oldPotential - newPotential
}

// measureLeaders returns the potential of stores, and their largest distance from the mean, in the
// loads that follow the leader.
func (s *scale) measureLeaders(stores []bin) (potential, deviation float64) {
	for index := range stores {
		for _, d := range []dimension{leaderLoad, readLoad} {
			excess := s.getExcess(&stores[index], d)
			potential, deviation = potential+weights[d]*excess*excess, max(deviation, math.Abs(excess))
		}
	}
	return potential, deviation
}
