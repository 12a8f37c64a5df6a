package lsm

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

var (
	keyCountFlag      = flag.Int("key-count", 2_000_000, "keys that the benchmark loads")
	writeCountFlag    = flag.Int("write-count", 3_000_000, "writes of the main job after the load")
	memoryBytesFlag   = flag.Int64("memory-bytes", 1<<30, "the engine's memory")
	memTableBytesFlag = flag.Int64("memtable-bytes", 16<<20, "size of a memtable")
	cacheBytesFlag    = flag.Int64("cache-bytes", 0, "replaces the part of the memory that two memtables leave")
	stepCountFlag     = flag.Int("step-count", 0, "replaces limits.maxStepCount")
	debtShareFlag     = flag.Float64("debt-share", 0, "replaces limits.getDebtShare")
	runCountFlag      = flag.Int("run-count", 0, "replaces limits.minRunCount")
)

const (
	writesPerBatch = 64
	// readsPerRound point reads and a twentieth as many listings follow each writesPerRound writes.
	writesPerRound, readsPerRound = 1600 * writesPerBatch, 16 * 400
)

// harness has an engine with the limits of production. If that is deterministic, all work runs on the
// calling goroutine, so the written bytes do not depend on the machine.
type harness struct {
	*workload
	b       *testing.B
	engine  *Engine
	options storage.Options
	limits  limits
}

func newHarness(b *testing.B, isDeterministic bool) *harness {
	h := &harness{workload: newWorkload(*keyCountFlag), b: b}
	h.options = storage.Options{Directory: b.TempDir(), MemoryBytes: *memoryBytesFlag, MemTableBytes: *memTableBytesFlag}
	h.limits, h.options.IsDeterministic = computeTestLimits(h.options), isDeterministic
	if *cacheBytesFlag > 0 {
		h.limits.setCacheBytes(*cacheBytesFlag)
	}
	h.limits.maxStepCount = cmp.Or(*stepCountFlag, h.limits.maxStepCount)
	if *debtShareFlag > 0 {
		h.limits.minDebtShare, h.limits.maxDebtShare = *debtShareFlag, *debtShareFlag
	}
	if *runCountFlag > 0 {
		h.limits.minRunCount = *runCountFlag
	}
	h.open()
	b.Cleanup(func() { require.NoError(b, h.engine.Close()) })
	return h
}

func (h *harness) open() {
	var err error
	h.engine, err = openEngine(h.options, h.limits)
	require.NoError(h.b, err)
}

// measureCPU returns the microseconds of CPU that the calling thread spends in work.
func measureCPU(work func()) float64 {
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // fails only for an unknown clock
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return float64(end.Nano()-start.Nano()) / 1e3
}

// commitWrites returns the CPU of the commits, and that of flushes and merges.
func (h *harness) commitWrites(count int, drawWrite func() (key, value []byte)) (commitCPU, backgroundCPU float64) {
	for range count / writesPerBatch {
		var batch storage.Batch
		for range writesPerBatch {
			key, value := drawWrite()
			batch.Writes = append(batch.Writes, storage.Write{Key: key, Value: value, IsDelete: value == nil})
		}
		batch.Set(binary.BigEndian.AppendUint64([]byte("\x00a"), h.Uint64N(150)), make([]byte, 16))
		commitCPU += measureCPU(func() { require.NoError(h.b, h.engine.Commit(batch)) })
		backgroundCPU += measureCPU(h.engine.flusher.flushFrozen)
	}
	return commitCPU, backgroundCPU
}

func (h *harness) readKeys(count int) (cpu float64) {
	var buffer []byte
	for range count / 16 {
		var lookups [16]storage.Lookup
		for index := range lookups {
			_, lookups[index].Key = h.drawKey(func(t *tenant) float64 { return t.readShare })
		}
		var err error
		cpu += measureCPU(func() { buffer, err = h.engine.Get(lookups[:], buffer[:0]) })
		require.NoError(h.b, err)
	}
	return cpu
}

