package placement

import "cmp"

// This file is the model that stores and cells share: what a range uses, and when a bin has too much.

const (
	// A load is CPU microseconds per second. These are the estimated costs of one operation on a store.
	readCost         = 10
	leaderWriteCost  = 4
	replicaWriteCost = 6
	// typicalReplicaCount divides the scans of a range among its replicas, and converts a cell's figures,
	// which count each range once.
	typicalReplicaCount = 3

	// Requests may use defaultCPUCapacity of each CPU. The rest is for merges, copies and the machine's other
	// roles. A store has one event loop, so CPUs beyond maxCPUCount add nothing.
	defaultCPUCapacity = 400_000
	maxCPUCount        = 4
	// maxStealPercent keeps a capacity positive.
	maxStealPercent = 90
	// Waiting writes show saturation only from minSaturatedUtilization on, because a slow disk delays them at any load.
	minSaturatedUtilization = 0.05
	// unknownDiskBytes is the size of each disk if one is unknown. No cell fills it.
	unknownDiskBytes = 1 << 46

	// highUtilization is the fraction of its load capacity from which a bin is near that capacity.
	highUtilization = 0.7
	// A copy must leave its target below spareCapacityFactor of the utilization that would call for another.
	spareCapacityFactor = 0.8

	// replicaOverheadBytes is added to the size of each replica. It stands for the fixed cost of a copy, and
	// spreads empty ranges, whose future size is unknown.
	replicaOverheadBytes = 8 << 20

	// Two bins are even if their levels differ by at most minRelativeGap. A shift needs a gap of
	// hysteresisFactor times its size, and noiseFraction of the higher level beyond that size, or noise would pass one of several equal ranges back and forth.
	minRelativeGap   = 0.1
	hysteresisFactor = 1.3
	noiseFraction    = 0.08
)

// usage is what replicas use, or what a shift takes from one bin to another.
type usage struct {
	load float64
	// writes is per second. Like sizeBytes, it counts each replica.
	writes, sizeBytes         float64
	replicaCount, leaderCount float64
}

func (u *usage) add(other usage, factor float64) {
	u.load += other.load * factor
	u.writes += other.writes * factor
	u.sizeBytes += other.sizeBytes * factor
	u.replicaCount += other.replicaCount * factor
	u.leaderCount += other.leaderCount * factor
}

// getFootprint returns the bytes that u counts as, on a disk and in a copy.
func (u *usage) getFootprint() float64 { return u.sizeBytes + u.replicaCount*replicaOverheadBytes }

func (l Load) getReplicaUsage() usage {
	return usage{
		load:   l.Reads*l.ScanShare*readCost/typicalReplicaCount + l.Writes*replicaWriteCost,
		writes: l.Writes, sizeBytes: float64(l.SizeBytes), replicaCount: 1,
	}
}

func (l Load) getLeaderUsage() usage {
	return usage{load: l.Reads*(1-l.ScanShare)*readCost + l.Writes*leaderWriteCost, leaderCount: 1}
}

// getCellUsage returns the usage of rangeCount ranges that together have the load l, on all their stores.
func (l Load) getCellUsage(rangeCount float64) usage {
	u := l.getLeaderUsage()
	u.add(l.getReplicaUsage(), typicalReplicaCount)
	u.replicaCount, u.leaderCount = rangeCount*typicalReplicaCount, rangeCount
	return u
}

// bin is a store or a cell.
type bin struct {
	usage
	// id is the store's ID or the cell's number.
	id uint32
	// The capacities are positive. diskBytes is the space that ranges use or could use.
	loadCapacity, diskBytes float64
	// utilizationLimit is highUtilization, or less while the cell has a saturated store.
	utilizationLimit float64
	// negligibleBytes is a gap that only a nearly empty bin closes.
	negligibleBytes float64
	// isOverloadConfirmed means that the bin is near its capacity by more than a brief peak.
	isOverloadConfirmed bool
	// isOverloadChronic is as in Node.
	isOverloadChronic bool
}

