package state

import "github.com/zephyrline/zephyr/internal/storage/tableindex"

// MaxPrefetchKeys bounds the keys of one call of Prefetch.
const MaxPrefetchKeys = tableindex.MaxPrefetchKeys

// Prefetch overlaps the CPU cache misses of the following lookups of keys. It never waits.
func (e *Engine) Prefetch(keys [][]byte) {
	for _, t := range e.memTables.getTables() {
		if t.tryPin() {
			t.Prefetch(keys)
			e.memTables.unpinTable(t)
		}
	}
	e.index.Prefetch(keys)
}

// ReadAhead overlaps the disk reads of the following calls of Get for keys.
func (e *Engine) ReadAhead(keys [][]byte) { e.index.ReadAhead(keys) }

// IsWarm reports whether reads have reached their full speed after the boot.
func (e *Engine) IsWarm() bool { return e.index.IsWarm() }

// Get returns a copy of the value of a range's key, or nil if there is none. It sees every batch
// whose Commit has returned, and may see any keys of a batch whose Commit is in progress.
func (e *Engine) Get(key []byte) ([]byte, error) {
	e.Prefetch([][]byte{key})
	if value, isKnown := e.findValue(key, true); isKnown {
		return value, nil
	}
	reader, err := e.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.Get(key)
}

// TryGet is like Get, but takes a few microseconds and never waits, so an event loop may call it.
// If isKnown is false, the caller must use Get.
func (e *Engine) TryGet(key []byte) (value []byte, isKnown bool) { return e.findValue(key, false) }

func (e *Engine) findValue(key []byte, mayBlock bool) (value []byte, isKnown bool) {
	// A memtable is removed only after the index has its keys.
	if value, exists := e.memTables.findValue(key); exists {
		return value, true
	}
	return e.index.Get(key, mayBlock)
}
