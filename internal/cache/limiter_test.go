package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// measureLimitedRate returns the rate that cacheCount limiters admit, while each gets runLength requests in turn. batchSize
// requests arrive at once.
func measureLimitedRate(limit uint32, offeredRate, cacheCount, runLength, batchSize int) float64 {
	const step, heartbeatInterval, warmUp, duration = time.Millisecond, 250 * time.Millisecond, 5 * time.Second, 45 * time.Second
	settings := &wire.Settings{Revision: 1, Limits: []*zephyrv1.AccountLimit{{Account: "tenant", WritesPerSecond: &limit}}}
	limiters, deadlines := make([]limiter, cacheCount), make([][]time.Duration, cacheCount)
	offeredCount, admittedCount := 0, 0
	for now := time.Duration(0); now < duration; now += step {
		if now%heartbeatInterval == 0 {
			var totals []*wire.LimitUsage
			for index := range limiters {
				totals = admission.SumLimitUsages(totals, limiters[index].usages)
			}
			for index := range limiters {
				limiters[index].update(settings, totals, now)
			}
		}
		for ; offeredCount < int(now.Seconds()*float64(offeredRate))/batchSize*batchSize; offeredCount++ {
			index := offeredCount / runLength % cacheCount
			deadlines[index] = append(deadlines[index], now+maxQueueTime)
		}
		for index := range limiters {
			share := limiters[index].getLimits()[limitKey{"tenant", wire.LimitKind_LIMIT_KIND_WRITES}]
			for ; len(deadlines[index]) > 0 && (deadlines[index][0] <= now || share.hasToken(now)); deadlines[index] = deadlines[index][1:] {
				if deadlines[index][0] > now {
					if share.chargeRequest(); now >= warmUp {
						admittedCount++
					}
				}
			}
		}
	}
	return float64(admittedCount) / (duration - warmUp).Seconds()
}

func TestLimitHoldsWhileCachesTakeTurns(t *testing.T) {
	const limit = 1000
	for _, cacheCount := range []int{2, 16} {
		for _, batchSize := range []int{1, 1000} {
			for _, offeredRate := range []int{800, 1500, 4000} {
				rate := measureLimitedRate(limit, offeredRate, cacheCount, max(batchSize, 256), batchSize)
				assert.InEpsilon(t, min(limit, offeredRate), rate, 0.1, "%d caches, batches of %d, %d per second", cacheCount, batchSize, offeredRate)
			}
		}
	}
}

func TestLoopsOfACacheSpendTheSameTokens(t *testing.T) {
	const limit = 100
	process := simloop.NewWorld(1).StartProcess("cache")
	c, err := New([]event.Loop{process.Loop, process.AddLoop()}, Config{Node: &wire.Node{Cell: 1}, JoinAddresses: []string{"store"}, MaxEntries: -1})
	require.NoError(t, err)
	settings := &wire.Settings{Revision: 1, Limits: []*zephyrv1.AccountLimit{{Account: testBucket, ReadsPerSecond: new(uint32(limit))}}}
	c.membership.distributeUpdate(&wire.RoutingUpdate{Settings: settings})
	startCount := 0
	for _, w := range c.workers {
		for share := w.limiter.findLimit(method.Get.Method, newGet("a")); share.hasToken(time.Minute); startCount++ {
			share.chargeRequest()
		}
	}
	require.InDelta(t, limit, startCount, 1)
}
