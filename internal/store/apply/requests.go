package apply

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// requestStore keeps the deduplication table and its stored blobs consistent. A blob's key starts
// with the time bucket of its records, so one range deletion mirrors each eviction.
type requestStore struct {
	engine storage.Engine
	table  dedup.Table
	buffer dedup.ResultBuffer
	blobs  blobReader
	// spans has each blob from before its commit until after the history covers it.
	spans dedup.SpanIndex

	// bucketMutex is held shared from the choice of a blob's bucket until its records are in the table,
	// and exclusively to close that bucket.
	bucketMutex sync.RWMutex
	// expiryMutex guards the closed buckets and the fields below. Commits and lookups do not take it,
	// because an eviction may read and sort a whole bucket.
	expiryMutex sync.Mutex
	// firstStoredBucket is the number below which all blobs have been deleted.
	firstStoredBucket uint64
	history           *historyStore
}

func loadRequestStore(engine storage.Engine, reader *Reader) (*requestStore, error) {
	s := &requestStore{engine: engine, blobs: blobReader{engine: engine, loaded: map[dedup.BlobID][]byte{}}}
	var err error
	if s.history, err = loadHistoryStore(reader); err != nil {
		return nil, err
	}
	s.table.MergeHistory(s.history.committed)
	ranges, _, _ := reader.readRanges() // They are only a hint here, and Load reports an error.
	var startKeys [][]byte
	for _, state := range ranges {
		startKeys = append(startKeys, state.Range.StartKey)
	}
	partition := dedup.NewPartition(startKeys)
	start, end := getLocalSpan(kindRequestBlob)
	scanErr := reader.visitSpan(start, end, func(key, blob []byte) bool {
		id := dedup.BlobID{Bucket: getKeyComponent(key, 0), Number: getKeyComponent(key, 1)}
		s.blobs.keepBlob(id, blob) // The last writes before a restart are those that are retried.
		groups, groupErr := partition.GroupSections(blob)
		err = errors.Join(groupErr, s.table.LoadBlob(id, blob), s.spans.Add([]dedup.Blob{{ID: id, Sections: blob}}, groups))
		return err == nil
	})
	s.table.CloseBucket()
	s.firstStoredBucket = s.table.GetFirstBucket()
	return s, errors.Join(scanErr, err)
}

// commitBatch commits batch together with sections, which may be empty.
func (s *requestStore) commitBatch(batch *storage.Batch, sections []byte, groups []dedup.Group) error {
	if len(sections) == 0 {
		return s.engine.Commit(*batch)
	}
	s.bucketMutex.RLock()
	defer s.bucketMutex.RUnlock()
	return s.commitWithBlobs(storage.Engine.Commit, batch, sections, groups)
}

// tryCommitBatch is commitBatch with storage.Engine.TryCommit. The IDs of the blobs of a failed call stay unused.
func (s *requestStore) tryCommitBatch(batch *storage.Batch, sections []byte, groups []dedup.Group) error {
	isLocked := s.bucketMutex.TryRLock() // An expiry may be waiting for it behind a stalled commit.
	if !isLocked {
		return storage.ErrWouldBlock
	}
	defer s.bucketMutex.RUnlock()
	return s.commitWithBlobs(storage.Engine.TryCommit, batch, sections, groups)
}

// commitWithBlobs requires bucketMutex for reading.
func (s *requestStore) commitWithBlobs(
	commit func(storage.Engine, storage.Batch) error, batch *storage.Batch, sections []byte, groups []dedup.Group,
) error {
	var memory [8]dedup.Blob
	blobs, err := s.table.PrepareBlobs(memory[:0], sections)
	if err != nil {
		return err
	}
	if err := s.spans.Add(blobs, groups); err != nil {
		return err
	}
	for _, blob := range blobs {
		batch.Set(encodeBlobKey(blob.ID), blob.Sections)
	}
	if err := commit(s.engine, *batch); err != nil {
		return err
	}
	for _, blob := range blobs {
		err = errors.Join(err, s.table.Insert(blob))
	}
	return err
}

// importRecords adds the history and the records of another store. The records describe committed
// writes, so they are valid even if the snapshot that carried them is never installed.
func (s *requestStore) importRecords(history dedup.History, blob []byte) error {
	unknown, err := s.table.SelectUnknown(blob, s.blobs.read)
	if err != nil {
		return err
	}
	// The records are those of one snapshot, so their keys are near each other.
	if err := s.commitBatch(&storage.Batch{}, unknown, []dedup.Group{{Range: dedup.NewUnboundedRange(), End: len(unknown)}}); err != nil {
		return err
	}
	s.expiryMutex.Lock()
	defer s.expiryMutex.Unlock()
	s.table.MergeHistory(history)
	return s.commitExpiry()
}

