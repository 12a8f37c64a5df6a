package entrytable

import (
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// MaxBatchLength is enough keys to hide the latency of memory, and few enough that what is
	// prefetched for them fits in the L1 cache.
	MaxBatchLength = 32
	// typicalRecordBytes is how much of a record is prefetched. Its size is in the record itself.
	typicalRecordBytes = 256
)

// Prefetch prepares for lookups of hashes. A lookup is three dependent cache misses: the shard, the
// slot and the record. Each step here overlaps one of them across all keys.
func (t *Table) Prefetch(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.ForWrite(&t.getShard(hash).mutex)
	}
	for _, hash := range hashes {
		s := t.lockShard(hash)
		s.index.prefetchSlots(uint32(hash))
		s.mutex.Unlock()
	}
	for _, hash := range hashes {
		s := t.lockShard(hash)
		s.prefetchRecord(uint32(hash))
		s.mutex.Unlock()
	}
}

// Updater collects calls of [Table.Store] and [Table.Advance], so that their cache misses overlap.
// They take effect in order, at the latest in Flush. It belongs to one goroutine.
type Updater struct {
	table   *Table
	updates []update
	hashes  []uint64 // one per update
	data    []byte   // holds the keys and values of updates
}

type update struct {
	key   []byte
	entry Entry
	// barrier is 0 for a Store.
	barrier routing.Position
}

// NewUpdater returns an updater of t.
func (t *Table) NewUpdater() *Updater { return &Updater{table: t} }

// Store is like [Table.Store]. It copies key and the value.
func (u *Updater) Store(hash uint64, key []byte, entry Entry) {
	entry.Value = u.copyBytes(entry.Value)
	u.addUpdate(hash, update{key: u.copyBytes(key), entry: entry})
}

// Advance is like [Table.Advance]. It copies key.
func (u *Updater) Advance(hash uint64, key []byte, tag routing.Tag, barrier, position routing.Position) {
	// Every entry has a position, so the barriers 0 and 1 are equivalent.
	u.addUpdate(hash, update{key: u.copyBytes(key), entry: Entry{Tag: tag, Position: position}, barrier: max(1, barrier)})
}

func (u *Updater) copyBytes(source []byte) []byte {
	u.data = append(u.data, source...)
	return u.data[len(u.data)-len(source):]
}

func (u *Updater) addUpdate(hash uint64, added update) {
	u.updates, u.hashes = append(u.updates, added), append(u.hashes, hash)
	if len(u.updates) == MaxBatchLength {
		u.Flush()
	}
}

// Flush applies the collected updates.
func (u *Updater) Flush() {
	if len(u.updates) > 0 {
		u.applyUpdates()
	}
}

func (u *Updater) applyUpdates() {
	t := u.table
	for i, hash := range u.hashes {
		if u.updates[i].barrier == 0 {
			prefetch.ForWrite(t.getShard(hash))
		}
	}
	t.Prefetch(u.hashes)
	for i, hash := range u.hashes {
		if next := &u.updates[i]; next.barrier == 0 {
			s := t.lockShard(hash)
			s.prefetchInsertion(uint32(hash), getRecordSize(len(next.key), len(next.entry.Value)))
			s.mutex.Unlock()
		}
	}
	for i, hash := range u.hashes {
		if next := &u.updates[i]; next.barrier == 0 {
			t.Store(hash, next.key, next.entry)
		} else {
			t.Advance(hash, next.key, next.entry.Tag, next.barrier, next.entry.Position)
		}
	}
	u.updates, u.hashes, u.data = u.updates[:0], u.hashes[:0], u.data[:0]
}
