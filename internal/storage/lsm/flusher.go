package lsm

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	// retryDelay is the pause after work has found the disk full.
	retryDelay = 250 * time.Millisecond
	// spanFlushDelay is how long a deleted span stays in a memtable that does not fill. Deduplication
	// records expire by span after any write, so this also flushes the last point deletions of a store
	// that has become idle, which lets merges free their space.
	spanFlushDelay = 30 * time.Second
	// A flush aims to end when the next memtable is targetFillShare full. It runs without a pause once it is
	// maxLagShare of its table behind that schedule.
	targetFillShare, maxLagShare = 2.0 / 3, 0.5
)

// flusher turns frozen memtables into runs.
type flusher struct {
	engine *Engine
	wake   signal
	// urgentCount counts the callers that others wait for.
	urgentCount atomic.Int32
	// mutex is held during flushes, and guards the fields below.
	mutex sync.Mutex
	pacer *pacer
	// writtenShare is the part of its memtable that the running flush has passed.
	writtenShare float64
}

func (f *flusher) initialize(e *Engine) {
	f.engine, f.wake, f.pacer = e, newSignal(), e.newPacer(f.getBacklog)
}

func (f *flusher) getBacklog() float64 {
	tables := f.engine.versions.current.Load().memTables
	if len(tables) > 2 || f.urgentCount.Load() > 0 {
		return 1
	}
	return computeFlushBacklog(float64(tables[0].GetSize())/float64(tables[0].GetCapacity()), f.writtenShare)
}

// computeFlushBacklog reaches 1 by the time that the next memtable is full, whatever writtenShare is.
func computeFlushBacklog(fillShare, writtenShare float64) float64 {
	return max((fillShare/targetFillShare-writtenShare)/maxLagShare, 0)
}

func (f *flusher) run() {
	for e := f.engine; ; {
		select {
		case <-e.lifetime.Done():
			return
		case <-f.wake:
			f.flushFrozen()
		case <-time.After(spanFlushDelay):
			if tables := e.versions.current.Load().memTables; len(tables) == 1 && len(tables[0].GetView().GetDeletedSpans()) > 0 {
				_, _ = e.freezeMemTable(tables[0]) // or the next timeout does it
			}
		}
	}
}

// flushFrozen returns when no memtable is frozen, or the engine's lifetime has ended.
func (f *flusher) flushFrozen() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for e, isFailing := f.engine, false; e.lifetime.Err() == nil; {
		tables := e.versions.current.Load().memTables
		if len(tables) == 1 {
			return
		}
		switch err := f.flushTable(tables[len(tables)-1]); {
		case err == nil:
			isFailing = false
		case diskerror.IsExhaustion(err) && !e.options.FailsOnExhaustion:
			if !isFailing {
				e.getLogger().Error("a storage flush failed and will be retried", "error", err)
			}
			isFailing = true
			time.Sleep(retryDelay)
		default:
			e.endLifetime(fmt.Errorf("flush a memtable: %w", err))
		}
	}
}

func (f *flusher) flushTable(t *memTable) error {
	e, view := f.engine, t.GetView()
	output := e.newFileSeries(table.WriterOptions{HasFilter: true, IsHot: true}, e.merger.fileBytes.Load(), &e.counters.flushedBytes)
	err := f.writeRecords(view, t.GetSize(), output)
	if err == nil {
		err = e.treeWriter.commitChange(treeChange{deletedSpans: view.GetDeletedSpans(), deltaFiles: output.files, flushed: t})
	}
	if err != nil {
		output.abort(err)
		return err
	}
	close(t.flushed)
	e.merger.reportChange()
	return nil
}

func (f *flusher) writeRecords(view memtable.View, tableBytes int, output *fileSeries) error {
	records, sharePerByte := memtable.Iterator{View: view}, 1/float64(tableBytes)
	f.writtenShare = 0
	for records.Seek(storage.AllKeys.Start); records.Key != nil; records.Next() {
		if err := output.addRecord(records.Key, records.Value); err != nil {
			return err
		}
		byteCount := len(records.Key) + len(records.Value)
		f.writtenShare += float64(memtable.GetWriteSize(byteCount)) * sharePerByte
		if err := f.pacer.reportWork(byteCount); err != nil {
			return err
		}
	}
	return output.finishFile()
}
