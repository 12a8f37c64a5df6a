package pebbleengine

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// maxMemTableCount is the number of full memtables at which writes stall.
const maxMemTableCount = 3

// memTable is one use of a memtable.Table, from its first write to its last reader. Its memory is
// reused, because new memory costs page faults.
type memTable struct {
	*memtable.Table
	// flushBuffer holds the Pebble batch of the table's flush, and is nil before it. Pebble iterators
	// refer to it only if they were opened during the flush, and their readers pin the table.
	flushBuffer []byte
	// pinCount counts the readers, plus 1 until the table is flushed. It never rises from 0.
	pinCount atomic.Int32
	// flushed is closed once the content is durable, and visible without the table.
	flushed chan struct{}
}

// tryPin returns false if the table has been flushed and released.
func (t *memTable) tryPin() bool {
	for count := t.pinCount.Load(); count > 0; count = t.pinCount.Load() {
		if t.pinCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// memTableQueue holds the batches that are not flushed yet. Each batch is in one table, and tables
// are flushed in order, so a crash loses a suffix of the batches.
type memTableQueue struct {
	// lifetime ends every wait, with the reason as its cause.
	lifetime context.Context
	logger   *slog.Logger
	capacity int
	// tables is newest first, and replaced on every change. Only its first table takes writes; the
	// others are frozen.
	tables atomic.Pointer[[]*memTable]
	// mutex is held to write to a table or to replace tables.
	mutex sync.RWMutex
	// frozen passes the tables to the flusher, and unused back from their last reader.
	frozen chan *memTable
	unused chan *memtable.Table
	// unusedFlushBuffer has room for one buffer, because one table is flushed at a time.
	unusedFlushBuffer chan []byte
	// retainedCount counts the flushed tables that readers still pin.
	retainedCount atomic.Int32
	// emptySpans learns of each batch while mutex is held, which orders that with every view.
	emptySpans emptySpanSet
}

func newMemTableQueue(lifetime context.Context, logger *slog.Logger, capacity int) (*memTableQueue, error) {
	q := &memTableQueue{
		lifetime: lifetime, logger: logger, capacity: capacity,
		frozen: make(chan *memTable, maxMemTableCount), unused: make(chan *memtable.Table, maxMemTableCount-1),
		unusedFlushBuffer: make(chan []byte, 1),
	}
	q.tables.Store(new([]*memTable))
	// The second table faults its first pages in now, and not while commits wait for it.
	second, err := memtable.New(capacity)
	if err != nil {
		return nil, err
	}
	if err := q.startTable(capacity); err != nil {
		second.Close()
		return nil, err
	}
	q.unused <- second
	return q, nil
}

func (q *memTableQueue) getTables() []*memTable { return *q.tables.Load() }

// startTable freezes the newest table and adds an empty one. It requires the mutex.
func (q *memTableQueue) startTable(minCapacity int) error {
	memory, err := q.allocateMemory(minCapacity)
	if err != nil {
		return err
	}
	table, older := &memTable{Table: memory, flushed: make(chan struct{})}, q.getTables()
	table.pinCount.Store(1)
	q.tables.Store(new(slices.Concat([]*memTable{table}, older)))
	if len(older) > 0 {
		q.frozen <- older[0]
	}
	return nil
}

func (q *memTableQueue) allocateMemory(minCapacity int) (*memtable.Table, error) {
	if minCapacity <= q.capacity {
		select {
		case memory := <-q.unused:
			memory.Reset()
			return memory, nil
		default:
		}
	}
	return memtable.New(max(minCapacity, q.capacity))
}

// takeFlushBuffer returns an empty buffer with a capacity of at least size.
func (q *memTableQueue) takeFlushBuffer(size int) []byte {
	select {
	case buffer := <-q.unusedFlushBuffer:
		if cap(buffer) >= size {
			return buffer[:0]
		}
	default:
	}
	// Unlike append, make clears large memory in steps, between which the collector can stop it.
	return make([]byte, 0, size+size/8)
}

// unpinTable does not block.
func (q *memTableQueue) unpinTable(t *memTable) {
	if t.pinCount.Add(-1) > 0 {
		return
	}
	q.retainedCount.Add(-1)
	// The list of tables may still refer to t, beyond its length.
	flushBuffer := t.flushBuffer
	t.flushBuffer = nil
	if t.GetCapacity() == q.capacity {
		select {
		case q.unusedFlushBuffer <- flushBuffer:
		default:
		}
		select {
		case q.unused <- t.Table:
			return
		default:
		}
	}
	go t.Close()
}

// commitBatch makes batch visible. It blocks while all tables are full.
func (q *memTableQueue) commitBatch(batch storage.Batch) error {
	for {
		oldest, err := q.tryCommit(batch)
		if oldest == nil {
			return err
		}
		q.logger.Warn("storage writes are stalled", "reason", "all memtables are full")
		if err := q.waitForFlush(oldest); err != nil {
			return err
		}
	}
}

// tryCommit returns the oldest table if batch must wait for its flush.
func (q *memTableQueue) tryCommit(batch storage.Batch) (oldest *memTable, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for tables := q.getTables(); !tables[0].TryApply(batch); tables = q.getTables() {
		if len(tables) == maxMemTableCount {
			return tables[len(tables)-1], nil
		}
		if err := q.startTable(memtable.GetBatchSize(batch)); err != nil {
			return nil, err
		}
	}
	q.emptySpans.recordWrites(batch.Writes)
	return nil, nil
}

// flushTables returns once every batch that was committed before the call has been flushed.
func (q *memTableQueue) flushTables() error {
	// Waiting for the older tables first lets concurrent calls share a flush, and stalls no commit.
	tables := q.getTables()
	if len(tables) > 1 {
		if err := q.waitForFlush(tables[1]); err != nil {
			return err
		}
	}
	if tables[0].tryPin() {
		defer q.unpinTable(tables[0])
		if tables[0].GetSize() == 0 {
			return nil
		}
	}
	if err := q.freezeTable(tables[0]); err != nil {
		return err
	}
	return q.waitForFlush(tables[0])
}

// freezeTable has no effect if t is frozen already. No older table may remain.
func (q *memTableQueue) freezeTable(t *memTable) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.getTables()[0] != t {
		return nil
	}
	return q.startTable(q.capacity)
}

func (q *memTableQueue) waitForFlush(t *memTable) error {
	select {
	case <-t.flushed:
		return nil
	case <-q.lifetime.Done():
		return context.Cause(q.lifetime)
	}
}

// removeOldest drops t, the oldest table, after its flush.
func (q *memTableQueue) removeOldest(t *memTable) {
	q.mutex.Lock()
	tables := q.getTables()
	q.tables.Store(new(tables[:len(tables)-1]))
	q.mutex.Unlock()
	q.retainedCount.Add(1)
	q.unpinTable(t)
	close(t.flushed)
}

// findValue returns a copy of the newest value of key, which is nil for a deletion. If exists is
// false, the flushed data decides. It does not block.
func (q *memTableQueue) findValue(key []byte) (value []byte, exists bool) {
	for _, t := range q.getTables() {
		if exists || !t.tryPin() {
			break
		}
		value, exists = t.Get(key)
		value = slices.Clone(value)
		q.unpinTable(t)
	}
	return value, exists
}

// close requires that all readers and the flusher have ended.
func (q *memTableQueue) close() {
	for _, t := range q.getTables() {
		t.Close()
	}
	for len(q.unused) > 0 {
		(<-q.unused).Close()
	}
}
