package state

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/memtable"
)

// Reader is a consistent view of all ranges, as of its creation. It belongs to one goroutine at a
// time. It pins memtables and files, so it should be closed soon.
//
// It holds a Pebble iterator, which unlike a Pebble snapshot is unaffected by a later excision.
type Reader struct {
	cursor
	engine *Engine
	pinned []*memTable
}

// NewReader returns a view that includes every batch whose Commit has returned, and all or nothing
// of any other.
func (e *Engine) NewReader() (*Reader, error) {
	// No table is frozen or removed meanwhile, so Pebble has nothing newer than the tables, and
	// everything older.
	e.memTables.mutex.RLock()
	defer e.memTables.mutex.RUnlock()
	r := &Reader{engine: e, pinned: e.memTables.getTables()}
	var err error
	if r.iterator, err = e.db.NewIter(&pebble.IterOptions{UseL6Filters: true, SkipPoint: r.budget.countStep}); err != nil {
		return nil, fmt.Errorf("open storage iterator: %w", err)
	}
	r.memTables = make([]memtable.Iterator, len(r.pinned))
	for index, table := range r.pinned {
		table.pinCount.Add(1)
		r.memTables[index].View = table.GetView()
	}
	return r, nil
}

// Get returns a copy of the value of key, or nil if there is none. Engine.Get is faster.
func (r *Reader) Get(key []byte) (value []byte, err error) {
	for index := range r.memTables {
		if value, exists := r.memTables[index].Get(key); exists {
			return bytes.Clone(value), nil
		}
	}
	r.iterator.SetBounds(nil, nil)
	// A key is its own prefix, so this seek uses the bloom filters and finds no other key.
	if r.iterator.SeekPrefixGE(key) {
		value, err = r.iterator.ValueAndErr()
	} else {
		err = r.iterator.Error()
	}
	if err != nil {
		return nil, fmt.Errorf("read key %s: %w", keys.Format(key), err)
	}
	return bytes.Clone(value), nil
}

// ScanRaw calls visit for each key in [start, end), in order. The arguments of visit are valid
// only during the call.
func (r *Reader) ScanRaw(start, end []byte, visit func(key, value []byte)) error {
	return r.visitSpan(start, end, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// visitSpan is like ScanRaw, but stops when visit returns false.
func (r *Reader) visitSpan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	for r.startSpan(start, end, 0); r.state == pebble.IterValid && visit(r.key, r.value); {
		r.moveToNext()
	}
	if err := r.iterator.Error(); err != nil {
		return fmt.Errorf("scan from key %s: %w", keys.Format(start), err)
	}
	return nil
}

// Close releases the view.
func (r *Reader) Close() {
	// The iterator repeats the error of its last read, which that read has already returned.
	_ = r.iterator.Close()
	for _, table := range r.pinned {
		r.engine.memTables.unpinTable(table)
	}
}
