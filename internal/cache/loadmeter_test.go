package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/batching"
)

func TestLoopOffersAffinityWhileItIsCrowdedAndItsMissesAreCheap(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	paced := batching.CacheIntake.MaxInterval
	for _, step := range []struct {
		description        string
		rate, cheapPercent int
		pacingInterval     time.Duration
		isCrowded, offers  bool
	}{
		{"a moderate rate", 30_000, 100, paced, false, false},
		{"a single client", 50_000, 90, 0, false, false},
		{"some remote fetches", 50_000, 90, paced, true, false},
		{"only local fetches", 50_000, 100, paced, true, true},
		{"somewhat less of both", 30_000, 90, paced, true, true},
		{"data beyond memory", 50_000, 50, paced, true, false},
		{"a low rate", 20_000, 100, paced, false, false},
	} {
		for index := range 5 * step.rate {
			now += time.Second / time.Duration(step.rate)
			meter.fetchCount++
			if index%100 < step.cheapPercent {
				meter.cheapFetchCount++
			}
			meter.recordRequest(now, step.pacingInterval)
		}
		require.Equal(t, step.isCrowded, meter.isCrowded, step.description)
		require.Equal(t, step.offers, meter.affinityRate != 0, step.description)
		if step.offers {
			require.InEpsilon(t, step.rate, meter.affinityRate, 0.01)
		}
	}
}
