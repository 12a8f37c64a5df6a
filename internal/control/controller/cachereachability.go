package controller

import (
	"slices"
	"time"
)

// cutOffDelay is how long a cache must have failed to reach a working store for that to count. A cache
// needs up to a few seconds to notice and report the return of a store.
const cutOffDelay = 5 * time.Second

// updateReachability assigns each lasting failure between a serving cache and a working store to one of
// them. A store that most caches name leads no range. Otherwise the cache gets no clients.
func (s *cacheSet) updateReachability() {
	c := s.cell
	serving := slices.DeleteFunc(slices.Clone(s.caches), func(cache *cacheNode) bool { return !s.isServing(cache) })
	isBlamed := map[*cacheNode]bool{}
	for _, store := range c.members.nodes {
		reporters := slices.DeleteFunc(slices.Clone(serving), func(cache *cacheNode) bool {
			return !store.isWorking() || !slices.Contains(cache.report.UnreachableStoreIds, store.Id)
		})
		if store.cacheFault.update(2*len(reporters) > len(serving), c.uptime); !store.cacheFault.isActive {
			for _, cache := range reporters {
				isBlamed[cache] = true
			}
		}
		if isCutOff := store.cacheFault.getDuration(c.uptime) >= cutOffDelay; isCutOff != store.isCutOffFromCaches {
			if store.isCutOffFromCaches = isCutOff; isCutOff {
				c.events.add("suspect", 0, "store %s is unreachable for most caches", store.getName())
			}
			c.scheduler.requestPlan()
		}
	}
	for _, cache := range s.caches {
		cache.storeFault.update(isBlamed[cache], c.uptime)
		isCutOff := cache.storeFault.getDuration(c.uptime) >= cutOffDelay
		if isCutOff && !cache.isCutOffFromStores {
			c.events.add("suspect", 0, "cache %s cannot reach a store that works", getNodeName(cache.node))
		}
		cache.isCutOffFromStores = isCutOff
	}
}

// isUnfitToLead reports whether the ranges that a working store leads would take no write.
func (m *membership) isUnfitToLead(storeID uint32) bool {
	n := m.find(storeID)
	return n != nil && n.isCutOffFromCaches || m.isFenced(storeID)
}