func (h *harness) listKeys(count int) (cpu float64) {
	for range count {
		t, start := h.drawKey(func(t *tenant) float64 { return t.listShare })
		span := storage.Span{Start: start, End: append([]byte(t.name), 0xff)}
		cpu += measureCPU(func() {
			v := h.engine.openView(span)
			defer v.Close()
			iterator := v.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: t.listedKeyCount})
			key, _ := iterator.Seek(start)
			for keyCount := 1; key != nil && keyCount < t.listedKeyCount; keyCount++ {
				key, _ = iterator.Next()
			}
			require.NoError(h.b, iterator.Close())
		})
	}
	return cpu
}

// reportAmplification reports the written bytes per flushed byte, and resets the counters.
func (h *harness) reportAmplification(phase string) {
	c := &h.engine.counters
	flushedBytes := float64(c.flushedBytes.Swap(0))
	h.b.ReportMetric(float64(c.runMergedBytes.Swap(0))/flushedBytes, phase+"-delta-amplification")
	h.b.ReportMetric(float64(c.baseMergedBytes.Swap(0))/flushedBytes, phase+"-base-amplification")
}

func (h *harness) getBytesPerKey() float64 {
	return float64(sumFileBytes(h.engine.treeWriter.getTree())) / float64(h.countKeys())
}

// BenchmarkMainJob loads keys in random order, and then writes, reads and lists like workloads/main.json.
// It takes its size from flags, so run it with -benchtime 1x. journal/merge-policy.md has results.
func BenchmarkMainJob(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h := newHarness(b, true)
	_, loadCPU := h.commitWrites(*keyCountFlag, func() (key, value []byte) {
		return h.drawPut(h.drawAccount(func(t *tenant) float64 { return t.keyShare }))
	})
	b.ReportMetric(loadCPU/float64(*keyCountFlag), "load-us/key")
	h.reportAmplification("load")

	h.commitWrites(*writeCountFlag/3, h.drawWrite)
	h.reportAmplification("warmup")
	sums, roundCount := map[string]float64{}, *writeCountFlag/writesPerRound
	for range roundCount {
		commitCPU, backgroundCPU := h.commitWrites(writesPerRound, h.drawWrite)
		sums["commit-us/write"] += commitCPU / writesPerRound
		sums["background-us/write"] += backgroundCPU / writesPerRound
		readCount := h.engine.files.GetStatistics().ReadCount
		sums["us/get"] += h.readKeys(readsPerRound) / readsPerRound
		sums["reads/get"] += float64(h.engine.files.GetStatistics().ReadCount-readCount) / readsPerRound
		sums["us/list"] += h.listKeys(readsPerRound/20) / (readsPerRound / 20)
		sums["runs"] += float64(len(h.engine.treeWriter.getTree().getDelta()))
		sums["disk-bytes/key"] += h.getBytesPerKey()
		sums["index-bytes/key"] += float64(h.engine.files.GetStatistics().IndexBytes) / float64(h.countKeys())
	}
	for unit, sum := range sums {
		b.ReportMetric(sum/float64(roundCount), unit)
	}
	h.reportAmplification("main")

	require.NoError(b, h.engine.Flush(storage.Urgent))
	for hasWorked := true; hasWorked; {
		hasWorked, _ = h.engine.merger.tryStep(true)
	}
	b.ReportMetric(h.getBytesPerKey(), "idle-disk-bytes/key")
	require.NoError(b, h.engine.Compact(storage.AllKeys))
	b.ReportMetric(h.getBytesPerKey(), "compacted-disk-bytes/key")
}

