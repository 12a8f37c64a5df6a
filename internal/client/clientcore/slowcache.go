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
	lastCacheLatencyPercent = 150
)

// getExpectedLatency returns the mean latency of a get with its wait for a packet, or 0 if that is unknown.
func (c *cacheConn) getExpectedLatency() time.Duration {
	if mean := c.health.GetCurrentLatency(c.loop.Now()); mean > 0 {
		return mean + c.sender.GetSendInterval()/2
	}
	return 0
}

// avoidIfSlow keeps further calls away from cache, if it has a get in flight and is slower than the others of its cell.
func (r *router) avoidIfSlow(cache *cacheConn) {
	probe, latency, now := cache.unhedged[method.KindLookup].first, cache.getExpectedLatency(), r.loop.Now()
	if probe == nil || latency < rpc.SlowMargin || !cache.health.CheckHealth(now) {
		return
	}
	var otherSum, otherCount, otherInterval time.Duration
	responsiveCount := 0
	for _, address := range r.cells.GetCell(probe.operation.cell).GetCacheAddresses() {
		other := r.cachesByAddress[address]
		if other == nil || other == cache || !other.peer.CheckResponsiveness() {
			continue
		}
		if responsiveCount++; other.getExpectedLatency() > 0 && other.health.CheckHealth(now) {
			otherSum, otherCount, otherInterval = otherSum+other.getExpectedLatency(), otherCount+1, other.sender.GetSendInterval()
		}
	}
	// The longer send interval shows a lasting lack of CPU. A pause must not double the load of the other cache.
	isLastAlternative := otherCount == 1 && responsiveCount == 1 && cache.sender.GetSendInterval() > otherInterval
	if otherCount >= minRemainingCaches && rpc.IsSlowerThanPeers(latency, otherSum/otherCount) ||
		isLastAlternative && rpc.IsSlowerThanPeers(latency, otherSum*lastCacheLatencyPercent/100) {
		cache.health.AvoidUntil(now + rpc.SlowProbeInterval)
	}
}
