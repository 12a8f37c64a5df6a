package lsm

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// view implements storage.View.
type view struct {
	engine  *Engine
	version *version
	pin     spanPin
	// sequence is the engine's at the opening of the view.
	sequence uint64
	// contents has the views of the version's memtables.
	contents [maxMemTableCount]memtable.View
	// watch covers the view's span, if it has only one. The first iterator that may use it takes it.
	watch       *spanWatch
	isWatchUsed bool
}

// NewView implements storage.Engine.
func (e *Engine) NewView(spans ...storage.Span) (storage.View, error) {
	return e.openView(spans...), nil
}

// GetPrefixWatches implements storage.Engine.
func (e *Engine) GetPrefixWatches() *storage.PrefixWatches { return e.prefixWatches }

func (e *Engine) openView(spans ...storage.Span) *view {
	v := &view{engine: e}
	for _, span := range spans {
		v.pin.spans = append(v.pin.spans, cloneSpan(span))
	}
	e.commitMutex.RLock()
	defer e.commitMutex.RUnlock()
	v.version, v.sequence = e.versions.pinSpans(&v.pin), e.sequence
	for index, t := range v.version.memTables {
		t.references.Add(1)
		v.contents[index] = t.GetView()
	}
	if len(spans) == 1 {
		v.watch = e.emptySpans.startWatch(v.pin.spans[0].Start, v.pin.spans[0].End)
	}
	return v
}

func (v *view) Close() {
	if v.watch != nil {
		v.watch.stop()
	}
	for _, t := range v.version.memTables {
		v.engine.memTables.release(t)
	}
	v.engine.versions.unpinSpans(&v.pin)
}

func (v *view) newCursor(span storage.Span, options storage.IteratorOptions) *cursor {
	return v.engine.newCursor(v.contents[:len(v.version.memTables)], v.version.tree, span, options)
}

func (v *view) NewIterator(span storage.Span, options storage.IteratorOptions) storage.Iterator {
	c := v.newCursor(span, options)
	if v.watch != nil && !v.isWatchUsed && options.ExpectedKeyCount > 0 && bytes.Equal(span.End, v.watch.end) {
		c.watch, v.isWatchUsed = v.watch, true
	}
	return v.applyPacing(c, options)
}

func (v *view) applyPacing(c *cursor, options storage.IteratorOptions) storage.Iterator {
	if options.IsPaced {
		return v.engine.newPacedCursor(c)
	}
	return c
}

func (v *view) Export(span storage.Span, targetBytes int) (chunk, resumeKey []byte, err error) {
	writer := newChunkWriter(targetBytes)
	if resumeKey, err = copyRecords(v.newCursor(span, storage.IteratorOptions{}), writer, v.engine.newPacer(getFullBacklog)); err != nil {
		return nil, nil, err
	}
	return writer.finish(), resumeKey, nil
}
