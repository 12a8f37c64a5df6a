package lsm

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/layout"
)

func newSpan(start, end string) storage.Span {
	return storage.Span{Start: []byte(start), End: []byte(end)}
}

// newTestFile returns a file that cannot be read.
func newTestFile(number uint64, start, end string) *file {
	return &file{File: &table.File{Metadata: table.Metadata{ID: table.ID{Number: number}}}, span: newSpan(start, end)}
}

func formatTree(t tree) (lines []string) {
	for id, e := range t.selectExtents(storage.AllKeys) {
		lines = append(lines, fmt.Sprintf("run %d: file %d [%s, %s)", id, e.file.Number, e.Start, e.End))
	}
	return lines
}

func TestMergeResultOmitsSpansReplacedDuringTheStep(t *testing.T) {
	before := tree{}.addExtents(baseID, newWholeExtent(newTestFile(1, "a", "z"))).addExtents(1, newWholeExtent(newTestFile(2, "b", "y")))
	installed := before.cutSpan(newSpan("f", "k"), allRuns).
		addExtents(baseID, newWholeExtent(newTestFile(3, "g", "h"))).addExtents(2, newWholeExtent(newTestFile(4, "c", "d")))

	merged := replaceMerged(installed, newSpan("a", "p"), runRange{baseID, 1}, []*file{newTestFile(5, "a", "o")}, []storage.Span{newSpan("f", "k")})
	require.Equal(t, []string{
		"run 2: file 4 [c, d)",
		"run 1: file 2 [p, y)",
		"run 0: file 5 [a, f)", "run 0: file 3 [g, h)", "run 0: file 5 [k, o)", "run 0: file 1 [p, z)",
	}, formatTree(merged))
}

func TestCutFileMayStartWithLocalRecords(t *testing.T) {
	cut := tree{}.addExtents(baseID, newWholeExtent(newTestFile(1, "\x00a", "z"))).cutSpan(newSpan("\x00b", "k"), allRuns)
	files, _ := listCutFiles(cut, layout.Zones)
	require.Len(t, files, 1)
	require.Equal(t, []storage.Span{newSpan("k", "z")}, files[0].spans)
}

func TestBaseMergesTakeTheHighestSharesUntilTheDebtIsWithinItsLimit(t *testing.T) {
	plan := func(debtShare float64, regions ...region) (debts []int64) {
		for _, r := range planBaseMerges(regions, 80, limits{maxDebtShare: debtShare, minDebtShare: debtShare}, environment{availableBytes: 1e6}, filterBudget{}).regions {
			debts = append(debts, r.debtBytes)
		}
		return debts
	}
	regions := []region{{baseBytes: 1000, debtBytes: 200}, {baseBytes: 100, debtBytes: 50}, {baseBytes: 1000, debtBytes: 100}, {baseBytes: 1000}}
	require.Empty(t, plan(0.2, regions...))
	require.Equal(t, []int64{50}, plan(0.1, regions...))
	require.Equal(t, []int64{50, 200}, plan(0.05, regions...))
	require.Equal(t, []int64{30}, plan(0.2, append(regions, region{baseBytes: 20, debtBytes: 30})...), "a cheap merge is always due")
	require.Empty(t, plan(0.2, append(regions, region{debtBytes: 5000, isDamaged: true})...))
}

// A store of 6 TB collects about 4,000 flushes in its delta.
func TestMergesWithinALargeDeltaHaveBoundedAmplification(t *testing.T) {
	const flushCount, flushBytes = 4000, 1000
	runCount := limits{memTableBytes: 2 * flushBytes, minRunCount: 6}.getRunCount(flushCount * flushBytes)
	var runBytes []int64
	var writtenBytes int64
	for range flushCount {
		if runBytes = slices.Insert(runBytes, 0, flushBytes); len(runBytes) <= runCount {
			continue
		}
		first, last := chooseAdjacentRuns(runBytes, flushBytes/4)
		var mergedBytes int64
		for _, size := range runBytes[first:last] {
			mergedBytes += size
		}
		runBytes, writtenBytes = slices.Replace(runBytes, first, last, mergedBytes), writtenBytes+mergedBytes
	}
	require.Less(t, float64(writtenBytes)/(flushCount*flushBytes), 5.0)
}

func TestBothKindsOfMergesTakeTurns(t *testing.T) {
	s := scheduler{limits: computeTestLimits(storage.Options{}), getSize: func(*extent, storage.Span) int64 { return 8 << 20 }}
	var flooded tree
	for id := range runID(20) {
		flooded = flooded.addExtents(id, newWholeExtent(newTestFile(uint64(id), "a", "z")))
	}
	var isBase []bool
	for range 4 {
		isBase = append(isBase, s.chooseJob(flooded, environment{availableBytes: math.MaxInt64}).runs.oldest == baseID)
	}
	require.Equal(t, []bool{true, false, true, false}, isBase)
	for range 2 {
		require.Equal(t, baseID, s.chooseJob(flooded, environment{availableBytes: 2 * s.fileBytes}).runs.oldest, "on a full disk")
	}
}

func TestCommitDelayStartsAtTwiceTheUsualRunsAndGrows(t *testing.T) {
	l := computeTestLimits(storage.Options{})
	require.Zero(t, l.getCommitDelay(12, 1000))
	require.Equal(t, 2*time.Microsecond, l.getCommitDelay(14, 1000))
	require.Equal(t, 16*time.Microsecond, l.getCommitDelay(20, 1000))
	require.Equal(t, time.Millisecond, l.getCommitDelay(1000, 1000))
}

// The index cannot tell that the large record's page has no key in the span that is cut.
func TestCutWithoutRecordsDoesNotMakeAFileMostlyDead(t *testing.T) {
	e := mustOpenLarge(t, vfs.NewMem())
	e.options.DisableMerges = true
	var batch storage.Batch
	batch.Set(formatKey(1), e.drawValue(100_000))
	batch.Set(formatKey(9), e.drawValue(10))
	require.NoError(t, e.Commit(batch))
	e.mustFlush()
	cut := e.treeWriter.getTree().cutSpan(storage.Span{Start: formatKey(2), End: formatKey(9)}, allRuns)
	files, _ := listCutFiles(cut, e.limits.zones)
	require.Len(t, files, 1)
	require.False(t, files[0].isMostlyDead())
}
