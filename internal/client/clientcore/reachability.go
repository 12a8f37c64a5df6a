package clientcore

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// isolationDelay is how long a client must have been without any cache to count as isolated. A cache waits as long for its stores.
const isolationDelay = 30 * time.Second

// IsIsolated reports whether every attempt to watch routing has failed for isolationDelay, and no cache answers calls.
func (c *Client) IsIsolated() bool {
	return c.watcher.failureCount > 0 && c.loop.Now()-c.watcher.firstFailureAt >= isolationDelay &&
		!slices.ContainsFunc(c.router.caches, func(cache *cacheConn) bool { return cache.peer.IsConnected() && cache.peer.CheckResponsiveness() })
}

// HasNoConnection reports whether every connection to a cache has failed. A cache that is only slow keeps its connection.
// The caches in use may all be of one lost cell, so once none of them responds, it dials those of the home cell and its fallback cells.
func (c *Client) HasNoConnection() bool {
	r, hasSilentCache := c.router, false
	for _, cache := range r.caches {
		if !cache.peer.CheckResponsiveness() {
			hasSilentCache = true
		} else if cache.peer.IsConnected() || cache.peer.IsDialing() {
			return false
		}
	}
	if !hasSilentCache {
		return false
	}
	for _, cell := range append(slices.Collect(r.listFallbackCells(r.home.id, 0)), r.cells.GetCell(r.home.id)) {
		for _, address := range cell.GetCacheAddresses() {
			r.getCache(address)
		}
	}
	haveAllFailed := true
	for _, cache := range r.caches {
		if cache.peer.GetLastError() == nil {
			haveAllFailed = false
			cache.peer.TryPing(func(*wire.Message) {})
		}
	}
	return haveAllFailed
}
