package clientcore

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// fallbackCellCount cells share the load of a cell without a responsive cache. Each of their
	// caches connects to all nodes of that cell, so more would cost dials and smaller batches.
	fallbackCellCount = 8
	// A client bypasses at most one in cellsPerBypass silent cells at a time, and at least one. When
	// more are silent, the cause is usually overload or the network, and the other caches would only
	// forward the requests to the same queues. journal/fleet-overload.md has the measurements.
	cellsPerBypass = 8
	// bypassLifetime is how long a bypass lasts after its start or its last success.
	bypassLifetime = time.Second
)

// bypassRequest is a silent cell that the limit on bypasses has refused, most recently at refusedAt.
type bypassRequest struct {
	cell      uint32
	refusedAt time.Duration
}

// tryBypassCell reports whether an operation for a cell whose caches are all silent may go to another cell. Cells get a
// bypass in the order of their requests, so one whose stores are down too cannot exclude the others.
func (r *router) tryBypassCell(cell uint32) bool {
	now := r.loop.Now()
	if renewedAt, isBypassed := r.bypassedAt[cell]; isBypassed && now-renewedAt <= bypassLifetime {
		return true
	}
	maps.DeleteFunc(r.bypassedAt, func(_ uint32, renewedAt time.Duration) bool { return now-renewedAt > bypassLifetime })
	r.bypassRequests = slices.DeleteFunc(r.bypassRequests, func(request bypassRequest) bool { return now-request.refusedAt > bypassLifetime })
	index := slices.IndexFunc(r.bypassRequests, func(request bypassRequest) bool { return request.cell == cell })
	if index < 0 {
		index, r.bypassRequests = len(r.bypassRequests), append(r.bypassRequests, bypassRequest{cell: cell})
	}
	if len(r.bypassedAt)+index >= max(1, len(r.servingCells)/cellsPerBypass) {
		r.bypassRequests[index].refusedAt = now
		return false
	}
	r.bypassedAt[cell], r.bypassRequests = now, slices.Delete(r.bypassRequests, index, index+1)
	return true
}

// renewBypass extends the bypass of o's cell, if there is one and cache, at which o has succeeded, is of another cell.
func (r *router) renewBypass(o *cacheOrder, cache *cacheConn) {
	if _, isBypassed := r.bypassedAt[o.cell]; isBypassed && !o.needsForwarding &&
		!slices.Contains(r.cells.GetCell(o.cell).GetCacheAddresses(), cache.peer.Address()) {
		r.bypassedAt[o.cell] = r.loop.Now()
	}
}

// listFallbackCells yields up to fallbackCellCount of the serving cells that follow cell. rotation selects the first.
func (r *router) listFallbackCells(cell uint32, rotation uint64) iter.Seq[*wire.Cell] {
	return func(yield func(*wire.Cell) bool) {
		cells := r.servingCells
		nextIndex, isServing := slices.BinarySearchFunc(cells, cell, func(other *wire.Cell, id uint32) int { return cmp.Compare(other.Id, id) })
		otherCount := len(cells)
		if isServing {
			nextIndex, otherCount = nextIndex+1, otherCount-1
		}
		count := uint64(min(fallbackCellCount, otherCount))
		for offset := range count {
			if !yield(cells[(nextIndex+int((rotation+offset)%count))%len(cells)]) {
				return
			}
		}
	}
}

// findFallbackCache returns a responsive cache of the cells that follow o's cell, or nil. The key
// and the rank choose where the search starts, so all clients agree on a key's cache, and a retry takes another.
func (r *router) findFallbackCache(o *cacheOrder) *cacheConn {
	for cell := range r.listFallbackCells(o.cell, o.keyHash+uint64(o.rank)) {
		if cache := r.findResponsiveCache(cell.CacheAddresses, o); cache != nil {
			return cache
		}
	}
	return nil
}
