package blobstore

import "hash"

const (
	// inlineDigestBytes are hashed by the caller, so that a small object needs no goroutine.
	inlineDigestBytes = 256 << 10
	// digestBufferCount lets the hashing go on while the caller waits for the network or the disk.
	digestBufferCount = 4
)

// concurrentDigest hashes a large stream beside its transfer. MD5 takes longer than all other work of an upload.
type concurrentDigest struct {
	digest      hash.Hash
	inlineBytes int
	// Each buffer is in one of the two channels, or in use. Both are nil until the goroutine starts.
	filledBuffers, freeBuffers chan []byte
}

func (d *concurrentDigest) Write(data []byte) (int, error) {
	if d.inlineBytes < inlineDigestBytes {
		d.inlineBytes += len(data)
		return d.digest.Write(data)
	}
	if d.filledBuffers == nil {
		d.filledBuffers, d.freeBuffers = make(chan []byte, digestBufferCount), make(chan []byte, digestBufferCount)
		for range digestBufferCount {
			d.freeBuffers <- nil
		}
		go d.hashBuffers()
	}
	d.filledBuffers <- append((<-d.freeBuffers)[:0], data...)
	return len(data), nil
}

func (d *concurrentDigest) hashBuffers() {
	for buffer := range d.filledBuffers {
		d.digest.Write(buffer)
		d.freeBuffers <- buffer
	}
}

// stop returns once all written bytes are hashed, and ends the goroutine. No Write may follow.
func (d *concurrentDigest) stop() {
	if d.filledBuffers != nil {
		close(d.filledBuffers)
		for range digestBufferCount {
			<-d.freeBuffers
		}
		d.filledBuffers = nil
	}
}

// finishSum follows the last Write.
func (d *concurrentDigest) finishSum() []byte {
	d.stop()
	return d.digest.Sum(nil)
}
