package lsm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

var (
	errClosed   = errors.New("the storage engine is closed")
	errReadOnly = errors.New("the storage engine is read-only")
)

// Engine implements storage.Engine.
//
// Its locks are taken in this order: flusher.mutex, merger.stepMutex, merger.mutex, treeWriter.mutex, commitMutex.
type Engine struct {
	options storage.Options
	limits  limits
	// lifetime ends with Close or with a failure that makes further writes impossible, which is its cause.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup
	// closeMutex guards isClosed, and keeps Close from overlapping a scrape of the metrics.
	closeMutex sync.RWMutex
	isClosed   bool

	files     *table.Store
	memTables memTablePool
	versions  versionSet
	lentBytes atomic.Int64
	// commitMutex is held to write to a memtable or to publish a version, and shared to open a view.
	commitMutex sync.RWMutex
	// emptySpans and prefixWatches learn of each batch while commitMutex is held, which orders that with every view.
	emptySpans     emptySpanSet
	prefixWatches  *storage.PrefixWatches
	committedBytes atomic.Int64
	// sequence counts batches, installations and memtables. commitMutex guards it.
	sequence       uint64
	untrackedSpans untrackedSpanSet
	// delayMutex guards pendingDelay, which commits have incurred and not slept yet.
	delayMutex   sync.Mutex
	pendingDelay time.Duration

	treeWriter treeWriter
	flusher    flusher
	merger     merger
	preloader  preloader
	damage     damageSet
	counters   counters
	// persistedIngestions has those that the boot has found. treeWriter.mutex guards it.
	persistedIngestions []storage.PersistedIngestion
	// cleanupSignal wakes the goroutine that deletes obsolete files.
	cleanupSignal signal
}

// signal wakes one goroutine.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (e *Engine) getLogger() *slog.Logger { return e.options.Logger }

// hasGoroutines is false if callers do all work themselves.
func (e *Engine) hasGoroutines() bool { return !e.options.IsDeterministic && !e.options.IsReadOnly }

// checkWritable returns why the engine takes no more changes, or nil.
func (e *Engine) checkWritable() error {
	if e.options.IsReadOnly {
		return errReadOnly
	}
	return context.Cause(e.lifetime)
}

func (e *Engine) newPacer(getBacklog func() float64) *pacer {
	if !e.hasGoroutines() {
		getBacklog = getFullBacklog
	}
	return &pacer{lifetime: e.lifetime, getBacklog: getBacklog}
}

func (e *Engine) requestCleanup() {
	if e.hasGoroutines() {
		e.cleanupSignal.notify()
	} else {
		e.removeUnusedFiles()
	}
}

func (e *Engine) runCleaner() { e.runOnSignal(e.cleanupSignal, e.removeUnusedFiles) }

// runOnSignal calls work after each notification, until the lifetime ends.
func (e *Engine) runOnSignal(wake signal, work func()) {
	for {
		select {
		case <-wake:
			work()
		case <-e.lifetime.Done():
			return
		}
	}
}

func (e *Engine) removeUnusedFiles() { e.removeFiles(e.versions.takeUnusedFiles()) }

// removeFiles deletes files that the manifest does not have.
func (e *Engine) removeFiles(files []*file) {
	for _, f := range files {
		if err := f.Remove(); err != nil && !f.isDamaged.Load() {
			e.getLogger().Warn("an obsolete storage file stays until the next start", "error", err)
		}
	}
}

// SetLentMemory implements storage.Engine.
func (e *Engine) SetLentMemory(byteCount int64) {
	e.lentBytes.Store(byteCount)
	e.memTables.addAllocatedBytes(0) // orders the new limit with those that memtables cause
}

// GetStatus implements storage.Engine.
func (e *Engine) GetStatus() storage.Status {
	v := e.versions.pin()
	defer e.versions.unpin(v)
	unflushedBytes := 0
	for _, t := range v.memTables {
		unflushedBytes += t.GetSize()
	}
	return storage.Status{
		CommitDelayPerMebibyte: e.merger.getCommitDelay(1 << 20),
		OldestMemTableNumber:   v.memTables[len(v.memTables)-1].number,
		NewestMemTableNumber:   v.memTables[0].number,
		UnflushedBytes:         unflushedBytes,
		IsFlushImminent:        v.memTables[0].GetSize() >= v.memTables[0].GetCapacity()/16*15,
		RetainedMemTableCount:  max(int(e.memTables.usedCount.Load())-len(v.memTables), 0),
		DamagedSpans:           e.damage.getSpans(),
	}
}

// Close implements storage.Engine.
func (e *Engine) Close() error {
	e.endLifetime(errClosed)
	if e.options.Metrics != nil {
		e.options.Metrics.Unregister(collector{e})
	}
	e.goroutines.Wait()
	// Callers that work or commit notice the end of the lifetime, and then leave these mutexes.
	for _, mutex := range []sync.Locker{&e.flusher.mutex, &e.merger.stepMutex, &e.merger.mutex, &e.treeWriter.mutex, &e.commitMutex, &e.closeMutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	e.isClosed = true
	e.removeUnusedFiles()
	for _, t := range e.versions.current.Load().memTables {
		t.Close()
	}
	e.memTables.close()
	e.files.Close()
	if err := e.treeWriter.manifest.close(); err != nil {
		return fmt.Errorf("close the storage engine: %w", err)
	}
	return nil
}
