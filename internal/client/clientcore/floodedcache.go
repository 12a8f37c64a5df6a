package clientcore

import "time"

// No split spreads ascending keys, so the three machines of their range limit them. Clients clear those machines of all other
// calls if the cell has enough others. journal/bugs/ascending-keys-stay-in-one-range.md has the measurements.
const (
	// A flooded cache is avoided for floodAvoidance and a random part of it again, and then gets its share for one round trip.
	floodAvoidance = time.Second
	// A cache counts as flooded for floodMemory after its last such reply.
	floodMemory = 3 * floodAvoidance
	// minCachesBesideFlood healthy caches must remain, of which minUnfloodedCaches are not flooded. A flood of all stores
	// would otherwise only cost hits.
	minCachesBesideFlood, minUnfloodedCaches = 3, 2
	// A cache that is maxLatencyExcess slower than the flooded one does not count. The other accounts would wait for its credit.
	maxLatencyExcess = 50 * time.Millisecond
)

func (c *cacheConn) isFlooded() bool { return c.loop.Now() < c.floodEndsAt }

// getLastLatency is like getExpectedLatency, but also has a result for a cache that is being avoided.
func (c *cacheConn) getLastLatency() time.Duration {
	return c.health.Latency.GetMean() + c.sender.GetSendInterval()/2
}

// avoidFloodedCache follows a reply with wire.Message.is_store_flooded, to a request for cell.
func (r *router) avoidFloodedCache(cache *cacheConn, cell uint32) {
	now := r.loop.Now()
	if cache.floodEndsAt = now + floodMemory; !cache.health.CheckHealth(now) {
		return
	}
	healthyCount, unfloodedCount, maxLatency := 0, 0, cache.getLastLatency()+maxLatencyExcess
	for _, address := range r.cells.GetCell(cell).GetCacheAddresses() {
		other := r.cachesByAddress[address]
		if other == nil || other == cache || !other.health.CheckHealth(now) || other.getLastLatency() > maxLatency {
			continue
		}
		if healthyCount++; !other.isFlooded() {
			unfloodedCount++
		}
	}
	if healthyCount >= minCachesBesideFlood && unfloodedCount >= minUnfloodedCaches {
		cache.health.AvoidUntil(now + floodAvoidance + time.Duration(r.loop.Rand().Int64N(int64(floodAvoidance))))
	}
}
