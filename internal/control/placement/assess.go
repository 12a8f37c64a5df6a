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
	// IsSaturated means that the writes of a store wait, under a load that can explain it.
	IsSaturated bool
	// Nodes counts, by node ID, the ranges that name the node or are moving to it.
	Nodes map[uint32]NodeUsage
	// Usage is the summary for the root controller. It is nil if the cell lacks the stores or
	// witnesses to hold a range.
	Usage *wire.CellUsage
}

// NodeUsage is what one store or witness holds. Reads count at the leader only.
type NodeUsage struct {
	RangeCount, LeaderCount int
	// LacksRepairSpace is wire.HeartbeatResponse.LacksRepairSpace.
	LacksRepairSpace bool
	IsNearCapacity   bool
	Load
}

// Health lists the faults of one range.
type Health struct {
	IsUnavailable, IsLeaderless, IsUnderReplicated, IsUnderWitnessed bool
	// IsWaitingForVoter means that the range commits nothing. Unless IsUnavailable, it may still be readable.
	IsWaitingForVoter bool
	// IsAtRisk means that the range has a critical domain. AssessRange does not set it.
	IsAtRisk bool
}

// String names the worst fault.
func (h Health) String() string {
	switch {
	case h.IsUnavailable:
		return "unavailable"
	case h.IsLeaderless:
		return "leaderless"
	case h.IsUnderReplicated:
		return "under-replicated"
	case h.IsUnderWitnessed:
		return "under-witnessed"
	case h.IsAtRisk:
		return "at-risk"
	}
	return "healthy"
}

// AssessRange returns the health of r. isWorking tells whether a node is draining or live.
func AssessRange(r *Range, replicationFactor int, isWorking func(id uint32) bool) Health {
	countWorking := func(ids []uint32) (count int) {
		for _, id := range ids {
			if r.isMemberWorking(id, isWorking(id)) {
				count++
			}
		}
		return count
	}
	voterCount := countWorking(r.Stores)
	counted := r.Stores
	for _, id := range r.AbsentStores {
		counted = removeID(counted, id)
	}
	// An entry that no witness has needs every counted voter.
	requiredCount := getQuorumSize(len(r.Stores))
	if len(r.Witnesses) > 0 && countWorking(r.Witnesses) == 0 {
		requiredCount = max(requiredCount, len(counted))
	}
	return Health{
		IsWaitingForVoter: countWorking(counted) < requiredCount,
		IsUnavailable:     voterCount <= len(r.Stores)/2 || len(r.OldStores) > 0 && countWorking(r.OldStores) <= len(r.OldStores)/2,
		IsLeaderless:      r.Target == nil && (!isWorking(r.Leader) || r.IsLeaderUnconfirmed),
		IsUnderReplicated: voterCount < max(replicationFactor, len(r.Stores)) || r.IsConfigurationPending,
		IsUnderWitnessed:  !r.IsSystem && countWorking(r.Witnesses) < routing.WitnessCount,
	}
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
	isWorking := func(id uint32) bool { return p.getNode(id).State >= Draining }
	for _, r := range summary.Ranges {
		p.addHoldings(r)
		countIf(&a.MoveCount, r.IsCopying)
		if len(r.Stores) == 0 {
			continue // It is still in another cell.
		}
		health := AssessRange(r, p.ReplicationFactor, isWorking)
		p.markBlockedRepair(r)
		countIf(&a.RangeCount, !r.IsSystem)
		countIf(&a.SystemRangeCount, r.IsSystem)
		countIf(&a.UnderReplicatedCount, health.IsUnderReplicated)
		countIf(&a.UnavailableCount, health.IsUnavailable || health.IsWaitingForVoter)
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
