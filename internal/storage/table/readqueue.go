package table

import "github.com/zephyrline/zephyr/internal/storage/blockio"

// ReadQueue performs lookups for an event loop.
type ReadQueue struct {
	*blockio.ReadQueue
	store *Store
}

// NewReadQueue fails if the kernel refuses its resources. The queue is closed before the store.
func (s *Store) NewReadQueue() (*ReadQueue, error) {
	queue, err := s.disk.NewReadQueue()
	return &ReadQueue{queue, s}, err
}

// StartGet is like Store.Get, but passes the buffer to done, either before it returns or from Poll. It may
// leave any lookup incomplete, and then ignore it or set Err.
func (q *ReadQueue) StartGet(lookups []Lookup, buffer []byte, done func(buffer []byte)) {
	b := q.store.acquireBatch(buffer)
	b.startLookups(lookups[:min(len(lookups), readBatchSize)])
	q.readBlocked(b, done)
}

func (q *ReadQueue) readBlocked(b *lookupBatch, done func(buffer []byte)) {
	if len(b.blocked) == 0 {
		done(b.release())
		return
	}
	q.Start(b.prepareReads(), func() {
		b.finishReads()
		q.readBlocked(b, done)
	})
}
