// Package tableindex answers point reads and scans from the SSTs of a Pebble database without Pebble.
//
// A Pebble lookup opens an iterator per level, and searches a filter, an index block and a data
// block through the block cache: dozens of dependent cache misses. This package keeps a hash index
// of each file in memory, about 7 bytes per key. A lookup probes one slot per level, and reads a
// few entries from the page cache: through a mapping if all files fit there, and otherwise with one
// system call, which can refuse to wait for the disk. A scan starts from a sparse ordered index, and also reads the page cache directly.
//
// The index is derived from the files and never stored. Wherever it cannot answer, because a file
// is new, damaged, unusual or beyond the memory limit, it says so, and the caller asks Pebble.
package tableindex

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const (
	// A flush waits for refreshes, so each reads a bounded amount. New files are in the page cache.
	// The backlog, which starts with all files, may be on disk.
	maxNewFileBytes = 512 << 20
	maxBacklogBytes = 32 << 20
	// pauseFactor times the duration of listing the files separates two refreshes without a backlog,
	// which bounds the CPU share of the listing in a large database.
	pauseFactor = 50
)

// Options configures an Index.
type Options struct {
	FS        vfs.FS
	Directory string
	// MaxMemoryBytes first takes the hash slots from the lowest files, which leaves a third of their
	// index. Then it stops the indexing of further files, as MaxFileCount does. Upper levels come first.
	MaxMemoryBytes int64
	MaxFileCount   int
	// MaxMappedBytes is the size of all files up to which the page cache is expected to keep them, so
	// that new ones are mapped.
	MaxMappedBytes int64
	// HashSeed should be random, so that clients cannot choose keys that collide.
	HashSeed uint64
	// YieldCPU, unless nil, is called between the blocks of a new file. The files from before a boot
	// are indexed at full speed, because reads are slow until then.
	YieldCPU func()
	Logger   *slog.Logger
}

// Index follows the SSTs of one database. It is safe for concurrent use.
type Index struct {
	options Options
	// view is nil while the index can answer nothing.
	view        atomic.Pointer[view]
	changes     chan struct{}
	memoryBytes atomic.Int64
	mappedBytes atomic.Int64
	isWarm      atomic.Bool

	// mutex orders the refreshes, and guards the fields below.
	mutex   sync.Mutex
	builder tableBuilder
	// tables maps a file number to its index, or to nil if indexing has failed.
	tables map[uint64]*table
	// backlog has the files that the last refresh listed and left out. It is nil before the first.
	backlog map[uint64]bool
	// droppedSlots are freed once the view that may use them has been replaced.
	droppedSlots [][]uint32
}

// New returns an index that answers nothing until its first refresh.
func New(options Options) *Index {
	// During a refresh, the old and the new tables both exist.
	builder := tableBuilder{hashSeed: options.HashSeed, misses: &missLimiter{}, arena: newArena(int(max(2*options.MaxMemoryBytes, 1)))}
	return &Index{options: options, changes: make(chan struct{}, 1), builder: builder}
}

// Get returns a copy of the value of key, or nil if there is none. It reflects the files of the last
// refresh. Unless mayBlock is set, Get does not wait for the disk. If isKnown is false, the
// index could not answer.
func (x *Index) Get(key []byte, mayBlock bool) (value []byte, isKnown bool) {
	v := x.acquireView()
	if v == nil {
		return nil, false
	}
	defer v.mutex.RUnlock()
	return v.findKey(key, xxh3.HashSeed(key, x.options.HashSeed), mayBlock)
}

// acquireView returns nil, or the current view with its mutex held shared.
func (x *Index) acquireView() *view {
	for {
		// The mutex of a view is locked only after its replacement.
		if v := x.view.Load(); v == nil || v.mutex.TryRLock() {
			return v
		}
	}
}

// ScheduleRefresh tells Run that the set of files has changed. It does not block.
func (x *Index) ScheduleRefresh() {
	select {
	case x.changes <- struct{}{}:
	default:
	}
}

// Run performs the scheduled refreshes until done is closed.
func (x *Index) Run(db *pebble.DB, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-x.changes:
		}
		select {
		case <-done:
			return
		case <-time.After(x.refreshView(db)):
		}
	}
}

// Refresh makes the index reflect the current files of db.
func (x *Index) Refresh(db *pebble.DB) { x.refreshView(db) }

// refreshView returns the pause before the next refresh in the background.
func (x *Index) refreshView(db *pebble.DB) time.Duration {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	start := time.Now()
	levels, err := db.SSTables()
	if err != nil {
		x.options.Logger.Warn("listing the storage files failed", "error", err)
		x.replaceView(nil, nil)
		return 0
	}
	slices.Reverse(levels[0]) // Pebble lists the oldest file of level 0 first.
	files := slices.Concat(levels...)
	listDuration := time.Since(start)

	tables, isComplete := x.collectTables(files)
	spans := make([]span, len(files))
	for index, file := range files {
		spans[index] = span{start: file.Smallest.UserKey, end: file.Largest.UserKey, table: tables[uint64(file.BackingSSTNum)]}
		if !file.Largest.IsExclusiveSentinel() {
			spans[index].end = slices.Concat(file.Largest.UserKey, []byte{0})
		}
	}
	x.replaceView(newView(spans), tables)
	if !isComplete {
		x.ScheduleRefresh()
		return 0
	}
	x.isWarm.Store(true)
	return pauseFactor * listDuration
}

