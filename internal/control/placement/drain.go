package placement

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// PickDrainTargets returns the cells that take the ranges of a draining one: those to which an
// average range adds the least cost. total is from PairCells.
func PickDrainTargets(cells []*wire.CellUsage, total *wire.CellUsage, policy Policy) []*wire.CellUsage {
	f := newFleet(total, policy.applyDefaults())
	var averageRange vector
	averageRange.add(f.total.getVector(), 1/max(1, f.total.rangeCount))
	getCost := func(cell *wire.CellUsage) float64 {
		usage := decodeUsage(cell)
		b := f.newBin(&usage)
		return f.getAdditionCost(&b, averageRange)
	}
	targets := slices.Clone(cells)
	slices.SortStableFunc(targets, func(a, b *wire.CellUsage) int { return cmp.Compare(getCost(a), getCost(b)) })
	return targets[:min(len(targets), maxMigrationTargets)]
}

// planCellDrain offers each range to the target that it burdens least, as far as the copy budgets
// allow. Unlike a migration for balance, it needs only a majority of the range's stores.
func (p *planner) planCellDrain() {
	f := newFleet(p.Total, p.policy)
	var targets []*migrationTarget
	for _, summary := range p.MigrationTargets {
		targets = append(targets, newMigrationTarget(f, summary))
	}
	for _, r := range p.Ranges {
		if r.IsSystem && !r.IsRoot || r.IsInconsistent || !p.isAvailable(r) || !p.hasQuorum(r) || !p.getNode(r.Leader).canCopy(r, copyBudget) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(targets), func(target *migrationTarget) bool { return target.copyBudget < r.getCopyCost() })
		if len(candidates) == 0 {
			continue
		}
		delta := getCellDelta(r.Load, 1)
		target := slices.MinFunc(candidates, func(a, b *migrationTarget) int {
			return cmp.Compare(f.getAdditionCost(&a.bin, delta), f.getAdditionCost(&b.bin, delta))
		})
		p.addAction(MigrateOut, ForDrain, r, Placement{}).Cell = target.cell
		target.usage.add(delta, 1)
		target.copyBudget -= r.getCopyCost()
	}
}