// commitExpiry stores the table's history and deletes the blobs of its evicted buckets, atomically.
// It requires the exclusive lock.
func (s *requestStore) commitExpiry() error {
	var batch storage.Batch
	firstBucket := s.table.GetFirstBucket()
	if firstBucket != s.firstStoredBucket {
		// The span includes the earlier ones, which it replaces in the memtable.
		batch.DeletedSpans = []storage.Span{{Start: encodeLocalKey(kindRequestBlob), End: encodeLocalKey(kindRequestBlob, firstBucket)}}
	}
	if err := s.history.commitBatch(s.engine, batch, s.table.GetHistory()); err != nil {
		return err
	}
	s.firstStoredBucket = firstBucket
	s.spans.RemoveBucketsBefore(firstBucket)
	return nil
}

func (s *requestStore) expireRecords(now time.Duration, wallTime time.Time, readBucket dedup.BucketReader) error {
	s.expiryMutex.Lock()
	defer s.expiryMutex.Unlock()
	s.bucketMutex.Lock()
	s.table.CloseBucket()
	s.bucketMutex.Unlock()
	if horizon := s.history.horizon; horizon != 0 {
		s.table.MergeHistory(convertHorizon(horizon, wallTime))
	}
	return errors.Join(s.table.Expire(now, wallTime, readBucket), s.commitExpiry())
}

// readRequestBucket implements dedup.BucketReader.
func (m *StateMachine) readRequestBucket(number uint64, visit func(blob []byte) error) error {
	reader, err := m.NewReader(localSpan)
	if err != nil {
		return err
	}
	defer reader.Close()
	scanErr := reader.visitSpan(encodeLocalKey(kindRequestBlob, number), encodeLocalKey(kindRequestBlob, number+1), func(_, blob []byte) bool {
		err = visit(blob)
		return err == nil
	})
	return errors.Join(scanErr, err)
}

// LookupRequest returns nil if write is new and may be proposed, and otherwise its result, as
// dedup.Table.Lookup does. It sees every committed batch and never waits for the disk. After
// UNAVAILABLE, the caller has LoadRequestedRecords called.
func (m *StateMachine) LookupRequest(write *wire.Write, wallTime time.Time) *wire.WriteResult {
	result := m.requests.table.Lookup(write, wallTime, m.requests.blobs.tryRead)
	if result.GetCode() == wire.Code_CODE_DEADLINE_EXCEEDED {
		return cmp.Or(m.requests.buffer.FindResult(write), result)
	}
	return result
}

// tryBufferResult reports whether the disk lacks the space for previous, the result of write, and the memory has taken it.
func (m *StateMachine) tryBufferResult(write *wire.Write, previous []byte) bool {
	limits := m.recordLimits.Load()
	if liveBytes, _ := m.GetRequestSizes(); limits == nil || liveBytes+int64(dedup.GetRecordSize(len(previous))) <= limits.MaxStoredBytes {
		return false
	}
	m.requests.buffer.Add(write, previous, limits.MaxBufferedBytes)
	return true
}

// LoadRequestedRecords reads what LookupRequest has lacked from the disk.
func (m *StateMachine) LoadRequestedRecords() error { return m.requests.blobs.loadRequested() }

// PrefetchRequests makes LookupRequest faster for each of writes, if it follows at once.
func (m *StateMachine) PrefetchRequests(writes []*wire.Write) {
	m.requests.table.PrefetchLookups(writes)
}

// GetRequestSizes returns the sizes of the deduplication records, as dedup.Table.GetSizes does.
func (m *StateMachine) GetRequestSizes() (liveBytes, insertedBytes int64) {
	return m.requests.table.GetSizes()
}

// GetRequestMemoryBytes returns the memory of the index of the deduplication records, and of the buffered results.
func (m *StateMachine) GetRequestMemoryBytes() int64 {
	return m.requests.table.GetMemoryBytes() + m.requests.buffer.GetMemoryBytes()
}

// ExpireRequests evicts old deduplication records, and old checks of locations. The store calls it about once a second, with a
// monotonic now. It blocks during a write stall.
func (m *StateMachine) ExpireRequests(now time.Duration, wallTime time.Time) error {
	m.requests.buffer.Expire(now)
	m.locationChecks.expire(now)
	if err := m.requests.expireRecords(now, wallTime, m.readRequestBucket); err != nil {
		return fmt.Errorf("expire deduplication records: %w", err)
	}
	m.requests.table.Shrink()
	return nil
}
