package placement

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// A store takes part in copies that cost at most copyBudget, or repairCopyBudget for repairs.
	// A copy costs 1, and 1 more for each copyCostBytes, up to maxCopyCost: two large ranges at a
	// time, or many small ones.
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
	// copyCost is the cost of the copies that the store sends or receives.
	copyCost int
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
	scale  scale
	// usage is the cell's total, after the migrations planned so far.
	usage cellUsage
	// total is Total, or without it the cell's usage at the start of the plan.
	total *wire.CellUsage
	// hasPendingChanges means that earlier actions are about to change the figures.
	hasPendingChanges bool

	actions []Action
	// reserved holds the ranges that no further action may involve.
	reserved map[uint64]bool
}

func newPlanner(summary *Summary) *planner {
	p := &planner{Summary: summary, policy: summary.Policy.applyDefaults(), Topology: NewTopology(summary.Stores, summary.Witnesses), reserved: map[uint64]bool{}}
	for _, r := range summary.Ranges {
		p.addRange(r)
	}
	for _, store := range p.stores.live {
		p.usage.storeCount++
		p.usage.isBulkLoading = p.usage.isBulkLoading || store.IsBulkLoading
		p.usage.capacityBytes += store.getUsableBytes()
	}
	p.total = cmp.Or(p.Total, p.usage.encode(p.Cell))
	// Beside known disks, an unknown one would count as full, and lose all its replicas.
	hasUnknownDisk := slices.ContainsFunc(p.stores.live, func(store *node) bool { return store.CapacityBytes == 0 })
	var total bin
	for _, store := range p.stores.live {
		if store.share = newShare(1, 1); !hasUnknownDisk {
			store.share[storedBytes] = float64(store.getUsableBytes()) * float64(p.usage.storeCount) / float64(p.usage.capacityBytes)
		}
		total.usage.add(store.usage, 1)
		total.share.add(store.share, 1)
	}
	p.scale = newScale(total, p.policy)
	return p
}

func (p *planner) addRange(r *Range) {
	placement := cmp.Or(r.Target, &r.Placement)
	p.hasPendingChanges = p.hasPendingChanges || r.Target != nil
	if r.IsCopying {
		p.chargeCopy(r, placement.Stores)
	}
	if r.IsSystem || len(placement.Stores) == 0 {
		return
	}
	p.usage.addRange(r.Load, 1)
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
		p.getNode(id).usage.add(r.getReplicaUsage(), factor)
	}
	p.getNode(placement.Leader).usage.add(r.getLeaderUsage(), factor)
	for _, id := range placement.Witnesses {
		p.getNode(id).witnessLoad += r.getWitnessLoad() * factor
	}
}

// addAction adds an action for r, and its effects to the model.
func (p *planner) addAction(kind Kind, reason Reason, r *Range, target Placement) *Action {
	if kind == Move || kind == MigrateOut || kind == MigrateIn {
		p.chargeCopy(r, target.Stores)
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
func (p *planner) chargeCopy(r *Range, stores []uint32) {
	if r.Leader != 0 {
		p.getNode(r.Leader).copyCost += r.getCopyCost()
	}
	for _, id := range stores {
		if !slices.Contains(r.Stores, id) {
			store := p.getNode(id)
			store.copyCost += r.getCopyCost()
			store.incomingBytes += r.SizeBytes
		}
	}
}

func (n *node) canCopy(r *Range, budget int) bool { return n.copyCost+r.getCopyCost() <= budget }

func (n *node) hasSpaceFor(sizeBytes uint64) bool {
	// The quarter beyond the store's own reserve keeps a replica that has left a full store from returning.
	reserve := max(min(n.CapacityBytes/diskReserveDivisor, maxDiskReserveBytes), n.ReserveBytes+n.ReserveBytes/4)
	return n.CapacityBytes == 0 || !n.IsFull && n.AvailableBytes >= reserve+n.incomingBytes+sizeBytes
}

// getUsableBytes returns the part of the disk that ranges use or could use. It is positive.
func (n *node) getUsableBytes() uint64 {
	if n.CapacityBytes == 0 {
		return 1
	}
	return max(1, uint64(n.usage[storedBytes])-min(n.incomingBytes, uint64(n.usage[storedBytes]))+n.AvailableBytes)
}

func (p *planner) getVoterLimits() domainLimits {
	return p.stores.getLimits(p.ReplicationFactor)
}

// pickStore returns the best store for a replica of r that joins members in place of replacedID, which
// may be 0. It returns nil if there is none.
func (p *planner) pickStore(r *Range, members []uint32, replacedID uint32, budget int) *node {
	candidates := slices.DeleteFunc(p.listCandidates(&p.stores, p.ReplicationFactor, members, replacedID), func(store *node) bool {
		return !store.hasSpaceFor(r.SizeBytes)
	})
	hasFailed := func(store *node) bool { return slices.Contains(r.FailedTargets, store.ID) }
	if slices.ContainsFunc(candidates, func(store *node) bool { return !hasFailed(store) }) {
		candidates = slices.DeleteFunc(candidates, hasFailed) // The leader may be unable to reach them.
	}
	return p.pickNode(p.getVoterLimits(), candidates, removeID(members, replacedID), func(store *node) (float64, bool) {
		return p.scale.getAdditionCost(&store.bin, r.getReplicaUsage()), store.canCopy(r, budget)
	})
}

// pickLeader returns the live one of stores that should lead r, or 0.
func (p *planner) pickLeader(r *Range, stores []uint32) (leader uint32) {
	var bestCost float64
	for _, id := range stores {
		if store := p.getNode(id); store.State == Live && !store.IsUnfitToLead {
			if cost := p.scale.getAdditionCost(&store.bin, r.getLeaderUsage()); leader == 0 || cost < bestCost {
				leader, bestCost = id, cost
			}
		}
	}
	return leader
}

// replaceID returns a copy of ids with replacement instead of old.
func replaceID(ids []uint32, old, replacement uint32) []uint32 {
	return append(removeID(ids, old), replacement)
}

func removeID(ids []uint32, removed uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return id == removed })
}
