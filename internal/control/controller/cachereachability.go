package controller

import (
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// cutOffDelay is how long a cache must have failed to reach a working store for that to count. A cache
// needs up to a few seconds to notice and report the return of a store.
const cutOffDelay = 5 * time.Second

// controllerSearch is a cache that reaches other stores, but not the controller. Unlike silence, that
// shows the cache to be running. Times are controller uptimes.
type controllerSearch struct {
	startedAt time.Duration
	// redirectedAt has, by store ID, the last report of a redirect.
	redirectedAt map[uint32]time.Duration
}

func (s *cacheSet) recordRedirects(store *node, cacheAddresses []string) {
	for _, address := range cacheAddresses {
		if s.searches[address] == nil {
			s.searches[address] = &controllerSearch{startedAt: s.cell.uptime, redirectedAt: map[uint32]time.Duration{}}
		}
		s.searches[address].redirectedAt[store.Id] = s.cell.uptime
	}
}

// pruneSearches forgets the redirects that are older than cutOffDelay, and the searches without a newer one.
func (s *cacheSet) pruneSearches() {
	maps.DeleteFunc(s.searches, func(_ string, search *controllerSearch) bool {
		maps.DeleteFunc(search.redirectedAt, func(_ uint32, at time.Duration) bool { return s.cell.uptime-at >= cutOffDelay })
		return len(search.redirectedAt) == 0
	})
}

// countSearches returns the number of searches that have had redirects for cutOffDelay, and how many of them fail
// to reach store. That is known only for the stores of the system range, which each round of a search tries.
func (s *cacheSet) countSearches(store *node) (searchCount, failureCount int) {
	isTried := store.isWorking() && routing.FindReplicaOnStore(s.cell.term.Range.GetDescriptor(), store.Id) != nil
	for _, search := range s.searches {
		if slices.Max(slices.Collect(maps.Values(search.redirectedAt)))-search.startedAt >= cutOffDelay {
			searchCount++
			if _, hasRedirected := search.redirectedAt[store.Id]; isTried && !hasRedirected {
				failureCount++
			}
		}
	}
	return searchCount, failureCount
}

// updateReachability assigns each lasting failure between a serving cache and a working store to one of
// them. A store leads no range if most caches name it, if they name no other, or if every cache names one, because that
// restores their service. Neither does one that the controller cannot reach either. Otherwise, and while the store
// fails to hand off a range, the cache gets no clients.
func (s *cacheSet) updateReachability() {
	c := s.cell
	serving := slices.DeleteFunc(slices.Clone(s.caches), func(cache *cacheNode) bool { return !s.isServing(cache) })
	s.pruneSearches()
	s.probedStores = c.members.listUnobservedStores()
	isBlamed := map[*cacheNode]bool{}
	mayLead := func(store *node) bool {
		return c.members.hasWorkingFollower(store.Id) ||
			slices.ContainsFunc(serving, func(cache *cacheNode) bool { return slices.Contains(cache.report.ReachableStoreIds, store.Id) })
	}
	listReporters := func(store *node) []*cacheNode {
		reporters := slices.DeleteFunc(slices.Clone(serving), func(cache *cacheNode) bool { return !cache.missesStore(store) })
		// A store that the controller cannot reach may still lead ranges.
		if len(reporters) == 0 || store.isWorking() || mayLead(store) {
			return reporters
		}
		return nil
	}
	namedStores := slices.DeleteFunc(slices.Clone(c.members.nodes), func(store *node) bool {
		_, failureCount := s.countSearches(store)
		return !store.isWorking() || len(listReporters(store))+failureCount == 0
	})
	hasConnectedCache := slices.ContainsFunc(serving, func(cache *cacheNode) bool { return !slices.ContainsFunc(namedStores, cache.missesStore) })
	hasConnectedStore := slices.ContainsFunc(c.members.nodes, func(n *node) bool {
		return n.isStore() && n.state == placement.Live && !slices.Contains(namedStores, n)
	})
	mustHandOff := func(store *node) bool {
		reporterCount := len(listReporters(store))
		searchCount, failureCount := s.countSearches(store)
		return 2*(reporterCount+failureCount) > len(serving)+searchCount || !store.isWorking() && reporterCount > 0
	}
	// A minority of the caches must not take away the successors of a store that must hand off.
	areNamedStoresFaulty := len(namedStores) == 1 || !hasConnectedCache && hasConnectedStore && !slices.ContainsFunc(c.members.nodes, mustHandOff)
	for _, store := range c.members.nodes {
		reporters := listReporters(store)
		isFaulty := mustHandOff(store) || areNamedStoresFaulty && slices.Contains(namedStores, store)
		// A leader may reach no successor, or be out of the controller's reach.
		isHandOffPending := store.isCutOffFromCaches && mayLead(store)
		if store.cacheFault.update(isFaulty, c.uptime); !store.cacheFault.isActive || isHandOffPending {
			for _, cache := range reporters {
				isBlamed[cache] = true
			}
		}
		if isCutOff := store.cacheFault.getDuration(c.uptime) >= cutOffDelay; isCutOff != store.isCutOffFromCaches {
			if store.isCutOffFromCaches = isCutOff; isCutOff {
				c.events.add("suspect", 0, "store %s leads no range, because caches cannot reach it", store.getName())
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

func (n *cacheNode) missesStore(store *node) bool {
	return slices.Contains(n.report.UnreachableStoreIds, store.Id)
}

// listUnobservedStores returns the stores that do not work, and belong to a user range without a working majority.
// They may serve it among themselves, so only a cache can tell whether they are running.
func (m *membership) listUnobservedStores() (stores []*wire.Member) {
	isWorking := func(id uint32) bool {
		n := m.find(id)
		return n != nil && n.isWorking()
	}
	for _, n := range m.nodes {
		if n.isStore() && !n.isWorking() && slices.ContainsFunc(m.cell.ranges.summaries, func(summary *placement.Range) bool {
			return !summary.IsSystem && slices.Contains(summary.Stores, n.Id) && placement.AssessRange(summary, len(summary.Stores), isWorking).IsUnavailable
		}) {
			stores = append(stores, n.getMember())
		}
	}
	return stores
}

// hasWorkingFollower reports whether a replica of a user range follows the store with leaderStoreID.
func (m *membership) hasWorkingFollower(leaderStoreID uint32) bool {
	return slices.ContainsFunc(m.cell.ranges.summaries, func(summary *placement.Range) bool {
		return summary.Leader == leaderStoreID && !summary.IsSystem && slices.ContainsFunc(summary.Stores, func(id uint32) bool {
			n := m.find(id)
			return n != nil && n.hasCurrentReport() && n.replicas[summary.ID].leaderStoreID == leaderStoreID && !n.replicas[summary.ID].isStopped
		})
	})
}

// isUnfitToLead reports whether the ranges that a working store leads would take no write.
func (m *membership) isUnfitToLead(storeID uint32) bool {
	n := m.find(storeID)
	return n != nil && n.isCutOffFromCaches || m.isFenced(storeID)
}
