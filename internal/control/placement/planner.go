package placement

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// A store takes part in copies that cost at most copyBudget, or repairCopyBudget for repairs and drains.
	// A copy costs 1, and 1 more for each copyCostBytes, up to maxCopyCost: two large ranges at a
	// time, or many small ones. Moves for load have reliefCopyBudget, which no other copy takes.
	reliefCopyBudget = 64
	copyBudget       = 32
	repairCopyBudget = 48
	copyCostBytes    = 4 << 20
	maxCopyCost      = 16

	// A store receives a replica only if 1/diskReserveDivisor of its disk stays free, or
	// maxDiskReserveBytes if that is less.
	diskReserveDivisor  = 20
	maxDiskReserveBytes = 16 << 30
)

// node is a store or witness with the effects of the actions planned so far.
type node struct {
	Node
	bin
	machineIndex, zoneIndex int
	// ranges holds the store's user ranges at the start of the plan, busy ones as at their target.
	ranges []*Range
	// reliefCopyCost is the cost of the copies for load that the store sends or receives, and copyCost that of all.
	reliefCopyCost, copyCost int
	// incomingBytes is the size of the replicas that it is receiving.
	incomingBytes uint64
	// witnessLoad is the weight of a witness's ranges.
	witnessLoad float64
	// holdings is filled by Assess only.
	holdings NodeUsage
}

// planner holds the state of one call to Plan.
type planner struct {
	*Summary
	*Topology
	policy Policy
	// usage is the cell's total, after the migrations planned so far.
	usage *wire.CellUsage
	// total is Total, or without it the cell's usage at the start of the plan.
	total *wire.CellUsage
	// utilizationLimit is that of the cell's bin and of all its stores.
	utilizationLimit float64
	isSaturated      bool
	// meanFill is that of the live stores together. isLoadNegligible means that together they are below idleUtilization.
	meanFill         float64
	isLoadNegligible bool
	// hasPendingChanges means that earlier actions are about to change the figures.
	hasPendingChanges bool

	actions []Action
	// reserved holds the ranges that no further action may involve.
	reserved map[uint64]bool
}

func newPlanner(summary *Summary) *planner {
	p := &planner{
		Summary: summary, Topology: NewTopology(summary.Stores, summary.Witnesses), policy: summary.Policy.applyDefaults(),
		usage: &wire.CellUsage{Cell: summary.Cell, IsBulkLoading: summary.IsScattering}, reserved: map[uint64]bool{},
	}
	for _, r := range summary.Ranges {
		p.addRange(r)
	}
	p.setLoadCapacities()
	// Beside known disks, an unknown one would count as full, and lose all its replicas.
	hasUnknownDisk := slices.ContainsFunc(p.stores.live, func(store *node) bool { return store.CapacityBytes == 0 })
	var total usage
	for _, store := range p.stores.live {
		store.id, store.diskBytes = store.ID, unknownDiskBytes
		store.isOverloadConfirmed, store.isOverloadChronic = store.IsOverloadLasting, store.IsOverloadChronic
		if !hasUnknownDisk {
			store.diskBytes = max(1, max(0, store.sizeBytes-float64(store.incomingBytes))+float64(store.AvailableBytes))
		}
		p.usage.StoreCount++
		p.usage.IsBulkLoading = p.usage.IsBulkLoading || store.IsBulkLoading
		p.usage.CapacityBytes += uint64(store.diskBytes)
		p.usage.LoadCapacity += store.loadCapacity
		total.add(store.usage, 1)
	}
	p.total, p.meanFill = cmp.Or(p.Total, proto.CloneOf(p.usage)), total.getFootprint()/float64(max(1, p.usage.CapacityBytes))
	p.isLoadNegligible = total.load <= idleUtilization*p.usage.LoadCapacity
	return p
}

func (p *planner) addRange(r *Range) {
	placement := cmp.Or(r.Target, &r.Placement)
	p.hasPendingChanges = p.hasPendingChanges || r.Target != nil
	if r.IsCopying {
		p.chargeCopy(r, placement.Stores, r.IsCopyingForLoad)
	}
	if r.IsSystem || len(placement.Stores) == 0 {
		return
	}
	addToCellUsage(p.usage, r.Load, 1)
	if r.Target != nil {
		projected := *r
		projected.Placement, r = *r.Target, &projected
	}
	for _, id := range placement.Stores {
		store := p.getNode(id)
		store.ranges = append(store.ranges, r)
	}
	p.addUsage(r, *placement, 1)
}

func (p *planner) addUsage(r *Range, placement Placement, factor float64) {
	if r.IsSystem {
		return
	}
	for _, id := range placement.Stores {
		p.getNode(id).add(r.getReplicaUsage(), factor)
	}
	p.getNode(placement.Leader).add(r.getLeaderUsage(), factor)
	for _, id := range placement.Witnesses {
		p.getNode(id).witnessLoad += r.getWitnessLoad() * factor
	}
}

// addAction adds an action for r, and its effects to the model.
func (p *planner) addAction(kind Kind, reason Reason, r *Range, target Placement) *Action {
	if kind == Move || kind == MigrateOut || kind == MigrateIn {
		p.chargeCopy(r, target.Stores, reason == ForLoad)
	}
	p.addUsage(r, r.Placement, -1)
	p.addUsage(r, target, 1)
	p.reserved[r.ID] = true
	p.actions = append(p.actions, Action{Kind: kind, Reason: reason, Range: r, Target: target})
	return &p.actions[len(p.actions)-1]
}

