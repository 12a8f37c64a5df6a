package placement

// Balancing minimizes one number, the potential: the weighted sum, over all dimensions and all
// stores, of the squared usage. An action is taken only if it lowers the potential, so a cell with
// steady load cannot cycle, however the dimensions conflict. Two margins keep noise from causing
// work. An action must help a store that is outside the tolerance around the mean, and it pays
// hysteresis in proportion to what it shifts. Cells are balanced by the same rule, as large stores.

type dimension int

const (
	// leaderLoad is the CPU time for requests: lookups and proposals at the leader, and scans at every
	// replica. writeLoad is what every replica spends to apply writes.
	leaderLoad dimension = iota
	// readLoad is the part of leaderLoad that also needs the block cache and the disk. It has the
	// unit of leaderLoad, so it hardly matters where writes dominate.
	readLoad
	writeLoad
	storedBytes
	replicaCount
	leaderCount
	dimensionCount
)

func (d dimension) String() string {
	return [...]string{"leader load", "read load", "write load", "bytes", "replica count", "leader count"}[d]
}

type vector [dimensionCount]float64

const (
	// Estimated CPU microseconds on a store.
	readCost         = 10
	leaderWriteCost  = 4
	replicaWriteCost = 6
	// typicalReplicaCount divides the scans of a range among its replicas.
	typicalReplicaCount = 3

	// minMeanCount is the lowest mean against which an imbalance of counts is measured.
	minMeanCount = 4
	// minBytesPerWriteRate raises the lowest mean of bytes for each write per second on a store, to
	// about five minutes of its writes. Sizes jump with every flush and compaction, by an amount
	// that follows the write rate and not the stored bytes.
	minBytesPerWriteRate = 48 << 10
	// minHysteresis is the difference between two levels that any action must leave behind.
	minHysteresis = 0.025
	// minSizeRatio is the part of the average replica's usage below which moving a replica does not
	// count as a correction. Such ranges together carry too little to offset one coarse hot range,
	// so moving them would only disturb their tenants.
	minSizeRatio = 0.25
)

var (
	// Counts matter little. They spread idle ranges, whose future load is unknown.
	weights = vector{leaderLoad: 0.5, readLoad: 0.5, writeLoad: 1, storedBytes: 1, replicaCount: 0.05, leaderCount: 0.02}

	// relativeHysteresis adds to minHysteresis in proportion to what an action shifts, because the
	// noise of a measurement is proportional to it. Two stores that differ by one of several equal
	// ranges would otherwise pass that range back and forth.
	relativeHysteresis = vector{leaderLoad: 0.3, readLoad: 0.3, writeLoad: 0.3, storedBytes: 0.2}

	// A tolerance is a fraction of the mean. The one of a dimension that may not cause the kind
	// of action is out of reach.
	transferTolerance  = vector{leaderLoad: 0.1, readLoad: 0.1, writeLoad: never, storedBytes: never, replicaCount: never, leaderCount: 0.1}
	moveTolerance      = vector{leaderLoad: 0.12, readLoad: 0.11, writeLoad: 0.08, storedBytes: 0.06, replicaCount: 0.1, leaderCount: never}
	migrationTolerance = vector{leaderLoad: 0.15, readLoad: never, writeLoad: 0.1, storedBytes: 0.07, replicaCount: 0.15, leaderCount: never}
	resumeTolerance    = vector{leaderLoad: 0.17, readLoad: 0.14, writeLoad: 0.14, storedBytes: 0.14, replicaCount: 0.1, leaderCount: 0.1}
	splitTolerance     = vector{leaderLoad: 0.13, readLoad: 0.11, writeLoad: 0.1, storedBytes: 0.08, replicaCount: never, leaderCount: never}
)

const never = 1e18

func (v *vector) add(other vector, factor float64) {
	for d := range v {
		v[d] += other[d] * factor
	}
}

func (l Load) getReplicaUsage() vector {
	scanLoad := l.Reads * l.ScanShare * readCost / typicalReplicaCount
	return vector{
		leaderLoad: scanLoad, readLoad: scanLoad, writeLoad: l.Writes * replicaWriteCost, storedBytes: float64(l.SizeBytes), replicaCount: 1,
	}
}

func (l Load) getLeaderUsage() vector {
	lookupLoad := l.Reads * (1 - l.ScanShare) * readCost
	return vector{leaderLoad: lookupLoad + l.Writes*leaderWriteCost, readLoad: lookupLoad, leaderCount: 1}
}

// bin is a store or a cell.
type bin struct {
	usage vector
	// share is the bin's size in average stores. It is positive.
	share vector
}

func newShare(storeCount, diskShare float64) vector {
	return vector{
		leaderLoad: storeCount, readLoad: storeCount, writeLoad: storeCount,
		storedBytes: diskShare, replicaCount: storeCount, leaderCount: storeCount,
	}
}

