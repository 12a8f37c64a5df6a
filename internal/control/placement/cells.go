package placement

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// A move between cells takes three decisions. The root names targets for each cell (PairCells). The
// source picks ranges for them (cellSource). The target checks each offer against its own current
// figures (planInboundMigrations), so stale summaries and several sources at once cannot overfill it.

const (
	maxMigrationTargets = 8
	// A migration invalidates cached entries, so a cell in use tolerates negligibleStoreBytes more on each store.
	negligibleStoreBytes = 128 << 20
	// A small range ignores its cooldown if its target then has at most urgentReliefFactor of the source's utilization. The
	// parts of a new flood are placed by the cells' earlier loads, so several may have arrived in one cell while others are idle.
	urgentReliefFactor = 0.6
	// A cell learns of targets for its load from minPairedUtilization on, the lowest at which it can be near its capacity.
	minPairedUtilization = highUtilization * minSaturatedUtilization
)

// newCellBin returns the bin of a cell, or of the sum of all cells.
func newCellBin(u *wire.CellUsage, policy Policy) *bin {
	load := Load{Reads: u.GetReadsPerSecond(), Writes: u.GetWritesPerSecond(), SizeBytes: u.GetSizeBytes()}
	b := &bin{
		usage: load.getCellUsage(float64(u.GetRangeCount())), id: u.GetCell(), diskBytes: float64(max(1, u.GetCapacityBytes())),
		utilizationLimit: highUtilization,
		// A cell of version 4 reports no load capacity.
		loadCapacity: cmp.Or(u.GetLoadCapacity(), float64(max(1, u.GetStoreCount()))*(&Node{}).getLoadCapacity(policy)),
	}
	if b.getUtilization() > idleUtilization {
		b.negligibleBytes = negligibleStoreBytes * float64(u.GetStoreCount())
	}
	return b
}

// newOwnBin returns the bin of the planner's cell, after the migrations planned so far.
func (p *planner) newOwnBin() *bin {
	b := newCellBin(p.usage, p.policy)
	b.utilizationLimit, b.isOverloadConfirmed, b.isOverloadChronic = p.utilizationLimit, p.IsOverloadLasting, p.IsOverloadChronic
	return b
}

// addToCellUsage adds a range to u, or removes it if sign is -1.
func addToCellUsage(u *wire.CellUsage, load Load, sign int) {
	u.RangeCount = uint32(int(u.RangeCount) + sign)
	u.SizeBytes = uint64(int64(u.SizeBytes) + int64(sign)*int64(load.SizeBytes))
	u.ReadsPerSecond = max(0, u.ReadsPerSecond+float64(sign)*load.Reads)
	u.WritesPerSecond = max(0, u.WritesPerSecond+float64(sign)*load.Writes)
}

// Pairing tells the cells where to offer ranges.
type Pairing struct {
	// Total is the sum over all cells.
	Total *wire.CellUsage
	// SpaceTargets and LoadTargets are by source cell, the best first.
	SpaceTargets, LoadTargets map[uint32][]*wire.CellUsage
	// DrainTargets take the ranges of any draining cell.
	DrainTargets []*wire.CellUsage
}

