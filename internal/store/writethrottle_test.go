package store

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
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

// simulateThrottle runs tenants through a queue, as a proposer does, for three retention periods. It returns the peak
// size of the records.
func simulateThrottle(memoryBytes int64, tenants ...*tenant) (peakBytes int64) {
	const stepsPerTick, batchSize = 2, 10
	const retentionTicks, step = int(dedup.MinRetention / tickInterval), tickInterval / stepsPerTick
	type request struct {
		*tenant
		work admission.Work
	}
	throttle, random := newWriteThrottle(memoryBytes), rand.New(rand.NewPCG(1, 2))
	queue := admission.NewQueue(1<<14, admission.MaxStandingWait, func(r request, _ time.Duration) { r.refusedCount++ })
	write, previous := &wire.Write{ReturnPrevious: true}, make([]byte, 8<<10)
	totals, total, now := []int64{0}, int64(0), time.Second
	tryStart := func(r request, wait time.Duration) admission.Verdict {
		verdict := throttle.checkTokens(r.work.Cost, wait, now)
		for index := 0; verdict == admission.Started && index < batchSize; index++ {
			throttle.chargeWrite(write)
			queue.Charge(getWriteWork(1, r.work.Account, throttle.correctCharge(write, &wire.WriteResult{Previous: previous[:r.previousBytes]})))
			total += int64(dedup.GetRecordSize(r.previousBytes))
		}
		if verdict == admission.Started {
			throttle.recordAdmission(r.work.Cost, now)
		}
		return verdict
	}
	for tick := 1; tick < 3*retentionTicks; tick++ {
		for range stepsPerTick {
			now += step
			for _, t := range tenants {
				for range t.writesPerSecond / int(time.Second/step) / batchSize {
					if t.isFollowed {
						total += int64(batchSize * dedup.GetRecordSize(t.previousBytes))
						continue
					}
					work := getWriteWork(1, cmp.Or(t.account, random.Uint32()), batchSize)
					work.Deadline = now + time.Second
					queue.Push(work, request{t, work}, now)
				}
			}
			queue.Serve(now, tryStart)
		}
		totals = append(totals, total)
		liveBytes := total - totals[max(0, tick-retentionTicks)]
		throttle.tick(liveBytes, total, 0, now)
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
		quiet := &tenant{account: 2, writesPerSecond: 400, previousBytes: 800}
		busy := &tenant{account: 5000, writesPerSecond: 20_000}
		simulateThrottle(throttleMemoryBytes, heavy, quiet, busy)
		require.Zero(t, quiet.refusedCount+busy.refusedCount)
		require.Equal(t, isFollowed, heavy.refusedCount == 0)
	}
}

func TestWriteThrottleRecoversWhenRecordsExpire(t *testing.T) {
	const maxBytes = minRecordLimit * dedup.RecordBytes
	throttle := newWriteThrottle(0)
	throttle.tick(maxBytes, 0, 0, time.Second)
	throttle.chargeRecordBytes(maxBytes)
	require.Equal(t, admission.ResourceFull, throttle.checkTokens(1, 0, time.Second))
	throttle.tick(0, maxBytes, 0, time.Second)
	require.Equal(t, admission.Started, throttle.checkTokens(1, 0, time.Second))
}

func TestWritesAreAdmittedBelowTheRateThatTheCommitDelayPermits(t *testing.T) {
	const commitDelay = 10 * time.Millisecond
	throttle, write, admittedBytes := newWriteThrottle(0), &wire.Write{Body: make([]byte, 8<<10)}, 0
	throttle.tick(0, 0, commitDelay, time.Second)
	for now := time.Second; now < 11*time.Second; now += time.Millisecond {
		for throttle.checkTokens(1, 0, now) == admission.Started {
			throttle.chargeWrite(write)
			admittedBytes += len(write.Body)
		}
	}
	require.InEpsilon(t, 10*time.Second/commitDelayFactor, time.Duration(admittedBytes>>20)*commitDelay, 0.03)
}

func TestOneLargeRequestLeavesSmallOnesTheirOverdraft(t *testing.T) {
	throttle, now := newWriteThrottle(throttleMemoryBytes), time.Second
	throttle.merges.SetRate(1000, now)
	throttle.merges.Charge(500)
	throttle.recordAdmission(largeRequestCost, now)
	require.Equal(t, admission.ResourceFull, throttle.checkTokens(largeRequestCost, time.Second, now))
	require.Equal(t, admission.Started, throttle.checkTokens(1, 0, now))
	throttle.merges.Charge(101)
	require.Equal(t, admission.ResourceFull, throttle.checkTokens(1, 0, now))
}
