package placement

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// A move between cells takes three decisions. The root pairs cells from their summaries
// (PairCells). The source picks ranges for its targets (planOutboundMigrations). The target checks each offer
// against its own current figures (planInboundMigrations), so stale summaries and several sources at once
// cannot overfill it.

const (
	maxMigrationTargets = 8
	// overloadExcess is the excess over the mean that noise and drift do not explain.
	overloadExcess = 0.5
	// maxIdleLevel is the part of the policy's minimum means up to which a fleet is idle and empty.
	maxIdleLevel = 0.25
	// nominalReplicationFactor converts a cell's figures, which count each range once, to usage.
	nominalReplicationFactor = 3
)

// cellUsage is a wire.CellUsage that planning can modify.
type cellUsage struct {
	storeCount    uint32
	capacityBytes uint64
	rangeCount    float64
	reads, writes float64
	sizeBytes     float64
	isBulkLoading bool
}

func decodeUsage(u *wire.CellUsage) cellUsage {
	return cellUsage{
		storeCount: u.GetStoreCount(), capacityBytes: u.GetCapacityBytes(), rangeCount: float64(u.GetRangeCount()),
		reads: u.GetReadsPerSecond(), writes: u.GetWritesPerSecond(), sizeBytes: float64(u.GetSizeBytes()),
	}
}

func (u *cellUsage) encode(cell uint32) *wire.CellUsage {
	return &wire.CellUsage{
		Cell: cell, StoreCount: u.storeCount, CapacityBytes: u.capacityBytes, RangeCount: uint32(u.rangeCount),
		ReadsPerSecond: max(0, u.reads), WritesPerSecond: max(0, u.writes), SizeBytes: uint64(max(0, u.sizeBytes)),
		IsBulkLoading: u.isBulkLoading,
	}
}

func (u *cellUsage) addRange(load Load, factor float64) {
	u.rangeCount += factor
	u.reads += load.Reads * factor
	u.writes += load.Writes * factor
	u.sizeBytes += float64(load.SizeBytes) * factor
}

func (u *cellUsage) limitTo(limit cellUsage) {
	u.rangeCount, u.sizeBytes = min(u.rangeCount, limit.rangeCount), min(u.sizeBytes, limit.sizeBytes)
	u.reads, u.writes = min(u.reads, limit.reads), min(u.writes, limit.writes)
}

func (u *cellUsage) getVector() vector {
	return vector{
		leaderLoad:   u.reads*readCost + u.writes*leaderWriteCost,
		readLoad:     u.reads * readCost,
		writeLoad:    u.writes * replicaWriteCost * nominalReplicationFactor,
		storedBytes:  u.sizeBytes * nominalReplicationFactor,
		replicaCount: u.rangeCount * nominalReplicationFactor,
	}
}

// fleet measures cells against the total of all cells.
type fleet struct {
	scale
	total     cellUsage
	tolerance vector
}

func newFleet(total *wire.CellUsage, policy Policy) *fleet {
	f := &fleet{total: decodeUsage(total), tolerance: migrationTolerance}
	f.scale = newScale(f.newBin(&f.total), policy)
	// A migration invalidates the range's cached entries. So counts matter only in an idle and empty
	// fleet, where they spread the ranges that were split ahead of a bulk load.
	if max(f.meanLevel[leaderLoad], f.meanLevel[writeLoad], f.meanLevel[storedBytes]) > maxIdleLevel {
		f.tolerance[replicaCount] = never
	}
	// An importer has chosen the cells of its ranges, and fills them at different times.
	if total.GetIsBulkLoading() {
		f.tolerance[replicaCount], f.tolerance[storedBytes] = never, never
	}
	return f
}

func (f *fleet) newBin(u *cellUsage) bin {
	diskShare := float64(max(1, u.capacityBytes)) * float64(max(1, f.total.storeCount)) / float64(max(1, f.total.capacityBytes))
	return bin{usage: u.getVector(), share: newShare(float64(max(1, u.storeCount)), diskShare)}
}

func getCellDelta(load Load, fraction float64) vector {
	var usage cellUsage
	usage.addRange(load, fraction)
	return usage.getVector()
}

