package replica

import (
	"math/bits"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// Buffers have classesPerDoubling sizes between two powers of two, so at most an eighth of one is unused.
	classBits          = 3
	classesPerDoubling = 1 << classBits
	minBufferBits      = 6
	maxBufferBits      = 19
	classCount         = (maxBufferBits-minBufferBits)*classesPerDoubling + 1
	// The CPU prefetches the rest of a longer buffer by itself.
	maxPrefetchedBytes = 512
)

// EntryPool reuses the data of truncated entries, which would otherwise be most of a store's garbage. Each cycle of the
// garbage collector stalls the loops (journal/garbage.md). The zero value keeps nothing.
//
// An unsent message or a batch of the log may still refer to a truncated entry. Two batches can exist at once,
// and a message leaves in the iteration that queues it. So a buffer is reused only after two more batches are durable.
type EntryPool struct {
	// MaxBytes bounds byteCount, the capacity of all buffers.
	MaxBytes  int
	byteCount int
	// A buffer moves from retired to aged, and then to free.
	retired, aged [][]byte
	free          [classCount][][]byte
}

// getSizeClass returns the smallest class whose buffers hold size bytes, and their capacity.
func getSizeClass(size int) (class, capacity int) {
	last := uint(max(size, 1<<minBufferBits) - 1)
	shift := bits.Len(last) - classBits - 1
	stepCount := int(last>>shift) + 1
	return (shift+classBits-minBufferBits-1)*classesPerDoubling + stepCount, stepCount << shift
}

// take returns size bytes with arbitrary content.
func (p *EntryPool) take(size int) []byte {
	class, capacity := getSizeClass(size)
	if size == 0 || class >= classCount {
		return make([]byte, size)
	}
	last := len(p.free[class]) - 1
	if last < 0 {
		return make([]byte, size, capacity)
	}
	buffer := p.free[class][last]
	p.free[class][last] = nil
	p.free[class], p.byteCount = p.free[class][:last], p.byteCount-capacity
	if last > 0 {
		prefetch.BytesForWrite(unsafe.SliceData(p.free[class][last-1]), min(capacity, maxPrefetchedBytes))
	}
	return buffer[:size]
}

// retire takes ownership of a result of take. A full pool starts anew, because its sizes may no longer be needed.
func (p *EntryPool) retire(buffer []byte) {
	if len(buffer) == 0 || cap(buffer) > min(1<<maxBufferBits, p.MaxBytes) {
		return
	}
	if p.byteCount+cap(buffer) > p.MaxBytes {
		*p = EntryPool{MaxBytes: p.MaxBytes}
	}
	p.retired, p.byteCount = append(p.retired, buffer), p.byteCount+cap(buffer)
}

// HandleBatchSynced follows the write of each batch of the log.
func (p *EntryPool) HandleBatchSynced() {
	for _, buffer := range p.aged {
		class, _ := getSizeClass(cap(buffer))
		p.free[class] = append(p.free[class], buffer)
	}
	clear(p.aged)
	p.retired, p.aged = p.aged[:0], p.retired
}
