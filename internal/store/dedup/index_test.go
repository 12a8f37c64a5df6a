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

func TestLoadedRecordsTakeOnlyTheirIndex(t *testing.T) {
	const blobsPerBucket, recordsPerBlob, recordCount = 1000, 20, 600_000
	table := &testTable{blobs: map[BlobID][]byte{}}
	var ids []BlobID
	for number := range uint64(recordCount / recordsPerBlob) {
		// Earlier releases number blobs across buckets, from each boot on, and failed commits leave gaps.
		ids = append(ids, BlobID{Bucket: 7 + 2*(number/blobsPerBucket), Number: 1 + 3*(number%(4*blobsPerBucket))})
		table.blobs[ids[number]] = newBlob(number*recordsPerBlob, recordsPerBlob, startTime)
	}
	initialBytes := measureHeapBytes()
	for _, id := range ids {
		require.NoError(t, table.LoadBlob(id, table.blobs[id]))
	}
	require.Less(t, measureHeapBytes()-initialBytes, int64(recordCount*RecordBytes))

	// A retry may carry a later first-sent time, which no span would refuse.
	retryTime := startTime.Add(time.Second)
	for number := range uint64(recordCount) {
		if table.Lookup(newWrite(number, retryTime), retryTime) == nil || table.Lookup(newWrite(recordCount+number, retryTime), retryTime) != nil {
			t.Fatalf("request %d was admitted again, or the new request %d was refused", number, recordCount+number)
		}
	}
	require.Equal(t, newResult(recordCount-1), table.Lookup(newWrite(recordCount-1, startTime), startTime))

	table.expire(t, time.Hour, startTime)
	require.Equal(t, newResult(0), table.Lookup(newWrite(0, startTime), startTime))
	table.expire(t, time.Hour+MinRetention, startTime.Add(MinRetention))
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(newWrite(0, startTime), startTime).GetCode())
	liveBytes, _ := table.GetSizes()
	require.Zero(t, liveBytes)
	require.Less(t, table.GetMemoryBytes(), int64(100<<10))
}

func TestOnlyARetryNeedsABlob(t *testing.T) {
	var table testTable
	require.NoError(t, table.Insert(newBlob(0, 100, startTime)))
	require.Greater(t, len(table.blobs), 2)
	readNothing := func(BlobID) ([]byte, bool) { return nil, false }
	for number := range uint64(100) {
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, table.Table.Lookup(newWrite(number, startTime), startTime, readNothing).GetCode())
		require.Nil(t, table.Table.Lookup(newWrite(100+number, startTime), startTime, readNothing))
	}
}

func TestMoreBlobsThanASlotCanNumber(t *testing.T) {
	var table testTable
	for number := range uint64(3) {
		table.nextBlob.Number = number << sequenceBits
		require.NoError(t, table.Insert(newBlob(number, 1, startTime)))
	}
	for number := range uint64(3) {
		require.Equal(t, newResult(number), table.Lookup(newWrite(number, startTime), startTime))
	}
}

func TestRetryIsNeverAdmittedWhileItsBucketIsEvicted(t *testing.T) {
	const secondCount, recordsPerSecond = 200, 500
	table := &testTable{}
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
