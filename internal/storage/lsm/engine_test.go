package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/storagetest"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	testDirectory  = "state"
	testValueBytes = 100
)

var userKeys = newSpan("key", "kez")

func TestConformance(t *testing.T) { storagetest.Run(t, openWithZones) }

// testEngine is a deterministic engine whose helpers fail a test.
type testEngine struct {
	*Engine
	t      *testing.T
	random *rand.ChaCha8
}

func newTestOptions(fs vfs.FS) storage.Options {
	return storage.Options{FS: fs, Directory: testDirectory, IsDeterministic: true}
}

func mustOpen(t *testing.T, fs vfs.FS) *testEngine {
	return mustOpenWithLimits(t, fs, computeTestLimits(newTestOptions(fs)))
}

// mustOpenLarge returns an engine whose files are large enough that their indexes add little.
func mustOpenLarge(t *testing.T, fs vfs.FS) *testEngine {
	return mustOpenWithLimits(t, fs, computeTestLimits(storage.Options{MemTableBytes: 512 << 10}))
}

func mustOpenWithLimits(t *testing.T, fs vfs.FS, l limits) *testEngine {
	return mustOpenWithOptions(t, newTestOptions(fs), l)
}

func mustOpenWithOptions(t *testing.T, options storage.Options, l limits) *testEngine {
	engine, err := openEngine(options, l)
	require.NoError(t, err)
	e := &testEngine{Engine: engine, t: t, random: rand.NewChaCha8([32]byte{})}
	t.Cleanup(e.mustClose)
	return e
}

func (e *testEngine) mustClose() {
	if e.Engine != nil {
		require.NoError(e.t, e.Close())
		e.Engine = nil
	}
}

func (e *testEngine) mustFlush() { require.NoError(e.t, e.Flush(storage.Urgent)) }

func formatKey(index int) []byte { return fmt.Appendf(nil, "key%08d", index) }

func listIndexes(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func shuffleIndexes(count int) []int { return rand.New(rand.NewPCG(1, 1)).Perm(count) }

func (e *testEngine) drawValue(length int) []byte {
	value := make([]byte, length)
	_, _ = e.random.Read(value) // cannot fail
	return value
}

func (e *testEngine) putKeys(indexes []int) {
	for _, index := range indexes {
		require.NoError(e.t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), Value: e.drawValue(testValueBytes)}}}))
	}
}

func (e *testEngine) deleteKeys(indexes []int) {
	for _, index := range indexes {
		require.NoError(e.t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), IsDelete: true}}}))
	}
}

func (e *testEngine) countKeys(span storage.Span) (keyCount int, err error) {
	v := e.openView(span)
	defer v.Close()
	err = storage.VisitSpan(v, span, func(_, _ []byte) bool { keyCount++; return true })
	return keyCount, err
}

func (e *testEngine) requireKeyCount(expected int, span storage.Span) {
	keyCount, err := e.countKeys(span)
	require.NoError(e.t, err)
	require.Equal(e.t, expected, keyCount)
}

func readFiles(t *testing.T, fs vfs.FS) map[string][]byte {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		file, err := fs.Open(fs.PathJoin(testDirectory, name))
		require.NoError(t, err)
		files[name], err = io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return files
}

