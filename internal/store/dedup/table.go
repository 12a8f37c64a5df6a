// Package dedup remembers the results of recent writes, so that a retry applies at most once.
//
// Every replica records results when it applies them, and the leader looks a write up before it
// proposes it. The invariant is: for each write applied to a range that the store hosts, either
// the table finds its record, or its [History] contains the write, which is then refused.
// No clock takes part in that invariant, so a wrong clock never causes a second application.
//
// Nearly all writes are new, so memory has only an index, which proves that. The records are in blobs
// that the caller stores, and a retry reads one of them.
package dedup

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

	// RecordBytes is the memory that the index takes for one record.
	RecordBytes = 14
	// previousValueDivisor discounts a previous value, which takes only disk space.
	previousValueDivisor = 5

	// insertionGroupSize is the number of insertions whose cache misses overlap.
	insertionGroupSize = 32
)

// GetRecordSize returns what a record with a previous value of previousBytes counts towards a limit.
func GetRecordSize(previousBytes int) int { return RecordBytes + previousBytes/previousValueDivisor }

// bucket is the records that were inserted between two calls of CloseBucket.
type bucket struct {
	number uint64
	// closedAt is valid if hasClosedAt is set, which the first Expire after the bucket's end does.
	closedAt    time.Duration
	hasClosedAt bool
	// times bounds the times of the bucket's sections.
	times timeSpan
	// insertedBytes is that of the table after the bucket's last record.
	insertedBytes int64
}

// Table finds the records of one store. The zero value is an empty table. It is safe for concurrent
// use, except that CloseBucket, LoadBlob and Expire must not overlap with each other. The
// first two must not overlap with the time from PrepareBlobs to Insert either.
type Table struct {
	index     index
	directory blobDirectory
	// history is replaced before the records that it gains are evicted. It is nil while empty.
	history atomic.Pointer[History]
	// historyMutex serializes the replacements of history.
	historyMutex sync.Mutex
	// openMutex guards nextBlob, and openTimes, the times of its bucket, which are nil while that is empty.
	openMutex                   sync.Mutex
	openTimes                   *timeSpan
	nextBlob                    BlobID
	insertedBytes, evictedBytes atomic.Int64
	// closedBuckets is in insertion order, and its numbers ascend to below the open one.
	closedBuckets []*bucket
}

// BlobReader returns a blob, which is nil if it has been deleted, unless it cannot tell now.
type BlobReader func(BlobID) (blob []byte, isKnown bool)

var errUnknownBlob = errors.New("a blob of deduplication records is not available")

// findRecord returns the newest record of hash, or nil.
func (t *Table) findRecord(hash requestHash, readBlob BlobReader) (found *record, previous []byte, err error) {
	sequences := t.index.findSequences(hash.getFingerprint())
	slices.Sort(sequences)
	for _, sequence := range slices.Backward(sequences) {
		id, exists := t.directory.findBlob(sequence)
		if !exists {
			break
		}
		blob, isKnown := readBlob(id)
		if !isKnown {
			return nil, nil, errUnknownBlob
		}
		if found, previous, err = searchBlob(blob, hash); found != nil || err != nil {
			break
		}
	}
	return found, previous, err
}

// Lookup returns nil if write is new and may be proposed. Otherwise it returns the first result,
// INVALID_ARGUMENT if the request ID was used with another payload, UNAVAILABLE if readBlob lacks a blob,
// or DEADLINE_EXCEEDED if its first-sent time is outside the window or its record has expired.
func (t *Table) Lookup(write *wire.Write, wallTime time.Time, readBlob BlobReader) *wire.WriteResult {
	if !hasRequestHash(write) {
		return nil
	}
	firstSent := write.FirstSentUnixMilliseconds
	result := t.findResult(getRequestHash(write), getPayloadHash(write), firstSent, readBlob)
	// Both times are rounded down, so the window may have ended earlier in its last millisecond.
	if result == nil && (!isInWindow(firstSent, wallTime) || firstSent+windowMilliseconds == wallTime.UnixMilli()) {
		return &wire.WriteResult{Code: wire.Code_CODE_DEADLINE_EXCEEDED}
	}
	return result
}

