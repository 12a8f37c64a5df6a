package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The usual p99 is about 65 ms. If the send interval falls only slowly, it is over 200 ms in the measured second.
func TestSendIntervalEndsSoonAfterAStallOfAllCaches(t *testing.T) {
	t.Parallel()
	s := proxiedShape
	s.cacheMachine, s.hasSharedWitnesses, s.divisor = measuredMachine, true, 12
	f, _ := startShape(t, s)
	for _, cache := range f.caches {
		cache.Pause()
		f.world.After(300*time.Millisecond, cache.Resume)
	}
	assert.Zero(t, f.runPeriod(t.Name()+" at the stall", 1500*time.Millisecond).failureCount)
	assert.Less(t, f.runPeriod(t.Name(), time.Second).getPercentile(99), 120*time.Millisecond)
}