func writeFile(t *testing.T, fs vfs.FS, name string, content []byte) {
	file, err := fs.Create(fs.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func measureDirectory(fs vfs.FS) (byteCount int64) {
	names, _ := fs.List(testDirectory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(testDirectory, name)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func TestSameCallsWriteSameFiles(t *testing.T) {
	var results [2]map[string][]byte
	for index := range results {
		fs := vfs.NewMem()
		e := mustOpen(t, fs)
		e.putKeys(shuffleIndexes(10_000))
		e.deleteKeys(shuffleIndexes(3000))
		e.mustFlush()
		require.Positive(t, e.counters.baseMergedBytes.Load())
		results[index] = readFiles(t, fs)
	}
	require.Equal(t, results[0], results[1])
}

func TestBulkLoadHasBoundedAmplification(t *testing.T) {
	const keyCount = 200_000
	for _, test := range []struct {
		name             string
		indexes          []int
		maxAmplification float64
	}{{"sorted", listIndexes(0, keyCount), 2}, {"random", shuffleIndexes(keyCount), 6}} {
		e := mustOpenLarge(t, vfs.NewMem())
		e.putKeys(test.indexes)
		e.mustFlush()
		require.Less(t, float64(e.counters.getMergedBytes())/float64(e.counters.flushedBytes.Load()), test.maxAmplification, test.name)
		require.LessOrEqual(t, len(e.treeWriter.getTree().getDelta()), e.merger.scheduler.getRunCount(), test.name)
		e.requireKeyCount(keyCount, userKeys)
	}
}

func TestExpiringLocalRecordsAreNotRewritten(t *testing.T) {
	const blobBytes, blobCount, liveCount = 10_000, 2000, 300
	fs := vfs.NewMem()
	e := mustOpenLarge(t, fs)
	formatBlobKey := func(number int) []byte { return binary.BigEndian.AppendUint64([]byte("\x00q"), uint64(number)) }
	for number := range blobCount {
		batch := storage.Batch{DeletedSpans: []storage.Span{{Start: formatBlobKey(0), End: formatBlobKey(max(number-liveCount, 1))}}}
		batch.Set(formatBlobKey(number+1), e.drawValue(blobBytes))
		batch.Set([]byte("\x00a"), e.drawValue(16))
		batch.Set(formatKey(number%10), nil)
		require.NoError(t, e.Commit(batch))
	}
	require.Less(t, e.counters.getMergedBytes(), int64(blobBytes*blobCount/20))
	require.Less(t, measureDirectory(fs), int64(blobBytes*liveCount*16/10))
}

// smallDisk fails a test that writes beyond its capacity.
type smallDisk struct {
	vfs.FS
	capacityBytes int64
}

func newSmallDisk(t *testing.T, capacityBytes int64) *smallDisk {
	memory, disk := vfs.NewMem(), &smallDisk{capacityBytes: capacityBytes}
	disk.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			require.LessOrEqual(t, measureDirectory(memory), disk.capacityBytes)
		}
		return nil
	}))
	return disk
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.capacityBytes-measureDirectory(d), 0))}, nil
}

func TestDeletesFreeSpaceOnAFullDisk(t *testing.T) {
	const keyCount, deletedCount = 100_000, 15_000
	disk := newSmallDisk(t, 1<<40)
	e := mustOpenLarge(t, disk)
	e.putKeys(listIndexes(0, keyCount))
	require.NoError(t, e.Compact(userKeys))
	fullBytes := measureDirectory(disk)
	disk.capacityBytes = fullBytes + fullBytes/25
	e.deleteKeys(shuffleIndexes(keyCount)[:deletedCount])
	e.mustFlush()
	require.Less(t, measureDirectory(disk), fullBytes*96/100)
	e.requireKeyCount(keyCount-deletedCount, userKeys)
}

func TestSparseRemainderOfADeltaFileRewritesNoBaseFile(t *testing.T) {
	const keyCount = 100_000
	fs := vfs.NewMem()
	e := mustOpenLarge(t, fs)
	e.putKeys(listIndexes(0, keyCount))
	require.NoError(t, e.Compact(userKeys))
	baseBytes := measureDirectory(fs)
	e.putKeys(append(listIndexes(0, 900), keyCount-1))
	e.mustFlush()
	e.counters.baseMergedBytes.Store(0)
	require.NoError(t, e.Commit(storage.Batch{DeletedSpans: []storage.Span{{Start: formatKey(0), End: formatKey(900)}}}))
	e.mustFlush()
	require.Less(t, e.counters.baseMergedBytes.Load(), baseBytes/50)
	require.Less(t, sumFileBytes(e.treeWriter.getTree().getDelta()), int64(8*pageBytes))
	e.requireKeyCount(keyCount-900, userKeys)
}

