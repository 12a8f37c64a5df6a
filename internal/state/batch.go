package state

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/dedup"
)

// maxPooledArenaBytes keeps the buffers of an unusually large batch out of the pool.
const maxPooledArenaBytes = 1 << 20

var errBatchEnded = errors.New("the batch has already ended")

// batchBuffers is the reusable memory of a Batch.
type batchBuffers struct {
	writes writeBuffer
	// states has the newest state of each range that the batch changed and did not destroy.
	states map[uint64]*wire.RangeState
	// section collects the deduplication records of sectionRangeID, and blob the finished sections.
	section        dedup.SectionBuilder
	sectionRangeID uint64
	blob           []byte
}

var batchBufferPool = sync.Pool{New: func() any {
	return &batchBuffers{writes: writeBuffer{indexByKey: map[string]int{}}, states: map[uint64]*wire.RangeState{}}
}}

// Batch applies log entries of any number of ranges. Nothing is visible before Commit, which is
// atomic. A batch belongs to one goroutine, and concurrent batches must touch different ranges.
// It ends with Commit, Abort or its first error.
type Batch struct {
	*batchBuffers
	engine *Engine
	batch  *pebble.Batch
	// entryCount numbers the entries with writes.
	entryCount       int
	hasRangeDeletion bool
	// err is set once the batch has ended.
	err error
}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch {
	return &Batch{batchBuffers: batchBufferPool.Get().(*batchBuffers), engine: e, batch: e.db.NewBatch()}
}

// CreateRange stores state as a new replica. An error is returned by Commit.
func (b *Batch) CreateRange(state *wire.RangeState) {
	if b.err == nil {
		b.endOnError(b.putRange(state))
	}
}

// DestroyRange deletes the replica of d, and its keys if deletesKeys is set. Unless tombstone is
// 0, it is recorded as a destroyed replica ID. An error is returned by Commit.
func (b *Batch) DestroyRange(d *wire.Descriptor, tombstone uint32, deletesKeys bool) {
	if b.err != nil {
		return
	}
	err := b.deleteRange(d.RangeId, tombstone)
	if deletesKeys {
		b.hasRangeDeletion = true
		b.writes.deleteSpan(d.StartKey, d.EndKey)
		err = errors.Join(err, b.batch.DeleteRange(d.StartKey, d.EndKey, nil))
	}
	b.endOnError(err)
}

func (b *Batch) putRange(state *wire.RangeState) error {
	b.states[state.Range.RangeId] = state
	return putDescriptorRecord(b.batch, state.Range)
}

func (b *Batch) deleteRange(rangeID uint64, tombstone uint32) error {
	delete(b.states, rangeID)
	return deleteRangeRecords(b.batch, rangeID, tombstone)
}

// Commit makes the batch visible to new readers and to LookupRequest. It is durable after the
// next flush. Commit blocks during a write stall.
func (b *Batch) Commit() error {
	if b.err != nil {
		return b.err
	}
	defer b.Abort()
	err := b.writes.copyTo(b.batch)
	// The keys are distinct, so the order of iteration has no effect.
	for _, state := range b.states {
		err = errors.Join(err, putAppliedRecord(b.batch, state))
	}
	if err == nil {
		b.blob = b.section.Finish(b.blob)
		err = b.engine.requests.commitBatch(b.batch, b.blob)
	}
	if err == nil {
		err = b.publishWrites()
	}
	if err != nil {
		return fmt.Errorf("commit storage batch: %w", err)
	}
	return nil
}

// publishWrites makes the committed writes visible to point reads that skip the memtables.
func (b *Batch) publishWrites() error {
	if len(b.writes.writes) == 0 && !b.hasRangeDeletion {
		return nil
	}
	sequence := uint64(b.batch.SeqNum())
	if sequence == 0 {
		// Pebble queues a very large batch as a memtable of its own, and clears its sequence number.
		return b.engine.Flush()
	}
	b.engine.recentWrites.recordBatch(sequence, b.writes.writes, b.hasRangeDeletion)
	return nil
}

// Abort discards the batch. It has no effect on a batch that has ended.
func (b *Batch) Abort() { b.endOnError(errBatchEnded) }

// endOnError releases the batch's resources if err is its first error.
func (b *Batch) endOnError(err error) {
	if err == nil || b.err != nil {
		return
	}
	b.err = errors.Join(err, b.batch.Close())
	if cap(b.writes.arena) <= maxPooledArenaBytes {
		b.writes.reset()
		clear(b.states)
		b.blob = b.section.Finish(b.blob)[:0]
		batchBufferPool.Put(b.batchBuffers)
	}
	b.batchBuffers, b.batch = nil, nil
}
