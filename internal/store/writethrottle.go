package store

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const (
	// Deduplication records may take a third of a store's memory, or minRecordLimit records.
	recordMemoryDivisor = 3
	minRecordLimit      = 1 << 20
	// The first quarter of the records may arrive at any rate.
	recordBurstDivisor = 4
	// The throttle refuses no write while fewer than minWriteCapacity are in flight, and delays them
	// instead, so that a fixed number of callers slows down without errors. Each further multiple by
	// which the limit is below that capacity adds pausePerExcess between rounds, up to 150 ms.
	minWriteCapacity = 1024
	minThrottleLimit = 64
	pausePerExcess   = 10 * time.Millisecond
)

// writeThrottle bounds the memory of the deduplication records.
//
// Every write leaves a record that must stay for dedup.MinRetention, so only the write rate can
// bound them. While a store has many records and gains them faster than its memory could sustain,
// it lowers the capacity for writes in flight, which refuses the heaviest accounts first. The records
// of ranges that it only follows are throttled by their leaders, which have records too.
type writeThrottle struct {
	limit                       *admission.AdaptiveLimit
	burstBytes, maxBytesPerTick int64
	lastInsertedBytes           int64
}

func getMaxRecordBytes(memoryBytes int64) int64 {
	return max(memoryBytes/recordMemoryDivisor, minRecordLimit*dedup.RecordBytes)
}

func newWriteThrottle(memoryBytes int64) *writeThrottle {
	maxBytes := getMaxRecordBytes(memoryBytes)
	burstBytes := maxBytes / recordBurstDivisor
	return &writeThrottle{
		limit: admission.NewAdaptiveLimit(minThrottleLimit, writeCapacity), burstBytes: burstBytes,
		maxBytesPerTick: (maxBytes - burstBytes) / int64(dedup.MinRetention/tickInterval),
	}
}

// tick takes the results of dedup.Table.GetMemoryUse.
func (t *writeThrottle) tick(now time.Duration, liveBytes, insertedBytes int64) {
	if liveBytes > t.burstBytes && insertedBytes-t.lastInsertedBytes > t.maxBytesPerTick {
		t.limit.RecordOverload(now, now)
	} else {
		t.limit.RecordSuccess(now, now, t.limit.Get())
	}
	t.lastInsertedBytes = insertedBytes
}

func (t *writeThrottle) getCapacity() int { return max(t.limit.Get(), minWriteCapacity) }

// getMinPause returns the least time between two rounds of proposals.
func (t *writeThrottle) getMinPause() time.Duration {
	return pausePerExcess*time.Duration(t.getCapacity())/time.Duration(t.limit.Get()) - pausePerExcess
}
