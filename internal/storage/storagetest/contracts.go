package storagetest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func (s suite) testInvalidIngestion(t *testing.T) {
	engine := s.mustOpen(t, newMemoryOptions(vfs.NewMem()))
	engine.writeSequence(20, 1)
	view, err := engine.NewView(userSpan)
	require.NoError(t, err)
	defer view.Close()
	span := storage.Span{Start: formatKey(5), End: formatKey(15)}
	export := func(span storage.Span) []byte {
		chunk, _, err := view.Export(span, 1<<20)
		require.NoError(t, err)
		return chunk
	}
	chunk := export(span)
	for name, stage := range map[string]func(storage.Ingestion) error{
		"a key below the span": func(i storage.Ingestion) error { return i.Add(formatKey(4), nil) },
		"a key above the span": func(i storage.Ingestion) error { return i.Add(formatKey(15), nil) },
		"a repeated key": func(i storage.Ingestion) error {
			require.NoError(t, i.Add(formatKey(6), nil))
			return i.Add(formatKey(6), nil)
		},
		"a repeated chunk": func(i storage.Ingestion) error {
			require.NoError(t, i.AddChunk(chunk))
			return i.AddChunk(chunk)
		},
		"a chunk that starts below the span": func(i storage.Ingestion) error {
			return i.AddChunk(export(storage.Span{Start: formatKey(4), End: span.End}))
		},
		"a chunk that ends above the span": func(i storage.Ingestion) error {
			return i.AddChunk(export(storage.Span{Start: span.Start, End: formatKey(16)}))
		},
		"a truncated chunk": func(i storage.Ingestion) error { return i.AddChunk(chunk[:len(chunk)-1]) },
	} {
		ingestion := engine.NewIngestion(span)
		err := stage(ingestion)
		require.Error(t, err, name)
		require.NotErrorIs(t, err, storage.ErrCorrupt, name)
		ingestion.Abort()
		ingestion.Abort()
	}
	records, err := readSpan(engine, userSpan)
	require.NoError(t, err)
	require.Len(t, records, 20)
}

// testSkipLimit pages through a long run of deleted keys with a few existing ones inside.
func (s suite) testSkipLimit(t *testing.T) {
	const keyCount, maxSkipCount = 20_000, 1000
	existing := [][]byte{formatKey(0), formatKey(maxSkipCount), formatKey(maxSkipCount + 1), formatKey(keyCount / 2), formatKey(keyCount - 1)}
	for flushCount := range 3 {
		engine := s.mustOpen(t, newMemoryOptions(vfs.NewMem()))
		for index, version := range []int{1, 0} {
			if engine.writeSequence(keyCount, version); index < flushCount {
				engine.mustFlush()
			}
		}
		var batch storage.Batch
		for _, key := range existing {
			batch.Set(key, nil)
		}
		require.NoError(t, engine.Commit(batch))

		var listed [][]byte
		for span := userSpan; span.Start != nil; {
			view, err := engine.NewView(span)
			require.NoError(t, err)
			iterator := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: 10, MaxSkipCount: maxSkipCount})
			key, value := iterator.Seek(span.Start)
			for ; value != nil; key, value = iterator.Next() {
				listed = append(listed, bytes.Clone(key))
			}
			require.True(t, key == nil || bytes.Compare(key, span.Start) > 0)
			span.Start = bytes.Clone(key)
			require.NoError(t, iterator.Close())
			view.Close()
		}
		require.Equal(t, existing, listed)
	}
}

func (s suite) testSplitKey(t *testing.T) {
	for _, keyCount := range []int{0, 1, 2, 100, 50_000} {
		engine := s.mustOpen(t, newMemoryOptions(vfs.NewMem()))
		require.NoError(t, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: []byte("a")}, {Key: []byte("z")}}}))
		engine.writeSequence(keyCount, 1)
		for _, isFlushed := range []bool{false, true} {
			if isFlushed {
				engine.mustFlush()
			}
			key, err := engine.FindSplitKey(userSpan)
			require.NoError(t, err)
			if keyCount < 2 {
				require.Nil(t, key)
				continue
			}
			value, err := getValue(engine, key)
			require.NoError(t, err)
			require.NotNil(t, value)
			require.Greater(t, string(key), string(formatKey(0)))
			if isFlushed {
				require.GreaterOrEqual(t, string(key), string(formatKey(keyCount*40/100)))
				require.LessOrEqual(t, string(key), string(formatKey(keyCount*60/100)))
			}
		}
	}
}

