package transport

import "slices"

const (
	// Buffers from minPooledBytes to maxRetainedBytes are pooled. They are mostly LIST pages, which
	// would otherwise be most of what a cache allocates.
	minPooledBytes = 8 << 10
	maxPooledCount = 16
)

// bufferPool keeps the largest buffers that a loop has finished with.
type bufferPool struct {
	buffers [][]byte // empty, in ascending order of capacity
}

// take returns an empty buffer with at least the given capacity, or nil.
func (p *bufferPool) take(capacity int) []byte {
	index := p.findIndex(capacity)
	if capacity < minPooledBytes || index == len(p.buffers) {
		return nil
	}
	buffer := p.buffers[index]
	p.buffers = slices.Delete(p.buffers, index, index+1)
	return buffer
}

// put takes ownership of buffer, up to its capacity.
func (p *bufferPool) put(buffer []byte) {
	if cap(buffer) < minPooledBytes || cap(buffer) > maxRetainedBytes {
		return
	}
	p.buffers = slices.Insert(p.buffers, p.findIndex(cap(buffer)), buffer[:0])
	if len(p.buffers) > maxPooledCount {
		p.buffers = slices.Delete(p.buffers, 0, 1)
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
