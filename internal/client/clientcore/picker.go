package clientcore

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// cacheOrder says which caches an operation prefers.
type cacheOrder struct {
	// cell and keyHash select the caches, and rank the first of them to try.
	cell    uint32
	keyHash uint64
	rank    int
	// needsForwarding is set if cell is the home cell, standing in for the key's. Any other cell can do that equally well.
	needsForwarding bool
	// firstAddress, unless it is empty, precedes them until a cache is skipped. See affinity.
	firstAddress string
	// remoteCaches have no replica of the key, so the first attempt avoids them.
	remoteCaches []*cacheConn
	// skippedCache is the last cache at which an attempt failed or was overdue, or nil. The attempt
	// started at skippedSentAt.
	skippedCache  *cacheConn
	skippedSentAt time.Duration
	// unavailableCount counts the attempts that have failed with UNAVAILABLE.
	unavailableCount int
}

// skipCache moves on to the next cache. The rank alone would not: the attempt may have been beyond it.
func (o *cacheOrder) skipCache(cache *cacheConn, sentAt time.Duration) {
	o.rank++
	o.skippedCache, o.skippedSentAt = cache, sentAt
}

// pickCache returns the cache for the next attempt of o. When thousands of clients start at once, a handshake takes seconds.
// A healthy cache of the cell that has a connection then gets the calls of those that have none.
func (r *router) pickCache(o *cacheOrder) *cacheConn {
	preferred := r.pickPreferredCache(o)
	if preferred.peer.IsConnected() {
		return preferred
	}
	now, listed := r.loop.Now(), r.cells.GetCell(o.cell).GetCacheAddresses()
	if crowded := r.findCache(listed, o, (*cacheConn).isCrowded); crowded != nil {
		return crowded
	}
	if r.findCache(listed, o, (*cacheConn).hasSlowHandshake) == nil {
		return preferred
	}
	return cmp.Or(r.findCache(listed, o, func(cache *cacheConn) bool {
		return cache.peer.IsConnected() && cache != o.skippedCache && cache.health.CheckHealth(now)
	}), preferred)
}

// callsPerSpareDial calls to a crowded cache pay for one further handshake, which costs about as much as ten of them.
const callsPerSpareDial = 64

// getCallsPerSpareDial falls with the send interval. A threshold would make all clients dial at once.
func (c *cacheConn) getCallsPerSpareDial() int {
	share := min(1, float64(max(c.sender.GetSendInterval(), c.handshakeTime))/float64(crowdedDelay))
	return max(1, int(callsPerSpareDial*share*share))
}

// dialSpareCache sometimes connects to the cache that o prefers to picked.
func (r *router) dialSpareCache(o *cacheOrder, picked *cacheConn) {
	if !picked.isCrowded() {
		return
	}
	if preferred := r.pickPreferredCache(o); !preferred.peer.IsConnected() && r.loop.Rand().IntN(picked.getCallsPerSpareDial()) == 0 {
		preferred.peer.TryPing(func(*wire.Message) {})
	}
}

// pickPreferredCache returns the first that exists of: o's first cache if it is healthy, a healthy cache with a replica and no flood,
// a healthy cache of the cell, an answering one, a responsive one, a responsive one of another cell if that is permitted,
// and the cache of o's rank.
func (r *router) pickPreferredCache(o *cacheOrder) *cacheConn {
	listed := r.cells.GetCell(o.cell).GetCacheAddresses()
	if o.firstAddress != "" && o.skippedCache == nil && slices.Contains(listed, o.firstAddress) {
		if cache := r.getCache(o.firstAddress); cache.health.CheckHealth(r.loop.Now()) {
			return cache
		}
	}
	if len(o.remoteCaches) > 0 && o.skippedCache == nil {
		if cache := r.findCache(listed, o, func(cache *cacheConn) bool {
			return !slices.Contains(o.remoteCaches, cache) && !cache.isFlooded() && cache.health.CheckHealth(r.loop.Now())
		}); cache != nil {
			return cache
		}
	}
	// Once the healthy caches have failed the operation, those with a penalty get their turn.
	if cache := r.findHealthyCache(listed, o); cache != nil && o.unavailableCount < len(listed) {
		return cache
	}
	if cache := cmp.Or(r.findAnsweringCache(listed, o), r.findResponsiveCache(listed, o)); cache != nil {
		return cache
	}
	if len(listed) == 0 || o.needsForwarding || r.tryBypassCell(o.cell) {
		if cache := r.findFallbackCache(o); cache != nil {
			return cache
		}
	}
	addresses := r.getCellAddresses(o.cell)
	return cmp.Or(r.findResponsiveCache(addresses, o), r.getRankedCache(addresses, o.keyHash, o.rank))
}

func (r *router) findHealthyCache(addresses []string, o *cacheOrder) *cacheConn {
	return r.findCache(addresses, o, func(cache *cacheConn) bool { return cache != o.skippedCache && cache.health.CheckHealth(r.loop.Now()) })
}

// findAnsweringCache prefers a cache with a penalty to one that has just stopped, and still counts as responsive.
// A call whose two copies are both there would wait for its timeout.
func (r *router) findAnsweringCache(addresses []string, o *cacheOrder) *cacheConn {
	return r.findCache(addresses, o, func(cache *cacheConn) bool {
		return cache != o.skippedCache && cache.peer.GetSilence() < hedgePolicy.MinDelay && cache.peer.CheckResponsiveness()
	})
}

func (r *router) findResponsiveCache(addresses []string, o *cacheOrder) *cacheConn {
	return r.findCache(addresses, o, func(cache *cacheConn) bool { return cache.peer.CheckResponsiveness() })
}

// findCache returns the key's first acceptable cache in addresses from o's rank on, or nil.
func (r *router) findCache(addresses []string, o *cacheOrder, isAcceptable func(*cacheConn) bool) *cacheConn {
	for offset := range addresses {
		if cache := r.getRankedCache(addresses, o.keyHash, o.rank+offset); isAcceptable(cache) {
			return cache
		}
	}
	return nil
}

func (r *router) getRankedCache(addresses []string, keyHash uint64, rank int) *cacheConn {
	return r.getCache(addresses[routing.PickCache(keyHash, addresses, rank)])
}
