package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

func TestSizeClassesAreConsecutiveAndWasteAtMostAnEighth(t *testing.T) {
	expectedClass, expectedCapacity := 0, 1<<minBufferBits
	for size := 1; size <= 1<<maxBufferBits; size++ {
		class, capacity := getSizeClass(size)
		if size > expectedCapacity {
			require.LessOrEqual(t, capacity, size+size/classesPerDoubling)
			expectedClass, expectedCapacity = expectedClass+1, capacity
		}
		if class != expectedClass || capacity != expectedCapacity || capacity < size {
			t.Fatalf("size %d has class %d and capacity %d, expected %d and %d", size, class, capacity, expectedClass, expectedCapacity)
		}
	}
	require.Equal(t, classCount-1, expectedClass)
}

func TestBufferIsReusedOnceAndOnlyAfterTwoSyncedBatches(t *testing.T) {
	pool := EntryPool{MaxBytes: 1 << 20}
	buffer := pool.take(1000)
	pool.retire(buffer)
	for range 2 {
		require.NotSame(t, &buffer[0], &pool.take(1000)[0])
		pool.HandleBatchSynced()
	}
	require.Same(t, &buffer[0], &pool.take(990)[0])
	pool.HandleBatchSynced()
	require.NotSame(t, &buffer[0], &pool.take(1000)[0])
	require.Zero(t, pool.byteCount)
}

func TestPoolStaysWithinMaxBytesAndFollowsTheSizes(t *testing.T) {
	pool := EntryPool{MaxBytes: 64 << 10}
	for size := 1; size < 1<<20; size += size/16 + 1 {
		pool.retire(pool.take(size))
		pool.HandleBatchSynced()
		require.LessOrEqual(t, pool.byteCount, pool.MaxBytes)
	}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		pool.retire(pool.take(300))
		pool.HandleBatchSynced()
	}))
}

// A replica inherits the entries of its stopped predecessor, so each would otherwise be retired twice, or while in use.
func TestOnlyARunningReplicaRetiresEntriesAndOnlyItsOwn(t *testing.T) {
	countRetired := func(lastInheritedIndex uint64, isStopped bool) int {
		r := &Replica{env: &Environment{EntryPool: EntryPool{MaxBytes: 1 << 20}}, applied: routing.NewPosition(1, 3), lifecycle: Awake}
		var entries []raft.Entry
		for index := range uint64(4) {
			entries = append(entries, raft.Entry{Position: routing.NewPosition(1, index+1), Data: r.env.EntryPool.take(100)})
		}
		if r.log = (memoryLog{Log: raft.NewLog(raft.HardState{}, 0, entries), lastInheritedIndex: lastInheritedIndex}); isStopped {
			r.lifecycle = Stopped
		}
		r.TruncateLog(4)
		r.TruncateLog(4)
		return len(r.env.EntryPool.retired)
	}
	require.Equal(t, 3, countRetired(0, false))
	require.Equal(t, 1, countRetired(2, false))
	require.Zero(t, countRetired(4, false))
	require.Zero(t, countRetired(0, true))
}
