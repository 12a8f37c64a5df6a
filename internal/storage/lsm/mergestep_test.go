package lsm

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

const interleavedKeyCount = 200

// interleaver starts steps of any spans and runs, and commits them in any order among flushes.
type interleaver struct {
	*testEngine
	draws    *rand.Rand
	steps    []*mergeStep
	expected map[string]string
}

func (i *interleaver) drawSpan() storage.Span {
	start := i.draws.IntN(interleavedKeyCount)
	return storage.Span{Start: formatKey(start), End: formatKey(start + 1 + i.draws.IntN(interleavedKeyCount))}
}

func (i *interleaver) flushWrites() {
	var batch storage.Batch
	for _, index := range i.draws.Perm(interleavedKeyCount)[:40] {
		if key := formatKey(index); i.draws.IntN(3) == 0 {
			batch.Delete(key)
			delete(i.expected, string(key))
		} else {
			value := i.drawValue(300)
			batch.Set(key, value)
			i.expected[string(key)] = string(value)
		}
	}
	require.NoError(i.t, i.Commit(batch))
	i.mustFlush()
}

func (i *interleaver) startStep() {
	t := i.treeWriter.getTree()
	first, second := t[i.draws.IntN(len(t))].id, t[i.draws.IntN(len(t))].id
	runs := runRange{min(first, second), max(first, second)}
	if i.draws.IntN(4) == 0 {
		runs = allRuns
	}
	step := i.treeWriter.beginMergeStep(mergeJob{span: i.drawSpan(), runs: runs, fileBytes: 4 * pageBytes})
	require.NoError(i.t, i.writeMergeStep(step, i.newPacer(getFullBacklog)))
	i.steps = append(i.steps, step)
}

func (i *interleaver) commitStep() {
	index := i.draws.IntN(len(i.steps))
	_, err := i.treeWriter.commitMergeStep(i.steps[index])
	require.NoError(i.t, err)
	i.treeWriter.endMergeStep(i.steps[index])
	i.steps = slices.Delete(i.steps, index, index+1)

	v, actual := i.openView(userKeys), map[string]string{}
	defer v.Close()
	require.NoError(i.t, storage.VisitSpan(v, userKeys, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	}))
	require.Equal(i.t, i.expected, actual)
}

func TestConcurrentStepsKeepTheNewestRecords(t *testing.T) {
	for seed := range uint64(20) {
		i := interleaver{testEngine: mustOpen(t, vfs.NewMem()), draws: rand.New(rand.NewPCG(seed, 0)), expected: map[string]string{}}
		i.options.DisableMerges = true
		i.flushWrites()
		for range 200 {
			switch choice := i.draws.IntN(5); {
			case choice == 0:
				i.flushWrites()
			case choice < 3 || len(i.steps) == 0:
				i.startStep()
			default:
				i.commitStep()
			}
		}
		for len(i.steps) > 0 {
			i.commitStep()
		}
		i.mustClose()
	}
}

func TestRunningJobsAreNotChosenAgain(t *testing.T) {
	s := scheduler{limits: computeTestLimits(storage.Options{}), getSize: func(*extent, storage.Span) int64 { return 8 << 20 }}
	flooded := tree{}.addExtents(baseID, newWholeExtent(newTestFile(100, "a", "m")), newWholeExtent(newTestFile(101, "m", "z")))
	for id := runID(1); id < 20; id++ {
		flooded = flooded.addExtents(id, newWholeExtent(newTestFile(uint64(id), "a", "z")))
	}
	s.chooseJob(flooded, environment{availableBytes: math.MaxInt64}).isRunning = true
	require.Nil(t, s.chooseJob(flooded, environment{availableBytes: 5 * s.fileBytes}), "a full disk has space for one step")
	for range 2 {
		job := s.chooseJob(flooded, environment{availableBytes: math.MaxInt64})
		require.False(t, job.isRunning)
		job.isRunning = true
	}
	require.Len(t, s.baseMerges, 2)
	require.False(t, s.baseMerges[0].span.Overlaps(s.baseMerges[1].span))
}

func TestStepCountFollowsTheCPUsAndNotTheProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + 8))
	require.LessOrEqual(t, computeLimits(storage.Options{MemoryBytes: 8 << 30}).maxStepCount, (runtime.NumCPU()+1)/2)
}
