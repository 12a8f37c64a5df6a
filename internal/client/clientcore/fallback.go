package clientcore

import (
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
	// bypassLifetime is how long after its last use a bypass counts against that limit.
	bypassLifetime = time.Second
)

// tryBypassCell reports whether an operation for a cell whose caches are all silent may go to another cell.
func (r *router) tryBypassCell(cell uint32) bool {
	now := r.loop.Now()
	if _, isBypassed := r.bypassedAt[cell]; !isBypassed {
		maps.DeleteFunc(r.bypassedAt, func(_ uint32, usedAt time.Duration) bool { return now-usedAt > bypassLifetime })
		if len(r.bypassedAt) >= max(1, len(r.cells.Cells())/cellsPerBypass) {
			return false
		}
	}
	r.bypassedAt[cell] = now
	return true
}

// findFallbackCache returns a responsive cache of the cells that follow o's cell, or nil. The key
// and the rank choose where the search starts, so all clients agree on a key's cache, and a retry takes another.
func (r *router) findFallbackCache(o *cacheOrder) *cacheConn {
	cells := r.cells.Cells()
	if index := slices.IndexFunc(cells, func(cell *wire.Cell) bool { return cell.Id == o.cell }); index >= 0 {
		count := uint64(min(fallbackCellCount, len(cells)-1))
		for offset := range count {
			cell := cells[(index+1+int((o.keyHash+uint64(o.rank)+offset)%count))%len(cells)]
			if cache := r.findResponsiveCache(cell.CacheAddresses, o); cache != nil {
				return cache
			}
		}
	}
	return nil
}