// isIdle reports whether no action, earlier or of this plan, is about to change the figures.
func (p *planner) isIdle() bool { return len(p.actions) == 0 && !p.hasPendingChanges }

func (p *planner) isAvailable(r *Range) bool { return !r.IsBusy && !p.reserved[r.ID] }

func (p *planner) isTransferable(r *Range) bool { return p.isAvailable(r) && !r.IsAboutToSplit }

// isMovable reports whether r may be changed for a reason that can wait.
func (p *planner) isMovable(r *Range) bool {
	return p.isTransferable(r) && !r.IsSystem && !r.IsInconsistent && slices.Contains(r.Stores, r.Leader) && p.hasOnlyLiveStores(r)
}

func (p *planner) hasOnlyLiveStores(r *Range) bool {
	return p.countNodes(r.Stores, Live) == len(r.Stores)
}

// countNodes returns how many of the nodes are in the given state or a better one.
func (p *planner) countNodes(ids []uint32, state State) (count int) {
	for _, id := range ids {
		if p.getNode(id).State >= state {
			count++
		}
	}
	return count
}

func (p *planner) hasQuorum(r *Range) bool {
	return p.countNodes(r.Stores, Draining) >= getQuorumSize(len(r.Stores))
}

// needsRetiredStore reports whether the summary lists no majority of the stores of r.
func (p *planner) needsRetiredStore(r *Range) bool {
	if len(r.Stores) == 0 || p.hasQuorum(r) {
		return false
	}
	listed := slices.DeleteFunc(slices.Clone(p.Stores), func(store Node) bool { return store.IsDeparted || !slices.Contains(r.Stores, store.ID) })
	return len(listed) <= len(r.Stores)/2
}

func (l Load) getCopyCost() int { return int(min(maxCopyCost, 1+l.SizeBytes/copyCostBytes)) }

// chargeCopy charges the leader of r, and those of stores that have no replica yet.
func (p *planner) chargeCopy(r *Range, stores []uint32, isForLoad bool) {
	charge := func(store *node) {
		store.copyCost += r.getCopyCost()
		if isForLoad {
			store.reliefCopyCost += r.getCopyCost()
		}
	}
	if r.Leader != 0 {
		charge(p.getNode(r.Leader))
	}
	for _, id := range stores {
		if !slices.Contains(r.Stores, id) {
			charge(p.getNode(id))
			p.getNode(id).incomingBytes += r.SizeBytes
		}
	}
}

func getCopyBudget(reason Reason) int {
	switch reason {
	case ForLoad:
		return reliefCopyBudget
	case ForRepair, ForDrain:
		return repairCopyBudget
	}
	return copyBudget
}

// canCopy reports whether the store's budget allows a copy of r. Copies for load delay all others but repairs.
func (n *node) canCopy(r *Range, reason Reason) bool {
	if reason == ForLoad && r.isSlowRelief() { // Hours of such copies must leave the budget for a flood.
		reason = ForBalance
	}
	cost := n.copyCost
	switch reason {
	case ForLoad:
		cost = n.reliefCopyCost
	case ForRepair, ForDrain:
		cost -= n.reliefCopyCost
	}
	return cost+r.getCopyCost() <= getCopyBudget(reason)
}

func (n *node) hasSpaceFor(sizeBytes uint64) bool {
	// The quarter beyond the store's own reserve keeps a replica that has left a full store from returning.
	reserve := max(min(n.CapacityBytes/diskReserveDivisor, maxDiskReserveBytes), n.ReserveBytes+n.ReserveBytes/4)
	return n.CapacityBytes == 0 || !n.IsFull && n.AvailableBytes >= reserve+n.incomingBytes+sizeBytes
}

func (p *planner) getVoterLimits() domainLimits {
	return p.stores.getLimits(p.ReplicationFactor)
}

// pickStore returns the best store for a replica of r that joins members in place of replacedID, which
// may be 0. It returns nil if there is none.
func (p *planner) pickStore(r *Range, members []uint32, replacedID uint32, reason Reason) *node {
	candidates := slices.DeleteFunc(p.listCandidates(&p.stores, p.ReplicationFactor, members, replacedID), func(store *node) bool {
		return !store.hasSpaceFor(r.SizeBytes)
	})
	remaining := removeID(members, replacedID)
	candidates = preferNodes(candidates, func(store *node) bool { return store.reachesAll(remaining) })
	// The leader may be unable to reach a failed target, although no report says so.
	candidates = preferNodes(candidates, func(store *node) bool { return !slices.Contains(r.FailedTargets, store.ID) })
	return p.pickNode(p.getVoterLimits(), candidates, remaining, func(store *node) (float64, bool) {
		return store.getAdditionCost(r.getReplicaUsage(), p.meanFill), store.canCopy(r, reason)
	})
}

// preferNodes deletes the nodes that are not preferred, unless none would remain.
func preferNodes(nodes []*node, isPreferred func(*node) bool) []*node {
	if !slices.ContainsFunc(nodes, isPreferred) {
		return nodes
	}
	return slices.DeleteFunc(nodes, func(n *node) bool { return !isPreferred(n) })
}

// replaceID returns a copy of ids with replacement instead of old.
func replaceID(ids []uint32, old, replacement uint32) []uint32 {
	return append(removeID(ids, old), replacement)
}

func removeID(ids []uint32, removed uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return id == removed })
}
