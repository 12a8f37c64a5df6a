package transport

// backlogChunkBytes is the largest size that the Go allocator serves from its caches.
const backlogChunkBytes = 32 << 10

// backlog is the flushed output that a socket has not accepted. Frames are encrypted only when the socket has
// accepted all that precedes them, so a reply that nobody reads costs one copy, however long the backlog is.
type backlog struct {
	// unsent is the rest of the last write, as it goes to the socket.
	unsent []byte
	// unsentCapacity is the size of the allocation that unsent is a suffix of.
	unsentCapacity int
	// chunks hold the plaintext that follows unsent. All but the last have backlogChunkBytes.
	chunks [][]byte
}

func (b *backlog) Len() int {
	if len(b.chunks) == 0 {
		return len(b.unsent)
	}
	return len(b.unsent) + (len(b.chunks)-1)*backlogChunkBytes + len(b.chunks[len(b.chunks)-1])
}

func (b *backlog) Cap() int { return b.unsentCapacity + len(b.chunks)*backlogChunkBytes }

func (b *backlog) appendUnsent(data []byte) {
	b.unsent = append(b.unsent, data...)
	b.unsentCapacity = max(b.unsentCapacity, cap(b.unsent))
}

func (b *backlog) discardUnsent(byteCount int) {
	if b.unsent = b.unsent[byteCount:]; len(b.unsent) == 0 {
		b.unsent, b.unsentCapacity = nil, 0
	}
}

func (b *backlog) appendFrames(frames []byte) {
	for len(frames) > 0 {
		if len(b.chunks) == 0 || len(b.chunks[len(b.chunks)-1]) == backlogChunkBytes {
			b.chunks = append(b.chunks, make([]byte, 0, backlogChunkBytes))
		}
		last := &b.chunks[len(b.chunks)-1]
		byteCount := min(len(frames), backlogChunkBytes-len(*last))
		*last, frames = append(*last, frames[:byteCount]...), frames[byteCount:]
	}
}

func (b *backlog) takeChunk() []byte {
	chunk := b.chunks[0]
	b.chunks[0] = nil
	b.chunks = b.chunks[1:]
	return chunk
}
