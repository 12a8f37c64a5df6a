// Package blockio reads, writes and caches files in blocks of 4 KiB. It bypasses the kernel's page
// cache where the file system allows that, and knows nothing of the content of a block.
package blockio

import (
	"math/bits"
	"unsafe"

	"github.com/zephyrline/zephyr/internal/base/scratch"
)

const (
	// BlockBytes is the alignment of every offset, length and buffer.
	BlockBytes = 4096
	// BufferBytes is the size of a sequential read or write. It reaches the bandwidth of a disk, and
	// delays another request by a fraction of a millisecond.
	BufferBytes = 256 << 10
)

// Buffer is reusable memory that is aligned for direct I/O.
type Buffer struct {
	// Bytes has the requested size, and arbitrary content.
	Bytes []byte
}

// bufferPools has a pool for each power of two from BlockBytes to BufferBytes.
var bufferPools [7]scratch.Pool[Buffer]

func getSizeClass(size int) int { return bits.Len(uint(size-1) / BlockBytes) }

// AcquireBuffer returns a buffer of blockCount blocks, which is positive.
func AcquireBuffer(blockCount int) *Buffer {
	size := blockCount * BlockBytes
	if size > BufferBytes {
		return &Buffer{Bytes: allocateAligned(size)}
	}
	class := getSizeClass(size)
	b := bufferPools[class].Take()
	if b.Bytes == nil {
		b.Bytes = allocateAligned(BlockBytes << class)
	}
	b.Bytes = b.Bytes[:size]
	return b
}

// Release ends the use of the buffer, which may be nil.
func (b *Buffer) Release() {
	if b != nil && len(b.Bytes) <= BufferBytes {
		bufferPools[getSizeClass(len(b.Bytes))].Put(b)
	}
}

func allocateAligned(size int) []byte {
	// The runtime aligns most such sizes by itself.
	if memory := make([]byte, size); uintptr(unsafe.Pointer(&memory[0]))%BlockBytes == 0 {
		return memory
	}
	memory := make([]byte, size+BlockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % BlockBytes)
	return memory[start : start+size : start+size]
}
