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
)

func (c *cacheConn) isFlooded() bool { return c.loop.Now() < c.floodEndsAt }

// avoidFloodedCache follows a reply with wire.Message.is_store_flooded, to a request for cell.
func (r *router) avoidFloodedCache(cache *cacheConn, cell uint32) {
	now := r.loop.Now()
	if cache.floodEndsAt = now + floodMemory; !cache.health.CheckHealth(now) {
		return
	}
	healthyCount, unfloodedCount := 0, 0
	for _, address := range r.cells.GetCell(cell).GetCacheAddresses() {
		if other := r.cachesByAddress[address]; other != nil && other != cache && other.health.CheckHealth(now) {
			if healthyCount++; !other.isFlooded() {
				unfloodedCount++
			}
		}
	}
	if healthyCount >= minCachesBesideFlood && unfloodedCount >= minUnfloodedCaches {
		cache.health.AvoidUntil(now + floodAvoidance + time.Duration(r.loop.Rand().Int64N(int64(floodAvoidance))))
	}
}
