// Package dedup remembers the results of recent writes, so that a retry applies at most once.
//
// Every replica records results when it applies them, and the leader looks a write up before it
// proposes it. The invariant is: for each write applied to a range that the store hosts, either
// the table has its record or its digest, or its [History] contains the write, which is then refused.
// No clock takes part in that invariant, so a wrong clock never causes a second application.
package dedup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// Window is how far a write's first-sent time may be from the leader's wall clock.
	Window = 30 * time.Second
	// MinRetention is the least monotonic time for which a record is kept. After it, a record is
	// evicted unless its first-sent time is inside the window.
	MinRetention = 35 * time.Second
	// MaxRetention is enough for a first-sent time at the far end of the window to leave it.
	MaxRetention = MinRetention + Window

	windowMilliseconds = int64(Window / time.Millisecond)

	// RecordBytes is about the memory of one record without a previous value, with its index slots.
	RecordBytes = 72

	// shardCount keeps the rebuild of one index, which blocks lookups in its shard, short.
	shardCount = 256
	// insertionGroupSize is the number of insertions whose cache misses overlap.
	insertionGroupSize = 32
)

// bucket is the records that were inserted between two calls of Expire.
type bucket struct {
	number uint64
	// closedAt is valid if hasClosedAt is set, which the first Expire after the bucket's end does.
	closedAt    time.Duration
	hasClosedAt bool
	// times bounds the times of the bucket's sections.
	times timeSpan
	// insertedBytes is that of the table after the bucket's last record.
	insertedBytes int64
	// endSequences has, for each shard, the sequence number after the bucket's last record.
	endSequences [shardCount]uint32
	// digests is set when the bucket is spilled.
	digests digestSet
}

// Table holds the records of one store. The zero value is an empty table. It is safe for
// concurrent use, except that Expire, StartBucket and MergeHistory must not overlap with Insert or
// each other.
type Table struct {
	// MaxBytes is the memory above which closed buckets are spilled, or 0 for no limit. It is set
	// before the first use.
	MaxBytes int64

	shards [shardCount]shard
	// history is replaced before the records that it gains are evicted. It is nil while empty.
	history atomic.Pointer[History]
	// openMutex guards openTimes, the times of the open bucket, which are nil while it is empty.
	openMutex                   sync.Mutex
	openTimes                   *timeSpan
	insertedBytes, evictedBytes atomic.Int64
	// closedBuckets is in insertion order, and its numbers ascend to below openBucket.
	closedBuckets []*bucket
	openBucket    uint64
	spilled       spillIndex
}

func (t *Table) getShard(hash requestHash) *shard { return &t.shards[hash.high%shardCount] }

// Lookup returns nil if write is new and may be proposed. Otherwise it returns the first result,
// INVALID_ARGUMENT if the request ID was used with another payload, UNAVAILABLE if its record is
// spilled, or DEADLINE_EXCEEDED if its first-sent time is outside the window or its record has expired.
func (t *Table) Lookup(write *wire.Write, wallTime time.Time) *wire.WriteResult {
	if !hasRequestHash(write) {
		return nil
	}
	hash := getRequestHash(write)
	if r, previous, exists := t.getShard(hash).findRecord(hash); exists {
		if r.payloadHash != write.PayloadHash {
			return &wire.WriteResult{Code: wire.Code_CODE_INVALID_ARGUMENT}
		}
		return &wire.WriteResult{
			Code: r.code, Version: r.version, ModifiedUnixNanoseconds: r.modifiedUnixNanoseconds, Previous: previous,
		}
	}
	// The digests and then the history are read after the shard, so they cover a record that was
	// spilled or evicted concurrently.
	if t.spilled.requestRecord(hash) {
		return &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
	}
	firstSent := write.FirstSentUnixMilliseconds
	if !isInWindow(firstSent, wallTime) || t.GetHistory().mayContain(hash.getDigest(), firstSent) {
		return &wire.WriteResult{Code: wire.Code_CODE_DEADLINE_EXCEEDED}
	}
	return nil
}

func isInWindow(firstSent int64, wallTime time.Time) bool {
	now := wallTime.UnixMilli()
	return now-windowMilliseconds <= firstSent && firstSent <= now+windowMilliseconds
}

// PrefetchLookups starts loading the memory that Lookup will read for each of writes.
func (t *Table) PrefetchLookups(writes []*wire.Write) {
	for _, write := range writes {
		prefetch.ForWrite(t.getShard(getRequestHash(write)))
	}
	for _, write := range writes {
		hash := getRequestHash(write)
		t.getShard(hash).prefetchFor(hash, false)
	}
}

type insertion struct {
	record
	previous []byte
}

// Insert adds the records of blob to the open bucket.
func (t *Table) Insert(blob []byte) error {
	var group [insertionGroupSize]insertion
	count := 0
	err := visitSections(blob, func(s section) error {
		t.extendOpenTimes(s.maxFirstSent)
		return s.visitRecords(func(r record, previous []byte) {
			prefetch.ForWrite(t.getShard(r.hash))
			group[count] = insertion{r, previous}
			if count++; count == len(group) {
				t.insertGroup(group[:])
				count = 0
			}
		})
	})
	t.insertGroup(group[:count])
	return err
}

