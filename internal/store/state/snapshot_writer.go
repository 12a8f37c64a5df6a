package state

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const targetIncomingTableBytes = 32 << 20

var errSnapshotWriterEnded = errors.New("the snapshot writer has already ended")

// SnapshotWriter writes a received snapshot to SSTs and installs them. It belongs to one goroutine
// at a time, and ends with Install, Abort or its first error.
type SnapshotWriter struct {
	engine *Engine
	state  *wire.RangeState
	// paths lists the SSTs. If table is not nil, it writes the last one.
	paths []string
	table *sstable.Writer
	// tableBytes is the size of the pairs in table.
	tableBytes        int
	lastKey           []byte
	hasRequestRecords bool
	hasLastChunk      bool
	hasEnded          bool
}

// NewSnapshotWriter starts to receive the snapshot with the given state.
func (e *Engine) NewSnapshotWriter(state *wire.RangeState) (*SnapshotWriter, error) {
	d := state.GetRange()
	if len(d.GetStartKey()) == 0 || d.StartKey[0] == keys.LocalPrefix || bytes.Compare(d.StartKey, d.EndKey) >= 0 {
		return nil, fmt.Errorf("the snapshot of range %d has the invalid span [%q, %q)", d.GetRangeId(), d.GetStartKey(), d.GetEndKey())
	}
	return &SnapshotWriter{engine: e, state: state}, nil
}

// Add validates and stores the next chunk.
func (w *SnapshotWriter) Add(chunk *wire.SnapshotChunk) error {
	defer w.engine.pacer.suspend()()
	if err := w.addChunk(chunk); err != nil {
		w.Abort()
		return fmt.Errorf("receive snapshot of range %d: %w", w.state.Range.RangeId, err)
	}
	return nil
}

func (w *SnapshotWriter) addChunk(chunk *wire.SnapshotChunk) error {
	if w.hasEnded {
		return errSnapshotWriterEnded
	}
	if w.hasLastChunk {
		return errors.New("a chunk follows the last chunk")
	}
	w.hasLastChunk = chunk.IsLast
	for data := chunk.Data; len(data) > 0; {
		key, keyBytes := protowire.ConsumeBytes(data)
		value, valueBytes := protowire.ConsumeBytes(data[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return fmt.Errorf("the pair after key %s is truncated", keys.Format(w.lastKey))
		}
		if err := w.addPair(key, value); err != nil {
			return err
		}
		data = data[keyBytes+valueBytes:]
	}
	if chunk.IsLast {
		if err := w.finishTable(); err != nil { // not left to Install, which could not repeat it
			return err
		}
	}
	if len(chunk.RequestRecords) == 0 {
		return nil
	}
	encoded, historyBytes := protowire.ConsumeBytes(chunk.RequestRecords)
	history, err := dedup.DecodeHistory(encoded) // also fails if ConsumeBytes did
	if err != nil {
		return err
	}
	w.hasRequestRecords = w.hasRequestRecords || len(chunk.RequestRecords) > historyBytes
	return w.engine.requests.importRecords(history, chunk.RequestRecords[historyBytes:])
}

func (w *SnapshotWriter) addPair(key, value []byte) error {
	if !routing.ContainsKey(w.state.Range, key) {
		return fmt.Errorf("key %s is outside the range", keys.Format(key))
	}
	if bytes.Compare(key, w.lastKey) <= 0 {
		return fmt.Errorf("key %s does not sort after key %s", keys.Format(key), keys.Format(w.lastKey))
	}
	w.lastKey = append(w.lastKey[:0], key...)
	if w.table == nil || w.tableBytes >= targetIncomingTableBytes {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	w.tableBytes += len(key) + len(value)
	return w.table.Set(key, value)
}

func (w *SnapshotWriter) startTable() error {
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
func (w *SnapshotWriter) finishTable() error {
	if w.table == nil {
		return nil
	}
	table := w.table
	w.table = nil
	return table.Close()
}

// Install replaces the range's keys and state, durably and in one step. replaced lists the local
// replicas that the snapshot supersedes, each of which must overlap it: an older descriptor of the
// same range, and ranges that were merged into it, which get a permanent tombstone. All their keys
// are deleted, also those outside the new span. If disk space or file descriptors are exhausted,
// nothing is installed, the writer has not ended, and Install may be repeated.
//
// The caller must discard a read or a Snapshot of the replaced ranges that began during the call. It
// may see their old state without any keys, because Pebble excises before it publishes.
func (w *SnapshotWriter) Install(replaced []*wire.Descriptor) error {
	defer w.engine.pacer.suspend()()
	receivedCount := len(w.paths)
	err := w.ingestTables(replaced)
	if diskerror.IsExhaustion(err) {
		w.engine.health.recordFailure(err)
		w.removeTablesFrom(receivedCount)
	} else {
		w.Abort()
	}
	if err != nil {
		return fmt.Errorf("install snapshot of range %d: %w", w.state.Range.RangeId, err)
	}
	return nil
}

func (w *SnapshotWriter) ingestTables(replaced []*wire.Descriptor) error {
	if w.hasEnded {
		return errSnapshotWriterEnded
	}
	if !w.hasLastChunk {
		return errors.New("the last chunk is missing")
	}
	d := w.state.Range
	span := pebble.KeyRange{Start: d.StartKey, End: d.EndKey}
	var records storage.Batch
	putAppliedRecord(&records, w.state)
	for _, old := range replaced {
		if !routing.IsOverlapping(old, d) {
			return fmt.Errorf("the replaced range %d does not overlap the snapshot", old.RangeId)
		}
		span = pebble.KeyRange{Start: getMinKey(span.Start, old.StartKey), End: getMaxKey(span.End, old.EndKey)}
		if old.RangeId != d.RangeId {
			deleteRangeRecords(&records, old.RangeId, math.MaxUint32)
		}
	}
	if err := putDescriptorRecord(&records, d); err != nil {
		return err
	}
	if err := w.writeRecordTables(records.Writes); err != nil {
		return err
	}
	if err := w.flushDependencies(replaced); err != nil {
		return err
	}
	err := w.engine.generation.advance(func(key []byte) error {
		if err := w.writeRecordTables(newSingleWrite(key, nil).Writes); err != nil {
			return err
		}
		_, err := w.engine.db.IngestAndExcise(w.engine.lifetime, w.paths, nil, nil, span)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
		}
		return err
	})
	w.engine.index.Refresh(w.engine.db)
	w.engine.memTables.emptySpans.forgetAll()
	return err
}

// writeRecordTables writes each set and deletion of records to an SST of its own. One SST for all
// would span the records of other ranges, and so add a sublevel to level 0 with every snapshot.
func (w *SnapshotWriter) writeRecordTables(records []storage.Write) error {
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

// Abort deletes the SSTs that were not installed. It has no effect on a writer that has ended.
func (w *SnapshotWriter) Abort() {
	w.removeTablesFrom(0)
	w.hasEnded = true
}

func (w *SnapshotWriter) removeTablesFrom(firstIndex int) {
	err := w.finishTable()
	for _, path := range w.paths[firstIndex:] {
		if removeErr := w.engine.options.FS.Remove(path); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	if err != nil {
		w.engine.options.Logger.Warn("snapshot cleanup failed", "range", w.state.Range.RangeId, "error", err)
	}
	w.paths = w.paths[:firstIndex]
}
