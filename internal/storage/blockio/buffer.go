// Package blockio reads, writes and caches files in blocks of 4 KiB. It bypasses the kernel's page
// cache where the file system allows that, and knows nothing of the content of a block.
package blockio

import (
	"sync"
	"unsafe"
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
	// Bytes has at least BufferBytes, with arbitrary content.
	Bytes []byte
}

var bufferPool = sync.Pool{New: func() any { return &Buffer{Bytes: allocateAligned(BufferBytes)} }}

// AcquireBuffer returns a buffer of at least size bytes.
func AcquireBuffer(size int) *Buffer {
	if size > BufferBytes {
		return &Buffer{Bytes: allocateAligned(size)}
	}
	return bufferPool.Get().(*Buffer)
}

// Release ends the use of the buffer, which may be nil.
func (b *Buffer) Release() {
	if b != nil && len(b.Bytes) == BufferBytes {
		bufferPool.Put(b)
	}
}

func allocateAligned(size int) []byte {
	memory := make([]byte, size+BlockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % BlockBytes)
	return memory[start : start+size : start+size]
}