// PairCells returns the sum of cells, and for each cell that should give up ranges the cells to
// which it should offer them, emptiest first.
func PairCells(cells []*wire.CellUsage, policy Policy) (total *wire.CellUsage, targets map[uint32][]*wire.CellUsage) {
	total, targets = &wire.CellUsage{}, map[uint32][]*wire.CellUsage{}
	for _, cell := range cells {
		total.StoreCount += cell.StoreCount
		total.CapacityBytes += cell.CapacityBytes
		total.RangeCount += cell.RangeCount
		total.ReadsPerSecond += cell.ReadsPerSecond
		total.WritesPerSecond += cell.WritesPerSecond
		total.SizeBytes += cell.SizeBytes
		total.IsBulkLoading = total.IsBulkLoading || cell.IsBulkLoading
	}
	type cellBin struct {
		bin
		summary *wire.CellUsage
	}
	f := newFleet(total, policy.applyDefaults())
	bins := make([]*cellBin, len(cells))
	for index, cell := range cells {
		usage := decodeUsage(cell)
		bins[index] = &cellBin{f.newBin(&usage), cell}
	}
	for d := range dimensionCount {
		slices.SortStableFunc(bins, func(a, b *cellBin) int { return cmp.Compare(f.getExcess(&b.bin, d), f.getExcess(&a.bin, d)) })
		sourceCount := slices.IndexFunc(bins, func(b *cellBin) bool { return f.getExcess(&b.bin, d) <= 0 })
		if sourceCount <= 0 {
			continue
		}
		// The extremes meet first, and the shorter side wraps around.
		targetCount := len(bins) - sourceCount
		for index := range max(sourceCount, targetCount) {
			from, to := bins[index%sourceCount], bins[len(bins)-1-index%targetCount]
			list := targets[from.summary.Cell]
			if len(list) < maxMigrationTargets && !slices.Contains(list, to.summary) && f.isImbalanced(&from.bin, &to.bin, d, &f.tolerance) {
				targets[from.summary.Cell] = append(list, to.summary)
			}
		}
	}
	return total, targets
}

// HasCellSurged reports whether current exceeds both the mean of all cells and the cell's own recent one by
// overloadExcess, in a dimension that can cause a migration. total is the sum over all cells.
func HasCellSurged(current, recent, total *wire.CellUsage, policy Policy) bool {
	f, currentUsage, recentUsage := newFleet(total, policy.applyDefaults()), decodeUsage(current), decodeUsage(recent)
	high, low := f.newBin(&currentUsage), f.newBin(&recentUsage)
	for d := range dimensionCount {
		if f.getExcess(&high, d)-max(0, f.getExcess(&low, d)) > max(overloadExcess, f.tolerance[d]) {
			return true
		}
	}
	return false
}

// AreCellsImbalanced reports whether source exceeds target in a dimension that can cause a migration.
func AreCellsImbalanced(source, target, total *wire.CellUsage, policy Policy) bool {
	f, sourceUsage, targetUsage := newFleet(total, policy.applyDefaults()), decodeUsage(source), decodeUsage(target)
	from, to := f.newBin(&sourceUsage), f.newBin(&targetUsage)
	return slices.Contains(f.getGradient(&from, &to, &f.tolerance).isImbalanced[:], true)
}

// migrationTarget is a cell that this one offers ranges to.
type migrationTarget struct {
	bin
	cell uint32
	// copyBudget is what the cell could still accept if it received nothing else.
	copyBudget int
	minScore   float64
}

func newMigrationTarget(f *fleet, summary *wire.CellUsage) *migrationTarget {
	usage := decodeUsage(summary)
	return &migrationTarget{bin: f.newBin(&usage), cell: summary.Cell, copyBudget: int(usage.storeCount) * copyBudget / nominalReplicationFactor}
}

