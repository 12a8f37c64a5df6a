package apply

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// requestStore keeps the deduplication table and its persistent copy equal. A blob's key starts
// with the time bucket of its records, so one range deletion mirrors each eviction.
type requestStore struct {
	engine   storage.Engine
	table    dedup.Table
	lastBlob atomic.Uint64

	// mutex is held shared from the choice of a blob's bucket until its records are in the table,
	// and exclusively to change buckets or to change the history. Lookups do not take it.
	mutex sync.RWMutex
	// firstStoredBucket is the number below which all blobs have been deleted.
	firstStoredBucket uint64
	history           *historyStore
}

func loadRequestStore(engine storage.Engine, reader *Reader, maxBytes int64) (*requestStore, error) {
	s := &requestStore{engine: engine, table: dedup.Table{MaxBytes: maxBytes}}
	var err error
	if s.history, err = loadHistoryStore(reader); err != nil {
		return nil, err
	}
	s.table.MergeHistory(s.history.committed)
	start, end := getLocalSpan(kindRequestBlob)
	var nextBucket uint64
	scanErr := reader.visitSpan(start, end, func(key, blob []byte) bool {
		if number := getKeyComponent(key, 0); number >= nextBucket {
			s.table.StartBucket(number)
			nextBucket = number + 1
		}
		err = s.table.Insert(blob)
		return err == nil
	})
	// lastBlob starts at 0 again, so new blobs need a new bucket.
	s.table.StartBucket(nextBucket)
	s.firstStoredBucket, _ = s.table.GetBuckets()
	return s, errors.Join(scanErr, err)
}

// commitBatch commits batch together with blob, which may be empty.
func (s *requestStore) commitBatch(batch *storage.Batch, blob []byte) error {
	if len(blob) == 0 {
		return s.engine.Commit(*batch)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, openBucket := s.table.GetBuckets()
	batch.Set(encodeLocalKey(kindRequestBlob, openBucket, s.lastBlob.Add(1)), blob)
	if err := s.engine.Commit(*batch); err != nil {
		return err
	}
	return s.table.Insert(blob)
}

// importRecords adds the history and the records of another store. The records describe committed
// writes, so they are valid even if the snapshot that carried them is never installed.
func (s *requestStore) importRecords(history dedup.History, blob []byte) error {
	unknown, err := s.table.SelectUnknown(blob)
	if err != nil {
		return err
	}
	if err := s.commitBatch(&storage.Batch{}, unknown); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.MergeHistory(history)
	return s.commitExpiry()
}

// getHistoryCommitCount returns how many changes of the history are in the memtables or below.
func (s *requestStore) getHistoryCommitCount() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.history.commitCount
}

// commitExpiry stores the table's history and deletes the blobs of its evicted buckets, atomically.
// It requires the exclusive lock.
func (s *requestStore) commitExpiry() error {
	var batch storage.Batch
	firstBucket, _ := s.table.GetBuckets()
	if firstBucket != s.firstStoredBucket {
		// The span includes the earlier ones, which it replaces in the memtable.
		batch.DeletedSpans = []storage.Span{{Start: encodeLocalKey(kindRequestBlob), End: encodeLocalKey(kindRequestBlob, firstBucket)}}
	}
	if err := s.history.commitBatch(s.engine, batch, s.table.GetHistory()); err != nil {
		return err
	}
	s.firstStoredBucket = firstBucket
	return nil
}

func (s *requestStore) expireRecords(now time.Duration, wallTime time.Time, readBucket dedup.BucketReader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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

// restoreSpilledRecords commits the spilled records of retried requests again, in the open bucket.
func (m *StateMachine) restoreSpilledRecords() error {
	misses := m.requests.table.TakeMisses()
	if len(misses.BucketNumbers) == 0 {
		return nil
	}
	var records []byte
	for _, number := range misses.BucketNumbers {
		err := m.readRequestBucket(number, func(blob []byte) (err error) {
			records, err = misses.AppendRecords(records, blob)
			return err
		})
		if err != nil {
			return err
		}
	}
	return m.requests.commitBatch(&storage.Batch{}, records)
}

// LookupRequest returns nil if write is new and may be proposed, and otherwise its result, as
// dedup.Table.Lookup does. It sees every committed batch and never waits for the disk.
func (m *StateMachine) LookupRequest(write *wire.Write, wallTime time.Time) *wire.WriteResult {
	return m.requests.table.Lookup(write, wallTime)
}

// PrefetchRequests makes LookupRequest faster for each of writes, if it follows at once.
func (m *StateMachine) PrefetchRequests(writes []*wire.Write) {
	m.requests.table.PrefetchLookups(writes)
}

// GetRequestMemoryUse returns the size of the deduplication records, as dedup.Table.GetMemoryUse does.
func (m *StateMachine) GetRequestMemoryUse() (liveBytes, insertedBytes int64) {
	return m.requests.table.GetMemoryUse()
}

// ExpireRequests evicts old deduplication records, spills those above the memory limit, and
// then restores the spilled ones that LookupRequest has missed, which so stay until the next call. The
// store calls it about once a second, with a monotonic now. It blocks during a write stall.
func (m *StateMachine) ExpireRequests(now time.Duration, wallTime time.Time) error {
	if err := m.requests.expireRecords(now, wallTime, m.readRequestBucket); err != nil {
		return fmt.Errorf("expire deduplication records: %w", err)
	}
	if err := m.restoreSpilledRecords(); err != nil {
		return fmt.Errorf("restore spilled deduplication records: %w", err)
	}
	return nil
}
