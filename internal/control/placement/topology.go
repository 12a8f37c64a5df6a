package placement

import (
	"cmp"
	"math"
	"slices"
)

// The members of a range are its voters, or its witnesses. Their conflicts rate how they share
// failure domains. A violation of domainLimits outweighs any number of shared machines, and a
// shared machine any number of shared zones.
const (
	violationConflict = 10_000
	machineConflict   = 100
	zoneConflict      = 1
)

// Domain is a machine or a zone: nodes that can fail together.
type Domain struct {
	IsZone bool
	Name   string
}

// Topology holds the stores and witnesses of a cell with their failure domains.
type Topology struct {
	nodes map[uint32]*node
	// recentNodes caches nodes by the low bits of their IDs, which are consecutive in a cell.
	recentNodes       [64]*node
	stores, witnesses nodePool
	// domains is indexed by node.machineIndex and node.zoneIndex. Index 0 is the unknown domain, which no two nodes share.
	domains                 []Domain
	machineCount, zoneCount int
	// hasPartialFault means that a working store lacks a link or a position holder.
	hasPartialFault bool
}

// nodePool holds the nodes of one role, in the order of the summary.
type nodePool struct {
	// all includes the nodes that are down or have departed, so that an outage relaxes no limit.
	all, live []*node
	// limits caches getLimits.
	limits map[int]domainLimits
}

// domainLimits is the most members of one range that a machine and a zone may have.
type domainLimits struct{ perMachine, perZone int }

// NewTopology returns the topology of the nodes of a Summary. It is not safe for concurrent use.
func NewTopology(stores, witnesses []Node) *Topology {
	t := &Topology{nodes: map[uint32]*node{}, domains: []Domain{{}}}
	t.stores, t.witnesses = t.addNodes(stores), t.addNodes(witnesses)
	t.hasPartialFault = slices.ContainsFunc(stores, func(n Node) bool {
		return len(n.LinkedStores) > 0 || n.State >= Draining && (len(n.UnreachableStores)+len(n.SilentHolders)+n.RetiredHolderCount > 0 ||
			slices.ContainsFunc(n.Holders, func(id uint32) bool { return !t.isWorking(id) }))
	})
	return t
}

func (t *Topology) addNodes(nodes []Node) nodePool {
	pool := nodePool{limits: map[int]domainLimits{}}
	for _, summary := range nodes {
		n := &node{Node: summary}
		if n.Machine != "" { // A founder has no domains before its first heartbeat.
			n.machineIndex = t.internDomain(Domain{Name: n.Machine}, &t.machineCount)
			n.zoneIndex = t.internDomain(Domain{IsZone: true, Name: n.Zone}, &t.zoneCount)
			pool.all = append(pool.all, n)
		}
		if !n.IsDeparted {
			t.nodes[n.ID] = n
		}
		if n.State == Live {
			pool.live = append(pool.live, n)
		}
	}
	return pool
}

// internDomain returns the index of domain, and increments count if it is new.
func (t *Topology) internDomain(domain Domain, count *int) int {
	if index := slices.Index(t.domains, domain); index >= 0 {
		return index
	}
	t.domains = append(t.domains, domain)
	*count++
	return len(t.domains) - 1
}

// getNode returns the node with the given ID. An unknown one is dead.
func (t *Topology) getNode(id uint32) *node {
	recent := &t.recentNodes[id%uint32(len(t.recentNodes))]
	if *recent == nil || (*recent).ID != id {
		if t.nodes[id] == nil {
			t.nodes[id] = &node{Node: Node{ID: id}}
		}
		*recent = t.nodes[id]
	}
	return *recent
}

// getQuorumSize returns how many of memberCount voters or witnesses a range needs.
func getQuorumSize(memberCount int) int { return memberCount/2 + 1 }

// getLimits returns the strictest limits that memberCount nodes of the pool can meet: one member on
// a machine, and no more in a zone than the range can lose. A cell with too few machines or zones for
// that has no such limit, and only minimizes the conflicts.
func (pool *nodePool) getLimits(memberCount int) domainLimits {
	limits, ok := pool.limits[memberCount]
	if ok {
		return limits
	}
	maxLossCount := memberCount - getQuorumSize(memberCount)
	limits = domainLimits{perMachine: memberCount, perZone: memberCount}
	for _, perMachine := range []int{maxLossCount, 1} {
		if stricter := (domainLimits{perMachine, limits.perZone}); pool.countPlaceable(stricter) >= memberCount {
			limits = stricter
		}
	}
	if stricter := (domainLimits{limits.perMachine, maxLossCount}); pool.countPlaceable(stricter) >= memberCount {
		limits = stricter
	}
	pool.limits[memberCount] = limits
	return limits
}

// FindLostTolerance returns "machine" or "zone" if ranges on stores survive the loss of one with oldCount voters, and would not
// with newCount. Otherwise it returns "".
func FindLostTolerance(stores []Node, oldCount, newCount int) string {
	pool := NewTopology(stores, nil).stores
	oldLimits, newLimits := pool.getLimits(oldCount), pool.getLimits(newCount)
	switch {
	case oldLimits.perMachine < getQuorumSize(oldCount) && newLimits.perMachine >= getQuorumSize(newCount):
		return "machine"
	case oldLimits.perZone < getQuorumSize(oldCount) && newLimits.perZone >= getQuorumSize(newCount):
		return "zone"
	}
	return ""
}

