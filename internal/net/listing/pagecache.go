package listing

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// Only pages within these sizes are cached. A smaller one would displace one that saves more.
	minCachedPageBytes = 2 << 10
	maxCachedPageBytes = 20 << 10
)

// PageCache remembers the encoding of recently listed records. The directories that are listed most
// are those being written, whose records are in memtables and have no stored page to copy. A page is
// found by the SHA-256 of its records, so nothing is ever invalidated. It is safe for concurrent use.
type PageCache struct {
	slots []cachedPage
}

// cachedPage is overwritten in place, because most pages are never used again.
type cachedPage struct {
	mutex   sync.Mutex
	hash    [sha256.Size]byte
	encoded []byte
}

// NewPageCache returns a cache of about maxBytes at most.
func NewPageCache(maxBytes int64) *PageCache {
	return &PageCache{slots: make([]cachedPage, max(1, maxBytes/maxCachedPageBytes))}
}

// appendPage appends a field with the encoding of records to items. c may be nil.
func (c *PageCache) appendPage(items, records []byte, encode func() []byte) []byte {
	if c == nil || len(records) < minCachedPageBytes {
		return appendBytesField(items, PagesField, encode())
	}
	hash := sha256.Sum256(records)
	cached := &c.slots[binary.BigEndian.Uint64(hash[:])%uint64(len(c.slots))]
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.hash == hash {
		return appendBytesField(items, PagesField, cached.encoded)
	}
	encoded := encode()
	if len(encoded) >= minCachedPageBytes && len(encoded) <= maxCachedPageBytes {
		cached.hash = hash
		cached.encoded = append(slices.Grow(cached.encoded[:0], maxCachedPageBytes), encoded...)
	}
	return appendBytesField(items, PagesField, encoded)
}
