package storagetest

import (
	"bytes"
	"errors"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// Each batch and each install writes its number to a marker, which sorts before all drawn keys. So
// the state after a crash names the changes that it must equal.
var batchMarker, installMarker = []byte("\x00a batches"), []byte("\x00a installs")

// progress counts the changes that a state includes.
type progress struct{ batchCount, installCount int }

func (p progress) includes(other progress) bool {
	return p.batchCount >= other.batchCount && p.installCount >= other.installCount
}

func readProgress(engine storage.Engine) (progress, error) {
	batchCount, batchErr := getValue(engine, batchMarker)
	installCount, installErr := getValue(engine, installMarker)
	var p progress
	p.batchCount, _ = strconv.Atoi(string(batchCount)) // 0 if it is missing
	p.installCount, _ = strconv.Atoi(string(installCount))
	return p, errors.Join(batchErr, installErr)
}

// change is a batch or the effect of an install. It is in every state that includes its progress.
type change struct {
	storage.Batch
	progress
}

// oracle is a plain Pebble database with the expected content of an engine.
type oracle struct {
	t       *testing.T
	db      *pebble.DB
	changes []change
	progress
}

type discardLogger struct{ pebble.Logger }

func (discardLogger) Infof(string, ...any) {}

func newOracle(t *testing.T) *oracle {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: discardLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	return &oracle{t: t, db: db}
}

func (o *oracle) close() { require.NoError(o.t, o.db.Close()) }

// addBatch adds the marker to batch, and applies it.
func (o *oracle) addBatch(batch *storage.Batch) {
	o.batchCount++
	batch.Set(batchMarker, strconv.AppendInt(nil, int64(o.batchCount), 10))
	o.apply(change{*batch, progress{batchCount: o.batchCount}})
}

// addInstall applies an install, and returns its writes outside the span.
func (o *oracle) addInstall(cleared storage.Span, records []storage.Write) []storage.Write {
	o.installCount++
	batch := storage.Batch{DeletedSpans: []storage.Span{cleared}, Writes: records}
	batch.Set(installMarker, strconv.AppendInt(nil, int64(o.installCount), 10))
	o.apply(change{batch, progress{installCount: o.installCount}})
	return batch.Writes[len(records):]
}

func (o *oracle) apply(c change) {
	o.changes = append(o.changes, c)
	batch := o.db.NewBatch()
	for _, span := range c.DeletedSpans {
		require.NoError(o.t, batch.DeleteRange(span.Start, span.End, nil))
	}
	for _, write := range c.Writes {
		if write.IsDelete {
			require.NoError(o.t, batch.Delete(write.Key, nil))
		} else {
			require.NoError(o.t, batch.Set(write.Key, write.Value, nil))
		}
	}
	require.NoError(o.t, batch.Commit(pebble.NoSync))
}

// replay returns a new oracle with the changes up to p.
func (o *oracle) replay(p progress) *oracle {
	require.True(o.t, o.includes(p), "the state has %+v, but only %+v have happened", p, o.progress)
	replayed := newOracle(o.t)
	for _, c := range o.changes {
		if p.includes(c.progress) {
			replayed.apply(c)
		}
	}
	replayed.progress = p
	return replayed
}

func (o *oracle) getValue(key []byte) []byte {
	value, closer, err := o.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	require.NoError(o.t, err)
	defer func() { require.NoError(o.t, closer.Close()) }()
	return append([]byte{}, value...)
}

func (o *oracle) readSpan(span storage.Span) (records []record) {
	iterator, err := o.db.NewIter(&pebble.IterOptions{LowerBound: bytes.Clone(span.Start), UpperBound: bytes.Clone(span.End)})
	require.NoError(o.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records = append(records, record{string(iterator.Key()), string(iterator.Value())})
	}
	require.NoError(o.t, iterator.Close())
	return records
}

// readAt returns all records of the state with the progress p.
func (o *oracle) readAt(p progress) []record {
	replayed := o.replay(p)
	defer replayed.close()
	return replayed.readSpan(storage.AllKeys)
}
