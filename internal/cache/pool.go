package cache

import (
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// poolCount is the number of pools of a worker, which divide Config.PoolBytes.
	poolCount = 7
	// maxPooledBufferBytes is the largest value or body for which a pooled item keeps its buffer.
	maxPooledBufferBytes = 2 << 10
	// prefetchDistance is how many items before their use a pool or a batch prefetches them.
	prefetchDistance = 3
)

// pool is a free list that belongs to one loop. It does not reset its items. They hold no reservation of a
// budget, so the pool has a limit of its own. Beyond that it keeps as many items as are in use: a backlog is shed and
// refilled by thousands at a time, and their garbage would keep the collector running just when CPU is short.
type pool[T any] struct {
	items []pooledItem[T]
	// freeBytes is negative while items exceeds the limit. usedCount counts the items between take and put.
	freeBytes, usedCount int
}

type pooledItem[T any] struct {
	item      *T
	byteCount int
}

func newPool[T any](config *Config) pool[T] { return pool[T]{freeBytes: config.PoolBytes / poolCount} }

func (p *pool[T]) take() *T {
	if p.usedCount++; len(p.items) == 0 {
		return new(T)
	}
	if ahead := len(p.items) - 1 - prefetchDistance; ahead >= 0 {
		prefetch.ForWrite(p.items[ahead].item)
	}
	return p.removeLast()
}

func (p *pool[T]) removeLast() *T {
	last := len(p.items) - 1
	removed := p.items[last]
	p.items[last].item = nil
	p.items, p.freeBytes = p.items[:last], p.freeBytes+removed.byteCount
	return removed.item
}

// put follows each take. bufferBytes is the memory of the item's slices.
func (p *pool[T]) put(item *T, bufferBytes int) {
	byteCount := int(unsafe.Sizeof(*item)) + bufferBytes
	p.items, p.freeBytes, p.usedCount = append(p.items, pooledItem[T]{item, byteCount}), p.freeBytes-byteCount, p.usedCount-1
	for p.freeBytes < 0 && len(p.items) > max(p.usedCount, 0) {
		p.removeLast()
	}
}

func getCapacityBytes[T any](items []T) int {
	var element T
	return cap(items) * int(unsafe.Sizeof(element))
}

// prefetchAhead prepares for iteration index of a loop over items, by prefetching the later ones.
func prefetchAhead[T interface{ prefetch() }](items []T, index int) {
	first := index + prefetchDistance
	if index == 0 {
		first = 0
	}
	for i := first; i <= index+prefetchDistance && i < len(items); i++ {
		items[i].prefetch()
	}
}

// resetBuffer empties a buffer of a pooled item, and drops it if it has grown too large to keep.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxPooledBufferBytes {
		return nil
	}
	return buffer[:0]
}

// inlineBytes holds the key, account name and value of most objects.
const inlineBytes = 384

// inlineStorage backs the byte slices of a pooled item. Unlike separate buffers it is contiguous
// with the item, so that one prefetch covers everything. The slices follow each other in it, and only
// the last may grow.
type inlineStorage [inlineBytes]byte

// getSpareCapacity returns an empty slice that starts where previous ends.
func getSpareCapacity(previous []byte) []byte { return previous[len(previous):] }

// pickLastBuffer returns the empty buffer that follows previous in an inlineStorage, or kept if that
// has outgrown the storage for an earlier request.
func pickLastBuffer(previous, kept []byte) []byte {
	if cap(kept) > inlineBytes {
		return kept[:0]
	}
	return getSpareCapacity(previous)
}

// resetSlice empties items and releases what they point to.
func resetSlice[T any](items []T) []T {
	clear(items)
	return items[:0]
}
