package controller

import (
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/health"
)

// This file assembles the reports of the cell's nodes into a health.ConnectivityMatrix, and applies its verdict.

const (
	// cutOffDelay is how long a node must have failed to reach a working store for that to count. It
	// needs up to a few seconds to notice and report the return of a store.
	cutOffDelay = 5 * time.Second
	// A store reports a link only while both ends share a range, so a broken one is remembered for brokenLinkRetention.
	brokenLinkRetention = time.Minute
)

// brokenLink is a link to a working store that another reports as down. Times are controller uptimes.
type brokenLink struct {
	storeID               uint32
	startedAt, reportedAt time.Duration
}

func (n *node) recordHealth(report *wire.HealthReport, now time.Duration) {
	n.health = report
	for _, link := range report.GetLinks() {
		index := slices.IndexFunc(n.brokenLinks, func(broken brokenLink) bool { return broken.storeID == link.StoreId })
		switch isDown := link.Status == health.StatusDown; {
		case isDown && index < 0:
			n.brokenLinks = append(n.brokenLinks, brokenLink{storeID: link.StoreId, startedAt: now, reportedAt: now})
		case isDown:
			n.brokenLinks[index].reportedAt = now
		case index >= 0:
			n.brokenLinks = slices.Delete(n.brokenLinks, index, index+1)
		}
	}
}

func (t *livenessTracker) pruneBrokenLinks(store *node) {
	store.brokenLinks = slices.DeleteFunc(store.brokenLinks, func(link brokenLink) bool {
		other := t.members.find(link.storeID)
		return other == nil || !other.isWorking() || !store.isWorking() || t.cell.uptime-link.reportedAt >= brokenLinkRetention
	})
}

// listLinkedStores returns placement.Node.LinkedStores. A store that has failed has no link after cutOffDelay.
func (m *membership) listLinkedStores(store *node) (ids []uint32) {
	if !store.isStore() || store.isWorking() || store.diskFault.isActive || store.getDowntime(m.cell.uptime) < cutOffDelay {
		return nil
	}
	isLinked := func(link *wire.LinkHealth) bool {
		return link.StoreId == store.Id && link.Status != health.StatusDown && !link.IsStoreUnhealthy
	}
	for _, n := range m.nodes {
		if n.isWorking() && slices.ContainsFunc(n.health.GetLinks(), isLinked) {
			ids = append(ids, n.Id)
		}
	}
	return ids
}

// hasUnknownHolders is placement.Node.HasUnknownHolders.
func (m *membership) hasUnknownHolders(store *node) bool {
	return !store.hasConnected && len(m.listLinkedStores(store)) > 0 && slices.ContainsFunc(m.nodes, func(n *node) bool { return len(n.holderIDs) > 0 })
}

// handOffPeriod is the time in which a store hands off the controller for its links in only one term. A store reports
// only the links to those with which it shares a range, so the successor may miss another store, and hand it back.
const handOffPeriod = 10 * time.Minute

// handOff is the last attempt to pass the controller to a store with more links. term is 0 before the first.
type handOff struct {
	term uint64
	at   time.Duration
}

func (c *cellController) isPinned() bool {
	last := c.lastHandOff
	return last.term != 0 && last.term != c.term.Number && c.loop.Now()-last.at < handOffPeriod
}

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

// listLastingSearches returns ConnectivityMatrix.Searches: those that have had redirects for cutOffDelay.
func (s *cacheSet) listLastingSearches() (searches [][]uint32) {
	for _, address := range slices.Sorted(maps.Keys(s.searches)) {
		if search := s.searches[address]; slices.Max(slices.Collect(maps.Values(search.redirectedAt)))-search.startedAt >= cutOffDelay {
			searches = append(searches, slices.Sorted(maps.Keys(search.redirectedAt)))
		}
	}
	return searches
}