// planOutboundMigrations offers ranges to the migration targets in turn, until none is good enough or the copy
// budgets are used up. If no whole range suits a target, not even after a wait, it splits one.
func (p *planner) planOutboundMigrations() {
	if len(p.MigrationTargets) == 0 {
		return
	}
	f, usage := newFleet(cmp.Or(p.MigrationBaseline.GetTotal(), p.Total), p.policy), p.usage
	if minimum := p.MigrationBaseline.GetSource(); minimum != nil {
		usage.limitTo(decodeUsage(minimum))
	}
	source, tolerance := f.newBin(&usage), p.getSplitTolerance()
	remainsInCell := func(r *Range) bool {
		return !r.IsSystem && len(r.Stores) > 0 && (p.isMovable(r) || r.Target != nil && len(r.Target.Stores) > 0)
	}
	isSplittable := func(r *Range) bool {
		return p.isSplittable(r, &f.scale, float64(p.usage.storeCount)/nominalReplicationFactor)
	}
	var targets []*migrationTarget
	for _, summary := range p.MigrationTargets {
		target := newMigrationTarget(f, summary)
		if best := p.findMigration(f.getGradient(&source, &target.bin, &f.tolerance), 1, remainsInCell); best.r != nil {
			target.minScore, targets = best.score*minScoreRatio, append(targets, target)
		} else if best = p.findMigration(f.getGradient(&source, &target.bin, &tolerance), splitFraction, isSplittable); best.r != nil {
			p.addSplit(best)
		}
	}
	for len(targets) > 0 {
		target := targets[0]
		if targets = targets[1:]; p.addMigration(f, &source, target) {
			targets = append(targets, target)
		}
	}
}

// addMigration offers target one more range, or returns false.
func (p *planner) addMigration(f *fleet, source *bin, target *migrationTarget) bool {
	best := p.findMigration(f.getGradient(source, &target.bin, &f.tolerance), 1, func(r *Range) bool {
		return p.Now >= r.MigratableAt && r.getCopyCost() <= target.copyBudget &&
			p.isMovable(r) && p.getNode(r.Leader).canCopy(r, copyBudget)
	})
	if best.score < target.minScore {
		return false
	}
	action := p.addAction(MigrateOut, ForBalance, best.r, Placement{})
	action.Cell, action.Source, action.Imbalance = target.cell, p.usage.encode(p.Cell), best.cause.String()
	p.usage.addRange(best.r.Load, -1)
	source.shiftUsage(&target.bin, getCellDelta(best.r.Load, 1))
	target.copyBudget -= best.r.getCopyCost()
	return true
}

func (p *planner) findMigration(g *gradient, fraction float64, isEligible func(*Range) bool) (best shift) {
	for _, r := range p.Ranges {
		delta := getCellDelta(r.Load, fraction)
		gain, cause := g.getGain(&delta)
		if score := gain / float64(r.SizeBytes+moveCostBytes); score > best.score && isEligible(r) {
			best = shift{r: r, score: score, cause: cause}
		}
	}
	return best
}

func (p *planner) planInboundMigrations() {
	for _, request := range p.Offers {
		r := &Range{ID: request.Load.GetRangeId(), Load: DecodeLoad(request.Load)}
		if p.reserved[r.ID] || !request.IsManual && !p.isOfferUseful(request, r.Load) {
			continue
		}
		if placement, ok := p.placeNewRange(r); ok {
			p.addAction(MigrateIn, ForBalance, r, placement)
			p.usage.addRange(r.Load, 1)
		}
	}
}

func (p *planner) isOfferUseful(request *wire.OfferRange, load Load) bool {
	f, sourceUsage := newFleet(request.Total, p.policy), decodeUsage(request.Source)
	source, target, delta := f.newBin(&sourceUsage), f.newBin(&p.usage), getCellDelta(load, 1)
	gain, _ := f.getGradient(&source, &target, &f.tolerance).getGain(&delta)
	return gain > 0
}

func (p *planner) placeNewRange(r *Range) (placement Placement, ok bool) {
	for range p.ReplicationFactor {
		store := p.pickStore(r, placement.Stores, 0, copyBudget)
		if store == nil {
			return Placement{}, false
		}
		placement.Stores = append(placement.Stores, store.ID)
	}
	placement.Leader, placement.Witnesses = p.pickLeader(r, placement.Stores), p.pickWitnesses(nil)
	return placement, len(placement.Witnesses) == routing.WitnessCount
}

// DecodeLoad converts the figures that a store reports.
func DecodeLoad(load *wire.RangeLoad) Load {
	return Load{Reads: load.GetReadsPerSecond(), Writes: load.GetWritesPerSecond(), ScanShare: load.GetScanShare(), SizeBytes: load.GetSizeBytes()}
}
