package storagetest

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// driver applies the same random changes to an engine and an oracle, and compares their reads.
type driver struct {
	*generator
	t      *testing.T
	engine *testEngine
	oracle *oracle
	// durable is what a crash must keep.
	durable atomic.Pointer[progress]
	// views are open, with what they must return.
	views []expectedView
}

type expectedView struct {
	storage.View
	span    storage.Span
	records []record
}

func newDriver(t *testing.T, seed uint64, keyCount int) *driver {
	d := &driver{generator: newGenerator(seed), t: t, oracle: newOracle(t)}
	d.drawKeys(keyCount)
	d.durable.Store(&progress{})
	t.Cleanup(func() { d.oracle.close() })
	return d
}

// runChange commits, flushes, installs or compacts.
func (d *driver) runChange() {
	switch choice := d.IntN(100); {
	case choice < 70:
		batch := d.drawBatch()
		d.oracle.addBatch(&batch)
		require.NoError(d.t, d.engine.Commit(batch))
	case choice < 85:
		d.flush()
	case choice < 96:
		d.install()
	default:
		if err := d.engine.Compact(d.drawSpan()); !diskerror.IsExhaustion(err) {
			require.NoError(d.t, err)
		}
	}
}

func (d *driver) flush() {
	require.NoError(d.t, d.engine.Flush(storage.Pace(d.IntN(2))))
	d.durable.Store(new(d.oracle.progress))
}

// install replaces a span by new records, or by those that an open view has. The latter moves old
// content back, over everything that has been written since.
func (d *driver) install() {
	span := d.drawSpan()
	records := d.drawRecords(span)
	stage := func(ingestion storage.Ingestion) error {
		for _, write := range records {
			if err := ingestion.Add(write.Key, write.Value); err != nil {
				return err
			}
		}
		return nil
	}
	if len(d.views) > 0 && d.IntN(2) == 0 {
		view := d.views[d.IntN(len(d.views))]
		span, records = view.span, nil
		for _, r := range view.records {
			records = append(records, storage.Write{Key: []byte(r.key), Value: []byte(r.value)})
		}
		stage = func(ingestion storage.Ingestion) error { return d.copyChunks(view, ingestion) }
	}
	ingestion := d.stageUntilFinished(span, stage)
	defer ingestion.Abort()
	if d.IntN(10) == 0 {
		return
	}
	if d.IntN(3) == 0 {
		span = span.Extend(d.drawSpan())
	}
	if d.hasUnflushedChange(span) {
		d.flush()
	}
	writes := d.oracle.addInstall(span, records)
	for err := ingestion.Install([]storage.Span{span}, writes); err != nil; err = ingestion.Install([]storage.Span{span}, writes) {
		require.True(d.t, diskerror.IsExhaustion(err), "install: %v", err)
	}
	d.durable.Store(&progress{d.durable.Load().batchCount, d.oracle.installCount})
}

// stageUntilFinished starts again after exhaustion.
func (d *driver) stageUntilFinished(span storage.Span, stage func(storage.Ingestion) error) storage.Ingestion {
	for {
		ingestion := d.engine.NewIngestion(span)
		err := stage(ingestion)
		if err == nil {
			err = ingestion.Finish()
		}
		if err == nil {
			return ingestion
		}
		ingestion.Abort()
		require.True(d.t, diskerror.IsExhaustion(err), "stage: %v", err)
	}
}

func (d *driver) copyChunks(view expectedView, ingestion storage.Ingestion) error {
	for span := view.span; span.Start != nil; {
		chunk, resumeKey, err := view.Export(span, 1<<d.IntN(18))
		if err == nil {
			err = ingestion.AddChunk(chunk)
		}
		if err != nil {
			return err
		}
		require.True(d.t, resumeKey == nil || bytes.Compare(resumeKey, span.Start) > 0, "the export resumes at %q after %q", resumeKey, span.Start)
		span.Start = resumeKey
	}
	return nil
}

func (d *driver) hasUnflushedChange(span storage.Span) bool {
	return slices.ContainsFunc(d.oracle.changes, func(c change) bool {
		return !d.durable.Load().includes(c.progress) && (slices.ContainsFunc(c.DeletedSpans, span.Overlaps) ||
			slices.ContainsFunc(c.Writes, func(write storage.Write) bool { return span.Contains(write.Key) }))
	})
}

