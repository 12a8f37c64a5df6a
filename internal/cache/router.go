package cache

import (
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// rangeSweepInterval is how often the router forgets the state of tags that are no longer in use.
const rangeSweepInterval = time.Minute

// maxUnlistedCacheCount bounds router.unlistedCaches.
const maxUnlistedCacheCount = 8

// router holds one loop's routing tables and outbound connections. Routes are hints: a wrong one
// costs a retry.
type router struct {
	// onStoreWait is the admission.Sender.OnWait of each store.
	onStoreWait func(wait time.Duration)
	// witnessWait is that of the latest check, which ended at witnessWaitAt.
	witnessWait, witnessWaitAt time.Duration

	loop event.Loop
	// cell and address are those of this cache.
	cell    uint32
	address string
	// unlistedCaches are the addresses that have left the cell's list, the latest first. Such a cache may still reach a leader.
	unlistedCaches []string

	routes *routing.Table
	finder *routeFinder
	cells  routing.CellTable
	feed   *cellFeed
	spans  *sharedSpans
	// loader asks for missing spans, and refresher for those that may be outdated.
	loader, refresher *spanLoader
	// controllers carries the calls of finder, loader and refresher.
	controllers *member.Caller

	ranges  map[routing.Tag]*rangeState
	index   rangeIndex
	sweeper *event.Trigger

	peers     *rpc.Pool
	caches    map[string]*remoteCache
	stores    map[uint32]*storeClient
	witnesses map[uint32]*witnessClient
	grants    *grantTable
}

func newRouter(loop event.Loop, node *wire.Node, spans *sharedSpans, grants *grantTable) *router {
	r := &router{
		loop:      loop,
		cell:      node.Cell,
		address:   node.Address,
		routes:    routing.NewTable(),
		spans:     spans,
		ranges:    map[routing.Tag]*rangeState{},
		peers:     rpc.NewPool(loop),
		caches:    map[string]*remoteCache{},
		stores:    map[uint32]*storeClient{},
		witnesses: map[uint32]*witnessClient{},
		grants:    grants,
	}
	r.feed = &cellFeed{cells: &r.cells, spans: spans, isWatching: map[event.Conn]bool{}}
	r.controllers = member.NewCaller(loop, func(cell uint32) []string { return r.cells.GetCell(cell).GetControllerAddresses() })
	r.finder = &routeFinder{loop: loop, routes: r.routes, caller: r.controllers, lookupCounts: map[uint32]int{}}
	r.loader = newSpanLoader(loop, spans, &r.cells, r.controllers, node.Cell)
	r.refresher = newSpanLoader(loop, spans, &r.cells, r.controllers, node.Cell)
	r.refresher.isRefresher = true
	r.sweeper = event.NewTrigger(loop, r.sweepRanges)
	return r
}

// findRange returns the state of the range that holds key, or nil if no route is known. A route of
// a replaced cell does not count: if that cell runs again, its stores and witnesses confirm outdated objects.
func (r *router) findRange(key []byte) *rangeState {
	if version := r.routes.GetVersion(); version != r.index.tableVersion {
		r.index.reset(version)
	}
	if state := r.index.findRange(key); state != nil {
		return state
	}
	route, start, end := r.routes.FindInterval(key)
	if route == nil || routing.IsReplaced(r.cells.GetCell(route.Range.Cell)) {
		return nil
	}
	tag := routing.GetTag(route.Range)
	state := r.ranges[tag]
	if state == nil {
		state = &rangeState{tag: tag}
		state.openReads = state.openReadStorage[:0]
		r.ranges[tag] = state
		r.sweeper.ScheduleAfter(rangeSweepInterval)
	}
	if state.route != route {
		state.setRoute(route, r)
	}
	state.isUsed = true
	r.index.addRange(start, end, state)
	return state
}

// isOwnRange reports whether state, which may be nil, has a route in this cell that no replica has denied.
func (r *router) isOwnRange(state *rangeState) bool {
	return state != nil && state.cell == r.cell && !state.isDenied()
}

// findForeignCell returns the other cell that probably holds key, or nil. state is the result of
// findRange. A local route overrules the span map until it is denied.
func (r *router) findForeignCell(key []byte, state *rangeState) *wire.Cell {
	if r.isOwnRange(state) {
		return nil
	}
	if cell := r.cells.GetCell(r.spans.findCellID(key)); cell != nil && cell.Id != r.cell {
		return cell
	}
	if state != nil && state.cell != r.cell {
		return r.cells.GetCell(state.cell)
	}
	return nil
}

// isLocal reports whether key has a route that is believed to be current and in this cell. A
// route of a range that has left the cell stays in the table, and nothing updates it.
func (r *router) isLocal(key []byte) bool {
	state := r.findRange(key)
	return state != nil && r.findForeignCell(key, state) == nil
}

// pickCache returns the responsive cache of cell that ranks highest for keyHash, or nil.
func (r *router) pickCache(cell *wire.Cell, keyHash uint64) *remoteCache {
	for rank := range cell.CacheAddresses {
		if cache := r.getCache(cell.CacheAddresses[routing.PickCache(keyHash, cell.CacheAddresses, rank)]); cache.peer.CheckResponsiveness() {
			return cache
		}
	}
	return nil
}

// pickNextCache returns the first responsive cache of the cell that follows this one in the order of keyHash, or nil.
// A request that each cache passes on thus visits all of them before it returns.
func (r *router) pickNextCache(keyHash uint64) *remoteCache {
	addresses := slices.Concat(r.cells.GetCell(r.cell).GetCacheAddresses(), r.unlistedCaches)
	ranked := make([]string, len(addresses))
	for rank := range addresses {
		ranked[rank] = addresses[routing.PickCache(keyHash, addresses, rank)]
	}
	ownRank := slices.Index(ranked, r.address)
	for _, address := range slices.Concat(ranked[ownRank+1:], ranked[:max(0, ownRank)]) {
		if cache := r.getCache(address); cache.peer.CheckResponsiveness() {
			return cache
		}
	}
	return nil
}

// recordFailure learns from the error that store returned for a call to the range of state.
func (r *router) recordFailure(state *rangeState, store *storeClient, failure *wire.Error) {
	switch failure.Code {
	case wire.Code_CODE_RANGE_MISMATCH:
		state.mismatchCount++
	case wire.Code_CODE_NOT_LEADER:
		// Only the leader answers RANGE_MISMATCH to a write or a fallback read, and an outdated route may
		// not name it. The newer route of the range does not replace that one for keys that were split off.
		if slices.ContainsFunc(failure.Routes, state.isOutdatedBy) {
			state.mismatchCount++
		}
	case wire.Code_CODE_UNAVAILABLE:
	default:
		return
	}
	state.skipReplica(store)
	for _, route := range failure.Routes {
		r.routes.Update(route)
	}
}

// requestRegistration ignores an unknown cell.
func (r *router) requestRegistration(cell uint32) {
	if r.cells.GetCell(cell) != nil {
		r.grants.register(cell)
	}
}

func (r *router) applyUpdate(update *wire.RoutingUpdate) {
	for _, route := range update.Routes {
		r.routes.Update(route)
	}
	if update.IsComplete { // The cache has subscribed, so its own controller answers.
		r.loader.resetSourceCell()
		r.refresher.resetSourceCell()
	}
	previous := r.cells.GetCell(r.cell).GetCacheAddresses()
	r.feed.applyUpdate(update)
	if slices.ContainsFunc(update.Cells, routing.IsReplaced) {
		r.index.reset(r.routes.GetVersion())
	}
	listed := r.cells.GetCell(r.cell).GetCacheAddresses()
	unlisted := slices.DeleteFunc(slices.Concat(previous, r.unlistedCaches), func(address string) bool { return slices.Contains(listed, address) })
	r.unlistedCaches = unlisted[:min(len(unlisted), maxUnlistedCacheCount)]
}

// listNodeAddresses returns the stores of other cells' controllers, and the stores and witnesses of some routes.
func (r *router) listNodeAddresses() (addresses []string) {
	const maxRouteCount = 256
	for _, cell := range r.cells.Cells() {
		addresses = append(addresses, cell.ControllerAddresses...)
	}
	routes, _ := r.routes.Export(nil, maxRouteCount)
	for _, route := range routes {
		for _, replica := range route.Range.Replicas {
			addresses = append(addresses, replica.Store.GetAddress())
		}
		for _, witness := range route.Range.Witnesses {
			addresses = append(addresses, witness.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (r *router) getCache(address string) *remoteCache {
	if r.caches[address] == nil {
		peer := r.peers.Get(address)
		r.caches[peer.Address()] = newRemoteCache(r.loop, peer)
	}
	return r.caches[address]
}

// getLocalWait returns the wait of the checks. A witness has no queue of its own, so they wait behind the packets of clients.
func (r *router) getLocalWait() time.Duration {
	if r.loop.Now()-r.witnessWaitAt > admission.MaxStandingWait {
		return 0
	}
	return r.witnessWait
}

func (r *router) getStore(store *wire.Member) *storeClient {
	client := r.stores[store.GetId()]
	if client == nil {
		client = newStoreClient(r.loop, store.GetId(), r.peers.GetMember(store))
		r.stores[client.id], client.sender.OnWait, client.sender.GetLocalWait = client, r.onStoreWait, r.getLocalWait
	}
	return client
}

func (r *router) getWitness(witness *wire.Member) *witnessClient {
	client := r.witnesses[witness.GetId()]
	if client == nil {
		client = &witnessClient{remote: newRemote(witness.GetId(), r.peers.GetMember(witness))}
		client.grant = r.grants.get(routing.GetIssuingCell(client.id))
		r.witnesses[client.id] = client
	}
	return client
}

func (r *router) sweepRanges() {
	r.index.reset(r.routes.GetVersion()) // Only a search in the table marks a state as used.
	maps.DeleteFunc(r.ranges, func(_ routing.Tag, state *rangeState) bool {
		wasUsed := state.isUsed
		state.isUsed = false
		return !wasUsed
	})
	if len(r.ranges) > 0 {
		r.sweeper.ScheduleAfter(rangeSweepInterval)
	}
}

func (r *router) close() {
	r.peers.Close()
	r.controllers.Close()
}
