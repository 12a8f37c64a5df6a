package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// This is the overload step of TestColdStartZoneLossAndOverload on machines of one core, which a sixth
// of its flood overloads.
func TestFleetRecoversFromTheOverloadOfOneCell(t *testing.T) {
	t.Parallel()
	const cellCount, maxLatency = 10, 50 * time.Millisecond
	f := newFleet(t, fleetConfig{
		cellCount: cellCount, clientCount: 200, rangeCount: cellCount * rangesPerCell,
		machine: oneCoreMachine, maxDirectCells: cellCount * 128 / 350,
	})
	f.rate = 2000
	f.startClients(fourCoreMachine)
	f.runPeriod("the cold start", 3*time.Second)
	f.floodRate = 200_000
	assert.Positive(t, f.runPeriod("overload", 2*time.Second).failureCount, "floodRate does not overload the cell")
	f.floodRate = 0
	assert.Less(t, f.assertRecovery("the overload").getPercentile(99), maxLatency)
}
