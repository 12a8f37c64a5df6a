package driver

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// A store of a scored run, with a quarter of its keys, memory and batch size.
const (
	scanKeyScale, scanMemoryBytes, scanMemTableBytes, scanCacheBytes = 0.25, 2 << 30, 64 << 20, 64 << 20
	scanLookupCount                                                  = 16
	scanBatchSize, scanStoreCount                                    = 128, 3
)

func preloadEngine(b *testing.B, dataset keyspace.Dataset) storage.Engine {
	engine, err := lsm.Open(storage.Options{
		FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: scanMemoryBytes, MemTableBytes: scanMemTableBytes, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	_, err = apply.New(engine)
	require.NoError(b, err)
	for _, slice := range dataset.GetSlicesByCell(1, keyspace.Share{Count: 1}) {
		prefix := []byte(slice.Space.Name + "-")
		span := storage.Span{Start: prefix, End: keys.GetPrefixEnd(prefix)}
		ingestion := engine.NewIngestion(span)
		require.NoError(b, newPreloadSource(slice)(nil, ingestion.Add))
		require.NoError(b, ingestion.Finish())
		require.NoError(b, ingestion.Install([]storage.Span{span}, nil))
	}
	// Fill the engine's cache, as a running store has.
	view, err := engine.NewView(storage.AllKeys)
	require.NoError(b, err)
	defer view.Close()
	iterator := view.NewIterator(storage.AllKeys, storage.IteratorOptions{ExpectedKeyCount: math.MaxInt32})
	for key, _ := iterator.Seek([]byte(keys.UserStart)); key != nil; key, _ = iterator.Next() {
	}
	require.NoError(b, iterator.Close())
	return engine
}

// scanTotals describes the scans of one class.
type scanTotals struct {
	duration                        time.Duration
	scanCount, itemCount, byteCount int
}

// BenchmarkScansOfMain gives one store all writes of the main workload and its share of the LISTs and of the
// gets that a cache would miss. An iteration is one operation of the workload, so use about -benchtime 6000000x.
func BenchmarkScansOfMain(b *testing.B) {
	load, err := workload.Load("../../../workloads/main.json")
	require.NoError(b, err)
	load.ScaleKeys(scanKeyScale)
	dataset, err := load.NewDataset()
	require.NoError(b, err)
	engine := preloadEngine(b, dataset)
	machine, err := apply.New(engine)
	require.NoError(b, err)
	classes, random, cache := newClasses(load, dataset), rand.New(rand.NewPCG(1, 1)), listing.NewPageCache(scanCacheBytes)
	var classByPercent []*class
	for _, c := range classes {
		classByPercent = append(classByPercent, slices.Repeat([]*class{c}, int(c.RateShare))...)
	}
	var bodies keyspace.BodyEncoder
	var batch storage.Batch
	var commitDuration, lookupDuration time.Duration
	var lookups []storage.Lookup
	cachedIDs, lookupCount := make([]uint64, dataset.CountPreloadedKeys()/2), 0
	totals, buffer, version, writeCount := make([]scanTotals, len(classes)), make([]byte, 0, keys.MaxPageBytes), uint64(importedVersionRange), 0
	for b.Loop() {
		c := classByPercent[random.IntN(len(classByPercent))]
		g, o := generator{worker: &worker{random: random}}, operation{class: c}
		switch name := c.mix.sampleOperation(random); {
		case getKind(name) == getKind(workload.OperationDelete):
			key := g.pickWrittenKey(o, name)
			version++
			batch.Writes = append(batch.Writes, storage.Write{
				Key: keys.Encode(key.GetBucket(), key.GetText()), IsDelete: name == workload.OperationDelete,
				Value: keys.AppendValue(nil, version, time.Now().UnixNano(), bodies.Encode(keyspace.Write{Key: key, Ordinal: uint32(version), UserMetadataBytes: c.UserMetadataBytes})),
			})
		case name == workload.OperationGet:
			key := g.pickKey(o, c.readPicker)
			if cachedID := &cachedIDs[key.GetID()%uint64(len(cachedIDs))]; *cachedID != key.GetID() && key.Number%scanStoreCount == 0 {
				*cachedID, lookups = key.GetID(), append(lookups, storage.Lookup{Key: keys.Encode(key.GetBucket(), key.GetText())})
			}
			if len(lookups) == scanLookupCount {
				startedAt := time.Now()
				_, err := engine.Get(lookups, buffer)
				lookupDuration, lookupCount, lookups = lookupDuration+time.Since(startedAt), lookupCount+len(lookups), lookups[:0]
				require.NoError(b, err)
			}
		case name == workload.OperationList:
			directory := g.pickKey(o, c.readPicker).GetDirectory(c.List.PrefixDepth)
			scan := &wire.Scan{Prefix: keys.Encode(directory.Anchor.GetBucket(), directory.Prefix), Delimiter: []byte(c.List.Delimiter), MaxItems: uint32(c.List.MaxKeys)}
			if keys.Hash(scan.Prefix)%scanStoreCount != 0 {
				continue
			}
			startedAt := time.Now()
			page, err := machine.Scan(scan, []byte(keys.UserEnd), buffer, cache)
			total := &totals[c.index]
			total.duration += time.Since(startedAt)
			require.NoError(b, err)
			total.scanCount, total.itemCount, total.byteCount = total.scanCount+1, total.itemCount+int(page.ItemCount), total.byteCount+len(page.Items)
		}
		if len(batch.Writes) == scanBatchSize {
			slices.SortFunc(batch.Writes, func(a, b storage.Write) int { return bytes.Compare(a.Key, b.Key) })
			batch.Writes = slices.CompactFunc(batch.Writes, func(a, b storage.Write) bool { return bytes.Equal(a.Key, b.Key) })
			random.Shuffle(len(batch.Writes), func(i, j int) { batch.Writes[i], batch.Writes[j] = batch.Writes[j], batch.Writes[i] })
			startedAt := time.Now()
			require.NoError(b, engine.Commit(batch))
			commitDuration, writeCount, batch.Writes = commitDuration+time.Since(startedAt), writeCount+len(batch.Writes), batch.Writes[:0]
		}
	}
	var all scanTotals
	for index, total := range totals {
		if total.scanCount > 0 {
			b.ReportMetric(total.duration.Seconds()*1e6/float64(total.scanCount), classes[index].Name+"-µs")
		}
		all = scanTotals{all.duration + total.duration, all.scanCount + total.scanCount, all.itemCount + total.itemCount, all.byteCount + total.byteCount}
	}
	b.ReportMetric(all.duration.Seconds()*1e6/float64(all.scanCount), "µs/scan")
	b.ReportMetric(float64(all.itemCount)/float64(all.scanCount), "items/scan")
	b.ReportMetric(float64(all.byteCount)/float64(all.scanCount), "B/scan")
	b.ReportMetric(float64(commitDuration)/float64(writeCount), "ns/write")
	b.ReportMetric(float64(lookupDuration)/float64(lookupCount), "ns/lookup")
}
