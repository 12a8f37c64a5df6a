package apply

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// maxReceivedRequestBytes bounds the receivedRequests of all transfers together. Writing more takes as long as a flush.
const maxReceivedRequestBytes = 16 << 20

// receivedRequests is a copy of the deduplication records and the history that a snapshot has carried.
//
// The receiver imports them into its memtables, but without them a retry would apply again after a crash.
// So the install ingests this copy, which a boot imports again. A later batch deletes it, and so is durable
// no sooner than the import.
type receivedRequests struct {
	machine *StateMachine
	// isAllowed is false while the previous release, which would ignore the copy, may open the data.
	isAllowed bool
	// parts has the values of SnapshotChunk.RequestRecords.
	parts     [][]byte
	byteCount int64
	// isIncomplete means that parts lacks an imported record, so the install must flush.
	isIncomplete bool
}

// addPart imports and keeps the request records of a chunk, which may be empty.
func (r *receivedRequests) addPart(part []byte) error {
	if len(part) == 0 {
		return nil
	}
	isEmpty, err := r.machine.importRequests(part)
	if err != nil || isEmpty || r.isIncomplete {
		return err
	}
	r.byteCount += int64(len(part))
	if totalBytes := r.machine.receivedRequestBytes.Add(int64(len(part))); totalBytes > maxReceivedRequestBytes || !r.isAllowed {
		r.release()
		r.isIncomplete = true
	} else {
		r.parts = append(r.parts, bytes.Clone(part))
	}
	return nil
}

func (r *receivedRequests) release() {
	r.machine.receivedRequestBytes.Add(-r.byteCount)
	r.parts, r.byteCount = nil, 0
}

// getWrites returns the records of the copy for the install that starts generation.
func (r *receivedRequests) getWrites(generation uint64) (writes []storage.Write) {
	for index, part := range r.parts {
		writes = append(writes, storage.Write{Key: encodeLocalKey(kindReceivedRequests, generation, uint64(index)), Value: part})
	}
	return writes
}

// importRequests adds the history and the records in part to the table.
func (m *StateMachine) importRequests(part []byte) (isEmpty bool, err error) {
	encoded, historyBytes := protowire.ConsumeBytes(part)
	history, err := dedup.DecodeHistory(encoded) // also fails if ConsumeBytes did
	if err != nil {
		return false, err
	}
	sections := part[historyBytes:]
	return history.IsEmpty() && len(sections) == 0, m.requests.importRecords(history, sections)
}

// deleteReceivedRequests requires that the records of writes have been imported.
func (m *StateMachine) deleteReceivedRequests(writes []storage.Write) error {
	if len(writes) == 0 {
		return nil
	}
	var batch storage.Batch
	for _, write := range writes {
		batch.Delete(write.Key)
	}
	return m.engine.Commit(batch)
}

// loadReceivedRequests imports the copies that a crash has left.
func (m *StateMachine) loadReceivedRequests(reader *Reader) (err error) {
	var writes []storage.Write
	start, end := getLocalSpan(kindReceivedRequests)
	scanErr := reader.visitSpan(start, end, func(key, part []byte) bool {
		writes = append(writes, storage.Write{Key: bytes.Clone(key)})
		_, err = m.importRequests(part)
		return err == nil
	})
	if err := errors.Join(scanErr, err); err != nil {
		return err
	}
	return m.deleteReceivedRequests(writes)
}
