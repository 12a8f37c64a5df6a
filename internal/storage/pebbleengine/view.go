package pebbleengine

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// view implements storage.View, and storage.Iterator for its one open iterator. It holds a Pebble
// iterator, which unlike a Pebble snapshot is unaffected by a later excision.
type view struct {
	cursor
	engine *Engine
	pinned []*memTable
	pebble pebbleSource
	// spanWatch covers the view's span, if it has only one.
	spanWatch *spanWatch

	// The fields below belong to the open iterator.
	span      storage.Span
	options   storage.IteratorOptions
	isStarted bool
}

// NewView implements storage.Engine.
func (e *Engine) NewView(spans ...storage.Span) (storage.View, error) {
	v, err := e.openView(spans)
	if err != nil {
		return nil, err
	}
	return v, nil
}

func (e *Engine) openView(spans []storage.Span) (*view, error) {
	// No table is frozen or removed meanwhile, so the flushed data has nothing newer than the tables,
	// and everything older.
	e.memTables.mutex.RLock()
	defer e.memTables.mutex.RUnlock()
	v := &view{engine: e, pinned: e.memTables.getTables()}
	if err := v.pebble.open(e.db); err != nil {
		return nil, fmt.Errorf("open storage iterator: %w", convertError(err))
	}
	v.memTables = make([]memtable.Iterator, len(v.pinned))
	for index, table := range v.pinned {
		table.pinCount.Add(1)
		v.memTables[index].View = table.GetView()
	}
	if len(spans) == 1 {
		v.spanWatch = e.memTables.emptySpans.startWatch(spans[0].Start, spans[0].End)
	}
	return v, nil
}

func (v *view) Close() {
	v.pebble.Close()
	if v.spanWatch != nil {
		v.spanWatch.stop()
	}
	for _, table := range v.pinned {
		v.engine.memTables.unpinTable(table)
	}
}

func (v *view) NewIterator(span storage.Span, options storage.IteratorOptions) storage.Iterator {
	v.span, v.options, v.isStarted = span, options, false
	v.usePebble()
	return (*iterator)(v)
}

func (v *view) usePebble() {
	v.flushed, v.watch, v.remainingSkips = &v.pebble, nil, cmp.Or(v.options.MaxSkipCount, -1)
	v.pebble.limitSteps(v.options.MaxSkipCount)
}

func (v *view) Export(span storage.Span, targetBytes int) (chunk, resumeKey []byte, err error) {
	err = storage.VisitSpan(v, span, func(key, value []byte) bool {
		if len(chunk) > 0 && len(chunk) >= targetBytes {
			resumeKey = bytes.Clone(key)
			return false
		}
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), value)
		return true
	})
	return chunk, resumeKey, err
}

type iterator view

func (i *iterator) Seek(target []byte) (key, value []byte) {
	if bytes.Compare(target, i.span.End) >= 0 {
		return nil, nil
	}
	if i.isStarted {
		i.seekForward(target)
	} else {
		i.isStarted = true
		i.startSpan(target, i.span.End)
	}
	return i.key, i.value
}

func (i *iterator) Next() (key, value []byte) {
	i.moveToNext()
	return i.key, i.value
}

func (i *iterator) Close() error {
	err := i.flushed.Error()
	if err != nil && i.isStarted {
		return fmt.Errorf("scan from key %s: %w", keys.Format(i.span.Start), convertError(err))
	}
	return nil
}
