package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const throttleMemoryBytes = 256 << 20

// tenant offers writes at a fixed rate. With account 0, each write has a random account.
type tenant struct {
	account                        uint32
	writesPerSecond, previousBytes int
	// isFollowed means that another store leads the tenant's range, and admits all of its writes.
	isFollowed bool

	refusedCount int
}

// simulateThrottle runs tenants for three retention periods, and returns the peak size of the records.
func simulateThrottle(memoryBytes int64, tenants ...*tenant) (peakBytes int64) {
	throttle, random := newWriteThrottle(memoryBytes), rand.New(rand.NewPCG(1, 2))
	totals := []int64{0}
	for tick := int64(1); tick < 3*retentionTicks; tick++ {
		total := totals[tick-1]
		for _, t := range tenants {
			write, result := &wire.Write{Account: t.account, ReturnPrevious: true}, &wire.WriteResult{Previous: make([]byte, t.previousBytes)}
			for range t.writesPerSecond / int(time.Second/tickInterval) {
				if t.account == 0 {
					write.Account = random.Uint32()
				}
				switch {
				case t.isFollowed:
				case throttle.isThrottled(write):
					t.refusedCount++
					continue
				default:
					throttle.chargeWrite(write)
					throttle.correctCharge(write, result)
				}
				total += int64(dedup.GetRecordSize(t.previousBytes))
			}
		}
		totals = append(totals, total)
		liveBytes := total - totals[max(0, tick-retentionTicks)]
		throttle.tick(liveBytes, total)
		peakBytes = max(peakBytes, liveBytes)
	}
	return peakBytes
}

func TestWriteThrottleKeepsRecordsWithinTheirShareOfMemory(t *testing.T) {
	for name, flood := range map[string]*tenant{
		"small records": {account: 1, writesPerSecond: 400_000},
		"large records": {account: 1, writesPerSecond: 20_000, previousBytes: 8 << 10},
		"many accounts": {writesPerSecond: 400_000},
	} {
		require.InEpsilon(t, throttleMemoryBytes/recordMemoryDivisor, simulateThrottle(throttleMemoryBytes, flood), 0.1, name)
		require.Positive(t, flood.refusedCount, name)
	}
	require.InEpsilon(t, minRecordLimit*dedup.RecordBytes, simulateThrottle(0, &tenant{account: 1, writesPerSecond: 100_000}), 0.1)
}

func TestWriteThrottleRefusesNothingAtASustainableRate(t *testing.T) {
	steady := &tenant{account: 1, writesPerSecond: 70_000}
	simulateThrottle(throttleMemoryBytes, steady)
	require.Zero(t, steady.refusedCount)
}

func TestWriteThrottleAffectsOnlyTheHeavyAccount(t *testing.T) {
	for _, isFollowed := range []bool{false, true} {
		heavy := &tenant{account: 1, writesPerSecond: 2000, previousBytes: 8 << 10, isFollowed: isFollowed}
		// The first one shares a slot with the heavy account, and the second has many more writes.
		quiet := &tenant{account: 1 + usageSlotCount, writesPerSecond: 40, previousBytes: 8 << 10}
		busy := &tenant{account: 5000, writesPerSecond: 20_000}
		simulateThrottle(throttleMemoryBytes, heavy, quiet, busy)
		require.Zero(t, quiet.refusedCount+busy.refusedCount)
		require.Equal(t, isFollowed, heavy.refusedCount == 0)
	}
}

func TestWriteThrottleRecoversWhenRecordsExpire(t *testing.T) {
	throttle, write := newWriteThrottle(0), &wire.Write{Account: 1}
	throttle.chargeBytes(write.Account, minRecordLimit*dedup.RecordBytes)
	throttle.tick(minRecordLimit*dedup.RecordBytes, minRecordLimit*dedup.RecordBytes)
	require.True(t, throttle.isThrottled(write))
	throttle.tick(0, minRecordLimit*dedup.RecordBytes)
	require.False(t, throttle.isThrottled(write))
}