// PairCells returns the pairing of the cells that are in service.
func PairCells(cells []*wire.CellUsage, policy Policy) Pairing {
	policy = policy.applyDefaults()
	total, bins := &wire.CellUsage{}, map[*wire.CellUsage]*bin{}
	for _, cell := range cells {
		bins[cell] = newCellBin(cell, policy)
		total.StoreCount += cell.StoreCount
		total.CapacityBytes += cell.CapacityBytes
		total.LoadCapacity += bins[cell].loadCapacity
		total.RangeCount += cell.RangeCount
		total.ReadsPerSecond += cell.ReadsPerSecond
		total.WritesPerSecond += cell.WritesPerSecond
		total.SizeBytes += cell.SizeBytes
		total.IsBulkLoading = total.IsBulkLoading || cell.IsBulkLoading
	}
	sortCells := func(getLevel func(*bin) float64) []*wire.CellUsage {
		return slices.SortedStableFunc(slices.Values(cells), func(a, b *wire.CellUsage) int { return cmp.Compare(getLevel(bins[a]), getLevel(bins[b])) })
	}
	meanFill, targetCount := newCellBin(total, policy).getFill(), min(len(cells), maxMigrationTargets)
	pairing := Pairing{
		Total: total, SpaceTargets: map[uint32][]*wire.CellUsage{}, LoadTargets: map[uint32][]*wire.CellUsage{},
		DrainTargets: sortCells(func(b *bin) float64 { return b.getAdditionCost(usage{}, meanFill) })[:targetCount],
	}

	idlest := sortCells((*bin).getUtilization)[:targetCount]
	for _, cell := range cells {
		if bins[cell].getUtilization() >= minPairedUtilization {
			pairing.LoadTargets[cell.Cell] = slices.DeleteFunc(slices.Clone(idlest), func(target *wire.CellUsage) bool { return target == cell })
		}
	}
	if total.IsBulkLoading { // An importer has chosen the cells of its ranges, and fills them at different times.
		return pairing
	}
	// Each cell starts at the target that mirrors its own rank, so that many sources use all targets.
	byFill := sortCells((*bin).getFill)
	for rank := range byFill {
		cell := byFill[len(byFill)-1-rank]
		takerCount := 0
		for takerCount < len(byFill) && getSpaceNeed(bins[cell], bins[byFill[takerCount]], meanFill) != needsNoRange {
			takerCount++
		}
		for index := range min(takerCount, maxMigrationTargets) {
			pairing.SpaceTargets[cell.Cell] = append(pairing.SpaceTargets[cell.Cell], byFill[(rank+index)%takerCount])
		}
	}
	return pairing
}

// cellSource offers the cell's ranges to other cells.
type cellSource struct {
	*planner
	from   *bin
	ranges []*Range
	// copyBudgets has, by target, what that cell could still accept if it received nothing else.
	copyBudgets map[*bin]int
}

func (p *planner) newCellSource() *cellSource {
	s := &cellSource{planner: p, from: p.newOwnBin(), copyBudgets: map[*bin]int{}}
	for _, r := range p.Ranges {
		if !r.IsSystem && len(r.Stores) > 0 && (r.Target == nil || len(r.Target.Stores) > 0) {
			s.ranges = append(s.ranges, r)
		}
	}
	return s
}

func (s *cellSource) addTargets(cells []*wire.CellUsage, reason Reason) (targets []*bin) {
	for _, cell := range cells {
		target := newCellBin(cell, s.policy)
		s.copyBudgets[target] = int(cell.StoreCount) * getCopyBudget(reason) / typicalReplicaCount
		targets = append(targets, target)
	}
	return targets
}

func (s *cellSource) getBin() *bin            { return s.from }
func (s *cellSource) listRanges() []*Range    { return s.ranges }
func (s *cellSource) getUsage(r *Range) usage { return r.getCellUsage(1) }

func (s *cellSource) isPermitted(r *Range, _ *bin) bool {
	return !r.IsInconsistent && s.hasOnlyLiveStores(r)
}

// hasSpace leaves the check to the target, which knows its disks.
func (s *cellSource) hasSpace(*bin, uint64) bool { return true }

func (s *cellSource) isReady(r *Range, to *bin, reason Reason) bool {
	isUrgent := reason == ForLoad && r.isSmall() && (to.load+s.getUsage(r).load)/to.loadCapacity <= urgentReliefFactor*s.from.getUtilization()
	return (s.Now >= r.MigratableAt || isUrgent) && r.getCopyCost() <= s.copyBudgets[to] && s.getNode(r.Leader).canCopy(r, reason)
}

func (s *cellSource) addShift(r *Range, to *bin, reason Reason) {
	action := s.addAction(MigrateOut, reason, r, Placement{})
	action.Cell, action.Source = to.id, proto.CloneOf(s.usage)
	if !r.IsSystem {
		addToCellUsage(s.usage, r.Load, -1)
		s.from.shiftUsage(to, s.getUsage(r))
	}
	s.copyBudgets[to] -= r.getCopyCost()
}