func TestRepeatedSparseMergesKeepPagesFull(t *testing.T) {
	const keyCount = 20_000
	fs := vfs.NewMem()
	e := mustOpenWithLimits(t, fs, computeTestLimits(storage.Options{}))
	e.putKeys(listIndexes(0, keyCount))
	require.NoError(t, e.Compact(userKeys))
	packedBytes := measureDirectory(fs)
	for indexes := range slices.Chunk(shuffleIndexes(keyCount)[:300], 5) {
		for _, index := range indexes {
			require.NoError(t, e.Commit(storage.Batch{Writes: []storage.Write{{Key: append(formatKey(index), '+'), Value: e.drawValue(testValueBytes)}}}))
		}
		require.NoError(t, e.Compact(userKeys))
	}
	require.Less(t, float64(measureDirectory(fs))/float64(packedBytes), 1.08)
}

func TestExportPassesStoredPagesOn(t *testing.T) {
	fs := vfs.NewMem()
	e := mustOpenWithLimits(t, fs, computeTestLimits(storage.Options{}))
	e.putKeys(listIndexes(0, 5000))
	require.NoError(t, e.Compact(userKeys))
	stored := readFiles(t, fs)[table.FormatName(e.treeWriter.getTree()[0].extents[0].file.Number)]
	e.deleteKeys([]int{0})
	v := e.openView(userKeys)
	defer v.Close()
	chunk, _, err := v.Export(userKeys, 1<<30)
	require.NoError(t, err)
	var pageCount, passedCount int
	require.NoError(t, visitPages(chunk, func(encoded []byte) error {
		if pageCount++; bytes.Contains(stored, encoded) {
			passedCount++
		}
		return nil
	}))
	require.Greater(t, passedCount, pageCount*9/10)
}

func TestViewPinsOnlyTheFilesOfItsSpans(t *testing.T) {
	const keyCount = 20_000
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	e.putKeys(listIndexes(0, keyCount))
	require.NoError(t, e.Compact(userKeys))
	fullBytes, span := measureDirectory(fs), storage.Span{Start: formatKey(0), End: formatKey(keyCount / 10)}
	v := e.openView(span)
	require.NoError(t, e.Commit(storage.Batch{DeletedSpans: []storage.Span{userKeys}}))
	e.mustFlush()
	require.InDelta(t, 0.1, float64(measureDirectory(fs))/float64(fullBytes), 0.03)
	keys, err := v.listKeys(span, keyCount)
	require.NoError(t, err)
	require.Len(t, keys, keyCount/10)
	v.Close()
	require.Len(t, readFiles(t, fs), 1)
}

func TestListingSeeksPastRememberedDeletions(t *testing.T) {
	const deletedCount = 300
	e := mustOpen(t, vfs.NewMem())
	e.deleteKeys(listIndexes(0, deletedCount))
	e.putKeys([]int{deletedCount})
	listFirst := func(maxSkipCount int) (key []byte, exists bool) {
		v := e.openView(userKeys)
		defer v.Close()
		iterator := v.NewIterator(userKeys, storage.IteratorOptions{ExpectedKeyCount: 1, MaxSkipCount: maxSkipCount})
		key, value := iterator.Seek(userKeys.Start)
		defer func() { require.NoError(t, iterator.Close()) }()
		return bytes.Clone(key), value != nil
	}
	_, exists := listFirst(5)
	require.False(t, exists)
	listFirst(0)
	key, _ := listFirst(5)
	require.Equal(t, formatKey(deletedCount), key)

	e.putKeys([]int{200})
	key, _ = listFirst(5)
	require.Equal(t, formatKey(200), key, "a put ends the remembered span")

	e.mustFlush()
	span := storage.Span{Start: formatKey(100), End: formatKey(101)}
	ingestion := e.NewIngestion(span)
	require.NoError(t, ingestion.Add(span.Start, nil))
	require.NoError(t, ingestion.Finish())
	require.NoError(t, ingestion.Install([]storage.Span{span}, nil))
	key, _ = listFirst(0)
	require.Equal(t, span.Start, key, "an installation ends it too")
}

func TestOpenReadsNoDataFile(t *testing.T) {
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	e.putKeys(shuffleIndexes(5000))
	e.mustFlush()
	e.mustClose()
	mustOpen(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		require.False(t, isDataFile(fs.PathBase(op.Path)), "operation %v on %s", op.Kind, op.Path)
		return nil
	})))
}

func TestEveryDamageToTheManifestIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	for index := range 3 {
		e.putKeys([]int{index})
		e.mustFlush()
	}
	name := e.treeWriter.manifest.name.String()
	e.mustClose()
	content := readFiles(t, fs)[name]
	requireCorruption := func(description string) {
		_, err := openWithZones(newTestOptions(fs))
		require.ErrorIs(t, err, storage.ErrCorrupt, description)
	}
	for offset := range content {
		writeFile(t, fs, name, content[:offset])
		requireCorruption(fmt.Sprint("truncated at ", offset))
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		writeFile(t, fs, name, flipped)
		requireCorruption(fmt.Sprint("flipped at ", offset))
	}
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
	requireCorruption("missing")

	writeFile(t, fs, name, append(content, "a torn record"...))
	e = mustOpen(t, fs)
	e.putKeys([]int{3})
	e.mustFlush()
	e.mustClose()
	mustOpen(t, fs).requireKeyCount(4, userKeys)
}

func TestDamagedFileAffectsOnlyItsSpan(t *testing.T) {
	const keyCount = 10_000
	for _, isMissing := range []bool{true, false} {
		fs := vfs.NewMem()
		e := mustOpen(t, fs)
		e.putKeys(listIndexes(0, keyCount))
		require.NoError(t, e.Compact(userKeys))
		base := e.treeWriter.getTree().getRun(baseID)
		damaged := base.findExtent(formatKey(keyCount / 2))
		name := table.FormatName(damaged.file.Number)
		e.mustClose()
		if writeFile(t, fs, name, readFiles(t, fs)[table.FormatName(base.extents[0].file.Number)]); isMissing {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
		}

		e = mustOpen(t, fs)
		require.Equal(t, isMissing, len(e.GetStatus().DamagedSpans) > 0)
		_, err := e.countKeys(userKeys)
		var spanError *storage.SpanError
		require.ErrorAs(t, err, &spanError)
		require.Equal(t, damaged.Span, spanError.Span)
		require.Equal(t, []storage.Span{damaged.Span}, e.GetStatus().DamagedSpans)

		e.putKeys(shuffleIndexes(keyCount))
		require.Positive(t, e.counters.baseMergedBytes.Load(), "merges go on around the damage")
		require.NoError(t, e.Commit(storage.Batch{DeletedSpans: []storage.Span{damaged.Span}}))
		e.requireKeyCount(keyCount-int(damaged.file.RecordCount), userKeys)
		e.mustFlush()
		require.Empty(t, e.GetStatus().DamagedSpans)
	}
}

func TestLostDirectoryIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	e.putKeys([]int{1})
	require.NoError(t, fs.RemoveAll(testDirectory))
	require.ErrorIs(t, e.Flush(storage.Urgent), storage.ErrCorrupt)
	require.Equal(t, []storage.Span{storage.AllKeys}, e.GetStatus().DamagedSpans)
}

func TestMemTablesTakeTheirMemoryFromTheCache(t *testing.T) {
	const memoryBytes = 4 << 20
	e := mustOpenWithLimits(t, vfs.NewMem(), computeTestLimits(storage.Options{MemoryBytes: memoryBytes, IsDeterministic: true}))
	e.putKeys(listIndexes(0, 50_000))
	for range 25 {
		defer e.openView(userKeys).Close()
		e.putKeys(listIndexes(0, 400))
		require.LessOrEqual(t, e.memTables.getAllocatedBytes()+e.files.GetStatistics().ResidentBytes, int64(memoryBytes))
	}
	require.Greater(t, e.memTables.getAllocatedBytes(), int64(memoryBytes/4))
}

func TestDumpManifestListsEveryExtent(t *testing.T) {
	fs := vfs.NewMem()
	e := mustOpen(t, fs)
	e.putKeys(listIndexes(0, 3))
	require.NoError(t, e.Compact(userKeys))
	var text strings.Builder
	_, err := DumpManifest(&text, fs, testDirectory)
	require.NoError(t, err)
	lines := strings.Split(text.String(), "\n")
	require.True(t, slices.Contains(lines, "base"), text.String())
	require.Contains(t, text.String(), `["key00000000", "key00000002\x00"): all of`)
	require.Contains(t, text.String(), "3 records, 0 deletions")
}
