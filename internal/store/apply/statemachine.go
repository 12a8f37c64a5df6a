// Package apply is the replicated state machine of a store: the keys, range states and
// deduplication records of all its ranges, in one storage.Engine.
//
// A crash loses a suffix of the committed batches. Each batch holds the applied position of its
// ranges together with the effects, so the store recovers by replaying the Raft log from the
// positions that Load returns.
//
// FORMAT.md describes the records.
package apply

import (
	"fmt"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
)

// formatVersion is that of the records, and independent of the engine's files.
const formatVersion = "1"

// StateMachine evaluates log entries and keeps their effects. It is safe for concurrent use.
type StateMachine struct {
	engine         storage.Engine
	requests       *requestStore
	dependencies   installDependencies
	generation     generationCounter
	lastLogTailID  atomic.Uint64
	uploads        uploadSet
	pageLimits     pageLimits
	locationChecks locationChecks
	// receivedRequestBytes is the sum of receivedRequests.byteCount.
	receivedRequestBytes atomic.Int64
	recordLimits         atomic.Pointer[RecordLimits]
}

// RecordLimits divides the large results of plain DeleteVersion calls between a full disk and the memory.
type RecordLimits struct {
	// A result is stored while all records are within MaxStoredBytes, as dedup.GetRecordSize counts them. Otherwise it
	// is buffered, among the newest such results of up to MaxBufferedBytes.
	MaxStoredBytes, MaxBufferedBytes int64
}

// SetRecordLimits takes nil unless the disk is at its reserve. It affects only deduplication records, which are not replicated state.
func (m *StateMachine) SetRecordLimits(limits *RecordLimits) { m.recordLimits.Store(limits) }

// New loads the state machine in engine, which stays the caller's to flush and to close.
func New(engine storage.Engine) (*StateMachine, error) {
	m := &StateMachine{engine: engine, pageLimits: defaultPageLimits}
	reader, err := m.NewReader(storage.AllKeys)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := m.recordFormat(reader); err != nil {
		return nil, err
	}
	if err := m.deleteLogTails(reader); err != nil {
		return nil, err
	}
	m.loadUploads()
	point, err := reader.readRecoveryPoint()
	if err != nil {
		return nil, err
	}
	m.generation.durable.Store(point.Generation)
	if m.requests, err = loadRequestStore(engine, reader); err != nil {
		return nil, err
	}
	if err := m.loadReceivedRequests(reader); err != nil {
		return nil, err
	}
	return m, nil
}

// recordFormat verifies the format version, or records it in an empty engine. As the first write,
// the record is durable no later than any other.
func (m *StateMachine) recordFormat(reader *Reader) error {
	if isEmpty, err := reader.checkFormat(); err != nil || !isEmpty {
		return err
	}
	err := m.commitRecord(encodeLocalKey(kindFormat), []byte(formatVersion))
	m.dependencies.addChanges(m.engine, descriptorChange{span: storage.AllKeys})
	return err
}

// checkFormat returns an error unless the engine is empty or has the current format version.
func (r *Reader) checkFormat() (isEmpty bool, err error) {
	version, err := r.Get(encodeLocalKey(kindFormat))
	if err != nil || string(version) == formatVersion {
		return false, err
	}
	keyCount, err := r.CountKeys(storage.AllKeys, 1)
	if keyCount > 0 {
		return false, fmt.Errorf("the data has format version %q, expected %q", version, formatVersion)
	}
	return true, err
}

func (m *StateMachine) commitRecord(key, value []byte) error {
	return m.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value}}})
}

// ClearSpan durably deletes span, which no replica has, with its dependent records. No snapshot may be
// installed there meanwhile.
func (m *StateMachine) ClearSpan(span storage.Span) error {
	if err := m.engine.Commit(storage.Batch{DeletedSpans: getStoredSpans(span)}); err != nil {
		return err
	}
	return m.engine.Flush(storage.Urgent)
}
