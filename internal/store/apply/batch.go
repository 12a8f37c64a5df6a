package apply

import (
	"errors"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/scratch"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// maxPooledArenaBytes keeps the buffers of an unusually large batch out of the pool.
const maxPooledArenaBytes = 1 << 20

// A batch is full once its writes have read or stored that much. The size of their entries shows neither: one key can be
// repeated in hundreds of records. The entries of one task store less, unless they have such writes.
const maxBatchReadBytes, maxBatchStoredBytes = 512 << 10, 2 << 20

var errBatchEnded = errors.New("the batch has already ended")

// batchBuffers is the reusable memory of a Batch.
type batchBuffers struct {
	writes     writeBuffer
	conditions conditionReader
	entry      writeEntry
	// changes has the deleted spans and the records of changed descriptors. Commit adds the rest.
	changes storage.Batch
	// appliedRecords backs the applied records in changes.
	appliedRecords []byte
	// states has the newest state of each range that the batch changed and did not destroy.
	states map[uint64]*wire.RangeState
	// section collects the deduplication records of sectionRange, and blob the finished sections.
	section      dedup.SectionBuilder
	sectionRange *wire.Descriptor
	blob         []byte
	// groups divides blob by range.
	groups            []dedup.Group
	descriptorChanges []descriptorChange
}

var batchBufferPool scratch.Pool[batchBuffers]

// Batch applies log entries of any number of ranges. Nothing is visible before Commit, which is
// atomic. A batch belongs to one goroutine, and concurrent batches must touch different ranges.
// It ends with Commit, Abort or its first error.
type Batch struct {
	*batchBuffers
	// ResultArena, unless it is nil, provides the memory of Outcome.Results.
	ResultArena *ResultArena

	machine *StateMachine
	// isNonBlocking is set by NewNonBlockingBatch.
	isNonBlocking          bool
	readBytes, storedBytes int
	// err is set once the batch has ended.
	err error
}

// NewBatch returns an empty batch.
func (m *StateMachine) NewBatch() *Batch {
	buffers := batchBufferPool.Take()
	if buffers.states == nil {
		buffers.states = map[uint64]*wire.RangeState{}
	}
	return &Batch{batchBuffers: buffers, machine: m}
}

// NewNonBlockingBatch returns an empty batch for an event loop, and only for entries with writes. Apply and Commit fail with
// storage.ErrWouldBlock instead of waiting for the disk or for another batch.
func (m *StateMachine) NewNonBlockingBatch() *Batch {
	b := m.NewBatch()
	b.isNonBlocking = true
	return b
}

// IsFull reports whether the caller should commit the batch before it applies further writes. The batch holds up to
// three copies of what they have read: garbage records, deduplication records and results.
func (b *Batch) IsFull() bool {
	return b.readBytes >= maxBatchReadBytes || b.storedBytes >= maxBatchStoredBytes
}

// CreateRange stores state as a new replica. An error is returned by Commit.
func (b *Batch) CreateRange(state *wire.RangeState) {
	if b.err == nil {
		b.endOnError(b.putRange(state))
	}
}

// DestroyRange deletes the replica of d, and its keys if deletesKeys is set. Unless tombstone is
// 0, it is recorded as a destroyed replica ID.
func (b *Batch) DestroyRange(d *wire.Descriptor, tombstone uint32, deletesKeys bool) {
	if b.err != nil {
		return
	}
	b.deleteRange(d, tombstone)
	if deletesKeys {
		b.deleteKeys(d)
	}
}

// DiscardKeys deletes the keys of the replica with state, and returns its new state. Until a snapshot
// replaces that, the replica applies no entry and has no Snapshot.
func (b *Batch) DiscardKeys(state *wire.RangeState) *wire.RangeState {
	state = state.CloneVT()
	if state.LacksKeys = true; b.err == nil {
		b.states[state.Range.RangeId] = state
		b.deleteKeys(state.Range)
	}
	return state
}

func (b *Batch) deleteKeys(d *wire.Descriptor) {
	for _, span := range GetSpans(d) {
		b.writes.deleteSpan(span.Start, span.End)
		b.changes.DeletedSpans = append(b.changes.DeletedSpans, span)
	}
}

func (b *Batch) putRange(state *wire.RangeState) error {
	b.states[state.Range.RangeId] = state
	b.descriptorChanges = append(b.descriptorChanges, newDescriptorChange(state.Range))
	return putDescriptorRecord(&b.changes, state)
}

func (b *Batch) deleteRange(d *wire.Descriptor, tombstone uint32) {
	delete(b.states, d.RangeId)
	b.descriptorChanges = append(b.descriptorChanges, newDescriptorChange(d))
	deleteRangeRecords(&b.changes, d.RangeId, tombstone)
}

// finishSections moves the deduplication records of sectionRange to blob.
func (b *Batch) finishSections() {
	b.blob = b.section.Finish(b.blob)
	b.groups = append(b.groups, dedup.Group{Range: b.sectionRange, End: len(b.blob)})
}

// Commit makes the batch visible to new readers and to LookupRequest. It is durable after the
// next flush. Commit blocks during a write stall.
func (b *Batch) Commit() error {
	if b.err != nil {
		return b.err
	}
	defer b.Abort()
	for index := range b.writes.writes {
		b.changes.Writes = append(b.changes.Writes, b.writes.writes[index].Write)
	}
	// The keys are distinct, so the order of iteration has no effect.
	for _, state := range b.states {
		b.appliedRecords = putAppliedRecord(&b.changes, state, b.appliedRecords)
	}
	b.finishSections()
	commit := b.machine.requests.commitBatch
	if b.isNonBlocking {
		commit = b.machine.requests.tryCommitBatch
	}
	if err := commit(&b.changes, b.blob, b.groups); err != nil {
		return fmt.Errorf("commit storage batch: %w", err)
	}
	if len(b.descriptorChanges) > 0 {
		b.machine.dependencies.addChanges(b.machine.engine, b.descriptorChanges...)
	}
	return nil
}

// Abort discards the batch. It has no effect on a batch that has ended.
func (b *Batch) Abort() { b.endOnError(errBatchEnded) }

// endOnError releases the batch's resources if err is its first error.
func (b *Batch) endOnError(err error) {
	if err == nil || b.err != nil {
		return
	}
	b.err = err
	if cap(b.writes.arena)+cap(b.conditions.buffer)+cap(b.blob) <= maxPooledArenaBytes {
		b.writes.reset()
		b.conditions.reset()
		b.entry = writeEntry{key: b.entry.key, evaluation: b.entry.evaluation.TakeMemory()}
		clear(b.changes.Writes)
		b.changes = storage.Batch{Writes: b.changes.Writes[:0]}
		clear(b.states)
		b.appliedRecords = b.appliedRecords[:0]
		b.blob, b.groups, b.descriptorChanges = b.section.Finish(b.blob)[:0], b.groups[:0], nil
		batchBufferPool.Put(b.batchBuffers)
	}
	b.batchBuffers = nil
}