// BenchmarkCachedLookups reads like a cache's loop: in batches, between which other work has filled the CPU's caches. It
// reports a compacted tree, and one with -write-count writes in its delta. Run it with -benchtime 1x.
func BenchmarkCachedLookups(b *testing.B) {
	const batchSize, batchCount = 48, 20_000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h := newHarness(b, true)
	h.commitWrites(*keyCountFlag, func() (key, value []byte) {
		return h.drawPut(h.drawAccount(func(t *tenant) float64 { return t.keyShare }))
	})
	require.NoError(b, h.engine.Compact(storage.AllKeys))
	otherMemory := make([]byte, 64<<20)
	measureLookups := func(phase string) {
		var buffer []byte
		durations := make([]time.Duration, batchCount)
		for batchIndex := range durations {
			var lookups [batchSize]storage.Lookup
			for index := range lookups {
				_, lookups[index].Key = h.drawKey(func(t *tenant) float64 { return t.readShare })
			}
			clear(otherMemory[batchIndex%256<<18:][:1<<18])
			start := time.Now()
			buffer = h.engine.TryGet(lookups[:], buffer[:0])
			durations[batchIndex] = time.Since(start)
			require.True(b, lookups[0].IsDone, "-memory-bytes is too low")
		}
		slices.Sort(durations) // A low percentile varies least with the load of other CPUs.
		b.ReportMetric(float64(durations[batchCount/50])/batchSize, phase+"-ns/get")
		b.ReportMetric(float64(len(h.engine.treeWriter.getTree().getDelta())), phase+"-runs")
	}
	measureLookups("compacted")
	h.commitWrites(*writeCountFlag, h.drawWrite)
	measureLookups("delta")
}

// BenchmarkUniform imports keys, and then overwrites and reads random ones. With a small -cache-bytes
// it shows what filters and indexes beyond memory cost. journal/filter-memory.md has results.
func BenchmarkUniform(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h := newHarness(b, true)
	keyCount := uint64(*keyCountFlag)
	drawRecord := func(index uint64) (key, value []byte) {
		step := math.MaxUint64 / keyCount
		return fmt.Appendf(nil, "bucket\x00%016x", index*step+rand.NewPCG(index, 0).Uint64()%step), h.drawValue(h.tenants[len(h.tenants)-1])
	}
	span := storage.Span{Start: []byte("bucket\x00"), End: []byte("bucket\x01")}
	ingestion := h.engine.NewIngestion(span)
	for index := range keyCount {
		require.NoError(b, ingestion.Add(drawRecord(index)))
	}
	require.NoError(b, ingestion.Finish())
	require.NoError(b, ingestion.Install([]storage.Span{span}, nil))
	b.ReportMetric(float64(sumFileBytes(h.engine.treeWriter.getTree()))/float64(keyCount), "imported-bytes/key")
	drawWrite := func() (key, value []byte) { return drawRecord(h.Uint64N(keyCount)) }
	h.commitWrites(*keyCountFlag/7, drawWrite)
	h.reportAmplification("warmup")
	sums, roundCount := map[string]float64{}, *writeCountFlag/writesPerRound
	for range roundCount {
		_, backgroundCPU := h.commitWrites(writesPerRound, drawWrite)
		sums["background-us/write"] += backgroundCPU / writesPerRound
		readCount := h.engine.files.GetStatistics().ReadCount
		for range readsPerRound {
			key, _ := drawWrite()
			_, err := h.engine.Get([]storage.Lookup{{Key: key}}, nil)
			require.NoError(b, err)
		}
		sums["reads/get"] += float64(h.engine.files.GetStatistics().ReadCount-readCount) / readsPerRound
	}
	for unit, sum := range sums {
		b.ReportMetric(sum/float64(roundCount), unit)
	}
	h.reportAmplification("main")
}

