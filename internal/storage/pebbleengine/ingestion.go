package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

const targetIncomingTableBytes = 32 << 20

// ingestion implements storage.Ingestion.
type ingestion struct {
	engine *Engine
	span   storage.Span
	// paths lists the SSTs. If table is not nil, it writes the last one.
	paths []string
	table *sstable.Writer
	// tableBytes is the size of the pairs in table.
	tableBytes int
	lastKey    []byte
}

// NewIngestion implements storage.Engine.
func (e *Engine) NewIngestion(span storage.Span) storage.Ingestion {
	return &ingestion{engine: e, span: span}
}

func (w *ingestion) AddChunk(chunk []byte) error {
	defer w.engine.pacer.suspend()()
	for len(chunk) > 0 {
		key, keyBytes := protowire.ConsumeBytes(chunk)
		value, valueBytes := protowire.ConsumeBytes(chunk[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return fmt.Errorf("the pair after key %s is truncated", keys.Format(w.lastKey))
		}
		if err := w.Add(key, value); err != nil {
			return err
		}
		chunk = chunk[keyBytes+valueBytes:]
	}
	return nil
}

func (w *ingestion) Add(key, value []byte) error {
	if !w.span.Contains(key) {
		return fmt.Errorf("key %s is outside the span", keys.Format(key))
	}
	if bytes.Compare(key, w.lastKey) <= 0 {
		return fmt.Errorf("key %s does not sort after key %s", keys.Format(key), keys.Format(w.lastKey))
	}
	w.lastKey = append(w.lastKey[:0], key...)
	if w.table == nil || w.tableBytes >= targetIncomingTableBytes {
		if err := w.startTable(); err != nil {
			return convertError(err)
		}
	}
	w.tableBytes += len(key) + len(value)
	return w.table.Set(key, value)
}

func (w *ingestion) startTable() error {
	if err := w.finishTable(); err != nil {
		return err
	}
	e, fs := w.engine, w.engine.pebbleOptions.FS
	path := fs.PathJoin(e.options.Directory, incomingDirectory, fmt.Sprintf("%d.sst", e.lastIncomingFile.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writeback in small steps keeps the final fsync from delaying those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.pebbleOptions.BytesPerSync})
	w.paths, w.tableBytes = append(w.paths, path), 0
	// With the options of the bottom level, the writer would mark deletions as obsolete.
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.pebbleOptions.MakeWriterOptions(0, e.db.TableFormat()))
	return nil
}

// finishTable completes and syncs the current SST, if there is one.
func (w *ingestion) finishTable() error {
	if w.table == nil {
		return nil
	}
	table := w.table
	w.table = nil
	return table.Close()
}

func (w *ingestion) Finish() error { return w.finishTable() }

func (w *ingestion) Install(cleared storage.Span, writes []storage.Write) error {
	e, stagedCount := w.engine, len(w.paths)
	defer e.pacer.suspend()()
	err := w.writeRecordTables(writes)
	if err == nil {
		err = w.ingestTables(cleared)
	}
	if diskerror.IsExhaustion(err) {
		e.health.recordFailure(err)
		w.removeTablesFrom(stagedCount)
	}
	return convertError(err)
}

func (w *ingestion) ingestTables(cleared storage.Span) (err error) {
	e, span := w.engine, pebble.KeyRange{Start: cleared.Start, End: cleared.End}
	if len(w.paths) == 0 {
		err = e.db.Excise(e.lifetime, span)
	} else {
		_, err = e.db.IngestAndExcise(e.lifetime, w.paths, nil, nil, span)
	}
	e.memTables.emptySpans.forgetAll()
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

// writeRecordTables writes each set and deletion of records to an SST of its own. One SST for all
// would span the records of other ranges, and so add a sublevel to level 0 with every snapshot.
func (w *ingestion) writeRecordTables(records []storage.Write) error {
	for _, record := range records {
		err := w.startTable()
		if err == nil && record.IsDelete {
			err = w.table.Delete(record.Key)
		} else if err == nil {
			err = w.table.Set(record.Key, record.Value)
		}
		if err != nil {
			return err
		}
	}
	return w.finishTable()
}

func (w *ingestion) Abort() { w.removeTablesFrom(0) }

func (w *ingestion) removeTablesFrom(firstIndex int) {
	err := w.finishTable()
	for _, path := range w.paths[firstIndex:] {
		if removeErr := w.engine.options.FS.Remove(path); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	if err != nil {
		w.engine.options.Logger.Warn("deleting staged files failed", "error", err)
	}
	w.paths = w.paths[:firstIndex]
}
