package dedup

import (
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// bufferedResultOverheadBytes is about the memory of a buffered result besides its previous value.
const bufferedResultOverheadBytes = 256

// ResultBuffer keeps in memory the previous values of successful results for which the disk has no space. The stored
// record of such a write only refuses its retries. The zero value is empty, and it is safe for concurrent use.
type ResultBuffer struct {
	mutex   sync.Mutex
	results map[resultKey][]byte
	// queue has the keys of results in the order of their insertion. The first datedCount have their expiresAt.
	queue      []queuedResult
	datedCount int
	byteCount  int64
}

type resultKey struct {
	request requestHash
	payload payloadHash
}

type queuedResult struct {
	key       resultKey
	expiresAt time.Duration
}

func getResultKey(write *wire.Write) resultKey {
	return resultKey{getRequestHash(write), getPayloadHash(write)}
}

// Add keeps previous, which must not change, as the result of write. It evicts the oldest results beyond maxBytes.
func (b *ResultBuffer) Add(write *wire.Write, previous []byte, maxBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := getResultKey(write)
	if !hasRequestHash(write) || b.results[key] != nil { // A batch that would have blocked is applied again.
		return
	}
	if b.results == nil {
		b.results = map[resultKey][]byte{}
	}
	b.results[key], b.queue, b.byteCount = previous, append(b.queue, queuedResult{key: key}), b.byteCount+getBufferedBytes(previous)
	for len(b.queue) > 0 && b.byteCount > maxBytes {
		b.evictOldest()
	}
}

func (b *ResultBuffer) evictOldest() {
	b.byteCount -= getBufferedBytes(b.results[b.queue[0].key])
	delete(b.results, b.queue[0].key)
	b.queue, b.datedCount = b.queue[1:], max(b.datedCount-1, 0)
}

func getBufferedBytes(previous []byte) int64 {
	return int64(cap(previous)) + bufferedResultOverheadBytes
}

// FindResult returns the first result of write, or nil.
func (b *ResultBuffer) FindResult(write *wire.Write) *wire.WriteResult {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if previous := b.results[getResultKey(write)]; previous != nil {
		return &wire.WriteResult{Previous: previous}
	}
	return nil
}

// Expire evicts the results that a call at least MinRetention earlier has seen. now is monotonic.
func (b *ResultBuffer) Expire(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for ; b.datedCount < len(b.queue); b.datedCount++ {
		b.queue[b.datedCount].expiresAt = now + MinRetention
	}
	for len(b.queue) > 0 && b.queue[0].expiresAt <= now {
		b.evictOldest()
	}
	if len(b.queue) == 0 {
		b.results, b.queue = nil, nil
	}
}

// GetMemoryBytes returns the size of the results.
func (b *ResultBuffer) GetMemoryBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.byteCount
}