func (s suite) testCompact(t *testing.T) {
	const keyCount, rawBytes = 50_000, 50_000 * 100
	for name, deleteKeys := range map[string]func(*testEngine){
		"point deletes": func(e *testEngine) { e.writeSequence(keyCount, 0) },
		"deleted span": func(e *testEngine) {
			require.NoError(t, e.Commit(storage.Batch{DeletedSpans: []storage.Span{userSpan}}))
		},
	} {
		fs := vfs.NewMem()
		engine := s.mustOpen(t, storage.Options{FS: fs, Directory: directory})
		engine.writeSequence(keyCount, 1)
		require.NoError(t, engine.Compact(userSpan))
		size, err := engine.EstimateSize(userSpan)
		require.NoError(t, err)
		require.InDelta(t, 1.25*rawBytes, size, 0.25*rawBytes, name)
		halfSize, err := engine.EstimateSize(storage.Span{Start: userSpan.Start, End: formatKey(keyCount / 2)})
		require.NoError(t, err)
		require.InEpsilon(t, size/2, halfSize, 0.1, name)

		deleteKeys(engine)
		require.NoError(t, engine.Compact(userSpan))
		require.Eventually(t, func() bool { return measureDirectory(fs) < rawBytes/20 }, waitTimeout, pollInterval, name)
	}
}

func measureDirectory(fs vfs.FS) (byteCount int64) {
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil { // It may just have been deleted.
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (s suite) testTryGet(t *testing.T) {
	engine := s.mustOpen(t, storage.Options{FS: vfs.NewMem(), Directory: directory})
	requireAnswer := func(expected []byte) {
		t.Helper()
		lookups := []storage.Lookup{{Key: formatKey(7)}}
		engine.TryGet(lookups, nil)
		require.True(t, lookups[0].IsDone)
		require.Equal(t, expected, lookups[0].Value)
	}
	for _, version := range []int{1, 2, 0} {
		engine.writeSequence(100, version)
		requireAnswer(formatValue(7, version))
		engine.mustFlush()
		_, err := getValue(engine, formatKey(7))
		require.NoError(t, err)
		requireAnswer(formatValue(7, version))
	}
}

func (s suite) testRetainedMemTables(t *testing.T) {
	engine := s.mustOpen(t, newMemoryOptions(vfs.NewMem()))
	engine.writeSequence(10, 1)
	view, err := engine.NewView(userSpan)
	require.NoError(t, err)
	require.Zero(t, engine.GetStatus().RetainedMemTableCount)
	engine.mustFlush()
	require.Equal(t, 1, engine.GetStatus().RetainedMemTableCount)
	view.Close()
	require.Zero(t, engine.GetStatus().RetainedMemTableCount)
}

func (s suite) testMetrics(t *testing.T) {
	registry := prometheus.NewRegistry()
	options := storage.Options{FS: vfs.NewMem(), Directory: directory, Metrics: registry}
	s.mustOpen(t, options).mustClose()
	engine := s.mustOpen(t, options)
	engine.writeSequence(10, 1)
	engine.mustFlush()
	families, err := registry.Gather()
	require.NoError(t, err)
	var dataBytes []float64
	for _, family := range families {
		if family.GetName() == "zephyr_store_data_bytes" {
			dataBytes = append(dataBytes, family.Metric[0].GetGauge().GetValue())
		}
	}
	require.True(t, slices.ContainsFunc(dataBytes, func(value float64) bool { return value > 0 }), "zephyr_store_data_bytes is %v", dataBytes)
}