// relieveCell offers ranges to other cells if this one is near its capacity.
func (p *planner) relieveCell() {
	if len(p.LoadTargets) > 0 {
		s := p.newCellSource()
		targets, rest := s.addTargets(p.LoadTargets, ForLoad), newCellBin(p.total, p.policy)
		// The targets are the idlest of many cells. The total may lag behind this cell's own figures.
		rest.load, rest.loadCapacity = max(0, rest.load-s.from.load), max(0, rest.loadCapacity-s.from.loadCapacity)
		p.relieveLoad(s, targets, s.from.isOutlierAmong(targets...) && s.from.isOutlierAmong(rest), true)
	}
}

// fillOtherCells offers ranges to the migration targets in turn, until they have enough or the copy budgets are used up.
func (p *planner) fillOtherCells() {
	if len(p.MigrationTargets) == 0 || p.usage.IsBulkLoading {
		return
	}
	s, meanFill := p.newCellSource(), newCellBin(p.Total, p.policy).getFill()
	for targets := s.addTargets(p.MigrationTargets, ForSpace); len(targets) > 0; {
		targets = slices.DeleteFunc(targets, func(to *bin) bool { return !p.shiftSpace(s, to, meanFill) })
	}
}

// planCellDrain offers each range to the target that it burdens least, as far as the copy budgets
// allow. Unlike other migrations, it needs only a majority of the range's stores.
func (p *planner) planCellDrain() {
	s, meanFill := p.newCellSource(), newCellBin(p.Total, p.policy).getFill()
	targets := s.addTargets(p.MigrationTargets, ForDrain)
	for _, r := range p.Ranges {
		if r.IsSystem && !r.IsRoot || r.IsInconsistent || !p.isAvailable(r) || !p.hasQuorum(r) || !p.getNode(r.Leader).canCopy(r, ForSpace) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(targets), func(to *bin) bool { return s.copyBudgets[to] < r.getCopyCost() })
		if len(candidates) > 0 {
			s.addShift(r, slices.MinFunc(candidates, func(a, b *bin) int {
				return cmp.Compare(a.getAdditionCost(s.getUsage(r), meanFill), b.getAdditionCost(s.getUsage(r), meanFill))
			}), ForDrain)
		}
	}
}

func (p *planner) planInboundMigrations() {
	for _, offer := range p.Offers {
		r, reason := &Range{ID: offer.Load.GetRangeId(), Load: DecodeLoad(offer.Load)}, ForSpace
		if offer.IsForLoad {
			reason = ForLoad
		}
		if p.reserved[r.ID] || !offer.IsManual && !p.isOfferUseful(offer, r.Load) {
			continue
		}
		if placement, ok := p.placeNewRange(r, reason); ok {
			p.addAction(MigrateIn, reason, r, placement)
			addToCellUsage(p.usage, r.Load, 1)
		}
	}
}

func (p *planner) isOfferUseful(offer *wire.OfferRange, load Load) bool {
	from, to, delta := newCellBin(offer.Source, p.policy), p.newOwnBin(), load.getCellUsage(1)
	if load.SizeBytes > smallRangeBytes { // The cell may only be the first to see a pause in the load.
		to.load = max(to.load, p.PeakLoad)
	}
	if offer.IsForLoad { // A slow cell serves little, so it looks idle to the others.
		hasSlowStore := slices.ContainsFunc(p.Stores, func(store Node) bool { return store.IsLeaderIneligible })
		return !hasSlowStore && isLoadShiftUseful(from, to, delta.load) && (p.SaturatedLoad == 0 || to.load+delta.load <= p.SaturatedLoad)
	}
	return !p.usage.IsBulkLoading && getSpaceNeed(from, to, newCellBin(offer.Total, p.policy).getFill()) != needsNoRange && isSpaceShiftUseful(from, to, delta)
}

func (p *planner) placeNewRange(r *Range, reason Reason) (placement Placement, ok bool) {
	for range p.ReplicationFactor {
		store := p.pickStore(r, placement.Stores, 0, reason)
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
