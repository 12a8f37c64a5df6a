package listing

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// Only pages within these sizes are cached. A smaller one would displace one that saves more.
	minCachedPageBytes = 2 << 10
	maxCachedPageBytes = 20 << 10
)

// PageCache remembers the encoding of recently listed records. The directories that are listed most
// are those being written, whose records are in memtables and have no stored page to copy. A page is
// found by a hash of its records, so nothing is ever invalidated. It is safe for concurrent use.
type PageCache struct {
	slots []atomic.Pointer[cachedPage]
}

type cachedPage struct {
	hash xxh3.Uint128
	// firstKey has the bucket, so that a crafted collision cannot reach another one.
	firstKey, encoded []byte
}

// NewPageCache returns a cache of about maxBytes at most.
func NewPageCache(maxBytes int64) *PageCache {
	return &PageCache{slots: make([]atomic.Pointer[cachedPage], max(1, maxBytes/maxCachedPageBytes))}
}

// findOrEncode returns the encoding of records, which start with firstKey. c may be nil.
func (c *PageCache) findOrEncode(firstKey, records []byte, encode func() []byte) []byte {
	if c == nil || len(records) < minCachedPageBytes {
		return encode()
	}
	hash := xxh3.Hash128(records)
	slot := &c.slots[hash.Lo%uint64(len(c.slots))]
	if cached := slot.Load(); cached != nil && cached.hash == hash && bytes.Equal(cached.firstKey, firstKey) {
		return cached.encoded
	}
	encoded := encode()
	if len(encoded) >= minCachedPageBytes && len(encoded) <= maxCachedPageBytes {
		slot.Store(&cachedPage{hash, bytes.Clone(firstKey), bytes.Clone(encoded)})
	}
	return encoded
}
