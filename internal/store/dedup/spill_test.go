package dedup

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func measureHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLoadedRecordsStayWithinMaxBytes(t *testing.T) {
	const bucketCount, recordsPerBucket, maxBytes = 30, 20_000, 10 << 20
	initialBytes := measureHeapBytes()
	table := &testTable{Table: Table{MaxBytes: maxBytes}}
	for number := range uint64(bucketCount) {
		require.NoError(t, table.Insert(newBlob(number*recordsPerBucket, recordsPerBucket, startTime)))
		table.StartBucket(number + 1)
		liveBytes, _ := table.GetMemoryUse()
		require.LessOrEqual(t, liveBytes, int64(maxBytes))
	}
	for _, blob := range table.blobs {
		initialBytes += int64(cap(blob))
	}
	require.Less(t, measureHeapBytes()-initialBytes, int64(maxBytes*3/2))

	const recordCount = bucketCount * recordsPerBucket
	// A retry may carry a later first-sent time, which no span would refuse.
	retryTime := startTime.Add(time.Second)
	for number := range uint64(recordCount) {
		if table.Lookup(newWrite(number, retryTime), retryTime) == nil || table.Lookup(newWrite(recordCount+number, retryTime), retryTime) != nil {
			t.Fatalf("request %d was admitted again, or the new request %d was refused", number, recordCount+number)
		}
	}
	require.Equal(t, newResult(recordCount-1), table.Lookup(newWrite(recordCount-1, startTime), startTime))
	require.Len(t, table.TakeMisses().hashes, maxMissCount)

	table.expire(t, time.Hour, startTime)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, table.Lookup(newWrite(0, startTime), startTime).GetCode())
	table.expire(t, time.Hour+MinRetention, startTime.Add(MinRetention))
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(newWrite(0, startTime), startTime).GetCode())
	liveBytes, _ := table.GetMemoryUse()
	require.Zero(t, liveBytes)
}

func TestMissesSelectOnlyRetriedRecords(t *testing.T) {
	table, blob := &testTable{Table: Table{MaxBytes: 1}}, newBlob(0, 100, startTime)
	table.StartBucket(7)
	require.NoError(t, table.Insert(blob))
	table.expire(t, 0, startTime)
	retried := []uint64{4, 5, 10, 15}
	for _, number := range retried {
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, table.Lookup(newWrite(number, startTime), startTime).GetCode())
	}
	misses := table.TakeMisses()
	require.Equal(t, []uint64{7}, misses.BucketNumbers)
	require.Empty(t, table.TakeMisses().BucketNumbers)

	selected, err := misses.AppendRecords(nil, blob)
	require.NoError(t, err)
	overlapping, err := AppendOverlapping(nil, selected, []byte("bucket\x00key"), []byte("bucket\x00kez"))
	require.NoError(t, err)
	require.NoError(t, table.Insert(overlapping))
	for _, number := range retried {
		require.Equal(t, newResult(number), table.Lookup(newWrite(number, startTime), startTime))
	}
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, table.Lookup(newWrite(6, startTime), startTime).GetCode())
}

func TestRetryIsNeverAdmittedWhileItsBucketIsSpilledOrEvicted(t *testing.T) {
	const secondCount, recordsPerSecond = 200, 500
	table := &testTable{Table: Table{MaxBytes: 8 * recordsPerSecond * RecordBytes}}
	getTime := func(second uint64) time.Time { return startTime.Add(time.Duration(second) * time.Second) }
	var insertedCount atomic.Uint64
	var readers sync.WaitGroup
	readers.Go(func() {
		for step := uint64(0); insertedCount.Load() < secondCount*recordsPerSecond; step += 7919 {
			if count := insertedCount.Load(); count > 0 {
				number := count - 1 - step%min(count, 40*recordsPerSecond)
				if firstSent := getTime(number / recordsPerSecond); table.Lookup(newWrite(number, firstSent), firstSent) == nil {
					t.Errorf("request %d was admitted again", number)
				}
			}
		}
	})
	for second := range uint64(secondCount) {
		require.NoError(t, table.Insert(newBlob(second*recordsPerSecond, recordsPerSecond, getTime(second))))
		insertedCount.Add(recordsPerSecond)
		table.expire(t, getTime(second).Sub(startTime), getTime(second))
	}
	readers.Wait()
}
