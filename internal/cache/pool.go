package cache

import "github.com/zephyrline/zephyr/internal/base/prefetch"

const (
	// maxPooledCount and maxPooledBufferBytes bound the memory that a burst leaves behind.
	maxPooledCount       = 4096
	maxPooledBufferBytes = 2 << 10
	// prefetchDistance is how many items before their use a pool or a batch prefetches them.
	prefetchDistance = 3
)

// pool is a free list that belongs to one loop. It does not reset its items.
type pool[T any] struct{ items []*T }

func (p *pool[T]) take() *T {
	last := len(p.items) - 1
	if last < 0 {
		return new(T)
	}
	if last >= prefetchDistance {
		prefetch.ForWrite(p.items[last-prefetchDistance])
	}
	item := p.items[last]
	p.items = p.items[:last]
	return item
}

func (p *pool[T]) put(item *T) {
	if len(p.items) < maxPooledCount {
		p.items = append(p.items, item)
	}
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
