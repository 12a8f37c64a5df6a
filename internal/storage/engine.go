// Package storage defines the ordered key-value engine of a store. It knows nothing of Raft.
//
// An engine has no write-ahead log. A crash loses a suffix of the committed batches, which the
// caller replays from its own log. Keys are not empty and have up to about 1.3 KiB. Values are any
// bytes, up to several megabytes. A missing value is nil, and an empty one is not.
//
// Every method may fail in two ways that callers tell apart. An error for which
// diskerror.IsExhaustion holds has changed nothing, and the call may be repeated. An error that
// wraps ErrCorrupt proves that durable data is lost. Package storagetest checks these contracts.
package storage

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

// Options configures an Engine. A zero value selects the default.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemoryBytes limits all memory of the engine: memtables, caches, indexes, filters and buffers.
	MemoryBytes int64
	// MemTableBytes is the size at which a memtable is flushed.
	MemTableBytes int64
	// Zones decides where files end, and how they are cached and merged. It may differ at each opening.
	Zones Zones
	// IsDeterministic makes the files and all results a function of the sequence of calls. No work
	// then proceeds between two calls.
	IsDeterministic bool
	// DisableMerges leaves all existing files as they are, for an engine that takes only a few flushes.
	DisableMerges bool
	// FailsOnExhaustion makes a flush that finds the disk full fail the engine, instead of waiting for space.
	FailsOnExhaustion bool
	// IsReadOnly opens the engine for reads only. That syncs what a killed process has left visible,
	// and creates, changes and deletes no data. It fails with ErrNotExist if there is no engine.
	IsReadOnly bool
	Logger     *slog.Logger
	// Metrics, unless it is nil, has the engine's collectors until Close.
	Metrics prometheus.Registerer
}

// OpenFunc creates or opens the engine in options.Directory. It deletes the ingestions that were neither
// installed nor persisted.
type OpenFunc func(options Options) (Engine, error)

// Engine is an ordered map from keys to values. It is safe for concurrent use.
type Engine interface {
	// Commit applies batch, and retains none of its bytes. Batches are atomic for views and for
	// crashes, and become durable in the order of their commits. Commit blocks while the memtables
	// are full.
	Commit(batch Batch) error
	// TryCommit is like Commit, for an event loop. It fails with ErrWouldBlock, and has no effect, where Commit might
	// wait for the disk, for a delay or for another commit.
	TryCommit(batch Batch) error
	// Flush returns once every batch that was committed before the call is durable. While the disk
	// is full, it blocks until there is space or the engine is closed.
	Flush(pace Pace) error

	// Get completes the lookups that are not done, and overlaps their disk reads. It may append the
	// values to buffer, which may be nil, and returns the extended buffer. It sees every batch whose
	// Commit has returned, and may see any keys of a batch whose Commit is in progress.
	Get(lookups []Lookup, buffer []byte) ([]byte, error)
	// TryGet is like Get, but never waits, so an event loop may call it. It overlaps the CPU cache
	// misses of the lookups, and leaves those that need the disk, or that fail, to Get.
	TryGet(lookups []Lookup, buffer []byte) []byte
	// NewReadQueue fails if the kernel refuses its resources. The queue is closed before the engine.
	NewReadQueue() (ReadQueue, error)
	// NewView returns the content of spans, with every batch whose Commit has returned, and all or
	// nothing of any other. It is cheap enough for each page of a listing.
	NewView(spans ...Span) (View, error)
	// GetPrefixWatches returns the table to which the engine reports its changes.
	GetPrefixWatches() *PrefixWatches

	// NewIngestion starts to stage the future content of spans in files. They ascend and are disjoint.
	NewIngestion(spans ...Span) Ingestion
	// TakePersistedIngestions returns, once, the ingestions that were persisted and had not ended before
	// the engine was opened. After a crash it may also return some that had.
	TakePersistedIngestions() []PersistedIngestion

	// EstimateSize returns the approximate bytes of span on disk. It may exclude the memtables.
	EstimateSize(span Span) (uint64, error)
	// FindSplitKey returns an existing key, other than the first, that divides span into parts of
	// about equal size. It returns nil if the span has fewer than two keys.
	FindSplitKey(span Span) ([]byte, error)
	// Compact returns once the disk space of the deleted and overwritten keys of span is free,
	// except for what views pin.
	Compact(span Span) error

	// SetLentMemory makes the caches leave byteCount of Options.MemoryBytes unused, as far as they can.
	// It returns once that memory is released.
	SetLentMemory(byteCount int64)
	// GetStatus never waits.
	GetStatus() Status
	// Close releases the engine without flushing it, and makes a blocked Flush or Commit fail. Every
	// view must have ended, and every ingestion that is not persisted.
	Close() error
}

// Pace says how much CPU a flush may take from requests.
type Pace int

const (
	// Urgent is for a caller that others wait for.
	Urgent Pace = iota
	// Background lets the flush take as long as that of a full memtable may.
	Background
)

// Lookup is one point read.
type Lookup struct {
	Key []byte
	// Value is valid once IsDone is set, and belongs to the caller. It is nil for a missing key.
	Value  []byte
	IsDone bool
}

// ReadQueue performs lookups that need the disk for an event loop, so only Close waits. It belongs to one
// goroutine at a time.
type ReadQueue interface {
	// StartGet is like Engine.Get, but passes the buffer to done, either before it returns or from Poll. It
	// leaves lookups that would wait all the same, or that fail, to Get.
	StartGet(lookups []Lookup, buffer []byte, done func(buffer []byte))
	// GetDescriptor returns one that has an edge-triggered read event whenever Poll has new work.
	GetDescriptor() int
	Poll()
	// Close waits for the reads in flight, and calls their functions.
	Close()
}

