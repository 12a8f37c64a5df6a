package lsm

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/storage"
)

const queuedKeyCount = 30_000

// openWithReadQueue returns an engine on a real disk, whose cache has few of its pages.
func openWithReadQueue(t *testing.T) (*testEngine, storage.ReadQueue) {
	options := storage.Options{Directory: t.TempDir(), IsDeterministic: true, MemoryBytes: 512 << 10}
	e := mustOpenWithOptions(t, options, computeTestLimits(options))
	e.putKeys(shuffleIndexes(queuedKeyCount))
	e.deleteKeys(shuffleIndexes(queuedKeyCount)[:100])
	queue, err := e.NewReadQueue()
	require.NoError(t, err)
	return e, queue
}

func drawLookups(count int) (lookups []storage.Lookup) {
	for _, index := range shuffleIndexes(queuedKeyCount * 11 / 10)[:count] {
		lookups = append(lookups, storage.Lookup{Key: formatKey(index)})
	}
	return lookups
}

// runBatches starts all batches at once, and polls only after events of the descriptor.
func runBatches(t *testing.T, queue storage.ReadQueue, lookups []storage.Lookup, batchSize int) {
	pendingCount := 0
	for batch := range slices.Chunk(lookups, batchSize) {
		pendingCount++
		queue.StartGet(batch, nil, func([]byte) { pendingCount-- })
	}
	for pendingCount > 0 {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(queue.GetDescriptor()), Events: unix.POLLIN}}, -1) // A signal ends it early.
		if _, err := unix.Read(queue.GetDescriptor(), make([]byte, 8)); err == nil {
			queue.Poll()
		}
	}
	require.Zero(t, pendingCount)
}

func TestReadQueueAgreesWithGet(t *testing.T) {
	e, queue := openWithReadQueue(t)
	defer queue.Close()
	// The later cases exceed the queue and the largest batch.
	for _, test := range []struct{ count, batchSize int }{{60, 7}, {2000, 50}, {2000, 2000}} {
		actual, expected := drawLookups(test.count), drawLookups(2000)
		_, err := e.Get(expected, nil)
		require.NoError(t, err)
		runBatches(t, queue, actual, test.batchSize)
		_, err = e.Get(actual, nil)
		require.NoError(t, err)
		require.Equal(t, expected[:test.count], actual)
	}
}

func TestReadQueueReadsOpenFiles(t *testing.T) {
	e, queue := openWithReadQueue(t)
	defer queue.Close()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(e.options.Directory, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("the file system may lack RWF_NOWAIT")
	}
	_, err := e.Get(drawLookups(2000), nil)
	require.NoError(t, err)
	lookups, readCount := drawLookups(40), e.files.GetStatistics().ReadCount
	for slices.ContainsFunc(lookups, func(lookup storage.Lookup) bool { return !lookup.IsDone }) { // The disk's own queue may be full.
		runBatches(t, queue, lookups, 8)
	}
	require.Greater(t, e.files.GetStatistics().ReadCount, readCount+20)

	// A backlog beyond the queue's depth, or the largest batch, is not left to Get.
	for _, batchSize := range []int{50, 2000} {
		require.Eventually(t, func() bool {
			lookups := drawLookups(2000)
			runBatches(t, queue, lookups, batchSize)
			return len(slices.DeleteFunc(lookups, func(lookup storage.Lookup) bool { return lookup.IsDone })) < 200
		}, time.Minute, time.Millisecond)
	}
}

func TestReadQueueLeavesDamageToGet(t *testing.T) {
	e, queue := openWithReadQueue(t)
	defer queue.Close()
	expected := drawLookups(2000)
	_, err := e.Get(expected, nil)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(e.options.Directory, "*.table"))
	require.NoError(t, err)
	for index, path := range paths {
		require.NoError(t, os.WriteFile(path, make([]byte, index%2<<17), 0o600))
	}
	lookups := drawLookups(60)
	runBatches(t, queue, lookups, 20)
	for index, lookup := range lookups {
		require.True(t, !lookup.IsDone || slices.Equal(expected[index].Value, lookup.Value))
	}
	_, err = e.Get(lookups, nil)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestClosingAReadQueueEndsItsBatches(t *testing.T) {
	e, queue := openWithReadQueue(t)
	isDone := false
	queue.StartGet(drawLookups(100), nil, func([]byte) { isDone = true })
	queue.Close()
	require.True(t, isDone)
	require.EqualValues(t, 1, e.versions.current.Load().pins.Load())
}
