package cache

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// updateUnreachableStores collects CacheReport.unreachable_store_ids and flapping_store_ids for the next heartbeat.
func (m *membership) updateUnreachableStores() {
	_, members := m.link.GetTopology()
	idsByWorker, stalledByWorker := make([][]uint32, len(m.workers)), make([][]*wire.Member, len(m.workers))
	runOnWorkers(m.workers, func(w *worker, finish func()) {
		idsByWorker[w.relay.ownIndex] = w.router.listUnreachableStores(members)
		stalledByWorker[w.relay.ownIndex], w.members = w.router.takeStalledStores(members), members
		finish()
	}, func() {
		m.report.UnreachableStoreIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(idsByWorker...))))
		for _, store := range slices.Concat(stalledByWorker...) {
			if !m.isStopping.Load() {
				m.flaps.Suspect(store)
			}
		}
		m.report.FlappingStoreIds = m.flaps.ListFlappingIDs()
		listed := m.workers[0].router.cells.GetCell(m.node.Cell).GetCacheAddresses()
		hasFault := len(m.report.UnreachableStoreIds) > 0 || m.monitor.HasReportedFault()
		m.isUnlisted.Store(hasFault && len(listed) > 0 && !slices.Contains(listed, m.node.Address))
	})
}

// listUnreachableStores returns the stores among members whose last connection has failed. It dials
// them again, so that their return is noticed without a request.
func (r *router) listUnreachableStores(members []*wire.Node) (ids []uint32) {
	for _, id := range slices.Sorted(maps.Keys(r.stores)) {
		peer := r.stores[id].peer
		isMember := func(n *wire.Node) bool { return n.Address == peer.Address() }
		if peer.GetLastError() != nil && slices.ContainsFunc(members, isMember) && !peer.CheckResponsiveness() {
			ids = append(ids, id)
		}
	}
	return ids
}

// takeStalledStores returns the stores among members whose connection has stalled since the last call.
func (r *router) takeStalledStores(members []*wire.Node) (stalled []*wire.Member) {
	for _, id := range slices.Sorted(maps.Keys(r.stores)) {
		peer := r.stores[id].peer
		if peer.TakeStall() && slices.ContainsFunc(members, func(n *wire.Node) bool { return n.Address == peer.Address() }) {
			stalled = append(stalled, &wire.Member{Id: id, Address: peer.Address()})
		}
	}
	return stalled
}
