package clientcore

import (
	"iter"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxSpanBytes bounds the memory of a client's spans.
const maxSpanBytes = 32 << 20

// router chooses the cache for an operation: key to cell by the spans, and cell to cache by
// rendezvous hashing. Any cache can answer for any key, and one that forwards a request sends the
// key's span. So a stale or missing span costs one hop, once.
type router struct {
	// group has the spans.
	group *Group
	loop  event.Loop
	// onChange is called after a change of the cells or the seeds.
	onChange func()
	// seeds are the caches at the configured addresses. They serve the keys of a cell without caches.
	seeds []string
	// seedSubstitutes, unless it is nil, serves those keys instead, because a seed may be a cache of a replaced cell.
	// It has the last known caches of the home cell.
	seedSubstitutes []string

	// servingCells has those of cells that have caches, in ID order. A removed cell stays in cells for good.
	servingCells []*wire.Cell

	cells   routing.CellTable
	home    homeCell
	hotKeys hotKeyDetector
	// affinities has the cells of which a cache has ever made an offer.
	affinities  map[uint32]*affinity
	remoteSpans remoteSpans
	// bypassedAt holds, for the silent cells whose operations go to other cells, the bypass's start or last success.
	bypassedAt map[uint32]time.Duration
	// bypassRequests has the cells that wait for a bypass, in the order of their first refusals.
	bypassRequests []bypassRequest

	// hasSlowStart is set if the handshake of the watch has shown that the caches have many clients.
	hasSlowStart bool

	newCache func(address string) *cacheConn
	// caches holds the values of cachesByAddress in a deterministic order.
	caches          []*cacheConn
	cachesByAddress map[string]*cacheConn

	keyBuffer []byte
}

func newRouter(group *Group, loop event.Loop, seeds []string, home homeCell, newCache func(address string) *cacheConn) *router {
	return &router{
		group: group, loop: loop, onChange: func() {}, seeds: seeds, home: home, bypassedAt: map[uint32]time.Duration{},
		newCache: newCache, cachesByAddress: map[string]*cacheConn{}, affinities: map[uint32]*affinity{},
	}
}

// locateKey sets the cell and the key hash of o.
func (r *router) locateKey(o *Operation, bucket, key string) {
	r.keyBuffer = keys.Append(r.keyBuffer[:0], bucket, key)
	o.keyHash, o.remoteCaches = keys.Hash(r.keyBuffer), r.remoteSpans.findCaches(r.keyBuffer, r.loop.Now())
	owner := r.group.findCellID(r.keyBuffer)
	o.cell, o.message.IsIndirect = r.home.redirectCell(owner)
	o.needsForwarding = o.cell != owner
}

// spreadHotKey records the read o, and gives it a random rank if its key is hot.
func (r *router) spreadHotKey(o *Operation) {
	if cacheCount := r.hotKeys.recordRead(o.keyHash, r.loop.Now()); cacheCount > 1 {
		o.rank = r.loop.Rand().IntN(min(cacheCount, len(r.getCellAddresses(o.cell))))
	}
}

// spreadPage leaves o at the cache of its prefix, whose store has the directory's last page, unless a random other
// cache has been answering pages twice as fast. So a directory that many clients list does not overload one cache.
func (r *router) spreadPage(o *Operation) {
	addresses := r.getCellAddresses(o.cell)
	rank := r.loop.Rand().IntN(len(addresses))
	first, other := r.getRankedCache(addresses, o.keyHash, 0), r.getRankedCache(addresses, o.keyHash, rank)
	if !first.sender.IsEmpty() || first.listLatency.GetMean() > 2*other.listLatency.GetMean() {
		o.rank = rank
	}
}

// getKnownAddresses yields the caches of all cells, then the seeds. An address may repeat.
func (r *router) getKnownAddresses() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, cell := range r.cells.Cells() {
			for _, address := range cell.CacheAddresses {
				if !yield(address) {
					return
				}
			}
		}
		slices.Values(r.seeds)(yield)
	}
}

func (r *router) getCellAddresses(cell uint32) []string {
	if addresses := r.cells.GetCell(cell).GetCacheAddresses(); len(addresses) > 0 {
		return addresses
	}
	if r.seedSubstitutes != nil {
		return r.seedSubstitutes
	}
	return r.seeds
}

func (r *router) getCache(address string) *cacheConn {
	cache := r.cachesByAddress[address]
	if cache == nil {
		if cache = r.newCache(address); r.hasSlowStart {
			cache.sender.LowerInitialCredit()
		}
		cache.peer.OnMessage = func(message *wire.Message) {
			if hint := message.GetRoutingUpdate().GetRemoteSpan(); hint != nil {
				r.remoteSpans.add(hint, cache, r.loop.Now())
			} else {
				r.applyUpdate(message.GetRoutingUpdate())
			}
		}
		r.cachesByAddress[address] = cache
		r.caches = append(r.caches, cache)
	}
	return cache
}

func (r *router) applyUpdate(update *wire.RoutingUpdate) {
	r.group.addSpans(update.GetSpans())
	if previous := r.cells; r.cells.UpdateCells(update.GetCells()...) {
		for _, cell := range update.GetCells() {
			r.postponeNewCaches(previous.GetCell(cell.Id).GetCacheAddresses(), r.cells.GetCell(cell.Id).CacheAddresses)
		}
		r.servingCells = listServingCells(r.cells.Cells())
		r.home.chooseCell(r.cells.Cells())
		if r.home.id != 0 && slices.ContainsFunc(r.cells.Cells(), routing.IsReplaced) {
			r.seedSubstitutes = r.cells.GetCell(r.home.id).CacheAddresses
		}
		r.removeUnlistedCaches()
		r.onChange()
	}
}

// postponeNewCaches treats the caches that join a cell in use like ones that return after a failed connection. All clients
// learn of them at once, and a store in the same process is still catching up.
func (r *router) postponeNewCaches(previous, current []string) {
	if !slices.ContainsFunc(previous, func(address string) bool {
		return r.cachesByAddress[address] != nil && slices.Contains(current, address)
	}) {
		return
	}
	for _, address := range current {
		if !slices.Contains(previous, address) {
			r.getCache(address).health.AvoidUntil(r.loop.Now() + rpc.DrawFailurePenalty(r.loop.Rand()))
		}
	}
}

// removeUnlistedCaches closes the connections to caches that have left service. One that is still
// in use stays until a later update.
func (r *router) removeUnlistedCaches() {
	isListed := map[string]bool{}
	for address := range r.getKnownAddresses() {
		isListed[address] = true
	}
	r.caches = slices.DeleteFunc(r.caches, func(cache *cacheConn) bool {
		if isListed[cache.peer.Address()] || !cache.isIdle() {
			return false
		}
		cache.peer.Close()
		delete(r.cachesByAddress, cache.peer.Address())
		return true
	})
}

func (r *router) close() {
	for _, cache := range r.caches {
		cache.redirectWaitingAttempts(func(*Operation) bool { return true })
		cache.peer.Close()
	}
}
