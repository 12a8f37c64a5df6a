package cache

import (
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
)

// entryBatcher is one loop's access to the entry table. It collects the gets and the updates of an
// iteration, so that their cache misses overlap. A lookup sees every earlier update of the loop, and
// other loops see an update by the end of its iteration.
type entryBatcher struct {
	// table and updater are nil if caching is off.
	table   *entrytable.Table
	updater *entrytable.Updater
	flusher *event.Trigger

	// gets have not started their first attempt.
	gets      []readHandle
	keyHashes []uint64 // one per get
}

func newEntryBatcher(loop event.Loop, table *entrytable.Table) *entryBatcher {
	b := &entryBatcher{table: table}
	if table != nil {
		b.updater = table.NewUpdater()
	}
	b.flusher = event.NewTrigger(loop, b.flush)
	return b
}

// enqueueGet starts the first attempt of g within this iteration.
func (b *entryBatcher) enqueueGet(g *get) {
	if b.table != nil {
		g.entryHash = b.table.HashKey(g.key)
	}
	b.gets, b.keyHashes = append(b.gets, g.getHandle()), append(b.keyHashes, g.entryHash)
	if len(b.gets) == entrytable.MaxBatchLength {
		b.flush()
		g.worker.fetcher.memory.flush() // The gets are still in the CPU's cache.
	} else {
		b.flusher.Schedule()
	}
}

func (b *entryBatcher) flush() {
	if b.table != nil {
		b.updater.Flush()
		b.table.Prefetch(b.keyHashes)
	}
	for _, handle := range b.gets {
		if handle.isCurrent() {
			handle.read.task.startAttempt()
		}
	}
	b.gets, b.keyHashes = resetSlice(b.gets), b.keyHashes[:0]
}

// lookUp is [entrytable.Table.Lookup] after the pending updates.
func (b *entryBatcher) lookUp(entryHash uint64, key, buffer []byte, tryReserve func(int) bool) (entry entrytable.Entry, isFound bool) {
	if b.table == nil {
		return entrytable.Entry{Value: buffer}, false
	}
	b.updater.Flush()
	return b.table.Lookup(entryHash, key, buffer, tryReserve)
}

func (b *entryBatcher) store(key []byte, entry entrytable.Entry) {
	if b.table != nil {
		b.storeHashed(b.table.HashKey(key), key, entry)
	}
}

func (b *entryBatcher) storeHashed(entryHash uint64, key []byte, entry entrytable.Entry) {
	if b.table != nil {
		b.updater.Store(entryHash, key, entry)
		b.flusher.Schedule()
	}
}

func (b *entryBatcher) advance(entryHash uint64, key []byte, tag routing.Tag, barrier, position routing.Position) {
	if b.table != nil {
		b.updater.Advance(entryHash, key, tag, barrier, position)
		b.flusher.Schedule()
	}
}
