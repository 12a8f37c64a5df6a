package lsm

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// ingestion implements storage.Ingestion. It stages base files. Until the manifest has them, a boot
// deletes them like any other leftover, unless a file list names them.
type ingestion struct {
	engine *Engine
	// spans starts with the span of lastKey.
	spans  []storage.Span
	staged *fileSeries
	// lastKey is the highest staged key, or empty.
	lastKey []byte
	// fileListName is set by Persist.
	fileListName string
	// records and pageFirstKey are the scratch memory of addPage.
	records      page.Reader
	pageFirstKey []byte
}

// NewIngestion implements storage.Engine.
func (e *Engine) NewIngestion(spans ...storage.Span) storage.Ingestion {
	i := &ingestion{engine: e, staged: e.newFileSeries(table.WriterOptions{}, e.merger.fileBytes.Load(), &e.counters.ingestedBytes)}
	for _, span := range spans {
		i.spans = append(i.spans, cloneSpan(span))
	}
	return i
}

// admitKeys checks that the keys from first to last may be staged next.
func (i *ingestion) admitKeys(first, last []byte) error {
	for len(i.spans) > 1 && bytes.Compare(first, i.spans[0].End) >= 0 {
		// A file must not cover the keys between two spans.
		if err := i.staged.finishFile(); err != nil {
			return err
		}
		i.spans = i.spans[1:]
	}
	switch span := i.spans[0]; {
	case !span.Contains(first) || !span.Contains(last):
		return fmt.Errorf("the keys from %q to %q are not within the ingested span [%q, %q)", first, last, span.Start, span.End)
	case bytes.Compare(first, i.lastKey) <= 0:
		return fmt.Errorf("the ingested key %q is not above the previous key %q", first, i.lastKey)
	}
	if i.lastKey = append(i.lastKey[:0], last...); i.engine.options.IsReadOnly {
		return errReadOnly
	}
	return nil
}

func (i *ingestion) Add(key, value []byte) error {
	if err := i.admitKeys(key, key); err != nil {
		return err
	}
	return i.staged.addRecord(key, getStoredValue(storage.Write{Value: value}))
}

func (i *ingestion) AddChunk(chunk []byte) error { return visitPages(chunk, i.addPage) }

func (i *ingestion) addPage(encoded []byte) error {
	if i.records.Reset(encoded) != nil || !i.records.Next() {
		return errMalformedChunk
	}
	i.pageFirstKey = append(i.pageFirstKey[:0], i.records.Key()...)
	for !i.records.IsDelete() && i.records.Index() < i.records.Len()-1 && i.records.Next() {
	}
	if i.records.Err() != nil || i.records.IsDelete() {
		return errMalformedChunk
	}
	if err := i.admitKeys(i.pageFirstKey, i.records.Key()); err != nil {
		return err
	}
	return i.staged.addPage(i.pageFirstKey, encoded)
}

func (i *ingestion) Finish() error { return i.staged.finishFile() }

func (i *ingestion) Install(cleared []storage.Span, writes []storage.Write) error {
	e := i.engine
	written := e.newFileSeries(table.WriterOptions{HasFilter: true}, e.merger.fileBytes.Load(), &e.counters.flushedBytes)
	err := writeSorted(writes, written)
	if err == nil {
		err = e.treeWriter.commitChange(treeChange{deletedSpans: cleared, deltaFiles: written.files, baseFiles: i.staged.files})
	}
	if err != nil {
		if written.abort(err); e.lifetime.Err() != nil && i.fileListName == "" {
			i.staged.abort(err)
		}
		return fmt.Errorf("install the keys from %q: %w", cleared[0].Start, err)
	}
	i.staged.files = nil
	i.removeFileList()
	e.merger.reportChange()
	e.preloader.wake.notify()
	return nil
}

func writeSorted(writes []storage.Write, output *fileSeries) error {
	for _, write := range slices.SortedFunc(slices.Values(writes), func(a, b storage.Write) int { return bytes.Compare(a.Key, b.Key) }) {
		if err := output.addRecord(write.Key, getStoredValue(write)); err != nil {
			return err
		}
	}
	return output.finishFile()
}

// getStoredValue returns nil for a deletion, and for nothing else.
func getStoredValue(write storage.Write) []byte {
	switch {
	case write.IsDelete:
		return nil
	case write.Value == nil:
		return []byte{}
	default:
		return write.Value
	}
}

func (i *ingestion) Abort() {
	i.removeFileList()
	i.staged.abort(nil)
}