// findResult returns nil unless the table has or may have had a record of hash.
func (t *Table) findResult(hash requestHash, payload payloadHash, firstSent int64, readBlob BlobReader) *wire.WriteResult {
	switch r, previous, err := t.findRecord(hash, readBlob); {
	case err != nil:
		return &wire.WriteResult{Code: wire.Code_CODE_UNAVAILABLE}
	case r == nil:
	case r.payloadHash != payload:
		return &wire.WriteResult{Code: wire.Code_CODE_INVALID_ARGUMENT}
	default:
		return &wire.WriteResult{
			Code: r.code, Reason: r.reason, Version: r.version, ModifiedUnixNanoseconds: r.modifiedUnixNanoseconds, Previous: append([]byte(nil), previous...),
		}
	}
	// The history is read last, so it covers a record that was evicted concurrently.
	if t.GetHistory().mayContain(hash.getDigest(), firstSent) {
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
		t.index.prefetchShard(getRequestHash(write).getFingerprint())
	}
	for _, write := range writes {
		t.index.prefetchSlot(getRequestHash(write).getFingerprint())
	}
}

// Blob is sections that the caller stores under ID, and then inserts.
type Blob struct {
	ID       BlobID
	Sections []byte
	sequence uint64
}

// PrepareBlobs divides sections into blobs of the open bucket, which alias them, and appends those to blobs.
func (t *Table) PrepareBlobs(blobs []Blob, sections []byte) ([]Blob, error) {
	t.openMutex.Lock()
	defer t.openMutex.Unlock()
	err := splitSections(sections, func(part []byte) { blobs = append(blobs, t.addBlob(part)) })
	return blobs, err
}

func (t *Table) addBlob(sections []byte) Blob {
	id := t.nextBlob
	t.nextBlob.Number++
	return Blob{id, sections, t.directory.addBlob(id, &t.index.window)}
}

// LoadBlob inserts a blob that an earlier table has stored. id is above those of all others. The retention
// of its records starts with the next Expire.
func (t *Table) LoadBlob(id BlobID, sections []byte) error {
	if id.Bucket != t.nextBlob.Bucket {
		t.CloseBucket()
	}
	t.nextBlob = id
	return t.Insert(t.addBlob(sections))
}

// Insert adds the records of blob, which a BlobReader can read by now.
func (t *Table) Insert(blob Blob) error {
	group, byteCount := make([]fingerprint, 0, insertionGroupSize), 0
	times := timeSpan{math.MaxInt64, math.MinInt64}
	err := visitSections(blob.Sections, func(s section) error {
		times = timeSpan{min(times.first, s.maxFirstSent), max(times.last, s.maxFirstSent)}
		return s.visitRecords(func(r record, previous []byte) {
			if r.hash.isLegacy {
				t.refuseUntil(s.maxFirstSent)
				return
			}
			f := r.hash.getFingerprint()
			t.index.prefetchShard(f)
			byteCount += GetRecordSize(len(previous))
			if group = append(group, f); len(group) == insertionGroupSize {
				t.insertGroup(group, blob.sequence)
				group = group[:0]
			}
		})
	})
	if t.insertGroup(group, blob.sequence); times.first <= times.last {
		t.extendOpenTimes(times)
	}
	t.insertedBytes.Add(int64(byteCount))
	return err
}

// refuseUntil refuses every write without a record that may be the retry of one in a section with sectionTime.
func (t *Table) refuseUntil(sectionTime int64) {
	if !t.GetHistory().overlapsSpan(timeSpan{sectionTime, sectionTime}) {
		t.MergeHistory(NewHistoryAt(sectionTime))
	}
}

func (t *Table) extendOpenTimes(times timeSpan) {
	t.openMutex.Lock()
	defer t.openMutex.Unlock()
	if t.openTimes == nil {
		t.openTimes = new(times)
	}
	*t.openTimes = timeSpan{min(t.openTimes.first, times.first), max(t.openTimes.last, times.last)}
}

