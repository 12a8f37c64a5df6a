package placement

import "slices"

// changeVoterCount gives r the cell's number of voters in one move. On the way from 3 to 5 or back, a
// range with 4 voters in three zones would not survive the loss of the zone that has two.
func (p *planner) changeVoterCount(r *Range) (isPlanned bool) {
	stores := slices.Clone(r.Stores)
	if len(stores) > p.ReplicationFactor {
		stores = p.pickKeptVoters(r)
	}
	for len(stores) < p.ReplicationFactor {
		store := p.pickStore(r, stores, 0, ForRepair)
		if store == nil {
			return false
		}
		stores = append(stores, store.ID)
	}
	p.addMove(ForRepair, r, Placement{Stores: stores, Leader: r.Leader, Witnesses: r.Witnesses})
	return true
}

// pickKeptVoters returns up to ReplicationFactor live voters of r within the limits, the leader first.
func (p *planner) pickKeptVoters(r *Range) (kept []uint32) {
	for len(kept) < p.ReplicationFactor {
		candidates := slices.DeleteFunc(p.listCandidates(&p.stores, p.ReplicationFactor, kept, 0), func(store *node) bool {
			return !slices.Contains(r.Stores, store.ID)
		})
		store := p.pickNode(p.getVoterLimits(), candidates, kept, func(store *node) (float64, bool) {
			if store.ID == r.Leader {
				return -1, true
			}
			return store.getFill(), true
		})
		if store == nil {
			break
		}
		kept = append(kept, store.ID)
	}
	return kept
}
