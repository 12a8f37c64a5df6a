package dedup

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

var startTime = time.Unix(1_800_000_000, 0)

func newWrite(number uint64, firstSent time.Time) *wire.Write {
	random := rand.NewPCG(number, 1)
	return &wire.Write{
		Key: []byte("bucket\x00key"), RequestHashHigh: random.Uint64(), RequestHashLow: random.Uint64(),
		PayloadHash: number, PayloadHashHigh: 1, FirstSentUnixMilliseconds: firstSent.UnixMilli(),
	}
}

// newResult returns a failed condition, a deletion or a put, depending on number.
func newResult(number uint64) *wire.WriteResult {
	switch number % 4 {
	case 0:
		return &wire.WriteResult{Code: wire.Code_CODE_FAILED_PRECONDITION}
	case 1:
		return &wire.WriteResult{Previous: fmt.Appendf(nil, "previous %d", number)}
	}
	return &wire.WriteResult{Version: number, ModifiedUnixNanoseconds: startTime.UnixNano() + int64(number*7919%1000)}
}

func newBlob(firstNumber, count uint64, firstSent time.Time) []byte {
	var builder SectionBuilder
	for number := firstNumber; number < firstNumber+count; number++ {
		builder.Add(newWrite(number, firstSent), newResult(number))
	}
	return builder.Finish(nil)
}

// testTable keeps its blobs, as a store's disk does.
type testTable struct {
	Table
	mutex sync.Mutex
	blobs map[BlobID][]byte
}

func (t *testTable) Insert(sections []byte) error {
	blobs, err := t.PrepareBlobs(nil, sections)
	for _, blob := range blobs {
		t.mutex.Lock()
		if t.blobs == nil {
			t.blobs = map[BlobID][]byte{}
		}
		t.blobs[blob.ID] = blob.Sections
		t.mutex.Unlock()
		err = errors.Join(err, t.Table.Insert(blob))
	}
	return err
}

func (t *testTable) readBlob(id BlobID) (blob []byte, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.blobs[id], true
}

func (t *testTable) Lookup(write *wire.Write, wallTime time.Time) *wire.WriteResult {
	return t.Table.Lookup(write, wallTime, t.readBlob)
}

func (t *testTable) SelectUnknown(blob []byte) ([]byte, error) {
	return t.Table.SelectUnknown(blob, t.readBlob)
}

func (t *testTable) readBucket(number uint64, visit func([]byte) error) (err error) {
	for id, blob := range t.blobs {
		if id.Bucket == number {
			err = errors.Join(err, visit(blob))
		}
	}
	return err
}

func (t *testTable) expire(test require.TestingT, now time.Duration, wallTime time.Time) {
	t.CloseBucket()
	require.NoError(test, t.Expire(now, wallTime, t.readBucket))
	t.Shrink()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.blobs, func(id BlobID, _ []byte) bool { return id.Bucket < t.GetFirstBucket() })
}

func TestLookupOutcomes(t *testing.T) {
	var table testTable
	require.NoError(t, table.Insert(newBlob(0, 4, startTime)))
	for number := range uint64(4) {
		require.Equal(t, newResult(number), table.Lookup(newWrite(number, startTime), startTime))
	}
	otherPayload := newWrite(2, startTime)
	otherPayload.PayloadHash++
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, table.Lookup(otherPayload, startTime).Code)

	sameFingerprint := newWrite(2, startTime)
	sameFingerprint.RequestHashLow ^= 1 << 40
	table.index.insert(getRequestHash(sameFingerprint).getFingerprint(), 0)
	require.Nil(t, table.Lookup(sameFingerprint, startTime))

	require.Nil(t, table.Lookup(newWrite(9, startTime.Add(time.Millisecond-Window)), startTime))
	for _, offset := range []time.Duration{-Window, -Window - time.Millisecond, Window + time.Millisecond} {
		require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(newWrite(9, startTime.Add(offset)), startTime).Code)
	}
}

func TestLegacyRecordRefusesEveryWriteThatMayBeItsRetry(t *testing.T) {
	legacy, current := newWrite(2, startTime), newWrite(3, startTime)
	legacy.PayloadHashHigh = 0
	var builder SectionBuilder
	builder.Add(legacy, newResult(2))
	builder.Add(current, newResult(3))
	var table testTable
	require.NoError(t, table.Insert(builder.Finish(nil)))

	retry := newWrite(9, startTime)
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(retry, startTime).Code)
	require.Nil(t, table.Lookup(newWrite(9, startTime.Add(time.Millisecond)), startTime))
	require.Equal(t, newResult(3), table.Lookup(current, startTime))
	current.PayloadHashHigh++
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, table.Lookup(current, startTime).Code)

	// The record expires, and the wall clock then steps back.
	table.expire(t, 0, startTime)
	table.expire(t, MaxRetention, startTime.Add(MaxRetention))
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(retry, startTime).Code)
}

