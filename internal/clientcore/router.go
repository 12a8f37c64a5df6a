package clientcore

import (
	"iter"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/event"
	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/routing"
)

// router chooses the cache for an operation: key to cell by the span map, and cell to cache by
// rendezvous hashing. Any cache can answer for any key, so a stale map costs only time.
type router struct {
	loop event.Loop
	// seeds are the configured addresses. They serve the keys whose cell is unknown or has no cache.
	seeds   []string
	spans   *routing.SpanMap
	hotKeys hotKeyDetector

	newCache func(address string) *cacheConn
	// caches holds the values of cachesByAddress in a deterministic order.
	caches          []*cacheConn
	cachesByAddress map[string]*cacheConn

	keyBuffer []byte
}

func newRouter(loop event.Loop, seeds []string, newCache func(address string) *cacheConn) *router {
	return &router{
		loop: loop, seeds: seeds, spans: routing.NewSpanMap(),
		newCache: newCache, cachesByAddress: map[string]*cacheConn{},
	}
}

// locateKey sets the cell and the key hash of o.
func (r *router) locateKey(o *Operation, bucket, key string) {
	r.keyBuffer = keys.Append(r.keyBuffer[:0], bucket, key)
	o.cell, o.keyHash = r.spans.FindCellID(r.keyBuffer), keys.Hash(r.keyBuffer)
}

// spreadHotKey records the read o, and gives it a random rank if its key is hot.
func (r *router) spreadHotKey(o *Operation) {
	if cacheCount := r.hotKeys.recordRead(o.keyHash, r.loop.Now()); cacheCount > 1 {
		o.rank = r.loop.Rand().IntN(min(cacheCount, len(r.getCellAddresses(o.cell))))
	}
}

// pickCache returns the first responsive cache of o's cell from o's rank on, else a responsive
// cache elsewhere, else the cache of o's rank. It skips an avoided cache for a first attempt, if
// the cell has another.
func (r *router) pickCache(o *Operation) *cacheConn {
	addresses := r.getCellAddresses(o.cell)
	getRankedCache := func(rank int) *cacheConn {
		return r.getCache(addresses[routing.PickCache(o.keyHash, addresses, rank)])
	}
	var avoided *cacheConn
	for offset := range addresses {
		switch cache := getRankedCache(o.rank + offset); {
		case !cache.peer.IsResponsive():
		case o.failureCount > 0 || !cache.isAvoided():
			return cache
		case avoided == nil:
			avoided = cache
		}
	}
	if avoided != nil {
		return avoided
	}
	if cache := r.findResponsiveCache(o.keyHash); cache != nil {
		return cache
	}
	return getRankedCache(o.rank)
}

// findResponsiveCache returns a responsive cache of any cell, or nil. keyHash chooses where the
// search starts, so that the load of a silent cell spreads over all others.
func (r *router) findResponsiveCache(keyHash uint64) *cacheConn {
	cells := r.spans.Cells()
	for offset := range uint64(len(cells)) {
		if cache := r.findResponsiveAddress(cells[(keyHash+offset)%uint64(len(cells))].CacheAddresses, keyHash>>32); cache != nil {
			return cache
		}
	}
	return r.findResponsiveAddress(r.seeds, keyHash)
}

func (r *router) findResponsiveAddress(addresses []string, startIndex uint64) *cacheConn {
	for offset := range uint64(len(addresses)) {
		if cache := r.getCache(addresses[(startIndex+offset)%uint64(len(addresses))]); cache.peer.IsResponsive() {
			return cache
		}
	}
	return nil
}

// getKnownAddresses yields the caches of all cells, then the seeds. An address may repeat.
func (r *router) getKnownAddresses() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, cell := range r.spans.Cells() {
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
	if addresses := r.spans.GetCell(cell).GetCacheAddresses(); len(addresses) > 0 {
		return addresses
	}
	return r.seeds
}

func (r *router) getCache(address string) *cacheConn {
	cache := r.cachesByAddress[address]
	if cache == nil {
		cache = r.newCache(address)
		r.cachesByAddress[address] = cache
		r.caches = append(r.caches, cache)
	}
	return cache
}

func (r *router) applyUpdate(update *wire.RoutingUpdate) {
	if r.spans.Apply(update) && len(update.Cells) > 0 {
		r.removeUnlistedCaches()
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
		cache.releaseHeldAttempts()
		cache.peer.Close()
	}
}
