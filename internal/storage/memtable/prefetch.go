package memtable

import (
	"hash/maphash"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// Prefetch starts to load the slots of keys into the CPU's cache.
func (t *Table) Prefetch(keys [][]byte) {
	for _, key := range keys {
		prefetch.ForRead(&t.slots[t.getHomeSlot(maphash.Bytes(hashSeed, key))])
	}
}
