package apply

import (
	"bytes"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
)

// Reader is a consistent view of some spans, as of its creation. It belongs to one goroutine at a
// time. It pins memtables and files, so it should be closed soon.
type Reader struct{ view storage.View }

// NewReader returns a view of spans that includes every batch whose Commit has returned, and all or
// nothing of any other.
func (m *StateMachine) NewReader(spans ...storage.Span) (*Reader, error) {
	return newReader(m.engine, spans...)
}

func newReader(engine storage.Engine, spans ...storage.Span) (*Reader, error) {
	view, err := engine.NewView(spans...)
	if err != nil {
		return nil, err
	}
	return &Reader{view: view}, nil
}

// Get returns a copy of the value of key, or nil if there is none. storage.Engine.Get is faster.
func (r *Reader) Get(key []byte) (value []byte, err error) {
	err = r.ScanRaw(key, slices.Concat(key, []byte{0}), func(_, found []byte) { value = bytes.Clone(found) })
	return value, err
}

// ScanRaw calls visit for each key in [start, end), in order. The arguments of visit are valid
// only during the call.
func (r *Reader) ScanRaw(start, end []byte, visit func(key, value []byte)) error {
	return r.visitSpan(start, end, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// CountKeys returns the number of keys in span, or limit if there are more.
func (r *Reader) CountKeys(span storage.Span, limit int) (count int, err error) {
	err = storage.VisitSpan(r.view, span, func(_, _ []byte) bool {
		count++
		return count < limit
	})
	return min(count, limit), err
}

// visitSpan is like ScanRaw, but stops when visit returns false.
func (r *Reader) visitSpan(start, end []byte, visit func(key, value []byte) bool) error {
	return storage.VisitSpan(r.view, storage.Span{Start: start, End: end}, visit)
}

// Close releases the view.
func (r *Reader) Close() { r.view.Close() }
