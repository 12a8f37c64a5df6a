package transport

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Buffers from minPooledBytes to maxRetainedBytes are pooled. They are mostly LIST pages, which
	// would otherwise be most of what a cache allocates.
	minPooledBytes = 8 << 10
	// A connection returns a pooled buffer after each write. From minBorrowedBytes on it takes one again, or batches
	// of about minPooledBytes would allocate the smaller ones anew.
	minBorrowedBytes = 2 << 10
	// maxPooledCount holds the pages of a backlog, until workers have sent them. Their garbage would otherwise start
	// collections just when CPU is short.
	maxPooledCount   = 512
	defaultPoolBytes = 16 << 20
)

// bufferPool keeps the last buffers that a loop has finished with. A rule by size would let those of one size fill it for good.
type bufferPool struct {
	buffers [][]byte // empty, oldest first
	// maxBytes, unless it is 0, bounds byteCount, the sum of the capacities.
	byteCount, maxBytes int
}

// take returns an empty buffer with at least the given capacity, or nil. That is the newest with less than twice as
// much, which the CPU's cache may still hold, or else the smallest.
func (p *bufferPool) take(capacity int) []byte {
	if capacity < minPooledBytes {
		return nil
	}
	bestIndex, bestCapacity := 0, math.MaxInt
	for index := len(p.buffers) - 1; index >= 0 && bestCapacity >= 2*capacity; index-- {
		if candidate := cap(p.buffers[index]); candidate >= capacity && candidate < bestCapacity {
			bestIndex, bestCapacity = index, candidate
		}
	}
	if bestCapacity == math.MaxInt {
		return nil
	}
	return p.remove(bestIndex)
}

func (p *bufferPool) remove(index int) []byte {
	buffer := p.buffers[index]
	p.buffers, p.byteCount = slices.Delete(p.buffers, index, index+1), p.byteCount-cap(buffer)
	return buffer
}

// put takes ownership of buffer, up to its capacity.
func (p *bufferPool) put(buffer []byte) {
	maxBytes := cmp.Or(p.maxBytes, math.MaxInt)
	if cap(buffer) < minPooledBytes || cap(buffer) > min(maxRetainedBytes, maxBytes) {
		return
	}
	p.buffers, p.byteCount = append(p.buffers, buffer[:0]), p.byteCount+cap(buffer)
	for len(p.buffers) > maxPooledCount || p.byteCount > maxBytes {
		p.remove(0)
	}
}

// grow is slices.Grow that prefers a pooled buffer to a new one.
func (p *bufferPool) grow(buffer []byte, count int) []byte {
	if needed := len(buffer) + count; needed > cap(buffer) {
		capacity := needed
		if needed >= minBorrowedBytes {
			capacity = max(needed, minPooledBytes)
		}
		if larger := p.take(capacity); larger != nil {
			larger = append(larger, buffer...)
			p.put(buffer)
			return larger
		}
	}
	return slices.Grow(buffer, count)
}
