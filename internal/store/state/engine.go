// Package state is the replicated state machine of a store: the keys, range states and
// deduplication records of all its ranges, in one Pebble instance.
//
// Batches are committed to the engine's own memtables, and reach Pebble only when one is flushed.
// Pebble's write-ahead log is off. A crash loses the memtables, that is, a suffix of the committed
// batches. Each batch holds the applied position of its ranges together with the effects, so the
// store recovers by replaying the Raft log from the positions that Load returns.
//
// docs/formats.md describes the records.
package state

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/storage/tableindex"
)

const (
	formatVersion = "1"
	// incomingDirectory holds the SSTs of snapshots that are being received.
	incomingDirectory = "incoming"
)

// Engine is the storage of one store. It is safe for concurrent use.
type Engine struct {
	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	health        *healthMonitor
	requests      *requestStore
	memTables     *memTableQueue
	index         *tableindex.Index
	// lastIncomingFile numbers the files in incomingDirectory.
	lastIncomingFile atomic.Uint64
	dependencies     installDependencies
	generation       generationCounter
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
func newEngine(options Options) *Engine {
	e := &Engine{options: options}
	e.lifetime, e.cancelLifetime = context.WithCancelCause(context.Background())
	e.health = &healthMonitor{logger: options.Logger, failEngine: e.cancelLifetime}
	e.pacer = &pacer{isDisabled: options.IsDeterministic, isFlushBehind: func() bool { return len(e.memTables.frozen) > 0 }}
	e.pebbleOptions = newPebbleOptions(options, e.health, e.pacer)
	return e
}

// Open creates or opens the engine in options.Directory. It blocks while the disk is full.
func Open(options Options) (*Engine, error) {
	options = options.applyDefaults()
	e := newEngine(options)
	e.index = tableindex.New(newIndexOptions(options, e.pacer))
	e.pebbleOptions.EventListener.CompactionEnd = func(pebble.CompactionInfo) { e.index.ScheduleRefresh() }
	// That refresh can precede the new list of files, and the index would then keep the old ones open.
	e.pebbleOptions.EventListener.TableDeleted = func(pebble.TableDeleteInfo) { e.index.ScheduleRefresh() }
	if err := e.openStorage(); err != nil {
		e.index.Close()
		return nil, fmt.Errorf("open storage in %s: %w", options.Directory, err)
	}
	e.background.Go(e.runFlusher)
	if options.IsDeterministic {
		e.index.Refresh(e.db)
	} else {
		e.index.ScheduleRefresh()
		e.background.Go(func() { e.index.Run(e.db, e.lifetime.Done()) })
	}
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
	e.db, err = pebble.Open(e.options.Directory, e.pebbleOptions)
	if err != nil && !diskerror.IsAccessFailure(err) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

func (e *Engine) initialize() error {
	reader, err := e.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := e.recordFormat(reader); err != nil {
		return err
	}
	stamp, err := reader.readStamp()
	if err != nil {
		return err
	}
	e.generation.durable.Store(stamp.Generation)
	if e.requests, err = loadRequestStore(e.memTables, reader, e.options.MaxRequestBytes); err != nil {
		return err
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

// recordFormat verifies the format version, or records it in an empty database. As the first
// write, the record is durable no later than any other.
func (e *Engine) recordFormat(reader *Reader) error {
	if isEmpty, err := reader.checkFormat(); err != nil || !isEmpty {
		return err
	}
	e.dependencies.changeCount.Add(1)
	return e.memTables.commitBatch(newSingleWrite(encodeLocalKey(kindFormat), []byte(formatVersion)))
}

// checkFormat returns an error unless the database is empty or has the current format version.
func (r *Reader) checkFormat() (isEmpty bool, err error) {
	version, err := r.Get(encodeLocalKey(kindFormat))
	if err != nil || string(version) == formatVersion {
		return false, err
	}
	if version != nil || r.pebble.iterator.First() {
		return false, fmt.Errorf("the data has format version %q, expected %q", version, formatVersion)
	}
	return true, r.pebble.iterator.Error()
}

// IsCorrupt reports whether a read or a compaction has found a damaged file.
func (e *Engine) IsCorrupt() bool { return e.health.isCorrupt.Load() }

// IsCorruptionError reports whether err, returned by this package, is caused by a damaged file.
func IsCorruptionError(err error) bool {
	return pebble.IsCorruptionError(err) && !diskerror.IsAccessFailure(err)
}

// GetDiskUsage returns the size and the free space of the file system in bytes, or zeros if it
// does not report them.
func (e *Engine) GetDiskUsage() (capacity, available uint64) {
	usage, err := e.options.FS.GetDiskUsage(e.options.Directory)
	if err != nil {
		return 0, 0
	}
	return usage.TotalBytes, usage.AvailBytes
}

// Close releases the engine without flushing it. Every reader, snapshot and batch must have ended.
func (e *Engine) Close() error {
	e.cancelLifetime(errors.New("the storage was closed"))
	defer e.pacer.suspend()()
	if e.options.Metrics != nil {
		e.options.Metrics.Unregister(collector{e})
	}
	e.background.Wait()
	e.index.Close()
	e.memTables.close()
	e.closeMutex.Lock()
	defer e.closeMutex.Unlock()
	return e.db.Close()
}