func (t *Table) extendOpenTimes(sectionTime int64) {
	t.openMutex.Lock()
	defer t.openMutex.Unlock()
	if t.openTimes == nil {
		t.openTimes = &timeSpan{sectionTime, sectionTime}
	}
	*t.openTimes = timeSpan{min(t.openTimes.first, sectionTime), max(t.openTimes.last, sectionTime)}
}

func (t *Table) insertGroup(group []insertion) {
	for index := range group {
		t.getShard(group[index].hash).prefetchFor(group[index].hash, true)
	}
	byteCount := 0
	for index := range group {
		t.getShard(group[index].hash).insertRecord(group[index].record, group[index].previous)
		byteCount += RecordBytes + len(group[index].previous)
	}
	t.insertedBytes.Add(int64(byteCount))
}

// SelectUnknown validates blob and returns the sections that have a record which the table lacks.
// Without this filter, the snapshots of adjacent ranges would multiply the sections that they share.
func (t *Table) SelectUnknown(blob []byte) ([]byte, error) {
	var selected []byte
	err := visitSections(blob, func(s section) error {
		isKnown := true
		err := s.visitRecords(func(r record, _ []byte) {
			if isKnown {
				existing, _, _ := t.getShard(r.hash).findRecord(r.hash)
				isKnown = existing == r
			}
		})
		if !isKnown {
			selected = append(selected, s.encoded...)
		}
		return err
	})
	return selected, err
}

// GetMemoryUse returns the approximate size of the records, with their previous values and the
// digests, and that of all records that were ever inserted.
func (t *Table) GetMemoryUse() (liveBytes, insertedBytes int64) {
	evictedBytes := t.evictedBytes.Load()
	insertedBytes = t.insertedBytes.Load()
	return insertedBytes - evictedBytes + t.spilled.byteCount.Load(), insertedBytes
}

// GetHistory returns the writes whose records have expired.
func (t *Table) GetHistory() History {
	if history := t.history.Load(); history != nil {
		return *history
	}
	return History{}
}

// MergeHistory adds others to the table's history.
func (t *Table) MergeHistory(others ...History) {
	t.history.Store(new(t.GetHistory().Merge(others...)))
}

// GetBuckets returns the numbers of the oldest retained bucket and of the open one. Numbers start
// at 0. It must not overlap with Expire.
func (t *Table) GetBuckets() (first, open uint64) {
	if len(t.closedBuckets) == 0 {
		return t.openBucket, t.openBucket
	}
	return t.closedBuckets[0].number, t.openBucket
}

// StartBucket closes the open bucket and opens the one with the given number, which must be higher.
// It serves to load stored blobs, whose retention starts with the next Expire.
func (t *Table) StartBucket(number uint64) {
	t.closeBucket()
	t.openBucket = number
	t.spillBuckets()
}

// closeBucket has no effect on an empty bucket.
func (t *Table) closeBucket() {
	if t.openTimes != nil {
		closed := &bucket{number: t.openBucket, times: *t.openTimes, insertedBytes: t.insertedBytes.Load()}
		t.openTimes = nil
		for index := range t.shards {
			closed.endSequences[index] = t.shards[index].getNextSequence()
		}
		t.closedBuckets = append(t.closedBuckets, closed)
		t.openBucket++
	}
}

// BucketReader calls visit with each blob that was inserted into the bucket with the given number.
type BucketReader func(number uint64, visit func(blob []byte) error) error

// Expire closes the open bucket, unless it is empty, evicts the buckets whose retention has ended,
// and spills those that exceed MaxBytes. now is monotonic.
func (t *Table) Expire(now time.Duration, wallTime time.Time, readBucket BucketReader) error {
	t.closeBucket()
	for _, b := range t.closedBuckets {
		if !b.hasClosedAt {
			b.closedAt, b.hasClosedAt = now, true
		}
	}
	defer t.spillBuckets()
	windowStart := wallTime.Add(-Window).UnixMilli()
	for len(t.closedBuckets) > 0 {
		oldest := t.closedBuckets[0]
		if age := now - oldest.closedAt; age < MinRetention || (age < MaxRetention && isInWindow(oldest.times.last, wallTime)) {
			break
		}
		history, err := t.GetHistory().addBucket(oldest, windowStart, readBucket)
		if err != nil {
			return err
		}
		t.history.Store(&history)
		if oldest.digests != nil {
			t.spilled.removeOldestBucket()
		} else {
			t.evictRecords(oldest)
		}
		t.closedBuckets = slices.Delete(t.closedBuckets, 0, 1)
	}
	t.history.Store(new(t.GetHistory().limitWrites(windowStart)))
	return nil
}

// evictRecords requires that b is the oldest bucket with records in the shards.
func (t *Table) evictRecords(b *bucket) {
	for index, endSequence := range b.endSequences {
		t.shards[index].evictBefore(endSequence)
	}
	t.evictedBytes.Store(b.insertedBytes)
}
