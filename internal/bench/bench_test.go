package bench_test

import (
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/bench"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

func newOptions(t *testing.T, target *memoryTarget) bench.Options {
	load, err := workload.Load("testdata/contended.json")
	require.NoError(t, err)
	return bench.Options{
		Workload: load, Limits: report.NamedLimits["machine"], Target: target,
		Share: keyspace.Share{Count: 1}, ThreadCount: 2, PreloadStreamCount: 3, Timeout: time.Minute, Progress: io.Discard,
	}
}

func runBenchmark(t *testing.T, options bench.Options) *report.Result {
	measurement, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, measurement.Failures)
	return measurement.Summarize()
}

func TestCorrectTargetHasNoViolations(t *testing.T) {
	t.Parallel()
	result := runBenchmark(t, newOptions(t, newMemoryTarget(noDefect)))
	require.Empty(t, result.ViolationExamples)
	require.Empty(t, result.ErrorCounts)
	require.Greater(t, result.ReadBackKeyCount, uint64(500))
	// 8000 * 2/6 arrivals per second for 0.5 s, of which 40% are gets.
	require.InDelta(t, 533, result.Classes["media"].Get.OK, 130)
}

func TestTimeoutsAndRefusalsAreErrorsButNotViolations(t *testing.T) {
	t.Parallel()
	result := runBenchmark(t, newOptions(t, newMemoryTarget(defectUnreliable)))
	require.Empty(t, result.ViolationExamples)
	require.NotZero(t, result.ErrorCounts["deadline_exceeded"])
	require.NotZero(t, result.ErrorCounts["resource_exhausted"])
	require.False(t, result.MeetsLimits)
}

func TestEachDefectIsDetected(t *testing.T) {
	t.Parallel()
	for defect, expected := range map[defect]checker.Kind{
		defectStaleGet:           checker.KindStaleValue,
		defectResurrectingGet:    checker.KindResurrectedKey,
		defectFalseNotFound:      checker.KindMissingKey,
		defectOtherKeysValue:     checker.KindCorruptValue,
		defectCorruptMetadata:    checker.KindCorruptValue,
		defectLostPut:            checker.KindMissingKey,
		defectLostDelete:         checker.KindResurrectedKey,
		defectReusedVersion:      checker.KindVersionOrder,
		defectIgnoredIfVersion:   checker.KindCondition,
		defectIgnoredIfAbsent:    checker.KindCondition,
		defectNoWinner:           checker.KindCondition,
		defectAppliedLoser:       checker.KindPhantomValue,
		defectStaleList:          checker.KindStaleValue,
		defectResurrectingList:   checker.KindResurrectedKey,
		defectOmittedObject:      checker.KindMissingKey,
		defectOmittedPrefix:      checker.KindMissingKey,
		defectPrematureEndOfList: checker.KindMissingKey,
		defectInventedPrefix:     checker.KindListShape,
		defectRepeatedPrefix:     checker.KindListShape,
		defectIgnoredDelimiter:   checker.KindListShape,
		defectUnsortedPage:       checker.KindListShape,
		defectOversizedPage:      checker.KindListShape,
	} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			result := runBenchmark(t, newOptions(t, newMemoryTarget(defect)))
			require.Contains(t, result.ViolationCounts, string(expected))
			require.False(t, result.MeetsLimits)
		})
	}
}

func TestKeysOfEarlierRunsAreNotViolations(t *testing.T) {
	t.Parallel()
	options := newOptions(t, newMemoryTarget(noDefect))
	runBenchmark(t, options)
	require.Empty(t, runBenchmark(t, options).ViolationExamples, "with a new preload")
	options.Workload.Seed++
	require.Empty(t, runBenchmark(t, options).ViolationExamples, "with another seed")
	options.SkipPreload = true
	require.Empty(t, runBenchmark(t, options).ViolationExamples, "without a preload")
}

func TestLaterRunDoesNotRepeatTheReadsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	const comparedCount = 30
	target := newMemoryTarget(noDefect)
	options := newOptions(t, target)
	options.ThreadCount = 1
	options.Workload.Tenants = options.Workload.Tenants[:1]
	tenant := &options.Workload.Tenants[0]
	tenant.Mix, tenant.ReadPopularity = workload.Mix{workload.OperationGet: 1}, workload.Popularity{}
	tenant.PreloadKeyCount, tenant.KeyTemplate = 2000, "state/{seq:4}.json"
	collectReadKeys := func() []string {
		target.readKeys = nil
		runBenchmark(t, options)
		return target.readKeys
	}
	firstKeys := collectReadKeys()[:comparedCount]
	repeatedKeys := slices.DeleteFunc(collectReadKeys()[:comparedCount], func(key string) bool { return !slices.Contains(firstKeys, key) })
	require.Less(t, len(repeatedKeys), comparedCount*2/3)
}

func TestSkipPreloadNeedsTheSameDataset(t *testing.T) {
	t.Parallel()
	options := newOptions(t, newMemoryTarget(noDefect))
	options.PreloadOnly = true
	measurement, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	require.Nil(t, measurement)

	options.PreloadOnly, options.SkipPreload = false, true
	options.Workload.Seed++
	_, err = bench.Run(t.Context(), options)
	require.ErrorContains(t, err, "does not hold the complete preload")
}

// runGenerators preloads and runs with three generators, and merges their result files. They must be
// ready by StartAt, so its callers do not run in parallel with the other benchmarks of this package.
func runGenerators(t *testing.T, defect defect) *report.Result {
	const generatorCount = 3
	common, directory := newOptions(t, newMemoryTarget(defect)), t.TempDir()
	for index := range generatorCount {
		options := common
		options.Share, options.PreloadOnly = keyspace.Share{Index: index, Count: generatorCount}, true
		_, err := bench.Run(t.Context(), options)
		require.NoError(t, err)
	}
	common.StartAt, common.SkipPreload = time.Now().Add(3*time.Second), true
	var group errgroup.Group
	var paths []string
	for index := range generatorCount {
		options, path := common, filepath.Join(directory, strconv.Itoa(index))
		options.Share, paths = keyspace.Share{Index: index, Count: generatorCount}, append(paths, path)
		group.Go(func() error {
			measurement, err := bench.Run(t.Context(), options)
			if err != nil {
				return err
			}
			return measurement.Save(path)
		})
	}
	require.NoError(t, group.Wait())
	// A late generator has seen the others' marker by the time it gives up. Only that of another run may weaken its checker.
	for offset, isWeakened := range map[time.Duration]bool{0: false, time.Nanosecond: true} {
		var progress strings.Builder
		late := common
		late.Share, late.StartAt, late.Progress = keyspace.Share{Count: generatorCount}, common.StartAt.Add(offset), &progress
		_, err := bench.Run(t.Context(), late)
		require.ErrorContains(t, err, "after the start time")
		require.Equal(t, isWeakened, strings.Contains(progress.String(), "an earlier run wrote"))
	}
	merged, err := report.MergeFiles(paths)
	require.NoError(t, err)
	require.Empty(t, merged.Failures)
	return merged.Summarize()
}

func TestGeneratorsShareOneRun(t *testing.T) {
	result := runGenerators(t, noDefect)
	require.Empty(t, result.ViolationExamples)
	require.InDelta(t, 533, result.Classes["media"].Get.OK, 130)
	// 50% of the 1333 arrivals are writes, and 10% add two more contenders.
	require.InDelta(t, 933, result.Classes["media"].Write.OK, 250)
}

func TestGeneratorsDetectStaleReads(t *testing.T) {
	require.Contains(t, runGenerators(t, defectStaleGet).ViolationCounts, string(checker.KindStaleValue))
}