func (c *cellController) newConnectivityMatrix(stores []*node, caches []*cacheNode) *health.ConnectivityMatrix {
	matrix := &health.ConnectivityMatrix{Searches: c.caches.listLastingSearches()}
	for _, n := range stores {
		row := health.StoreRow{
			ID: n.Id, IsWorking: n.isWorking(), IsLive: n.state == placement.Live, IsUnreachable: n.cacheExclusion.IsActive(),
			IsSystemVoter: routing.FindReplicaOnStore(c.term.Range.GetDescriptor(), n.Id) != nil, IsDegraded: len(n.health.GetFaults()) > 0,
			HasRunWithoutPause: n.health.GetHasRunWithoutPause(), HasFlappingWitnessLinks: n.health.GetHasFlappingWitnessLinks(),
		}
		row.HasFollower = (row.IsUnreachable || !row.IsWorking) && c.liveness.hasWorkingFollower(n.Id)
		for _, link := range n.brokenLinks {
			if link.reportedAt-link.startedAt >= cutOffDelay {
				row.DownStoreIDs = append(row.DownStoreIDs, link.storeID)
			}
		}
		matrix.Stores = append(matrix.Stores, row)
	}
	for _, cache := range caches {
		matrix.Caches = append(matrix.Caches, health.CacheRow{UnreachableStoreIDs: cache.report.UnreachableStoreIds, FlappingStoreIDs: cache.report.FlappingStoreIds})
	}
	return matrix
}

// updateConnectivity runs once per tick.
func (c *cellController) updateConnectivity() {
	stores := slices.DeleteFunc(slices.Clone(c.members.nodes), func(n *node) bool { return !n.isStore() })
	serving := slices.DeleteFunc(slices.Clone(c.caches.caches), func(cache *cacheNode) bool { return !c.caches.isServing(cache) })
	c.caches.pruneSearches()
	for _, store := range stores {
		c.liveness.pruneBrokenLinks(store)
	}
	verdict := health.DeriveVerdict(c.newConnectivityMatrix(stores, serving))

	hasFitStore := slices.ContainsFunc(stores, func(n *node) bool { return n.isWorking() && !n.cacheExclusion.IsActive() })
	for index, store := range stores {
		if !hasFitStore {
			store.cacheExclusion.CancelRelapseHold()
		}
		c.applyStoreVerdict(store, verdict.Stores[index])
	}
	hasListedCache := slices.ContainsFunc(serving, func(cache *cacheNode) bool { return !cache.exclusion.IsActive() })
	for _, cache := range c.caches.caches {
		if !hasListedCache {
			cache.exclusion.CancelRelapseHold()
		}
		index, wasExcluded := slices.Index(serving, cache), cache.exclusion.IsActive()
		cache.exclusion.Update(index >= 0 && verdict.IsCacheBlamed[index], c.uptime)
		if cache.exclusion.IsActive() && !wasExcluded {
			c.events.add("suspect", 0, "cache %s cannot reach a store that works", getNodeName(cache.node))
		}
	}
}

func (c *cellController) applyStoreVerdict(store *node, verdict health.StoreVerdict) {
	previous, wasUnreachable := store.verdict, store.cacheExclusion.IsActive()
	store.verdict = verdict
	store.cacheExclusion.Update(verdict.IsMissedByCaches, c.uptime)
	if store.cacheExclusion.IsActive() && !wasUnreachable {
		c.events.add("suspect", 0, "store %s leads no range, because caches cannot reach it", store.getName())
	}
	if verdict.IsDegraded && !previous.IsDegraded {
		c.events.add("suspect", 0, "store %s hands off its ranges, because %s", store.getName(), describeFaults(store.health))
	}
	if verdict.IsFlapping && !previous.IsFlapping {
		c.events.add("suspect", 0, "store %s hands off its ranges, because %s", store.getName(), describeFlapping(store))
	}
	if store.cacheExclusion.IsActive() != wasUnreachable || verdict.IsDegraded != previous.IsDegraded || verdict.IsFlapping != previous.IsFlapping ||
		!slices.Equal(verdict.UnreachableStoreIDs, previous.UnreachableStoreIDs) {
		c.scheduler.requestPlan()
	}
}

// hasWorkingFollower reports whether a replica of a user range follows the store with leaderStoreID.
func (t *livenessTracker) hasWorkingFollower(leaderStoreID uint32) bool {
	return slices.ContainsFunc(t.cell.ranges.summaries, func(summary *placement.Range) bool {
		return summary.Leader == leaderStoreID && !summary.IsSystem && slices.ContainsFunc(summary.Stores, func(id uint32) bool {
			n := t.members.find(id)
			return n != nil && n.hasCurrentReport() && n.replicas[summary.ID].leaderStoreID == leaderStoreID && !n.replicas[summary.ID].isStopped
		})
	})
}

// isLeaderIneligible reports whether the ranges that a working store leads would take no write, or be slow.
func (m *membership) isLeaderIneligible(storeID uint32) bool {
	n := m.find(storeID)
	return n != nil && (n.cacheExclusion.IsActive() || n.verdict.IsDegraded || n.verdict.IsFlapping) || m.isFenced(storeID)
}
