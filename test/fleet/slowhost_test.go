package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// If only hedges avoid them, the p99 is 160 to 280 ms.
func TestCacheAndWitnessOnABusyHostAreAvoided(t *testing.T) {
	t.Parallel()
	s := proxiedShape
	s.cacheMachine, s.hasSharedWitnesses, s.divisor = measuredMachine, true, *measuredDivisor
	f, _ := startShape(t, s)
	slow := f.machine
	slow.StealShare, slow.StealSlice = 0.55, 10*time.Millisecond
	f.caches[0].SetMachine(slow)
	f.runPeriod(t.Name()+" at the slowdown", 2*time.Second)
	assert.Less(t, f.assertSteadyService(t.Name()).getPercentile(99), 150*time.Millisecond)
}
