package placement

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Assessment is the health of a cell, by the placements that have been applied.
type Assessment struct {
	// The counts are of user ranges.
	RangeCount, UnderReplicatedCount, UnavailableCount, LeaderlessCount, UnderWitnessedCount int
	// MoveCount counts the ranges that are being copied within, into or out of the cell.
	MoveCount int
	// IsFullyReplicated means that every range, system ones too, has all its voters on working stores.
	IsFullyReplicated bool
	// Nodes counts, by node ID, the ranges that name the node or are moving to it.
	Nodes map[uint32]NodeUsage
	// Usage is the summary for the root controller. It is nil if the cell lacks the stores or
	// witnesses to hold a range.
	Usage *wire.CellUsage
}

// NodeUsage is what one store or witness holds. Reads count at the leader only.
type NodeUsage struct {
	RangeCount, LeaderCount int
	Load
}

// Assess counts the ranges of a cell by their health and by their nodes.
func Assess(summary *Summary) *Assessment {
	p := newPlanner(summary)
	a := &Assessment{IsFullyReplicated: true, Nodes: map[uint32]NodeUsage{}}
	if len(p.stores) >= p.ReplicationFactor && len(p.witnesses) >= routing.WitnessCount {
		a.Usage = p.usage.encode(p.Cell)
	}
	countIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, r := range summary.Ranges {
		p.addHoldings(r)
		countIf(&a.MoveCount, r.IsCopying)
		if len(r.Stores) == 0 {
			continue // It is still in another cell.
		}
		isUnderReplicated := p.countNodes(r.Stores, Draining) < max(p.ReplicationFactor, len(r.Stores))
		a.IsFullyReplicated = a.IsFullyReplicated && !isUnderReplicated
		if !r.IsSystem {
			a.RangeCount++
			countIf(&a.UnderReplicatedCount, isUnderReplicated)
			countIf(&a.UnavailableCount, !p.hasQuorum(r))
			countIf(&a.LeaderlessCount, r.Target == nil && p.getNode(r.Leader).State < Draining)
			countIf(&a.UnderWitnessedCount, p.countNodes(r.Witnesses, Draining) < routing.WitnessCount)
		}
	}
	for id, n := range p.nodes {
		a.Nodes[id] = n.holdings
	}
	return a
}

func (p *planner) addHoldings(r *Range) {
	for _, id := range r.Stores {
		holdings := &p.getNode(id).holdings
		holdings.RangeCount++
		holdings.Writes += r.Writes
		holdings.SizeBytes += r.SizeBytes
		if id == r.Leader {
			holdings.LeaderCount++
			holdings.Reads += r.Reads
		}
	}
	for _, id := range r.Witnesses {
		p.getNode(id).holdings.RangeCount++
	}
	if r.Target == nil {
		return
	}
	for _, id := range slices.Concat(r.Target.Stores, r.Target.Witnesses) {
		if !slices.Contains(r.Stores, id) && !slices.Contains(r.Witnesses, id) {
			p.getNode(id).holdings.RangeCount++
		}
	}
}