func TestWriteWithoutRequestHashIsNotRecorded(t *testing.T) {
	var builder SectionBuilder
	write := &wire.Write{Key: []byte("key")}
	builder.Add(write, newResult(2))
	require.Empty(t, builder.Finish(nil))
	require.Nil(t, new(testTable).Lookup(write, startTime))
}

func TestRetentionUnderClockJumps(t *testing.T) {
	for _, testCase := range []struct{ wallClockJump, expectedRetention time.Duration }{
		{0, MinRetention}, {time.Hour, MinRetention}, {-20 * time.Second, 51 * time.Second}, {-30 * time.Second, 61 * time.Second},
		{-40 * time.Second, MaxRetention}, {-time.Hour, MinRetention},
	} {
		var table testTable
		require.NoError(t, table.Insert(newBlob(2, 1, startTime)))
		for now := time.Duration(0); now <= testCase.expectedRetention; now += time.Second {
			require.Equal(t, newResult(2), table.Lookup(newWrite(2, startTime), startTime))
			table.expire(t, now, startTime.Add(now+testCase.wallClockJump))
		}
		// By this wall time the retry is inside the window, so only the history refuses it.
		require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, table.Lookup(newWrite(2, startTime), startTime).Code)
		require.Nil(t, table.Lookup(newWrite(3, startTime.Add(time.Millisecond)), startTime))
	}
}

func TestSteadyStateAcrossSequenceWraparound(t *testing.T) {
	const recordsPerSecond, retainedSeconds = 1500, 35
	var table testTable
	table.index.window.first.Store(sequenceMask - 3000)
	table.index.window.next.Store(sequenceMask - 3000)
	getTime := func(second uint64) time.Time { return startTime.Add(time.Duration(second) * time.Second) }
	for second := range uint64(150) {
		require.NoError(t, table.Insert(newBlob(second*recordsPerSecond, recordsPerSecond, getTime(second))))
		table.expire(t, getTime(second).Sub(startTime), getTime(second))
		for number := second % 997; number < (second+1)*recordsPerSecond; number += 997 {
			expected := newResult(number)
			if number/recordsPerSecond+retainedSeconds <= second {
				expected = &wire.WriteResult{Code: wire.Code_CODE_DEADLINE_EXCEEDED}
			}
			require.Equal(t, expected, table.Lookup(newWrite(number, getTime(number/recordsPerSecond)), getTime(second)))
		}
	}
	require.LessOrEqual(t, table.GetMemoryBytes(), int64((retainedSeconds+2)*recordsPerSecond*RecordBytes))
}

func TestNewerRecordOutlivesOlderRecordOfSameRequest(t *testing.T) {
	var table testTable
	require.NoError(t, table.Insert(newBlob(2, 1, startTime)))
	table.expire(t, 0, startTime)
	laterTime := startTime.Add(MinRetention)
	var builder SectionBuilder
	builder.Add(newWrite(2, laterTime), newResult(3))
	require.NoError(t, table.Insert(builder.Finish(nil)))
	table.expire(t, MinRetention, laterTime)
	require.Equal(t, newResult(3), table.Lookup(newWrite(2, laterTime), laterTime))
}

func TestConcurrentInsertsAndLookups(t *testing.T) {
	const workerCount, recordCount = 4, 5000
	var table testTable
	var workers sync.WaitGroup
	for worker := range uint64(workerCount) {
		workers.Go(func() {
			for number := worker * recordCount; number < (worker+1)*recordCount; number += 10 {
				if err := table.Insert(newBlob(number, 10, startTime)); err != nil || table.Lookup(newWrite(number, startTime), startTime) == nil {
					t.Errorf("record %d is missing after Insert returned %v", number, err)
				}
			}
		})
	}
	workers.Wait()
	for number := range uint64(workerCount * recordCount) {
		require.Equal(t, newResult(number), table.Lookup(newWrite(number, startTime), startTime))
	}
}

func TestAppendOverlappingSelectsSuperset(t *testing.T) {
	const prefix = "bucket\x00a/long/common/prefix/"
	newSection := func(recordCount uint64) []byte {
		var builder SectionBuilder
		for number := range recordCount {
			write := newWrite(number, startTime)
			write.Key = fmt.Appendf(nil, "%s%d", prefix, 5-number%3)
			builder.Add(write, newResult(number))
		}
		return builder.Finish(nil)
	}
	for _, testCase := range []struct {
		recordCount uint64
		start, end  string
		isSelected  bool
	}{
		{10, prefix + "5", "c", true}, {10, prefix + "6", "c", false}, {10, "a", prefix + "3", false}, {10, "a", prefix + "4", true},
		{1, prefix + "5", prefix + "6", true}, {1, "c", "d", false}, {1, "a", "b", false},
	} {
		selected, err := AppendOverlapping(nil, newSection(testCase.recordCount), []byte(testCase.start), []byte(testCase.end))
		require.NoError(t, err)
		require.Equal(t, testCase.isSelected, len(selected) > 0, "%+v", testCase)
	}
}

