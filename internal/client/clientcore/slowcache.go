package clientcore

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// minRemainingCaches must be healthy besides a slow one, because they get its load.
	minRemainingCaches = 2
	// One suffices if the cell has no other, as after the loss of a zone. Its latency then counts as lastCacheLatencyPercent.
	lastCacheLatencyPercent = 125
	// minSlowDuration outlasts the backlog of a stall. The keys of a cache that is avoided for that would overload busy
	// peers, and one of them would be avoided next, without end. journal/beyond-memory.md has the measurements.
	minSlowDuration = time.Second
)

// getExpectedLatency returns the mean latency of a get with its wait for a packet, or 0 if that is unknown.
func (c *cacheConn) getExpectedLatency() time.Duration {
	if mean := c.health.GetCurrentLatency(c.loop.Now()); mean > 0 {
		return mean + c.sender.GetSendInterval()/2
	}
	return 0
}

// slownessMeter tells a cache that stays slower than its peers from one that is working off a backlog.
type slownessMeter struct {
	// excess is how much longer the cache has been slow than not, between 0 and twice minSlowDuration.
	excess, measuredAt time.Duration
}

// recordVerdict takes the result of a comparison at now, and reports whether the cache is slow and has been for long.
func (m *slownessMeter) recordVerdict(isSlow bool, now time.Duration) bool {
	// While a cache is avoided, its verdicts are one probe apart. A longer gap shows nothing about the cache.
	elapsed := now - m.measuredAt
	if m.measuredAt = now; isSlow && elapsed <= 2*rpc.SlowProbeInterval {
		m.excess = min(m.excess+elapsed, 2*minSlowDuration)
	} else {
		m.excess = max(m.excess-elapsed, 0)
	}
	return isSlow && m.excess >= minSlowDuration
}

// avoidIfSlow keeps further calls away from cache, if it has a get in flight and stays slower than the others of its cell.
func (r *router) avoidIfSlow(cache *cacheConn) {
	probe, latency, now := cache.unhedged[method.KindLookup].first, cache.getExpectedLatency(), r.loop.Now()
	if probe == nil || !cache.health.CheckHealth(now) {
		return
	}
	if cache.slowness.recordVerdict(latency >= rpc.SlowMargin && r.isSlowerThanPeers(cache, probe.operation.cell), now) {
		cache.health.AvoidUntil(now + rpc.SlowProbeInterval)
	}
}

func (r *router) isSlowerThanPeers(cache *cacheConn, cell uint32) bool {
	latency, now := cache.getExpectedLatency(), r.loop.Now()
	var otherSum, otherCount, otherInterval time.Duration
	responsiveCount := 0
	for _, address := range r.cells.GetCell(cell).GetCacheAddresses() {
		other := r.cachesByAddress[address]
		if other == nil || other == cache || !other.peer.CheckResponsiveness() {
			continue
		}
		if responsiveCount++; other.getExpectedLatency() > 0 && other.health.CheckHealth(now) {
			otherSum, otherCount, otherInterval = otherSum+other.getExpectedLatency(), otherCount+1, other.sender.GetSendInterval()
		}
	}
	// The longer send interval shows a lasting lack of CPU. A pause must not double the load of the other cache.
	// That interval falls while the cache is avoided.
	lacksCPU := cache.sender.GetSendInterval() > otherInterval || cache.slowness.excess >= minSlowDuration
	isLastAlternative := otherCount == 1 && responsiveCount == 1 && lacksCPU
	return otherCount >= minRemainingCaches && rpc.IsSlowerThanPeers(latency, otherSum/otherCount) ||
		isLastAlternative && rpc.IsSlowerThanPeers(latency, otherSum*lastCacheLatencyPercent/100)
}
