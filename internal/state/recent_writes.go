package state

import (
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// recentWrites tells which keys are certainly not in a memtable, so that a point read can skip the
// skiplist search: a chain of cache misses that rarely finds anything. Pebble has no memtable filter.
//
// It maps a key's hash to the Pebble sequence number of the last batch that wrote it. Every update
// is a maximum, so a collision only costs the search.
type recentWrites struct {
	// slots has a power-of-two length.
	slots []atomic.Uint64
	// floor applies to all keys. Range deletions raise it.
	floor atomic.Uint64
	// flushedSequence bounds the batches that are in the SSTs of every iterator opened later.
	flushedSequence atomic.Uint64
}

func newRecentWrites(minSlotCount int64) *recentWrites {
	return &recentWrites{slots: make([]atomic.Uint64, 1<<bits.Len64(uint64(minSlotCount-1)))}
}

func (r *recentWrites) getSlot(key []byte) *atomic.Uint64 {
	return &r.slots[xxh3.Hash(key)&uint64(len(r.slots)-1)]
}

// recordBatch must be called between the commit of a batch and the return of Batch.Commit.
func (r *recentWrites) recordBatch(sequence uint64, writes []bufferedWrite, hasRangeDeletion bool) {
	if hasRangeDeletion {
		raiseTo(&r.floor, sequence)
	}
	for index := range writes {
		raiseTo(r.getSlot(writes[index].key), sequence)
	}
}

// recordFlush is Pebble's FlushEnd callback, which runs after the SSTs have become visible.
// Memtables are flushed in order, and each holds whole batches.
func (r *recentWrites) recordFlush(info pebble.FlushInfo) {
	if info.Err != nil {
		return
	}
	for _, table := range info.Output {
		raiseTo(&r.flushedSequence, uint64(table.LargestSeqNum))
	}
}

// getSequence returns an upper bound of the sequence number of the last batch that changed key.
func (r *recentWrites) getSequence(key []byte) uint64 {
	return max(r.floor.Load(), r.getSlot(key).Load())
}

func raiseTo(value *atomic.Uint64, minimum uint64) {
	for current := value.Load(); current < minimum && !value.CompareAndSwap(current, minimum); {
		current = value.Load()
	}
}
