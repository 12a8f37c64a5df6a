package lsm

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// damageSet has the spans of the extents of damaged files. Cutting those extents removes them.
type damageSet struct {
	engine *Engine
	spans  atomic.Pointer[[]storage.Span]
	// mutex orders the updates of spans, and guards isTotal, which means that the directory is gone.
	mutex   sync.Mutex
	isTotal bool
}

func (d *damageSet) getSpans() []storage.Span {
	if spans := d.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

// convertReadError returns a storage.SpanError if err, from reading e, proves damage.
func (d *damageSet) convertReadError(e *extent, err error) error {
	if !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, page.ErrCorrupt) {
		return err
	}
	if !e.file.isDamaged.Load() {
		d.markFiles(err, e.file)
	}
	return &storage.SpanError{Span: e.Span, Cause: err}
}

// convertWriteError fails the engine if err, from writing a file or the manifest, shows that the
// directory or the manifest is gone.
func (d *damageSet) convertWriteError(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	d.engine.endLifetime(err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isTotal = true
	d.spans.Store(&[]storage.Span{storage.AllKeys})
	return err
}

func (d *damageSet) markFiles(cause error, files ...*file) {
	d.engine.getLogger().Error("a storage file is corrupt", "name", table.FormatName(files[0].Number), "file_count", len(files), "error", cause)
	for _, f := range files {
		f.isDamaged.Store(true)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.collectSpans()
}

// refresh follows a change of the tree.
func (d *damageSet) refresh() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.getSpans()) > 0 {
		d.collectSpans()
	}
}

func (d *damageSet) collectSpans() {
	if d.isTotal {
		return
	}
	var spans []storage.Span
	for _, e := range d.engine.versions.current.Load().tree.selectExtents(storage.AllKeys) {
		if e.file.isDamaged.Load() {
			spans = append(spans, e.Span)
		}
	}
	d.spans.Store(new(slices.Clip(spans)))
}
