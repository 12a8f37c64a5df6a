package placement

import (
	"cmp"
	"slices"
)

// storeSource moves replicas off one store, to other stores of the cell.
type storeSource struct {
	*planner
	store *node
	// overloadedIDs holds the stores that were near their capacity before the plan's moves for load.
	overloadedIDs []uint32
}

func (s storeSource) getBin() *bin         { return &s.store.bin }
func (s storeSource) listRanges() []*Range { return s.store.ranges }

// getUsage includes the leadership, which moves with its replica.
func (s storeSource) getUsage(r *Range) usage {
	delta := r.getReplicaUsage()
	if r.Leader == s.store.ID {
		delta.add(r.getLeaderUsage(), 1)
	}
	return delta
}

func (s storeSource) isPermitted(r *Range, to *bin) bool {
	return !slices.Contains(r.Stores, to.id) && s.keepsSpread(r, s.store, s.getNode(to.id)) && !r.IsInconsistent && s.hasOnlyLiveStores(r)
}

func (s storeSource) hasSpace(to *bin, sizeBytes uint64) bool {
	return s.getNode(to.id).hasSpaceFor(sizeBytes)
}

func (s storeSource) isReady(r *Range, to *bin, reason Reason) bool {
	return s.Now >= r.MovableAt && s.getNode(r.Leader).canCopy(r, reason) && s.getNode(to.id).canCopy(r, reason)
}

// addShift also replaces the range's other overloaded stores, each of which would otherwise wait for a cooldown.
func (s storeSource) addShift(r *Range, to *bin, reason Reason) {
	moved := *r
	moved.replaceStore(s.store.ID, to.id)
	for _, id := range r.Stores {
		if id == s.store.ID || !slices.Contains(s.overloadedIDs, id) {
			continue
		}
		other := storeSource{planner: s.planner, store: s.getNode(id)}
		targets := slices.DeleteFunc(s.listStoreBins(), func(b *bin) bool { return b.id == s.store.ID })
		if next := findReliefTarget(other, &moved, targets, 1); next != nil && s.getNode(next.id).canCopy(r, reason) {
			moved.replaceStore(id, next.id)
		}
	}
	s.addAction(Move, reason, r, moved.Placement)
}

func (p *Placement) replaceStore(old, replacement uint32) {
	p.Stores = replaceID(p.Stores, old, replacement)
	if p.Leader == old {
		p.Leader = replacement
	}
}

func (p *planner) listStoreBins() (bins []*bin) {
	for _, store := range p.stores.live {
		bins = append(bins, &store.bin)
	}
	return bins
}

// sortStores returns the live stores by descending level.
func (p *planner) sortStores(getLevel func(*bin) float64) []*node {
	return slices.SortedStableFunc(slices.Values(p.stores.live), func(a, b *node) int { return cmp.Compare(getLevel(&b.bin), getLevel(&a.bin)) })
}

// relieveStores moves replicas off the stores that are near their capacity.
func (p *planner) relieveStores(includesLarge bool) {
	var overloadedIDs, outlierIDs []uint32
	for _, store := range p.sortStores((*bin).getUtilization) {
		if store.isNearCapacity() {
			if overloadedIDs = append(overloadedIDs, store.ID); store.isOutlierAmong(p.listStoreBins()...) {
				outlierIDs = append(outlierIDs, store.ID)
			}
		}
	}
	for _, id := range overloadedIDs {
		p.relieveLoad(storeSource{p, p.getNode(id), overloadedIDs}, p.listStoreBins(), slices.Contains(outlierIDs, id), includesLarge)
	}
}

// fillStores moves replicas to the emptiest stores, each from the fullest that has one for it.
func (p *planner) fillStores() {
	// A zone with fewer stores has fuller ones, so its stores are compared with each other.
	zones := map[int]*bin{}
	for _, store := range p.stores.live {
		zones[store.zoneIndex] = cmp.Or(zones[store.zoneIndex], &bin{})
		zones[store.zoneIndex].add(store.usage, 1)
		zones[store.zoneIndex].diskBytes += store.diskBytes
	}
	for isPlanned := true; isPlanned; {
		isPlanned = false
		for _, to := range slices.Backward(p.sortStores((*bin).getFill)) {
			for _, from := range p.sortStores((*bin).getFill) {
				meanFill := p.meanFill
				if from.zoneIndex == to.zoneIndex {
					meanFill = zones[to.zoneIndex].getFill()
				}
				if to.copyCost < copyBudget && p.shiftSpace(storeSource{planner: p, store: from}, &to.bin, meanFill) {
					isPlanned = true
					break
				}
			}
		}
	}
}
