package lsm

import (
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// readQueue implements storage.ReadQueue.
type readQueue struct {
	*table.ReadQueue
	engine *Engine
}

// NewReadQueue implements storage.Engine.
func (e *Engine) NewReadQueue() (storage.ReadQueue, error) {
	queue, err := e.files.NewReadQueue()
	if err != nil {
		return nil, err
	}
	return readQueue{queue, e}, nil
}

func (q readQueue) StartGet(lookups []storage.Lookup, buffer []byte, done func(buffer []byte)) {
	b, buffer := q.engine.startReadBatch(lookups, buffer)
	if b.finishQueued == nil {
		b.finishQueued = func(buffer []byte) {
			e, done := b.engine, b.done
			e.finishReadBatch(b)
			done(buffer)
		}
	}
	b.engine, b.done = q.engine, done
	q.ReadQueue.StartGet(b.fileLookups, buffer, b.finishQueued)
}
