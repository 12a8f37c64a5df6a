package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
)

const (
	loadWindow = 100 * time.Millisecond
	// A loop is crowded from crowdedRate requests per second of many clients on, and until they fall below uncrowdedRate.
	crowdedRate, uncrowdedRate = 40_000, 25_000
	// A loop offers affinity from when offerShare of its point fetches are cheap, and until withdrawalShare are.
	// Any other miss costs several times what affinity saves.
	offerShare, withdrawalShare = 0.95, 0.8
	// shareSmoothing is the inverse weight of a window in cheapShare.
	shareSmoothing = 8
)

// loadMeter decides when a loop trades latency and hits for fewer packets, which are half of a crowded loop's work.
type loadMeter struct {
	windowStart time.Duration
	// These count since windowStart. A point fetch is cheap if the store in this process has the key in memory.
	requestCount, fetchCount, cheapFetchCount int
	cheapShare                                float64

	isCrowded bool
	// affinityRate is wire.Message.affinity_request_rate.
	affinityRate uint32
}

// recordRequest takes the loop's time and pacing interval.
func (m *loadMeter) recordRequest(now, pacingInterval time.Duration) {
	m.requestCount++
	if now-m.windowStart >= loadWindow {
		m.finishWindow(now, pacingInterval)
	}
}

func (m *loadMeter) finishWindow(now, pacingInterval time.Duration) {
	rate, minRate, minShare := float64(m.requestCount)/(now-m.windowStart).Seconds(), float64(crowdedRate), offerShare
	if m.isCrowded {
		minRate = uncrowdedRate
	}
	if m.affinityRate != 0 {
		minShare = withdrawalShare
	}
	if m.fetchCount > 0 {
		m.cheapShare += (float64(m.cheapFetchCount)/float64(m.fetchCount) - m.cheapShare) / shareSmoothing
	}
	// Only the requests of different clients make a loop pace its intake.
	*m = loadMeter{windowStart: now, cheapShare: m.cheapShare, isCrowded: rate >= minRate && pacingInterval >= batching.CacheIntake.MaxInterval/2}
	if m.isCrowded && m.cheapShare >= minShare {
		m.affinityRate = uint32(rate)
	}
}
