// Package pebbleengine implements storage.Engine on Pebble.
//
// Batches are committed to the engine's own memtables, and reach Pebble only when one is flushed.
// Pebble's write-ahead log is off.
package pebbleengine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// incomingDirectory holds the SSTs of ingestions.
const incomingDirectory = "incoming"

// Engine implements storage.Engine.
type Engine struct {
	options       storage.Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	health        *healthMonitor
	memTables     *memTableQueue
	// lastIncomingFile numbers the files in incomingDirectory.
	lastIncomingFile atomic.Uint64
	pacer            *pacer

	// lifetime is cancelled when Close starts, or when a memtable cannot be flushed.
	lifetime       context.Context
	cancelLifetime context.CancelCauseFunc
	// background holds the goroutines that end with lifetime.
	background sync.WaitGroup
	// closeMutex keeps db open during a metrics scrape, which the owner cannot order with Close.
	closeMutex sync.RWMutex
}

// newEngine returns an engine without memtables, database or index.
func newEngine(options storage.Options) *Engine {
	e := &Engine{options: options}
	e.lifetime, e.cancelLifetime = context.WithCancelCause(context.Background())
	e.health = &healthMonitor{logger: options.Logger, failEngine: e.cancelLifetime}
	e.pacer = &pacer{isDisabled: options.IsDeterministic, isFlushBehind: func() bool { return len(e.memTables.frozen) > 0 }}
	e.pebbleOptions = newPebbleOptions(options, e.health, e.pacer)
	return e
}

// Open implements storage.OpenFunc. It blocks while the disk is full.
func Open(options storage.Options) (storage.Engine, error) {
	options = applyDefaults(options)
	e := newEngine(options)
	if err := e.openStorage(); err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", options.Directory, convertError(err))
	}
	if options.IsReadOnly {
		return e, nil
	}
	e.background.Go(e.runFlusher)
	return e, nil
}

func (e *Engine) openStorage() (err error) {
	if e.memTables, err = newMemTableQueue(e.lifetime, e.options.Logger, int(e.options.MemTableBytes)); err != nil {
		return err
	}
	if err = e.openDatabase(); err == nil {
		if err = e.initialize(); err != nil {
			err = errors.Join(err, e.db.Close())
		}
	}
	if err != nil {
		e.memTables.close()
	}
	return err
}

// openDatabase takes every error for corruption unless the operating system caused it. Pebble has
// only plain errors for a missing or truncated SST, and for most damage to its other files.
func (e *Engine) openDatabase() (err error) {
	if e.options.IsReadOnly {
		if err := syncManifests(e.options.FS, e.options.Directory); errors.Is(err, os.ErrNotExist) {
			return storage.ErrNotExist
		} else if err != nil {
			return err
		}
	}
	e.db, err = pebble.Open(e.options.Directory, e.pebbleOptions)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return storage.ErrNotExist
	}
	if err != nil && !diskerror.IsAccessFailure(err) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

func (e *Engine) initialize() error {
	if e.options.IsReadOnly {
		return nil
	}
	fs := e.options.FS
	incomingPath := fs.PathJoin(e.options.Directory, incomingDirectory)
	if err := errors.Join(fs.RemoveAll(incomingPath), fs.MkdirAll(incomingPath, 0o750)); err != nil {
		return err
	}
	if e.options.Metrics == nil {
		return nil
	}
	return e.options.Metrics.Register(collector{e})
}

// GetStatus implements storage.Engine.
func (e *Engine) GetStatus() storage.Status {
	status := storage.Status{IsFlushImminent: e.isFlushImminent(), RetainedMemTableCount: int(e.memTables.retainedCount.Load())}
	if e.health.isCorrupt.Load() {
		status.DamagedSpans = []storage.Span{storage.AllKeys}
	}
	return status
}

func isCorruptionError(err error) bool {
	return pebble.IsCorruptionError(err) && !diskerror.IsAccessFailure(err)
}

// convertError marks Pebble's corruption errors with storage.ErrCorrupt.
func convertError(err error) error {
	if isCorruptionError(err) {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return err
}

// Close implements storage.Engine.
func (e *Engine) Close() error {
	e.cancelLifetime(errors.New("the storage was closed"))
	defer e.pacer.suspend()()
	if e.options.Metrics != nil {
		e.options.Metrics.Unregister(collector{e})
	}
	e.background.Wait()
	e.memTables.close()
	e.closeMutex.Lock()
	defer e.closeMutex.Unlock()
	return e.db.Close()
}
