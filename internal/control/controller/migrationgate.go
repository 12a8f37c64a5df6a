package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// migrationDelay is how long a cell that is not overloaded must have had migration targets.
const migrationDelay = 20 * time.Second

// migrationGate withholds migrations until an imbalance has lasted. Sizes jump with each flush and rates
// drift, so among many cells some pair is always beyond the tolerance for a moment.
type migrationGate struct {
	// opensAt has an entry for each cell that had targets in the last pairing.
	opensAt map[uint32]time.Duration
}

// filterTargets removes from targets the cells that have to wait. Once a cell has started, it
// continues for as long as it has targets.
func (g *migrationGate) filterTargets(targets map[uint32][]*wire.CellUsage, isOverloaded map[uint32]bool, now time.Duration) {
	previous := g.opensAt
	g.opensAt = map[uint32]time.Duration{}
	for cell := range targets {
		opensAt, isKnown := previous[cell]
		if isOverloaded[cell] {
			opensAt = now
		} else if !isKnown {
			opensAt = now + migrationDelay
		}
		if g.opensAt[cell] = opensAt; now < opensAt {
			delete(targets, cell)
		}
	}
}
