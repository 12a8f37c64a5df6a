package pebbleengine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// spanFlushDelay is how long a deleted span stays in a memtable that does not fill. Deduplication
// records expire by span after any write, so this also flushes the last point deletions of a store
// that has become idle, which lets compactions free their space.
const spanFlushDelay = 30 * time.Second

// Encoding this many keys is about the work of writing bytesPerWorkReport.
const keysPerWorkReport = 512

// Commit implements storage.Engine.
func (e *Engine) Commit(batch storage.Batch) error {
	e.pacer.committedBytes.Add(int64(memtable.GetBatchSize(batch)))
	return convertError(e.memTables.commitBatch(batch))
}

// Flush implements storage.Engine.
func (e *Engine) Flush(pace storage.Pace) error {
	if pace == storage.Urgent {
		defer e.pacer.suspend()()
	}
	if err := e.memTables.flushTables(); err != nil {
		return fmt.Errorf("flush storage: %w", convertError(err))
	}
	return nil
}

func (e *Engine) isFlushImminent() bool {
	newest := e.memTables.getTables()[0]
	if !newest.tryPin() {
		return false
	}
	defer e.memTables.unpinTable(newest)
	return newest.GetSize() >= newest.GetCapacity()/16*15
}

// runFlusher flushes the frozen memtables until the engine's lifetime ends, or ends it on an error.
func (e *Engine) runFlusher() {
	for e.lifetime.Err() == nil {
		var idleTimeout <-chan time.Time
		if !e.options.IsDeterministic {
			idleTimeout = time.After(spanFlushDelay)
		}
		var err error
		select {
		case <-e.lifetime.Done():
		case table := <-e.memTables.frozen:
			err = e.flushTable(table)
		case <-idleTimeout:
			if tables := e.memTables.getTables(); len(tables) == 1 && len(tables[0].GetView().GetDeletedSpans()) > 0 {
				err = e.memTables.freezeTable(tables[0])
			}
		}
		if err != nil {
			e.cancelLifetime(fmt.Errorf("flush a memtable: %w", err))
		}
	}
}

// flushTable passes table to Pebble as one sorted batch, which is atomic. Pebble writes a batch that
// is too large for its own memtable directly to SSTs, and retries if that fails.
func (e *Engine) flushTable(table *memTable) error {
	batch, err := e.encodeTable(table)
	if err == nil {
		err = e.db.Apply(batch, pebble.NoSync)
	}
	if err != nil {
		return err
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-e.lifetime.Done():
		return context.Cause(e.lifetime)
	}
	e.pacer.sublevelCount.Store(e.db.Metrics().Levels[0].Sublevels)
	e.memTables.removeOldest(table)
	return nil
}

func (e *Engine) encodeTable(table *memTable) (*pebble.Batch, error) {
	table.flushBuffer = e.memTables.takeFlushBuffer(batchrepr.HeaderLen + table.GetSize())[:batchrepr.HeaderLen]
	clear(table.flushBuffer)
	batch, iterator := &pebble.Batch{}, memtable.Iterator{View: table.GetView()}
	err := batch.SetRepr(table.flushBuffer)
	for _, span := range iterator.GetDeletedSpans() {
		err = errors.Join(err, batch.DeleteRange(span.Start, span.End, nil))
	}
	for iterator.Seek(nil); iterator.Key != nil && err == nil; iterator.Next() {
		if batch.Count()%keysPerWorkReport == 0 {
			e.pacer.reportWork(bytesPerWorkReport)
		}
		if iterator.Value == nil {
			err = batch.Delete(iterator.Key, nil)
		} else {
			err = batch.Set(iterator.Key, iterator.Value, nil)
		}
	}
	return batch, err
}