func (b *bin) getUtilization() float64 { return b.load / b.loadCapacity }

func (b *bin) getFill() float64 { return b.getFootprint() / b.diskBytes }

func (b *bin) isNearCapacity() bool { return b.getUtilization() > b.utilizationLimit }

func (b *bin) shiftUsage(to *bin, delta usage) {
	b.add(delta, -1)
	to.add(delta, 1)
}

// isShiftUseful reports whether adding size to the level low leaves it clearly below high. Each such shift
// lowers the higher of two levels, so bins under steady load cannot cycle.
func isShiftUseful(high, low, size float64) bool {
	return size > 0 && high-low > max(minRelativeGap*high, hysteresisFactor*size, size+noiseFraction*high)
}

func isLoadShiftUseful(from, to *bin, load float64) bool {
	return (to.load+load)/to.loadCapacity <= spareCapacityFactor*from.getUtilization()
}

// hasSpareCapacity reports whether to stays well below its capacity, or below from, with more load.
func hasSpareCapacity(from, to *bin, load float64) bool {
	return (to.load+load)/to.loadCapacity <= spareCapacityFactor*max(to.utilizationLimit, from.getUtilization())
}

// isSpaceShiftUseful lets load delay a shift, unless the disks differ by maxFillGap.
func isSpaceShiftUseful(from, to *bin, delta usage) bool {
	return isShiftUseful(from.getFill(), to.getFill(), delta.getFootprint()/to.diskBytes) &&
		(hasSpareCapacity(from, to, delta.load) || isMuchFuller(from, to))
}

func isMuchFuller(from, to *bin) bool {
	return from.sizeBytes/from.diskBytes-to.sizeBytes/to.diskBytes > maxFillGap
}

// getAdditionCost ranks the bins that could take delta: by their fill relative to meanFill, unless load matters more.
func (b *bin) getAdditionCost(delta usage, meanFill float64) float64 {
	after := *b
	after.add(delta, 1)
	utilization := after.getUtilization() / b.utilizationLimit
	return after.getFill()/max(meanFill, replicaOverheadBytes/b.diskBytes) + utilization*utilization
}

// getLoadCapacity returns the load that the store's CPUs should be able to serve. Without its steal, a store on a busy
// host would look idle because it serves little, and would get the load of others.
func (n *Node) getLoadCapacity(policy Policy) float64 {
	return policy.CPUCapacity * float64(min(cmp.Or(n.CPUCount, maxCPUCount), maxCPUCount)) * float64(100-min(n.StealPercent, maxStealPercent)) / 100
}

// setLoadCapacities also decides from which load on the stores and the cell are near their capacity. A write waits
// for its followers too, so the saturation of one store shows what load is too much for any.
func (p *planner) setLoadCapacities() {
	capacityFraction := 1.0
	for _, store := range p.stores.live {
		store.loadCapacity = store.getLoadCapacity(p.policy)
		if store.IsSaturated && store.getUtilization() >= minSaturatedUtilization {
			p.isSaturated = true
			capacityFraction = min(capacityFraction, store.getUtilization())
		}
	}
	p.utilizationLimit = highUtilization * capacityFraction
	for _, store := range p.stores.live {
		store.utilizationLimit = p.utilizationLimit
	}
}

// source is a bin that gives up ranges. The rules in relief.go and space.go decide which.
type source interface {
	getBin() *bin
	listRanges() []*Range
	// getUsage returns what r takes along when it leaves.
	getUsage(r *Range) usage
	// isPermitted reports whether r could ever move to the bin, as it is now placed.
	isPermitted(r *Range, to *bin) bool
	// hasSpace reports whether sizeBytes fit on the disks of the bin.
	hasSpace(to *bin, sizeBytes uint64) bool
	// isReady reports whether the cooldown of r and the copy budgets allow the move now.
	isReady(r *Range, to *bin, reason Reason) bool
	addShift(r *Range, to *bin, reason Reason)
}
