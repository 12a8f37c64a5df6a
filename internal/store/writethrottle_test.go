package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/dedup"
)

// simulateThrottle offers writes that take 10 ms each for three retention periods. It returns the
// most records at one time, and the number of refused writes.
func simulateThrottle(memoryBytes int64, writesPerSecond int) (peakCount, refusedCount int) {
	const retentionTicks = int(dedup.MinRetention / tickInterval)
	throttle, offeredCount := newWriteThrottle(memoryBytes), writesPerSecond/int(time.Second/tickInterval)
	totals := []int{0}
	for tick := 1; tick < 3*retentionTicks; tick++ {
		admittedCount := min(offeredCount, int(time.Duration(throttle.getCapacity())*tickInterval/(10*time.Millisecond+throttle.getMinPause())))
		totals = append(totals, totals[tick-1]+admittedCount)
		recordCount := totals[tick] - totals[max(0, tick-retentionTicks)]
		throttle.tick(time.Duration(tick)*tickInterval, int64(recordCount)*dedup.RecordBytes, int64(totals[tick])*dedup.RecordBytes)
		peakCount, refusedCount = max(peakCount, recordCount), refusedCount+offeredCount-admittedCount
	}
	return peakCount, refusedCount
}

func TestWriteThrottleKeepsRecordsWithinTheirShareOfMemory(t *testing.T) {
	const memoryBytes = 1 << 30
	peakCount, refusedCount := simulateThrottle(memoryBytes, 400_000)
	require.Positive(t, refusedCount)
	require.InEpsilon(t, memoryBytes/recordMemoryDivisor, peakCount*dedup.RecordBytes, 0.2)

	_, refusedCount = simulateThrottle(memoryBytes, 70_000)
	require.Zero(t, refusedCount)
}

func TestWriteThrottleDelaysAFewCallersInsteadOfRefusingThem(t *testing.T) {
	throttle := newWriteThrottle(0)
	require.Zero(t, throttle.getMinPause())
	for tick := 1; tick < 100; tick++ {
		throttle.tick(time.Duration(tick)*tickInterval, minRecordLimit*dedup.RecordBytes, int64(tick)*minRecordLimit*dedup.RecordBytes)
	}
	require.Equal(t, minWriteCapacity, throttle.getCapacity())
	require.Equal(t, 150*time.Millisecond, throttle.getMinPause())
}

func TestWriteThrottleRecoversWhenRecordsExpire(t *testing.T) {
	throttle := newWriteThrottle(0)
	for tick := 1; tick < 100; tick++ {
		throttle.tick(time.Duration(tick)*tickInterval, minRecordLimit*dedup.RecordBytes, int64(tick)*minRecordLimit*dedup.RecordBytes)
	}
	for tick := 100; tick < 300; tick++ {
		throttle.tick(time.Duration(tick)*tickInterval, 0, 100*minRecordLimit*dedup.RecordBytes)
	}
	require.Equal(t, writeCapacity, throttle.getCapacity())
	require.Zero(t, throttle.getMinPause())
}

func TestWriteThrottleCountsTheBurstTowardsItsLimit(t *testing.T) {
	peakCount, _ := simulateThrottle(0, 100_000)
	require.InEpsilon(t, minRecordLimit, peakCount, 0.1)
}
