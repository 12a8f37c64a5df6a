package pebbleengine

import (
	"bytes"
	"cmp"
	"log/slog"
	"math"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	defaultMemoryBytes   = 256 << 20
	defaultMemTableBytes = 64 << 20
	// deterministicMemTableBytes exceeds what a simulation writes between two explicit flushes.
	deterministicMemTableBytes = 8 << 20
	readOnlyMemTableBytes      = 64 << 10
	// pebbleMemTableBytes is small, so that most flushes bypass Pebble's memtable.
	pebbleMemTableBytes = 256 << 10
	blockBytes          = 16 << 10
	// Each compaction of level 0 rewrites the base level, so a larger one costs more than it saves below.
	maxBaseLevelBytes = 768 << 20
	// maxOpenFileCount applies to Pebble and to the table index, each.
	maxOpenFileCount = 16384
)

func applyDefaults(o storage.Options) storage.Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.IsDeterministic {
		o.MemTableBytes = deterministicMemTableBytes
	}
	if o.IsReadOnly {
		o.MemTableBytes = readOnlyMemTableBytes
	}
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	o.MemTableBytes = cmp.Or(o.MemTableBytes, defaultMemTableBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// newPebbleOptions returns the engine's tuning. journal/pebble-tuning.md has the measurements.
func newPebbleOptions(options storage.Options, health *healthMonitor, pacer *pacer) *pebble.Options {
	o := &pebble.Options{
		FS:                 &tableFS{FS: options.FS, health: health, pacer: pacer},
		Logger:             pebbleLogger{options.Logger},
		EventListener:      health.newEventListener(),
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		// The Raft log is the write-ahead log.
		DisableWAL:   true,
		ReadOnly:     options.IsReadOnly,
		CacheSize:    options.MemoryBytes / 4 * 3,
		MemTableSize: pebbleMemTableBytes,
		// Pebble has only one of the engine's memtables at a time.
		MemTableStopWritesThreshold: math.MaxInt32,
		// Pebble compacts at half this many sublevels, and then rewrites most of the base level. A
		// sublevel costs a point read only one probe, and a scan one seek.
		L0CompactionThreshold: 8,
		// Ascending keys fill L0 with files that do not overlap. They can move down without a rewrite
		// only until random writes cover them.
		L0CompactionFileThreshold:  128,
		L0StopWritesThreshold:      40,
		LBaseMaxBytes:              min(8*options.MemTableBytes, maxBaseLevelBytes),
		MaxOpenFiles:               maxOpenFileCount,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:      blockBytes,
		IndexBlockSize: 32 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.ZstdCompression },
	}
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.Experimental.ReadSamplingMultiplier = -1
	// The estimated debt of a settled tree is about the size of its upper levels. That must not start
	// further compactions at once, which would take CPUs from requests.
	o.Experimental.CompactionDebtConcurrency = 4 * uint64(o.LBaseMaxBytes)
	// At Pebble's 10%, steady deletes cause half of all compactions.
	o.Experimental.TombstoneDenseCompactionThreshold = 0.5
	// Every flush has local records. A file that also held user keys would overlap all keys between.
	o.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare,
		pebble.KeyRange{Start: []byte{keys.LocalPrefix}, End: []byte(keys.UserStart)}, pebble.SpanPolicy{})
	// This frees the space of a destroyed range also in SSTs that it shares with other ranges.
	o.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return true }
	// An ingestion that is queued as a memtable is durable only through Pebble's WAL.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	if options.IsDeterministic {
		o.DisableAutomaticCompactions = true
		o.DisableTableStats = true
		o.L0StopWritesThreshold = math.MaxInt32
		o.Experimental.FileCacheShards = 1
	}
	o.EnsureDefaults()
	return o
}
