package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	// migrationDelay is how long an imbalance must have lasted, unless the usage of its source has surged.
	migrationDelay = 20 * time.Second
	// Balancing stops where the best migration only just gains nothing, so the least drift would resume
	// it. After migrationSettlePeriod without a migration, each target therefore counts as larger by
	// settledTargetMargin. The period exceeds the default of Config.MigrationCooldown.
	migrationSettlePeriod = 12 * time.Second
	settledTargetMargin   = 0.05
)

// migrationGate withholds migrations until an imbalance has lasted. Sizes jump with each flush, rates
// drift, and cells report a change of the whole cluster's load at different times. So among many
// cells some pair is always beyond the tolerance for a moment.
type migrationGate struct {
	total usageHistory
	// cells has an entry for each cell of the last pairing.
	cells map[uint32]*gatedCell
	// settlesAt is migrationSettlePeriod after the last migration.
	settlesAt time.Duration
}

type gatedCell struct {
	usageHistory
	// exemptUntil is migrationDelay after the last surge of the cell's usage.
	exemptUntil time.Duration
}

// recordUsages adds the input and the total of one pairing.
func (g *migrationGate) recordUsages(usages []*wire.CellUsage, total *wire.CellUsage, policy placement.Policy, now time.Duration) {
	g.total.addSample(total, now)
	previous := g.cells
	g.cells = map[uint32]*gatedCell{}
	for _, usage := range usages {
		cell := previous[usage.Cell]
		if cell == nil {
			cell = &gatedCell{}
		}
		cell.addSample(usage, now)
		// Against the current total, the last cell to report the end of a load would be far above the mean.
		if placement.HasCellSurged(usage, cell.mean, g.total.maximum, policy) {
			cell.exemptUntil = now + migrationDelay
		}
		g.cells[usage.Cell] = cell
	}
}

func (g *migrationGate) recordMigration(now time.Duration) { g.settlesAt = now + migrationSettlePeriod }

// recordMigratedLoad takes CellReport.migrated_load, which may be nil.
func (g *migrationGate) recordMigratedLoad(cell uint32, migrated *wire.LoadChange) {
	if history := g.cells[cell]; history != nil && migrated != nil {
		history.shiftSamples(migrated)
	}
}

// pairMaxima pairs the cells of the last recorded usages by their maxima. By their current usages, each
// pause in the load would form other pairs, of which one usually gains a little from a migration.
func (g *migrationGate) pairMaxima(usages []*wire.CellUsage, policy placement.Policy) map[uint32][]*wire.CellUsage {
	maxima := make([]*wire.CellUsage, len(usages))
	for index, usage := range usages {
		maxima[index] = g.cells[usage.Cell].maximum
	}
	_, targets := placement.PairCells(maxima, policy)
	return targets
}

// filterTargets returns the pairs of the last recorded pairing in which the source's minimum usage is
// out of balance with the target's maximum. An exempt source needs no minimum. Each target is returned as
// its maximum, because one that has yet to report a resumed load only seems idle.
func (g *migrationGate) filterTargets(targets map[uint32][]*wire.CellUsage, policy placement.Policy, now time.Duration) map[uint32][]*wire.CellUsage {
	permitted := map[uint32][]*wire.CellUsage{}
	for cell, candidates := range targets {
		minimum := g.getBaseline(cell, now).Source
		for _, candidate := range candidates {
			maximum := g.cells[candidate.Cell].maximum
			if now >= g.settlesAt {
				maximum = scaleUsage(maximum, 1+settledTargetMargin)
			}
			if minimum == nil || placement.AreCellsImbalanced(minimum, maximum, g.total.maximum, policy) {
				permitted[cell] = append(permitted[cell], maximum)
			}
		}
	}
	return permitted
}

// getBaseline returns the usages with which a cell of the last recorded pairing has to plan. With its
// current usage, a lasting imbalance in one dimension would let noise in another choose a range.
func (g *migrationGate) getBaseline(cell uint32, now time.Duration) *wire.MigrationBaseline {
	baseline := &wire.MigrationBaseline{Total: g.total.maximum}
	if source := g.cells[cell]; now >= source.exemptUntil {
		baseline.Source = source.minimum
	}
	return baseline
}
