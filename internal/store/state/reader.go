package state

import (
	"bytes"
	"fmt"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Reader is a consistent view of all ranges, as of its creation. It belongs to one goroutine at a
// time. It pins memtables and files, so it should be closed soon.
//
// It holds a Pebble iterator, which unlike a Pebble snapshot is unaffected by a later excision.
type Reader struct {
	cursor
	pebble pebbleSource
}

// NewReader returns a view that includes every batch whose Commit has returned, and all or nothing
// of any other.
func (e *Engine) NewReader() (*Reader, error) {
	r := &Reader{}
	var err error
	r.open(e.memTables, func() flushedSource {
		if err = r.pebble.open(e.db); err != nil {
			return nil
		}
		return &r.pebble
	})
	if err != nil {
		return nil, fmt.Errorf("open storage iterator: %w", err)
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
	r.pebble.iterator.SetBounds(nil, nil)
	// A key is its own prefix, so this seek uses the bloom filters and finds no other key.
	if r.pebble.iterator.SeekPrefixGE(key) {
		value, err = r.pebble.iterator.ValueAndErr()
	} else {
		err = r.pebble.iterator.Error()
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
	for r.startSpan(start, end); r.key != nil && visit(r.key, r.value); {
		r.moveToNext()
	}
	if err := r.pebble.iterator.Error(); err != nil {
		return fmt.Errorf("scan from key %s: %w", keys.Format(start), err)
	}
	return nil
}
