package store

import (
	"time"

	"github.com/zephyrline/zephyr/internal/admission"
	"github.com/zephyrline/zephyr/internal/dedup"
)

const (
	// Deduplication records may take a third of a store's memory, or minRecordLimit records.
	recordMemoryDivisor = 3
	minRecordLimit      = 1 << 20
	// The first quarter of the records may arrive at any rate.
	recordBurstDivisor = 4
	minWriteCapacity   = 32
)

// writeThrottle bounds the memory of the deduplication records.
//
// Every write leaves a record that must stay for dedup.MinRetention, so only the write rate can
// bound them. While a store has many records and gains them faster than its memory could sustain,
// it lowers the capacity for writes in flight, which refuses the heaviest accounts first. The records
// of ranges that it only follows are throttled by their leaders, which have records too.
type writeThrottle struct {
	capacity             *admission.AdaptiveLimit
	burstCount           int
	maxInsertionsPerTick uint32
	lastInsertionCount   uint32
}

func newWriteThrottle(memoryBytes int64) *writeThrottle {
	recordLimit := max(int(memoryBytes/recordMemoryDivisor/dedup.RecordBytes), minRecordLimit)
	burstCount := recordLimit / recordBurstDivisor
	return &writeThrottle{
		capacity: admission.NewAdaptiveLimit(minWriteCapacity, writeCapacity), burstCount: burstCount,
		maxInsertionsPerTick: uint32((recordLimit - burstCount) / int(dedup.MinRetention/tickInterval)),
	}
}

// tick takes the counts of dedup.Table.GetCounts, and returns the capacity for the next tick.
func (t *writeThrottle) tick(now time.Duration, recordCount int, insertionCount uint32) int {
	if recordCount > t.burstCount && insertionCount-t.lastInsertionCount > t.maxInsertionsPerTick {
		t.capacity.RecordOverload(now, now)
	} else {
		t.capacity.RecordSuccess(now, now, t.capacity.Get())
	}
	t.lastInsertionCount = insertionCount
	return t.capacity.Get()
}
