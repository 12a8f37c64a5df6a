package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// migrationDelay is how long an imbalance must have lasted, unless its source is overloaded.
const migrationDelay = 20 * time.Second

// migrationGate withholds migrations until an imbalance has lasted. Sizes jump with each flush, rates
// drift, and cells report a change of the whole cluster's load at different times. So among many
// cells some pair is always beyond the tolerance for a moment.
type migrationGate struct {
	total usageHistory
	// cells has an entry for each cell of the last pairing.
	cells map[uint32]*gatedCell
}

type gatedCell struct {
	usageHistory
	// exemptUntil is migrationDelay after the cell was last overloaded.
	exemptUntil time.Duration
}

// recordUsages adds the input and the total of one pairing.
func (g *migrationGate) recordUsages(usages []*wire.CellUsage, total *wire.CellUsage, policy placement.Policy, now time.Duration) {
	g.total.addSample(total, now)
	// Against the current total, the last cell to report the end of a load would be overloaded.
	isOverloaded := placement.FindOverloadedCells(usages, g.total.maximum, policy)
	previous := g.cells
	g.cells = map[uint32]*gatedCell{}
	for _, usage := range usages {
		cell := previous[usage.Cell]
		if cell == nil {
			cell = &gatedCell{}
		}
		cell.addSample(usage, now)
		if isOverloaded[usage.Cell] {
			cell.exemptUntil = now + migrationDelay
		}
		g.cells[usage.Cell] = cell
	}
}

// filterTargets returns the pairs of the last recorded pairing in which the source's minimum usage
// is out of balance with the target's maximum. The source then plans against that maximum. An exempt
// source keeps all its targets, with their current usages.
func (g *migrationGate) filterTargets(targets map[uint32][]*wire.CellUsage, policy placement.Policy, now time.Duration) map[uint32][]*wire.CellUsage {
	permitted := map[uint32][]*wire.CellUsage{}
	for cell, candidates := range targets {
		source := g.cells[cell]
		if now < source.exemptUntil {
			permitted[cell] = candidates
			continue
		}
		for _, candidate := range candidates {
			if maximum := g.cells[candidate.Cell].maximum; placement.AreCellsImbalanced(source.minimum, maximum, g.total.maximum, policy) {
				permitted[cell] = append(permitted[cell], maximum)
			}
		}
	}
	return permitted
}
