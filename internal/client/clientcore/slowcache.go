package clientcore

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// minRemainingCaches must be healthy besides a slow one, because they get its load.
const minRemainingCaches = 2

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
	var otherSum, otherCount time.Duration
	for _, address := range r.cells.GetCell(probe.operation.cell).GetCacheAddresses() {
		if other := r.cachesByAddress[address]; other != nil && other != cache && other.getExpectedLatency() > 0 && other.health.CheckHealth(now) {
			otherSum, otherCount = otherSum+other.getExpectedLatency(), otherCount+1
		}
	}
	if otherCount >= minRemainingCaches && rpc.IsSlowerThanPeers(latency, otherSum/otherCount) {
		cache.health.AvoidUntil(now + rpc.SlowProbeInterval)
	}
}
