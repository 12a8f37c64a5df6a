package transport

import "slices"

const (
	// Buffers from minPooledBytes to maxRetainedBytes are pooled. They are mostly LIST pages, which
	// would otherwise be most of what a cache allocates.
	minPooledBytes = 8 << 10
	// maxPooledCount holds the pages that a commit releases at once, until workers have sent them.
	maxPooledCount   = 64
	defaultPoolBytes = 16 << 20
)

// bufferPool keeps the largest buffers that a loop has finished with.
type bufferPool struct {
	buffers [][]byte // empty, in ascending order of capacity
	// maxBytes, unless it is 0, bounds byteCount, the sum of the capacities.
	byteCount, maxBytes int
}

// take returns an empty buffer with at least the given capacity, or nil.
func (p *bufferPool) take(capacity int) []byte {
	index := p.findIndex(capacity)
	if capacity < minPooledBytes || index == len(p.buffers) {
		return nil
	}
	return p.remove(index)
}

func (p *bufferPool) remove(index int) []byte {
	buffer := p.buffers[index]
	p.buffers, p.byteCount = slices.Delete(p.buffers, index, index+1), p.byteCount-cap(buffer)
	return buffer
}

// put takes ownership of buffer, up to its capacity.
func (p *bufferPool) put(buffer []byte) {
	if cap(buffer) < minPooledBytes || cap(buffer) > maxRetainedBytes {
		return
	}
	p.buffers = slices.Insert(p.buffers, p.findIndex(cap(buffer)), buffer[:0])
	if p.byteCount += cap(buffer); len(p.buffers) > maxPooledCount {
		p.remove(0)
	}
	if p.maxBytes > 0 && p.byteCount > p.maxBytes {
		p.remove(len(p.buffers) - 1)
	}
}

// grow is slices.Grow that prefers a pooled buffer to a new one.
func (p *bufferPool) grow(buffer []byte, count int) []byte {
	if needed := len(buffer) + count; needed > cap(buffer) {
		if larger := p.take(needed); larger != nil {
			larger = append(larger, buffer...)
			p.put(buffer)
			return larger
		}
	}
	return slices.Grow(buffer, count)
}

func (p *bufferPool) findIndex(capacity int) int {
	index, _ := slices.BinarySearchFunc(p.buffers, capacity, func(buffer []byte, capacity int) int { return cap(buffer) - capacity })
	return index
}
