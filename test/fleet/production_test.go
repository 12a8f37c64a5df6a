package fleet

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

var (
	productionDivisor = flag.Int("production-divisor", 25, "the factor by which TestProductionShape has fewer cells, ranges and front ends")
	loadDivisor       = flag.Int("load-divisor", 100, "the factor by which all its cells but one have less load")
)

// The fleet of 40 trillion objects, with one sender per front end. At the full size, a second of its whole load takes half
// an hour to simulate. So one cell has its whole share, from all front ends, and the others a fraction.
func TestProductionShapeServesAColdStartAndTheLossOfAZone(t *testing.T) {
	t.Parallel()
	const cellCount, rangeCount, frontEndCount, rate = 200, 370_000, 5000, 6_000_000
	const maxLatency = 50 * time.Millisecond
	divisor := *productionDivisor
	f := newFleet(t, fleetConfig{
		cellCount: cellCount / divisor, rangeCount: rangeCount / divisor, clientCount: frontEndCount / divisor,
		machine: measuredMachine, hasSharedWitnesses: true, isOpenLoop: true, maxDirectCells: clientcore.DefaultMaxDirectCells / divisor,
	})
	f.world.EnableDatagrams(simloop.DatagramFaults{})
	f.rate, f.floodRate = rate/divisor / *loadDivisor, rate/cellCount/divisor
	f.startClients(fourCoreMachine)
	assert.Less(t, f.assertRecovery("the cold start").getPercentile(99), maxLatency)
	f.loseZone(0)
	// The two remaining caches of the busy cell are beyond their packet budget.
	assert.Less(t, f.assertRecovery("the loss of a zone").getPercentile(99), 5*maxLatency)
}
