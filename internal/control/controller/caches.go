package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/health"
)

// cacheSet tracks the cell's caches, and publishes the record that sends clients to them. It is
// soft state.
type cacheSet struct {
	cell   *cellController
	caches []*cacheNode // by address
	// published is the cell's newest record. Its version has the epoch and the term in the upper 32 bits.
	published *wire.Cell
	// searches has, by address, the caches that stores have redirected since their last heartbeat here.
	searches map[string]*controllerSearch
	// confirmedAt is the controller uptime at the start of the last ReadIndex round that tick has completed. Only
	// silence before it counts against a cache. A controller that is partitioned with one cache would otherwise
	// unlist all others before it steps down, and that cache would pass the list on to its clients.
	confirmedAt time.Duration
}

type cacheNode struct {
	node       *wire.Node
	report     *wire.CacheReport
	lastSeenAt time.Duration // controller uptime
	// hasSentHeartbeat is false for a cache that only the previous controller has heard.
	hasSentHeartbeat bool
	// isStopPending is Heartbeat.is_stop_pending.
	isStopPending bool
	// isCrashRecorded means that the departure log has got the cache since its last heartbeat.
	isCrashRecorded bool
	// exclusion follows the blame for a failing connection to a store.
	exclusion health.Exclusion
	health    *wire.HealthReport
}

// isExcluded reports whether the cache should get no clients while there is another.
func (cache *cacheNode) isExcluded() bool {
	return cache.exclusion.IsActive() || len(cache.health.GetFaults()) > 0
}

// newCacheSet presumes that the last published caches still serve, so that a change of controller
// does not redistribute the clients' keys.
func newCacheSet(c *cellController) *cacheSet {
	s := &cacheSet{cell: c, published: &wire.Cell{Id: c.term.Cell, Version: uint64(c.getEpoch())<<cellEpochShift | c.term.Number<<32}, searches: map[string]*controllerSearch{}}
	for _, address := range c.directory.GetCell(c.term.Cell).GetCacheAddresses() {
		s.findOrAdd(address).report = &wire.CacheReport{IsServing: true}
	}
	return s
}

func (s *cacheSet) findOrAdd(address string) *cacheNode {
	index, ok := slices.BinarySearchFunc(s.caches, address, func(cache *cacheNode, address string) int {
		return cmp.Compare(cache.node.Address, address)
	})
	if !ok {
		s.caches = slices.Insert(s.caches, index, &cacheNode{
			node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Address: address}, exclusion: health.NewExclusion(cutOffDelay, 0),
		})
	}
	return s.caches[index]
}

func (s *cacheSet) handleHeartbeat(r request, heartbeat *wire.Heartbeat) {
	if heartbeat.Cache != nil { // A cache of another cell only registers.
		cache := s.findOrAdd(heartbeat.Node.Address)
		cache.node, cache.report, cache.lastSeenAt = heartbeat.Node, heartbeat.Cache, s.cell.uptime
		cache.health, cache.hasSentHeartbeat, cache.isStopPending = heartbeat.Health, true, heartbeat.GetIsStopPending()
		delete(s.searches, heartbeat.Node.Address)
		if cache.isCrashRecorded = false; s.cell.departures.forgetCrash(cache.node) {
			s.cell.members.save()
		}
		s.cell.feed.subscribe(r.conn)
		s.publishCell()
	}
	s.cell.members.registry.handleHeartbeat(r, heartbeat)
}

func (s *cacheSet) tick() {
	c := s.cell
	startedAt, timeout := c.uptime, min(c.config.SuspectTimeout, c.config.DeadTimeout)
	if slices.ContainsFunc(s.caches, func(cache *cacheNode) bool { return startedAt-cache.lastSeenAt >= timeout }) {
		c.term.Range.ConfirmLeadership(func() {
			s.confirmedAt = startedAt
			s.recordCrashes()
			s.removeDeadCaches()
			s.publishCell()
		})
	}
	s.cell.updateConnectivity()
	s.publishCell()
}