func (t *Table) insertGroup(group []fingerprint, sequence uint64) {
	for _, f := range group {
		t.index.prefetchSlot(f)
	}
	for _, f := range group {
		t.index.insert(f, sequence)
	}
}

// SelectUnknown validates blob and returns the sections that have a record which the table lacks.
// Without this filter, the snapshots of adjacent ranges would multiply the sections that they share.
func (t *Table) SelectUnknown(blob []byte, readBlob BlobReader) ([]byte, error) {
	var selected, lastBlob []byte
	readAndKeepBlob := func(id BlobID) (_ []byte, isKnown bool) {
		lastBlob, isKnown = readBlob(id)
		return lastBlob, isKnown
	}
	// All replicas store the records of a range in the same order, so the blob of one has the next ones too.
	var neighbours []record
	err := visitSections(blob, func(s section) error {
		isKnown := true
		err := s.visitRecords(func(r record, _ []byte) {
			if !isKnown || slices.Contains(neighbours, r) {
				return
			}
			existing, _, _ := t.findRecord(r.hash, readAndKeepBlob) // An error only stores the section twice.
			if isKnown = existing != nil && *existing == r; isKnown {
				neighbours = neighbours[:0]
				_ = visitSections(lastBlob, func(s section) error { // findRecord has decoded it.
					return s.visitRecords(func(r record, _ []byte) { neighbours = append(neighbours, r) })
				})
			}
		})
		if !isKnown {
			selected = append(selected, s.encoded...)
		}
		return err
	})
	return selected, err
}

// GetSizes returns the sum of GetRecordSize for the retained records, and for all that were ever inserted.
func (t *Table) GetSizes() (liveBytes, insertedBytes int64) {
	evictedBytes := t.evictedBytes.Load()
	insertedBytes = t.insertedBytes.Load()
	return insertedBytes - evictedBytes, insertedBytes
}

// GetMemoryBytes returns the size of the index.
func (t *Table) GetMemoryBytes() int64 { return t.index.slotCount.Load() * slotBytes }

// Shrink frees the memory of evicted records if that is most of the index. Insertions do that too.
func (t *Table) Shrink() {
	if liveBytes, _ := t.GetSizes(); t.GetMemoryBytes() > 2*(liveBytes+shardCount*minSlotCount*slotBytes) {
		t.index.rebuildAll()
	}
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
	t.historyMutex.Lock()
	defer t.historyMutex.Unlock()
	t.history.Store(new(t.GetHistory().Merge(others...)))
}

// GetFirstBucket returns the number below which all buckets are evicted. Numbers start at 0. It must not
// overlap with CloseBucket or Expire.
func (t *Table) GetFirstBucket() uint64 {
	if len(t.closedBuckets) == 0 {
		return t.nextBlob.Bucket
	}
	return t.closedBuckets[0].number
}

// CloseBucket opens the next bucket, unless the open one is empty.
func (t *Table) CloseBucket() {
	if t.openTimes != nil {
		t.closedBuckets = append(t.closedBuckets, &bucket{number: t.nextBlob.Bucket, times: *t.openTimes, insertedBytes: t.insertedBytes.Load()})
		t.openTimes, t.nextBlob = nil, BlobID{Bucket: t.nextBlob.Bucket + 1}
	}
}

// BucketReader calls visit with each blob that was inserted into the bucket with the given number.
type BucketReader func(number uint64, visit func(blob []byte) error) error

// Expire evicts the closed buckets whose retention has ended. now is monotonic.
func (t *Table) Expire(now time.Duration, wallTime time.Time, readBucket BucketReader) error {
	t.historyMutex.Lock()
	defer t.historyMutex.Unlock()
	for _, b := range t.closedBuckets {
		if !b.hasClosedAt {
			b.closedAt, b.hasClosedAt = now, true
		}
	}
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
		t.directory.removeBucketsBefore(oldest.number+1, &t.index.window)
		t.evictedBytes.Store(oldest.insertedBytes)
		t.closedBuckets = slices.Delete(t.closedBuckets, 0, 1)
	}
	t.history.Store(new(t.GetHistory().limitWrites(windowStart)))
	return nil
}