// runRead opens a view, checks one, or looks keys up.
func (d *driver) runRead() {
	switch choice := d.IntN(10); {
	case choice < 4 && len(d.views) < 3:
		span := d.drawSpan()
		view, err := d.engine.NewView([]storage.Span{span, d.drawSpan()}[:1+d.IntN(2)]...)
		require.NoError(d.t, err)
		d.views = append(d.views, expectedView{view, span, d.oracle.readSpan(span)})
		d.checkIterator(d.views[len(d.views)-1])
	case choice < 7 && len(d.views) > 0:
		index := d.IntN(len(d.views))
		if d.checkIterator(d.views[index]); d.IntN(3) > 0 {
			d.views[index].Close()
			d.views = slices.Delete(d.views, index, index+1)
		}
	default:
		d.checkLookups()
	}
}

func (d *driver) closeViews() {
	for _, view := range d.views {
		view.Close()
	}
	d.views = nil
}

func (d *driver) checkLookups() {
	lookups := make([]storage.Lookup, d.IntN(100))
	for index := range lookups {
		lookups[index].Key = slices.Concat(d.drawKey(), []byte("~")[:d.IntN(8)/7])
	}
	var buffer []byte
	if d.IntN(2) == 0 {
		buffer = d.engine.TryGet(lookups, make([]byte, 0, d.IntN(1000)))
	}
	_, err := d.engine.Get(lookups, buffer)
	require.NoError(d.t, err)
	for _, lookup := range lookups {
		expected := d.oracle.getValue(lookup.Key)
		require.True(d.t, lookup.IsDone && isSameValue(expected, lookup.Value), "key %q has the value %.80q (nil: %t), expected %.80q (nil: %t)",
			lookup.Key, lookup.Value, lookup.Value == nil, expected, expected == nil)
	}
}

// checkIterator mixes steps and seeks.
func (d *driver) checkIterator(view expectedView) {
	findRecord := func(target []byte) int {
		return sort.Search(len(view.records), func(index int) bool { return view.records[index].key >= string(target) })
	}
	iterator := view.NewIterator(view.span, storage.IteratorOptions{ExpectedKeyCount: d.IntN(3) * 50})
	seekPercent := 10 * d.IntN(3)
	key, value := iterator.Seek(view.span.Start)
	for index := 0; ; {
		if index == len(view.records) {
			require.Nil(d.t, key, "a key follows the last one in %q", view.span)
			break
		}
		requireRecords(d.t, view.records[index:index+1], []record{{string(key), string(value)}}, "iterator")
		require.NotNil(d.t, value)
		if pages, hasPages := iterator.(storage.PageIterator); hasPages && pages.GetPage() != nil && d.IntN(2) == 0 {
			records := d.decodePage(pages.GetPage())
			requireRecords(d.t, view.records[index:min(index+len(records), len(view.records))], records, "page")
			key, value = pages.SkipPage()
			index += len(records)
			continue
		}
		if d.IntN(100) >= seekPercent {
			key, value = iterator.Next()
			index++
			continue
		}
		target := []byte(view.records[min(index+d.IntN(40), len(view.records)-1)].key + "\x00")
		if drawn := d.drawKey(); d.IntN(10) == 0 && bytes.Compare(drawn, key) > 0 {
			target = drawn
		}
		key, value = iterator.Seek(target)
		index = findRecord(target)
	}
	require.NoError(d.t, iterator.Close())
}

// checkRecovery requires that engine equals a state that includes durable, and returns its progress.
func (d *driver) checkRecovery(engine storage.Engine, durable progress, context string) progress {
	recovered, err := readProgress(engine)
	require.NoError(d.t, err, context)
	require.True(d.t, recovered.includes(durable), "%s: recovered %+v, expected at least %+v", context, recovered, durable)
	actual, err := readSpan(engine, storage.AllKeys)
	require.NoError(d.t, err, context)
	requireRecords(d.t, d.oracle.readAt(recovered), actual, fmt.Sprintf("%s, with %+v", context, recovered))
	return recovered
}

// continueAfterCrash makes engine, which has just been opened, the driver's.
func (d *driver) continueAfterCrash(engine *testEngine) {
	recovered := d.checkRecovery(engine, *d.durable.Load(), "after a crash")
	previous := d.oracle
	d.engine, d.oracle = engine, previous.replay(recovered)
	previous.close()
	d.durable.Store(&recovered)
}

func (d *driver) decodePage(encoded []byte) (records []record) {
	var reader page.Reader
	require.NoError(d.t, reader.Reset(encoded))
	for reader.Next() {
		require.False(d.t, reader.IsDelete())
		records = append(records, record{string(reader.Key()), string(reader.AppendValue(nil))})
	}
	require.NoError(d.t, reader.Err())
	return records
}
