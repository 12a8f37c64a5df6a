package placement

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Assessment is the health of a cell, by the placements that have been applied.
type Assessment struct {
	RangeCount, SystemRangeCount int
	// These counts include the system ranges.
	UnderReplicatedCount, UnavailableCount, LeaderlessCount, UnderWitnessedCount int
	// AtRiskCount counts the ranges that the loss of one machine or zone would stop, and CriticalDomains
	// counts them by that domain. Both include the system ranges.
	AtRiskCount     int
	CriticalDomains map[Domain]int
	// MoveCount counts the ranges that are being copied within, into or out of the cell.
	MoveCount int
	// Load is the estimated CPU microseconds per second of all stores, and IsNearCapacity applies to it.
	Load           float64
	IsNearCapacity bool
	// IsSaturated means that the writes or lookups of a store wait, under a load that can explain it.
	IsSaturated bool
	// Nodes counts, by node ID, the ranges that name the node or are moving to it.
	Nodes map[uint32]NodeUsage
	// Usage is the summary for the root controller. It is nil if the cell lacks the stores or
	// witnesses to hold a range.
	Usage *wire.CellUsage
}

// NodeUsage is what one store or witness holds. The reads of all replicas count at the leader.
type NodeUsage struct {
	RangeCount, LeaderCount int
	// LacksRepairSpace is wire.HeartbeatResponse.LacksRepairSpace.
	LacksRepairSpace bool
	IsNearCapacity   bool
	Load
}

// Assess counts the ranges of a cell by their health and by their nodes.
func Assess(summary *Summary) *Assessment {
	p := newPlanner(summary)
	a := &Assessment{Nodes: map[uint32]NodeUsage{}, CriticalDomains: map[Domain]int{}}
	if len(p.stores.live) >= p.ReplicationFactor && len(p.witnesses.live) >= routing.WitnessCount {
		a.Usage = p.usage
	}
	cell := p.newOwnBin()
	a.Load, a.IsNearCapacity, a.IsSaturated = cell.load, cell.isNearCapacity(), p.isSaturated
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
		health := p.AssessPresentRange(r, p.ReplicationFactor, p.isWorking)
		p.markBlockedRepair(r)
		countIf(&a.RangeCount, !r.IsSystem)
		countIf(&a.SystemRangeCount, r.IsSystem)
		countIf(&a.UnderReplicatedCount, health.IsUnderReplicated)
		countIf(&a.UnavailableCount, !health.CanCommit())
		countIf(&a.LeaderlessCount, health.IsLeaderless)
		countIf(&a.UnderWitnessedCount, health.IsUnderWitnessed)
		domains := p.FindCriticalDomains(r)
		countIf(&a.AtRiskCount, len(domains) > 0)
		for _, domain := range domains {
			a.CriticalDomains[domain]++
		}
	}
	for id, n := range p.nodes {
		n.holdings.IsNearCapacity = n.loadCapacity > 0 && n.isNearCapacity()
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
		if id == r.Leader && p.getNode(id).State >= Draining {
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
