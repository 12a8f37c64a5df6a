package state

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/keys"
)

// Reader is a consistent view of all ranges, as of its creation. It belongs to one goroutine at a
// time. It pins memtables and files, so it should be closed soon.
//
// Reads reuse a Pebble iterator, which keeps the filter and index blocks of its current
// files. Unlike a Pebble snapshot, an iterator is also unaffected by a later excision.
type Reader struct {
	engine   *Engine
	iterator *pebble.Iterator
	// hasBounds is set while iterator is restricted to the span of an earlier scan.
	hasBounds bool
	budget    stepBudget
}

// NewReader returns a view that includes every batch whose Commit has returned.
func (e *Engine) NewReader() (*Reader, error) {
	r := &Reader{engine: e}
	var err error
	if r.iterator, err = e.db.NewIter(&pebble.IterOptions{UseL6Filters: true, SkipPoint: r.budget.countStep}); err != nil {
		return nil, fmt.Errorf("open storage iterator: %w", err)
	}
	return r, nil
}

// Get returns a copy of the value of key, or nil if there is none. Engine.Get is faster.
func (r *Reader) Get(key []byte) (value []byte, err error) {
	if r.hasBounds {
		r.setBounds(nil, nil)
	}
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
	r.setBounds(start, end)
	for isValid := r.iterator.SeekGE(start); isValid; isValid = r.iterator.Next() {
		// The iterator retains an error from ValueAndErr.
		if value, err := r.iterator.ValueAndErr(); err != nil || !visit(r.iterator.Key(), value) {
			break
		}
	}
	if err := r.iterator.Error(); err != nil {
		return fmt.Errorf("scan from key %s: %w", keys.Format(start), err)
	}
	return nil
}

func (r *Reader) setBounds(start, end []byte) {
	r.iterator.SetBounds(start, end)
	r.hasBounds = end != nil
}

// Close releases the view.
func (r *Reader) Close() {
	// The iterator repeats the error of its last read, which that read has already returned.
	_ = r.iterator.Close()
}
