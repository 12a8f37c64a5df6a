package memtable

import (
	"hash/maphash"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// HashedKey lets the lookups of a key in several tables share one hash.
type HashedKey struct {
	key  []byte
	hash uint64
}

// HashKey aliases key.
func HashKey(key []byte) HashedKey { return HashedKey{key, maphash.Bytes(hashSeed, key)} }

// PrefetchSlot starts to load the slot of key into the CPU's cache.
func (t *Table) PrefetchSlot(key HashedKey) { prefetch.ForRead(&t.slots[t.getHomeSlot(key.hash)]) }
