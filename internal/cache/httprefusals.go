package cache

import (
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// httpRefusals counts the calls that the HTTP server has refused for memory, or in its own queue, because the cache gave their account no credit.
type httpRefusals struct {
	// settings are those of the last heartbeat.
	settings                              atomic.Pointer[wire.Settings]
	limitedCount, memoryCount, otherCount atomic.Uint64
}

// GetSettings implements httpapi.RefusalCounter.
func (c *Cache) GetSettings() *wire.Settings { return c.httpRefusals.settings.Load() }

// CountMemoryRefusal implements httpapi.RefusalCounter.
func (c *Cache) CountMemoryRefusal() { c.httpRefusals.memoryCount.Add(1) }

// CountRefusal implements httpapi.RefusalCounter.
func (c *Cache) CountRefusal(isLimited bool) {
	if isLimited {
		c.httpRefusals.limitedCount.Add(1)
	} else {
		c.httpRefusals.otherCount.Add(1)
	}
}