func TestSelectUnknownDropsKnownSections(t *testing.T) {
	var table testTable
	known, partlyKnown := newBlob(0, 8, startTime), newBlob(6, 4, startTime)
	require.NoError(t, table.Insert(known))
	selected, err := table.SelectUnknown(append(known, partlyKnown...))
	require.NoError(t, err)
	require.Equal(t, partlyKnown, selected)
	_, err = table.SelectUnknown(known[:len(known)-1])
	require.ErrorIs(t, err, ErrMalformedBlob)
}

// FuzzBlob checks that whatever SelectUnknown accepts can be inserted.
func FuzzBlob(f *testing.F) {
	f.Add(newBlob(0, 4, startTime))
	f.Fuzz(func(t *testing.T, blob []byte) {
		var table testTable
		if selected, err := table.SelectUnknown(blob); err == nil {
			require.NoError(t, table.Insert(selected))
		}
	})
}

// BenchmarkTable measures a table in the steady state of 100,000 writes per second.
func BenchmarkTable(b *testing.B) {
	const recordsPerBlob, blobsPerSecond = 100, 1000
	var table testTable
	var blobCount uint64
	var insertDuration time.Duration
	insertBlob := func() {
		now := time.Duration(blobCount/blobsPerSecond) * time.Second
		blob := newBlob(blobCount*recordsPerBlob, recordsPerBlob, startTime.Add(now))
		start := time.Now()
		require.NoError(b, table.Insert(blob))
		if blobCount++; blobCount%blobsPerSecond == 0 {
			table.expire(b, now, startTime.Add(now))
		}
		insertDuration += time.Since(start)
	}
	for range 40 * blobsPerSecond {
		insertBlob()
	}
	b.Run("insert", func(b *testing.B) {
		for insertDuration = 0; b.Loop(); {
			insertBlob()
		}
		b.ReportMetric(float64(insertDuration.Nanoseconds())/float64(b.N*recordsPerBlob), "ns/record")
	})
	b.Run("lookup", func(b *testing.B) {
		wallTime := startTime.Add(time.Hour)
		for write := newWrite(0, wallTime); b.Loop(); {
			write.RequestHashHigh, write.RequestHashLow = rand.Uint64(), rand.Uint64()
			if table.Lookup(write, wallTime) != nil {
				b.Fatal("a new request was not accepted")
			}
		}
	})
}

func TestSizeIncludesPreviousValuesUntilEviction(t *testing.T) {
	const previousBytes = 2000
	var table testTable
	var section SectionBuilder
	section.Add(newWrite(1, startTime), &wire.WriteResult{Previous: make([]byte, previousBytes)})
	require.NoError(t, table.Insert(section.Finish(nil)))
	table.expire(t, 0, startTime)
	liveBytes, _ := table.GetSizes()
	require.EqualValues(t, GetRecordSize(previousBytes), liveBytes)

	table.expire(t, MaxRetention, startTime)
	liveBytes, insertedBytes := table.GetSizes()
	require.Zero(t, liveBytes)
	require.EqualValues(t, GetRecordSize(previousBytes), insertedBytes)
}

func TestSelectUnknownReadsEachKnownBlobOnce(t *testing.T) {
	var table testTable
	known, readCount := newBlob(0, 500, startTime), 0
	require.NoError(t, table.Insert(known))
	selected, err := table.Table.SelectUnknown(known, func(id BlobID) ([]byte, bool) {
		readCount++
		return table.readBlob(id)
	})
	require.NoError(t, err)
	require.Empty(t, selected)
	require.Equal(t, len(table.blobs), readCount)
}

// A caller may read the outcome as soon as the window has ended, which is rarely at a whole millisecond.
func TestNoWriteIsProposedAfterTheEndOfItsWindow(t *testing.T) {
	var table testTable
	for offset := time.Duration(0); offset < time.Millisecond; offset += 100 * time.Microsecond {
		firstSent := startTime.Add(offset)
		result := table.Lookup(newWrite(1, firstSent), firstSent.Add(Window+time.Nanosecond))
		require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, result.GetCode(), "offset %v", offset)
		require.Nil(t, table.Lookup(newWrite(1, firstSent), firstSent.Add(Window-time.Millisecond)))
	}
}