// IsWarm reports whether the files from before the boot have been indexed, as far as the limits allow.
func (x *Index) IsWarm() bool { return x.isWarm.Load() }

// collectTables returns the indexes of files, in order, as far as the limits allow. If isComplete is
// false, another refresh would index more.
func (x *Index) collectTables(files []pebble.SSTableInfo) (tables map[uint64]*table, isComplete bool) {
	tables, isComplete = map[uint64]*table{}, true
	backlog := map[uint64]bool{}
	var orderedBytes, mappedBytes, fileBytes, newFileBytes, backlogBytes int64
	for _, file := range files {
		fileBytes += int64(file.Size)
	}
	isMapped := fileBytes <= x.options.MaxMappedBytes
	for _, file := range files {
		number := uint64(file.BackingSSTNum)
		if _, isCollected := tables[number]; isCollected {
			continue
		}
		if orderedBytes >= x.options.MaxMemoryBytes || len(tables) >= x.options.MaxFileCount {
			backlog[number] = true
			continue
		}
		t, isKnown := x.tables[number]
		isNew := x.backlog != nil && !x.backlog[number]
		switch {
		case isKnown:
		case isNew && newFileBytes < maxNewFileBytes:
			t, newFileBytes = x.indexFile(number, isMapped, x.options.YieldCPU), newFileBytes+int64(file.Size)
		case backlogBytes < maxBacklogBytes:
			t, backlogBytes = x.indexFile(number, isMapped, nil), backlogBytes+int64(file.Size)
		default:
			backlog[number], isComplete = true, false
			continue
		}
		if tables[number] = t; t != nil {
			orderedBytes, mappedBytes = orderedBytes+t.getOrderedBytes(), mappedBytes+t.file.getResidentBytes()
		}
	}
	x.backlog = backlog
	x.memoryBytes.Store(orderedBytes + x.limitSlots(files, tables, x.options.MaxMemoryBytes-orderedBytes))
	x.mappedBytes.Store(mappedBytes)
	return tables, isComplete
}

// limitSlots replaces the tables whose slots exceed maxBytes, in the order of files, by copies without
// slots. It returns the size of the remaining slots.
func (x *Index) limitSlots(files []pebble.SSTableInfo, tables map[uint64]*table, maxBytes int64) (slotBytes int64) {
	isCounted := map[uint64]bool{}
	for _, file := range files {
		number := uint64(file.BackingSSTNum)
		switch t := tables[number]; {
		case t == nil || t.slots == nil || isCounted[number]:
		case slotBytes+t.getSlotBytes() <= maxBytes:
			slotBytes, isCounted[number] = slotBytes+t.getSlotBytes(), true
		default:
			tables[number] = new(*t)
			tables[number].slots, x.droppedSlots = nil, append(x.droppedSlots, t.slots)
		}
	}
	return slotBytes
}

// GetMemoryBytes returns the size of the index.
func (x *Index) GetMemoryBytes() int64 { return x.memoryBytes.Load() }

// GetMappedBytes returns the size of the page cache that was read through mappings at the last refresh.
func (x *Index) GetMappedBytes() int64 { return x.mappedBytes.Load() }

// indexFile returns nil if it fails. Damage is reported by Pebble, when it reads the file instead.
func (x *Index) indexFile(number uint64, isMapped bool, yieldCPU func()) *table {
	path := x.options.FS.PathJoin(x.options.Directory, fmt.Sprintf("%06d.sst", number))
	file, err := x.options.FS.Open(path, vfs.RandomReadsOption)
	if err == nil {
		var t *table
		if t, err = x.builder.buildTable(file, yieldCPU); err == nil {
			if isMapped {
				t.file.mapPrefix(int(t.getRunsEnd(len(t.runs))))
			}
			return t
		}
		err = errors.Join(err, file.Close())
	}
	// A compaction may have deleted the file since it was listed.
	if !errors.Is(err, errUnsupportedTable) && !errors.Is(err, os.ErrNotExist) {
		x.options.Logger.Warn("indexing a storage file failed", "path", path, "error", err)
	}
	return nil
}

// replaceView publishes v, and releases what it does not use once the lookups in the old view have ended.
func (x *Index) replaceView(v *view, tables map[uint64]*table) {
	if old := x.view.Swap(v); old != nil {
		old.mutex.Lock()
	}
	for number, t := range x.tables {
		if t != nil && tables[number] == nil {
			x.builder.releaseTable(t)
		}
	}
	for _, slots := range x.droppedSlots {
		freeArray(&x.builder.arena, slots)
	}
	x.tables, x.droppedSlots = tables, nil
}

// Close releases the files. Run must have returned.
func (x *Index) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.replaceView(nil, nil)
	x.builder.arena.close()
}
