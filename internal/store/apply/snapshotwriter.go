package apply

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

var errSnapshotWriterEnded = errors.New("the snapshot writer has already ended")

// SnapshotWriter writes a received snapshot to files and installs them. It belongs to one goroutine
// at a time, and ends with Install, Abort or its first error.
type SnapshotWriter struct {
	machine      *StateMachine
	state        *wire.RangeState
	ingestion    storage.Ingestion
	tail         logTail
	requests     receivedRequests
	chunkCount   uint64
	isIngested   bool
	hasLastChunk bool
	hasEnded     bool
}

// NewSnapshotWriter starts to receive the snapshot with the given state. version is the store's cluster version.
func (m *StateMachine) NewSnapshotWriter(state *wire.RangeState, version clusterversion.Version) (*SnapshotWriter, error) {
	d := state.GetRange()
	if len(d.GetStartKey()) == 0 || d.StartKey[0] == keys.LocalPrefix || bytes.Compare(d.StartKey, d.EndKey) >= 0 {
		return nil, fmt.Errorf("the snapshot of range %d has the invalid span [%q, %q)", d.GetRangeId(), d.GetStartKey(), d.GetEndKey())
	}
	if err := checkState(state); err != nil {
		return nil, fmt.Errorf("the snapshot of range %d: %w", d.RangeId, err)
	}
	tail := logTail{machine: m, id: m.lastLogTailID.Add(1), lastPosition: routing.Position(state.AppliedPosition)}
	requests := receivedRequests{machine: m, isAllowed: version >= clusterversion.V5}
	return &SnapshotWriter{machine: m, state: state, requests: requests, ingestion: m.engine.NewIngestion(GetSpans(d)...), tail: tail}, nil
}

// GetState returns the snapshot's state, which Install advances to the end of the log tail.
func (w *SnapshotWriter) GetState() *wire.RangeState { return w.state }

// Add validates and stores the next chunk.
func (w *SnapshotWriter) Add(chunk *wire.SnapshotChunk) error {
	if err := w.addChunk(chunk); err != nil {
		w.Abort()
		return fmt.Errorf("receive snapshot of range %d: %w", w.state.Range.RangeId, err)
	}
	return nil
}

func (w *SnapshotWriter) addChunk(chunk *wire.SnapshotChunk) error {
	if w.hasEnded {
		return errSnapshotWriterEnded
	}
	if w.hasLastChunk {
		return errors.New("a chunk follows the last chunk")
	}
	if chunk.Index != w.chunkCount {
		return fmt.Errorf("the chunk has index %d, expected %d", chunk.Index, w.chunkCount)
	}
	w.chunkCount, w.hasLastChunk = w.chunkCount+1, chunk.IsLast
	if err := w.ingestion.AddChunk(chunk.Data); err != nil {
		return err
	}
	if err := w.tail.addPart(chunk.LogTail); err != nil {
		return err
	}
	if chunk.IsLast {
		if err := w.ingestion.Finish(); err != nil {
			return err
		}
	}
	return w.requests.addPart(chunk.RequestRecords)
}

// Install replaces the range's keys and state, durably and in one step, and then applies the log tail.
// replaced lists the local replicas that the snapshot supersedes, each of which must overlap it: an
// older descriptor of the same range, and ranges that were merged into it, which get a permanent
// tombstone. All their keys are deleted, also those outside the new span. If disk space or file
// descriptors are exhausted, the writer has not ended, and Install must be repeated.
//
// The caller must discard a read or a Snapshot of the replaced ranges that began during the call. It
// may see their old state without any keys.
func (w *SnapshotWriter) Install(replaced []*wire.Descriptor) error {
	err := w.install(replaced)
	if !diskerror.IsExhaustion(err) {
		w.Abort()
	}
	if err != nil {
		return fmt.Errorf("install snapshot of range %d: %w", w.state.Range.RangeId, err)
	}
	return nil
}

func (w *SnapshotWriter) install(replaced []*wire.Descriptor) error {
	if w.hasEnded {
		return errSnapshotWriterEnded
	}
	if !w.hasLastChunk {
		return errors.New("the last chunk is missing")
	}
	if !w.isIngested {
		if err := w.ingest(replaced); err != nil {
			return err
		}
		w.isIngested = true
	}
	return w.tail.applyParts(&w.state)
}

func (w *SnapshotWriter) ingest(replaced []*wire.Descriptor) error {
	d := w.state.Range
	span := GetSpan(d)
	var records storage.Batch
	putAppliedRecord(&records, w.state, nil)
	for _, old := range replaced {
		if !routing.IsOverlapping(old, d) {
			return fmt.Errorf("the replaced range %d does not overlap the snapshot", old.RangeId)
		}
		span = span.Extend(GetSpan(old))
		if old.RangeId != d.RangeId {
			deleteRangeRecords(&records, old.RangeId, math.MaxUint32)
		}
	}
	if err := putDescriptorRecord(&records, w.state); err != nil {
		return err
	}
	if err := w.flushDependencies(replaced); err != nil {
		return err
	}
	var copied []storage.Write
	err := w.machine.generation.advance(func(key []byte) error {
		records.Set(key, nil)
		copied = w.requests.getWrites(getKeyComponent(key, 0))
		return w.ingestion.Install(getStoredSpans(span), append(records.Writes, copied...))
	})
	if err == nil {
		_ = w.machine.deleteReceivedRequests(copied) // or the next boot does it
	}
	return err
}

// Abort deletes the files that were not installed. It has no effect on a writer that has ended.
func (w *SnapshotWriter) Abort() {
	w.ingestion.Abort()
	w.tail.deleteParts()
	w.requests.release()
	w.hasEnded = true
}
