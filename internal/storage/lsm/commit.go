package lsm

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// Commit implements storage.Engine. Each batch is in one memtable, and those are flushed in order, so
// a crash loses a suffix of the batches.
func (e *Engine) Commit(batch storage.Batch) error {
	size := memtable.GetBatchSize(batch)
	e.committedBytes.Add(int64(size))
	if delay := e.merger.getCommitDelay(size); delay > 0 {
		e.delayCommit(delay)
	}
	for {
		oldest, err := e.commitUnlessStalled(batch, size)
		if oldest == nil {
			return err
		}
		if e.hasGoroutines() {
			e.counters.stallCount.Add(1)
			e.getLogger().Warn("storage writes are stalled", "reason", "all memtables are full")
		}
		if err := e.waitForFlush(oldest); err != nil {
			return err
		}
	}
}

// TryCommit implements storage.Engine. It also leaves the start of a memtable to Commit, because that clears megabytes.
func (e *Engine) TryCommit(batch storage.Batch) error {
	size := memtable.GetBatchSize(batch)
	if e.merger.getCommitDelay(size) > 0 {
		return storage.ErrWouldBlock
	}
	isLocked := e.commitMutex.TryLock()
	if !isLocked {
		return storage.ErrWouldBlock
	}
	defer e.commitMutex.Unlock()
	if err := e.checkWritable(); err != nil {
		return err
	}
	isApplied := e.tryApply(batch)
	if !isApplied {
		return storage.ErrWouldBlock
	}
	e.committedBytes.Add(int64(size))
	return nil
}

// tryApply returns false if batch does not fit the newest memtable. It requires commitMutex.
func (e *Engine) tryApply(batch storage.Batch) bool {
	t := e.versions.current.Load().memTables[0]
	isApplied := t.TryApply(batch)
	if isApplied {
		e.sequence++
		t.lastSequence = e.sequence
		e.addUntrackedSpans(e.sequence, batch.DeletedSpans...)
		e.emptySpans.recordWrites(batch.Writes)
		e.prefixWatches.RecordBatch(batch)
	}
	return isApplied
}

// delayCommit collects short delays, and makes concurrent commits wait in turn.
func (e *Engine) delayCommit(delay time.Duration) {
	e.counters.delayNanoseconds.Add(int64(delay))
	e.delayMutex.Lock()
	defer e.delayMutex.Unlock()
	if e.pendingDelay += delay; e.pendingDelay >= time.Millisecond {
		time.Sleep(e.pendingDelay)
		e.pendingDelay = 0
	}
}

// commitUnlessStalled returns the oldest memtable if batch must wait for its flush.
func (e *Engine) commitUnlessStalled(batch storage.Batch, size int) (oldest *memTable, err error) {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if err := e.checkWritable(); err != nil {
		return nil, err
	}
	for {
		isApplied := e.tryApply(batch)
		if isApplied {
			return nil, nil
		}
		if tables := e.versions.current.Load().memTables; len(tables) == maxMemTableCount {
			return tables[len(tables)-1], nil
		}
		if err := e.startMemTable(size); err != nil {
			return nil, err
		}
	}
}

// startMemTable freezes the newest memtable and adds an empty one. It requires commitMutex.
func (e *Engine) startMemTable(minCapacity int) error {
	t, err := e.memTables.take(minCapacity)
	if err != nil {
		return err
	}
	e.sequence++
	t.startSequence = e.sequence
	v := e.versions.current.Load()
	t.number = v.memTables[0].number + 1
	e.versions.publish(slices.Concat([]*memTable{t}, v.memTables), v.tree, v.directory, nil, nil)
	e.flusher.wake.notify()
	return nil
}

// Flush implements storage.Engine.
func (e *Engine) Flush(pace storage.Pace) error {
	if pace == storage.Urgent {
		e.flusher.urgentCount.Add(1)
		defer e.flusher.urgentCount.Add(-1)
	}
	if err := e.flushMemTables(); err != nil {
		return fmt.Errorf("flush storage: %w", err)
	}
	return nil
}

func (e *Engine) flushMemTables() error {
	// Waiting for the older tables first lets concurrent calls share a flush, and stalls no commit.
	tables := e.versions.current.Load().memTables
	if len(tables) > 1 {
		if err := e.waitForFlush(tables[1]); err != nil {
			return err
		}
	}
	if isEmpty, err := e.freezeMemTable(tables[0]); isEmpty || err != nil {
		return err
	}
	return e.waitForFlush(tables[0])
}

// freezeMemTable has no effect if t is empty or frozen already. No older table may remain.
func (e *Engine) freezeMemTable(t *memTable) (isEmpty bool, err error) {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if err := e.checkWritable(); err != nil || e.versions.current.Load().memTables[0] != t {
		return false, err
	}
	if t.GetSize() == 0 {
		return true, nil
	}
	return false, e.startMemTable(0)
}

// waitForFlush requires that t is frozen.
func (e *Engine) waitForFlush(t *memTable) error {
	if !e.hasGoroutines() {
		e.flusher.flushFrozen()
	}
	select {
	case <-t.flushed:
		return nil
	case <-e.lifetime.Done():
		return context.Cause(e.lifetime)
	}
}