// recordCrashes precedes the unlisting of a silent cache, after which the next controller would not know it.
func (s *cacheSet) recordCrashes() {
	timeout := min(s.cell.config.SuspectTimeout, s.cell.config.DeadTimeout)
	for _, cache := range s.caches {
		if !cache.isCrashRecorded && s.confirmedAt-cache.lastSeenAt >= timeout && cache.report.GetIsServing() && !s.isDraining(cache) {
			if cache.isCrashRecorded = true; s.cell.departures.recordCrash(cache.node) {
				s.cell.members.save()
			}
		}
	}
}

func (s *cacheSet) removeDeadCaches() {
	s.caches = slices.DeleteFunc(s.caches, func(cache *cacheNode) bool {
		isDead := s.confirmedAt-cache.lastSeenAt >= s.cell.config.DeadTimeout
		if isDead {
			s.cell.events.add("retire", 0, "cache %s is silent", getNodeName(cache.node))
		}
		return isDead
	})
}

// removeSilentCache ends the listing of the cache at address, if there is one, before its dead timeout. The
// registration stays, because only its expiry makes the cache harmless.
func (s *cacheSet) removeSilentCache(address string) error {
	index := slices.IndexFunc(s.caches, func(cache *cacheNode) bool { return cache.node.Address == address })
	if index < 0 {
		return nil
	}
	name := getNodeName(s.caches[index].node)
	if s.isServing(s.caches[index]) {
		return fmt.Errorf(`%s has not been silent for %s; use "zephyr drain" to take a running cache out of service`, name, s.cell.config.SuspectTimeout)
	}
	s.caches = slices.Delete(s.caches, index, index+1)
	s.cell.events.add("retire", 0, "an operator has removed cache %s", name)
	return nil
}

func (s *cacheSet) isServing(cache *cacheNode) bool {
	return cache.report.GetIsServing() && s.confirmedAt-cache.lastSeenAt < s.cell.config.SuspectTimeout
}

// isLive is stricter than isServing, which presumes a cache to serve until it has been silent for the suspect timeout.
func (s *cacheSet) isLive(cache *cacheNode) bool {
	return cache.hasSentHeartbeat && s.isServing(cache) && !cache.isExcluded()
}

func (s *cacheSet) isDraining(cache *cacheNode) bool {
	return s.cell.drains.findDrainOrder(cache.node.Address).GetIsDraining()
}

// getServingAddresses returns the caches for clients. Those that drain, are in maintenance or are cut off count only if there is no other.
func (s *cacheSet) getServingAddresses() []string {
	var serving, draining []string
	for _, cache := range s.caches {
		switch {
		case !s.isServing(cache):
		case s.isDraining(cache) || s.cell.maintenance.covers(cache.node) || cache.isExcluded():
			draining = append(draining, cache.node.Address)
		default:
			serving = append(serving, cache.node.Address)
		}
	}
	if serving == nil {
		return draining
	}
	return serving
}

// publishCell sends the cell's record to its caches and to the root, if it has changed.
func (s *cacheSet) publishCell() {
	c := s.cell
	record := &wire.Cell{Id: c.term.Cell, Version: s.published.Version, ControllerAddresses: c.getAddresses(), State: c.members.record.CellState}
	if record.State != wire.CellState_CELL_STATE_REMOVED {
		record.CacheAddresses = s.getServingAddresses()
	}
	if c.getClusterVersion() >= clusterversion.V5 {
		record.RestoreVersion = c.members.record.RestoreVersion
	}
	if record.EqualVT(s.published) {
		return
	}
	record.Version++
	s.published = record
	c.rootClient.updateDirectory(&wire.RoutingUpdate{Cells: []*wire.Cell{s.published}})
	c.rootClient.scheduleUrgentReport()
}