func (b *bin) shiftUsage(to *bin, delta vector) {
	b.usage.add(delta, -1)
	to.usage.add(delta, 1)
}

// scale turns usage into levels, which are comparable across bins and dimensions.
type scale struct {
	// perUnit is the level that one unit of usage adds to an average store.
	perUnit vector
	// meanLevel is 1, or less in a dimension whose mean is below the policy's minimum.
	meanLevel vector
	// minSize is the least level that a move must shift per replica to count as a correction.
	minSize vector
	// isBusy means that a load has reached half of the policy's minimum. Uneven counts then
	// cause no action, because balancing the loads would undo it.
	isBusy bool
}

func newScale(total bin, policy Policy) scale {
	meanWriteRate := total.usage[writeLoad] / replicaWriteCost / max(1, total.share[writeLoad])
	minimum := vector{
		leaderLoad: policy.MinStoreLoad, writeLoad: policy.MinStoreLoad / 2,
		readLoad:     max(policy.MinStoreLoad, total.usage[leaderLoad]/max(1, total.share[leaderLoad])),
		storedBytes:  max(float64(policy.MinStoreBytes), meanWriteRate*minBytesPerWriteRate),
		replicaCount: minMeanCount, leaderCount: minMeanCount,
	}
	s := scale{isBusy: max(total.usage[leaderLoad], total.usage[writeLoad])/max(1, total.share[writeLoad]) >= policy.MinStoreLoad/2}
	for d := range dimensionCount {
		mean := total.usage[d] / max(1, total.share[d])
		s.perUnit[d] = 1 / max(mean, minimum[d])
		s.meanLevel[d] = mean * s.perUnit[d]
		s.minSize[d] = minSizeRatio * total.usage[d] * s.perUnit[d] / max(1, total.usage[replicaCount])
	}
	return s
}

// getExcess returns how far the level of b is above the mean.
func (s *scale) getExcess(b *bin, d dimension) float64 {
	return b.usage[d]*s.perUnit[d]/b.share[d] - s.meanLevel[d]
}

// isImbalanced reports whether from is above to by more than the tolerance, and either is further
// than that from the mean. The first condition matters when one outlier has raised the mean.
func (s *scale) isImbalanced(from, to *bin, d dimension, tolerance *vector) bool {
	if s.isBusy && (d == replicaCount || d == leaderCount) {
		return false
	}
	high, low := s.getExcess(from, d), s.getExcess(to, d)
	return min(high-low, max(high, -low)) > tolerance[d]
}

// gradient holds what the gains of all shifts from one bin to another have in common.
type gradient struct {
	*scale
	difference vector
	// Shifting one level reduces the difference by twice closure, and has hysteresis in proportion.
	closure, hysteresis vector
	isImbalanced        [dimensionCount]bool
}

func (s *scale) getGradient(from, to *bin, tolerance *vector) *gradient {
	g := &gradient{scale: s}
	for d := range dimensionCount {
		g.difference[d] = s.getExcess(from, d) - s.getExcess(to, d)
		g.closure[d], g.hysteresis[d] = (1/from.share[d]+1/to.share[d])/2, relativeHysteresis[d]/from.share[d]
		g.isImbalanced[d] = s.isImbalanced(from, to, d, tolerance)
	}
	return g
}

// getGain returns by how much shifting delta lowers the potential, less hysteresis, and the dimension
// that gains most. Only the dimensions that are outside the tolerance can pay for the shift.
// Otherwise a slight gain in one of them would justify copying a large range for the others.
func (g *gradient) getGain(delta *vector) (gain float64, cause dimension) {
	var totalGain, neededGain, largestGain float64
	for d := range dimensionCount {
		size := delta[d] * g.perUnit[d]
		margin, hysteresis := g.difference[d]-size*g.closure[d], minHysteresis+size*g.hysteresis[d]
		totalGain += weights[d] * size * (margin - hysteresis)
		isTooSmall := size < g.minSize[d]*delta[replicaCount]
		if !g.isImbalanced[d] || margin < 0 || isTooSmall {
			margin = 0
		}
		part := weights[d] * size * (margin - hysteresis)
		if neededGain += part; part > largestGain {
			largestGain, cause = part, d
		}
	}
	return min(totalGain, neededGain), cause
}

// getAdditionCost returns by how much adding delta to b raises the potential, up to a constant
// that is the same for all bins.
func (s *scale) getAdditionCost(b *bin, delta vector) (cost float64) {
	for d := range dimensionCount {
		size := delta[d] * s.perUnit[d]
		cost += weights[d] * size * (s.getExcess(b, d) + size/b.share[d]/2)
	}
	return cost
}
