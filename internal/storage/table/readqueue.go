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
	if b.queued.Done == nil {
		b.queued.Done = func() {
			b.finishReads()
			b.continueQueued()
		}
	}
	b.queue, b.unstarted, b.done, b.isOnLoop = q.ReadQueue, lookups, done, true
	b.continueQueued()
}

// queuedLookups is the state of a lookupBatch in a ReadQueue.
type queuedLookups struct {
	queue     *blockio.ReadQueue
	queued    blockio.QueuedBatch
	unstarted []Lookup
	done      func(buffer []byte)
}

func (b *lookupBatch) continueQueued() {
	for len(b.blocked) == 0 && len(b.unstarted) > 0 {
		count := min(len(b.unstarted), readBatchSize)
		b.startLookups(b.unstarted[:count])
		b.unstarted = b.unstarted[count:]
	}
	if len(b.blocked) > 0 {
		b.queued.Reads = b.prepareReads()
		b.queue.Start(&b.queued)
		return
	}
	done := b.done
	b.queue, b.unstarted, b.done = nil, nil, nil
	done(b.release())
}
