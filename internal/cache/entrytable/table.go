// Package entrytable holds a cache node's entries in memory that the garbage collector never scans.
//
// The table is split into shards, each with a lock, a hash index and two FIFO queues of records.
// The records live in an anonymous mapping, in the order of their queue, so there are no list
// pointers, no size classes and no fragmentation. A lookup reads one index slot and one record.
//
// Eviction is S3-FIFO. A new entry joins the probation queue. At its head, an entry that was read
// moves to the main queue, and any other is evicted and leaves a fingerprint in the ghost table,
// which sends it straight to the main queue if it returns. The main queue is a CLOCK. So a scan of
// cold keys displaces only the probation queue, and entries that nobody reads age out.
//
// The table decides nothing about freshness: it may drop any entry or update at any time.
package entrytable

import (
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/dchest/siphash"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// MinMemoryBytes is the memory of the smallest table.
	MinMemoryBytes = 1 << 20
	// maxMemoryBytes, 64 GiB, is all that an address can reach.
	maxMemoryBytes = recordAlignment << 32

	maxShardCount   = 256
	minShardBytes   = 1 << 20
	minShardEntries = 1024

	// An entry takes up to indexBytesPerEntry in the index and the ghost table. To bound them, the
	// table holds at most one entry per minBytesPerEntry of its memory.
	indexBytesPerEntry = 24
	minBytesPerEntry   = 160
)

// Entry is the state of a key at an applied position.
type Entry struct {
	Tag      routing.Tag
	Position routing.Position
	// Value is empty if the key does not exist.
	Value []byte
}

// Table maps keys to entries. It is safe for concurrent use. Each method takes the key together
// with its [Table.HashKey].
type Table struct {
	arena  *arena
	shards []shard // a power of two
	secret [2]uint64
}

// New returns a table that uses at most memoryBytes, and holds at most maxEntries unless that is 0.
// Memory becomes resident only as entries need it. It draws the secret of HashKey from random.
func New(memoryBytes, maxEntries int64, random rand.Source) (*Table, error) {
	if memoryBytes < MinMemoryBytes {
		return nil, fmt.Errorf("cache memory is %d bytes; the minimum is %d", memoryBytes, MinMemoryBytes)
	}
	memoryBytes = min(memoryBytes, maxMemoryBytes)
	if maxEntries <= 0 || maxEntries > memoryBytes/minBytesPerEntry {
		maxEntries = memoryBytes / minBytesPerEntry
	}
	shardCount := max(1, min(maxShardCount, memoryBytes/minShardBytes, maxEntries/minShardEntries))
	shardCount = 1 << (bits.Len64(uint64(shardCount)) - 1)
	blocksPerShard := (memoryBytes - maxEntries*indexBytesPerEntry) / shardCount / blockBytes

	memory, err := newArena(int(shardCount*blocksPerShard), int(maxEntries))
	if err != nil {
		return nil, err
	}
	t := &Table{arena: memory, shards: make([]shard, shardCount), secret: [2]uint64{random.Uint64(), random.Uint64()}}
	for i := range t.shards {
		t.shards[i].initialize(memory, int(blocksPerShard), int(maxEntries/shardCount))
	}
	return t, nil
}

// HashKey returns the hash under which the table indexes key. A lookup compares all keys of one hash,
// so users must not be able to predict it.
func (t *Table) HashKey(key []byte) uint64 { return siphash.Hash(t.secret[0], t.secret[1], key) }

// Lookup returns the entry of key and counts the access. It appends the value to buffer.
// If buffer would have to grow, it first calls tryReserve, unless that is nil, with the size of the
// value, and reports a miss if that fails. tryReserve runs under a lock of the table.
func (t *Table) Lookup(hash uint64, key, buffer []byte, tryReserve func(valueBytes int) bool) (entry Entry, isFound bool) {
	s := t.lockShard(hash)
	defer s.mutex.Unlock()
	_, found := s.findRecord(uint32(hash), key)
	if found == nil {
		return Entry{Value: buffer}, false
	}
	if found.frequency < maxFrequency { // A write would take a hot record out of the other CPUs' caches.
		found.frequency++
	}
	value := found.getValue()
	if len(value) > cap(buffer)-len(buffer) && tryReserve != nil && !tryReserve(len(value)) {
		return Entry{Value: buffer}, false
	}
	return Entry{Tag: found.getTag(), Position: found.position, Value: append(buffer, value...)}, true
}

// Store sets the entry of key, unless the table has a later position under the same tag.
func (t *Table) Store(hash uint64, key []byte, entry Entry) {
	s := t.lockShard(hash)
	defer s.mutex.Unlock()
	s.storeEntry(uint32(hash), key, entry)
}

// Advance raises the position of key's entry to position, if the entry has the given tag and
// satisfies barrier.
func (t *Table) Advance(hash uint64, key []byte, tag routing.Tag, barrier, position routing.Position) {
	s := t.lockShard(hash)
	defer s.mutex.Unlock()
	if _, found := s.findRecord(uint32(hash), key); found != nil && found.getTag() == tag && found.position >= barrier {
		found.position = max(found.position, position)
	}
}

// Usage describes the contents of a table.
type Usage struct {
	EntryCount int64
	// ResidentBytes counts the blocks that have been used, the indexes and the ghost tables.
	ResidentBytes int64
	EvictionCount int64
}

// GetUsage returns the sums over all shards.
func (t *Table) GetUsage() Usage {
	usage := Usage{ResidentBytes: t.arena.usedBlockCount.Load() * blockBytes}
	for i := range t.shards {
		s := &t.shards[i]
		s.mutex.Lock()
		usage.EntryCount += int64(s.index.count)
		usage.ResidentBytes += int64(8*len(s.index.slots) + 2*len(s.ghosts))
		usage.EvictionCount += s.evictionCount
		s.mutex.Unlock()
	}
	return usage
}

// Close releases the memory. Afterwards the table is empty and stores nothing.
func (t *Table) Close() {
	for i := range t.shards {
		s := &t.shards[i]
		s.mutex.Lock()
		s.initialize(nil, 0, 0)
		s.mutex.Unlock()
	}
	t.arena.close()
}

// getShard uses the upper half of hash. The shard uses the lower half.
func (t *Table) getShard(hash uint64) *shard { return &t.shards[int(hash>>32)&(len(t.shards)-1)] }

func (t *Table) lockShard(hash uint64) *shard {
	s := t.getShard(hash)
	s.mutex.Lock()
	return s
}