// Status is what the owner of an engine schedules its own work by.
type Status struct {
	// IsFlushImminent means that the newest memtable is nearly full, so a Flush adds little work.
	IsFlushImminent bool
	// UnflushedBytes is the size of the batches that only memtables have.
	UnflushedBytes int
	// The memtables have consecutive numbers. A batch is durable once OldestMemTableNumber exceeds a
	// NewestMemTableNumber from after its commit.
	OldestMemTableNumber, NewestMemTableNumber uint64
	// CommitDelayPerMebibyte is how long Commit now sleeps because the merges are behind. It grows with their debt.
	CommitDelayPerMebibyte time.Duration
	// RetainedMemTableCount counts the flushed memtables that stay allocated for views.
	RetainedMemTableCount int
	// DamagedSpans has the spans of the damaged files that reads and background work have found.
	// Damage that is not local to a span is AllKeys. The caller must not modify the slice.
	DamagedSpans []Span
}

// View is an immutable state of an engine. It belongs to one goroutine at a time. It pins memtables
// and files until Close. The span of each call must lie within one of the spans of the view.
type View interface {
	// NewIterator returns an iterator over span, which it aliases. A view may have several open
	// iterators, but none during Export.
	NewIterator(span Span, options IteratorOptions) Iterator
	// Export encodes the first keys of span as a chunk for Ingestion.AddChunk of the same kind of
	// engine. The chunk may exceed targetBytes by a page or a record, and may be empty. The next
	// chunk starts at resumeKey, which is above span.Start, or nil if the span is exhausted.
	Export(span Span, targetBytes int) (chunk, resumeKey []byte, err error)
	// GetChangeMark returns the point in the engine's history that the view shows.
	GetChangeMark() ChangeMark
	// NewChangeIterator returns an iterator over every key of span that has been set or deleted between since
	// and the view, and possibly over others. Each has its value in the view, which is nil for a deleted key, and
	// moves may follow that. It reads only the memtables and files that are newer than since. It returns nil if those
	// no longer tell the changes, because of a merge into the base, a deleted span or an ingestion.
	NewChangeIterator(span Span, since ChangeMark, options IteratorOptions) Iterator
	Close()
}

// ChangeMark is a point in the history of an engine. It is valid until the engine is closed.
type ChangeMark struct {
	// Sequence rises with every change of the content.
	Sequence uint64
	// MemTableOffset is the size of the newest memtable.
	MemTableOffset uint32
}

// IteratorOptions describes the use of an iterator. The zero value is for a scan of the whole span.
type IteratorOptions struct {
	// ExpectedKeyCount, unless it is 0, is about how many keys the caller will read. It sizes the
	// read-ahead. An iterator without it need not add what it reads to any cache.
	ExpectedKeyCount int
	// MaxSkipCount, unless it is 0, is about how many deleted keys the iterator passes in total
	// before it stops. It stops sooner if they hide megabytes of values.
	MaxSkipCount int
	// IsPaced makes Next yield and sleep, so that a long scan leaves the CPU and the disk to requests.
	IsPaced bool
	// MaxFieldBytes, unless it is 0, says that the caller reads values as protobuf messages and needs no longer field.
	// The content of such a field may then be any bytes.
	MaxFieldBytes int
}

// Iterator reads the existing keys of a span in ascending order. Its first move is a Seek.
//
// A move returns a key and its value, which are valid until the next move. The key is nil at the
// end of the span and after an error. If only the value is nil, the iterator has reached
// MaxSkipCount: key is above the start of the span, and no existing key before it was left out.
// No move may follow a nil value.
type Iterator interface {
	// Seek moves to the first key at or after target, which is not below the start of the span and
	// is above the current key. A target beyond the span ends the iteration.
	Seek(target []byte) (key, value []byte)
	Next() (key, value []byte)
	// Close returns the error that has ended the iteration, if any.
	Close() error
}

// PageIterator is an Iterator that can pass on stored pages, in the encoding of package page.
type PageIterator interface {
	Iterator
	// GetPage returns a page whose records are exactly the current one and its next successors, all
	// within the span, or nil. The page is valid until the next move.
	GetPage() []byte
	// SkipPage is like Next, from the last record of the page that GetPage has returned.
	SkipPage() (key, value []byte)
}

// Ingestion replaces the content of some spans by files that are written without the memtables. It
// belongs to one goroutine at a time. After an error, only Abort may follow, unless Install says otherwise.
type Ingestion interface {
	// Add stages one record. It fails unless key is in a span and above all staged keys.
	Add(key, value []byte) error
	// AddChunk is like Add for each record of a chunk of View.Export. It fails for a malformed chunk,
	// with an error that does not wrap ErrCorrupt.
	AddChunk(chunk []byte) error
	// Finish completes and syncs the staged files. It follows the last record and precedes Install.
	Finish() error
	// Persist makes the ingestion survive Close and crashes. It may follow Finish, if there is a record.
	Persist(label []byte) error
	// GetSpan returns the smallest span with all records of a persisted ingestion that has not ended.
	GetSpan() Span
	// Install deletes all keys of cleared, which contains the spans, adds the staged records, and
	// applies writes, whose keys are distinct and outside cleared. It does so durably and atomically
	// for crashes. After exhaustion it may be repeated.
	//
	// Batches that are not flushed need not become durable. So every batch that touches cleared or a
	// key of writes must have been flushed, and none may be committed during the call. A read of those
	// keys or a view that begins during the call may see any part of the change.
	Install(cleared []Span, writes []Write) error
	// Abort deletes the staged files. It has no effect after a successful Install, or a second time.
	Abort()
}

// PersistedIngestion is a finished ingestion with the argument of its Persist.
type PersistedIngestion struct {
	Ingestion
	Label []byte
}