// BenchmarkBulkLoad commits keys as fast as the background work allows, and opens the engine again.
func BenchmarkBulkLoad(b *testing.B) {
	for name, multiplier := range map[string]uint64{"sorted": 1, "random": 0x9e3779b97f4a7c15} {
		b.Run(name, func(b *testing.B) {
			h, start := newHarness(b, false), time.Now()
			var longestCommit time.Duration
			for number := uint64(0); number < uint64(*keyCountFlag); {
				var batch storage.Batch
				for range writesPerBatch {
					number++
					batch.Set(fmt.Appendf(nil, "bucket\x00%016x", number*multiplier), h.drawValue(h.tenants[len(h.tenants)-1]))
				}
				commitStart := time.Now()
				require.NoError(b, h.engine.Commit(batch))
				longestCommit = max(longestCommit, time.Since(commitStart))
			}
			b.ReportMetric(float64(*keyCountFlag)/time.Since(start).Seconds(), "keys/s")
			b.ReportMetric(longestCommit.Seconds()*1e3, "longest-commit-ms")
			b.ReportMetric(float64(len(h.engine.treeWriter.getTree().getDelta())), "runs")
			b.ReportMetric(float64(h.engine.merger.excessBytes.Load())/1e6, "backlog-MB")
			h.reportAmplification("load")
			require.NoError(b, h.engine.Close())
			start = time.Now()
			h.open()
			b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
		})
	}
}

// BenchmarkCopy exports all keys after a load, and ingests them into another engine.
func BenchmarkCopy(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	source, target := newHarness(b, true), newHarness(b, true)
	source.commitWrites(*keyCountFlag, func() (key, value []byte) {
		return source.drawPut(source.drawAccount(func(t *tenant) float64 { return t.keyShare }))
	})
	require.NoError(b, source.engine.Compact(storage.AllKeys))
	for _, state := range []string{"compacted", "written"} {
		v, ingestion := source.engine.openView(storage.AllKeys), target.engine.NewIngestion(storage.AllKeys)
		var byteCount, exportCPU, ingestCPU float64
		for span := storage.AllKeys; span.Start != nil; {
			var chunk []byte
			var err error
			exportCPU += measureCPU(func() { chunk, span.Start, err = v.Export(span, 256<<10) })
			require.NoError(b, err)
			ingestCPU += measureCPU(func() { require.NoError(b, ingestion.AddChunk(chunk)) })
			byteCount += float64(len(chunk))
		}
		v.Close()
		ingestion.Abort()
		b.ReportMetric(byteCount/exportCPU, state+"-export-MB/s")
		b.ReportMetric(byteCount/ingestCPU, state+"-ingest-MB/s")
		source.commitWrites(*keyCountFlag/10, source.drawWrite)
	}
}

// BenchmarkManifest has the 50,000 files of a store of 6 TB.
func BenchmarkManifest(b *testing.B) {
	const fileCount = 50_000
	options := storage.Options{Directory: b.TempDir(), IsDeterministic: true}
	e, err := openEngine(options, computeTestLimits(storage.Options{}))
	require.NoError(b, err)
	newFileAt := func(index int) *file {
		id, key := e.treeWriter.allocateFileID(), fmt.Appendf(nil, "bucket\x00%064d", index)
		require.NoError(b, os.WriteFile(filepath.Join(options.Directory, table.FormatName(id.Number)), nil, 0o600))
		return newFile(e.files.OpenFile(newTestMetadata(b, id, key)))
	}
	var files []*file
	for index := range fileCount {
		files = append(files, newFileAt(index))
	}
	require.NoError(b, e.treeWriter.commitChange(treeChange{baseFiles: files}))
	b.Run("commit", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			f := newFileAt(index % fileCount)
			require.NoError(b, e.treeWriter.commitChange(treeChange{deletedSpans: []storage.Span{f.span}, baseFiles: []*file{f}}))
		}
		b.ReportMetric(float64(e.treeWriter.manifest.name.length), "manifest-bytes")
	})
	require.NoError(b, e.Close())
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			engine, err := openWithZones(options)
			require.NoError(b, err)
			require.NoError(b, engine.Close())
		}
	})
}

// newTestMetadata returns the metadata of a file with one key.
func newTestMetadata(b *testing.B, id table.ID, key []byte) table.Metadata {
	store, err := table.NewStore(table.Options{FS: vfs.NewMem(), CacheBytes: 64 << 10})
	require.NoError(b, err)
	defer store.Close()
	writer, err := store.NewWriter(id, table.WriterOptions{})
	require.NoError(b, err)
	require.NoError(b, writer.Add(key, nil, false))
	f, err := writer.Finish()
	require.NoError(b, err)
	return f.Metadata
}