// countPlaceable returns how many members one range can have in the pool within limits. A greedy
// choice finds the maximum, because each machine is in one zone.
func (pool *nodePool) countPlaceable(limits domainLimits) (count int) {
	counts := map[int]int{}
	for _, n := range pool.all {
		if counts[n.machineIndex] < limits.perMachine && counts[n.zoneIndex] < limits.perZone {
			counts[n.machineIndex]++
			counts[n.zoneIndex]++
			count++
		}
	}
	return count
}

// countNeighbours returns how many nodes in ids, apart from except, share the machine and the zone of n.
func (t *Topology) countNeighbours(n *node, ids []uint32, except uint32) (onMachine, inZone int) {
	if n.machineIndex == 0 {
		return 0, 0
	}
	for _, id := range ids {
		if id == except {
			continue
		}
		other := t.getNode(id)
		if other.machineIndex == n.machineIndex {
			onMachine++
		}
		if other.zoneIndex == n.zoneIndex {
			inZone++
		}
	}
	return onMachine, inZone
}

// getConflicts returns the conflicts that n adds to the members in ids, apart from except.
func (t *Topology) getConflicts(limits domainLimits, n *node, ids []uint32, except uint32) int {
	onMachine, inZone := t.countNeighbours(n, ids, except)
	conflicts := onMachine*machineConflict + inZone*zoneConflict
	if onMachine >= limits.perMachine {
		conflicts += violationConflict
	}
	if inZone >= limits.perZone {
		conflicts += violationConflict
	}
	return conflicts
}

func (t *Topology) sumConflicts(limits domainLimits, ids []uint32) (conflicts int) {
	for index, id := range ids {
		conflicts += t.getConflicts(limits, t.getNode(id), ids[:index], 0)
	}
	return conflicts
}

// listCandidates returns the live nodes of pool that may join members in a range of memberCount, in place of
// the node replacedID, which may be 0. A candidate violates no limit, unless the replaced node violated as many.
// Every new member of a range comes from here, or has no more conflicts than the one that it replaces.
func (t *Topology) listCandidates(pool *nodePool, memberCount int, members []uint32, replacedID uint32) []*node {
	limits := pool.getLimits(memberCount)
	maxViolationCount := t.getConflicts(limits, t.getNode(replacedID), members, replacedID) / violationConflict
	return slices.DeleteFunc(slices.Clone(pool.live), func(n *node) bool {
		return slices.Contains(members, n.ID) || t.getConflicts(limits, n, members, replacedID)/violationConflict > maxViolationCount
	})
}

// pickNode returns the candidate that best joins members: the one with the fewest conflicts, and
// then the lowest cost. Among those with the fewest conflicts it considers only the ones for which
// getCost returns true, so a busy node delays a placement and does not make it worse.
func (t *Topology) pickNode(limits domainLimits, candidates []*node, members []uint32, getCost func(*node) (cost float64, isReady bool)) *node {
	var best *node
	bestConflicts, bestCost := math.MaxInt, 0.0
	for _, candidate := range candidates {
		conflicts := t.getConflicts(limits, candidate, members, 0)
		if conflicts > bestConflicts {
			continue
		}
		if conflicts < bestConflicts {
			best, bestConflicts = nil, conflicts
		}
		if cost, isReady := getCost(candidate); isReady && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// extendMembers adds the cheapest live nodes of pool to members, up to memberCount or as far as the limits allow.
func (t *Topology) extendMembers(pool *nodePool, memberCount int, members []uint32, getCost func(*node) float64) []uint32 {
	members = slices.Clone(members)
	for len(members) < memberCount {
		n := t.pickNode(pool.getLimits(memberCount), t.listCandidates(pool, memberCount, members, 0), members,
			func(n *node) (float64, bool) { return getCost(n), true })
		if n == nil {
			break
		}
		members = append(members, n.ID)
	}
	return members
}

// PickNodes returns keptIDs and the live ones of nodes, which have one role, with the lowest costs. The result
// has memberCount IDs, or fewer if more would violate the limits on machines and zones. costs may be nil.
func PickNodes(nodes []Node, memberCount int, keptIDs []uint32, costs map[uint32]float64) []uint32 {
	t := NewTopology(nodes, nil)
	return t.extendMembers(&t.stores, memberCount, keptIDs, func(n *node) float64 { return costs[n.ID] })
}

// FindCriticalDomains returns the machines and zones whose loss would take a quorum that r has now: that of its
// voters, of its voters before a move, of its witnesses, or of the position holders that it would need. It omits the cell's
// only machine and its only zone.
func (t *Topology) FindCriticalDomains(r *Range) []Domain {
	domains := t.listIndirectlyCriticalDomains(r)
	for _, members := range [][]uint32{r.Stores, r.OldStores, r.Witnesses} {
		var buffer [8]uint32
		working := buffer[:0]
		for _, id := range members {
			if r.isMemberWorking(id, t.getNode(id).State >= Draining) {
				working = append(working, id)
			}
		}
		spareCount := len(working) - getQuorumSize(len(members))
		if spareCount < 0 {
			continue
		}
		for _, id := range working {
			n := t.getNode(id)
			onMachine, inZone := t.countNeighbours(n, working, 0)
			if onMachine > spareCount && t.machineCount > 1 {
				domains = append(domains, t.domains[n.machineIndex])
			}
			if inZone > spareCount && t.zoneCount > 1 {
				domains = append(domains, t.domains[n.zoneIndex])
			}
		}
	}
	slices.SortFunc(domains, CompareDomains)
	return slices.Compact(domains)
}

// CompareDomains orders machines before zones, and each by name.
func CompareDomains(a, b Domain) int {
	switch {
	case a.IsZone == b.IsZone:
		return cmp.Compare(a.Name, b.Name)
	case a.IsZone:
		return 1
	}
	return -1
}
