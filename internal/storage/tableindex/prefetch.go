package tableindex

import (
	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// MaxPrefetchKeys is the number of keys whose runs fit in the CPU's cache together.
const MaxPrefetchKeys = 16

// Prefetch makes the following lookups of at most MaxPrefetchKeys keys faster, and has no other effect.
//
// A lookup is a chain of four cache misses: the tables, their slots, the location of the run and its
// bytes. Prefetch starts each of them for all keys before it waits for any.
func (x *Index) Prefetch(keys [][]byte) {
	v := x.acquireView()
	if v == nil {
		return
	}
	defer v.mutex.RUnlock()
	var memory [MaxPrefetchKeys]struct {
		hash   uint64
		tables []*table
		// run is the first that may have the key, and belongs to table.
		table *table
		run   *run
	}
	lookups := memory[:len(keys)]
	for index, key := range keys {
		l := &lookups[index]
		l.hash, l.tables = xxh3.HashSeed(key, x.options.HashSeed), v.tables[v.findInterval(key)]
		for _, t := range l.tables {
			prefetch.ForRead(t)
		}
	}
	for _, l := range lookups {
		for _, t := range l.tables {
			if t != nil && t.slots != nil {
				prefetch.ForRead(t.file)
				prefetch.ForRead(&t.slots[t.getHomeSlot(l.hash)])
			}
		}
	}
	for index := range lookups {
		l := &lookups[index]
		l.table, l.run = findFirstRun(l.tables, l.hash)
		prefetch.ForRead(l.run)
	}
	for _, l := range lookups {
		if l.run != nil {
			l.table.file.prefetchBytes(l.run.offset, l.run.length)
		}
	}
}

// ReadAhead starts the disk reads that lookups of keys will need, so that the disk serves them together.
func (x *Index) ReadAhead(keys [][]byte) {
	v := x.acquireView()
	if v == nil {
		return
	}
	defer v.mutex.RUnlock()
	for _, key := range keys {
		if t, r := findFirstRun(v.tables[v.findInterval(key)], xxh3.HashSeed(key, x.options.HashSeed)); r != nil {
			t.file.readAhead(r.offset, r.length)
		}
	}
}

// findFirstRun returns the run that a lookup would read first, or nil.
func findFirstRun(tables []*table, hash uint64) (*table, *run) {
	for _, t := range tables {
		if t == nil || t.slots == nil {
			break
		}
		for r := range t.findRuns(hash) {
			return t, r
		}
	}
	return nil, nil
}
