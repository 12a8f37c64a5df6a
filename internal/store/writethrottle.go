package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/store/dedup"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	// The first quarter of the records may arrive at any rate.
	recordBurstDivisor = 4
	// The ranges that a store leads may always use a third of its rate, whatever it receives as a follower.
	leaderRateDivisor = 3
	// Writes are admitted at 1/commitDelayFactor of the rate that the engine's commit delay permits. That delay, which
	// also holds up reads and followed ranges, then takes at most half of the time if all three stores lead as much.
	commitDelayFactor = 2 * leaderRateDivisor
	// writeOverheadBytes is about what the engine stores for a write besides its key and body.
	writeOverheadBytes = 64
	// maxOverdraft is how far admission may be ahead of the tokens.
	maxOverdraft     = 100 * time.Millisecond
	largeRequestCost = 16
)

// writeThrottle issues the tokens for the admission of writes. Their rate bounds two things that no latency shows in time.
//
// Every write leaves a deduplication record that must stay for dedup.MinRetention, so only the write rate can bound the
// memory of their index. The records of ranges that the store only follows are throttled by their leaders. And the
// engine absorbs more than its merges can follow, until reads have to search ever more runs.
type writeThrottle struct {
	// records counts the bytes of deduplication records, and merges those of keys and bodies.
	records, merges admission.TokenBucket

	burstBytes        int64
	maxBytesPerSecond float64
	// chargedBytes is the sum of the charges to records since the last tick.
	chargedBytes, lastInsertedBytes int64
	// largeRequestRepaidAt is when the debt ends that the last large request has left.
	largeRequestRepaidAt time.Duration
}

func newWriteThrottle(memoryBytes int64) *writeThrottle {
	maxBytes := getMaxRecordBytes(memoryBytes)
	burstBytes := maxBytes / recordBurstDivisor
	return &writeThrottle{burstBytes: burstBytes, maxBytesPerSecond: float64(maxBytes-burstBytes) / dedup.MinRetention.Seconds()}
}

// tick takes the results of dedup.Table.GetSizes, and storage.Status.CommitDelayPerMebibyte.
func (t *writeThrottle) tick(liveBytes, insertedBytes int64, commitDelay, now time.Duration) {
	followedRate := float64(max(0, insertedBytes-t.lastInsertedBytes-t.chargedBytes)) / tickInterval.Seconds()
	t.chargedBytes, t.lastInsertedBytes = 0, insertedBytes
	var recordRate, mergeRate float64
	if liveBytes > t.burstBytes {
		recordRate = max(t.maxBytesPerSecond/leaderRateDivisor, t.maxBytesPerSecond-followedRate)
	}
	if commitDelay > 0 {
		mergeRate = (1 << 20) / (commitDelayFactor * commitDelay).Seconds()
	}
	t.records.SetRate(recordRate, now)
	t.merges.SetRate(mergeRate, now)
}

// checkTokens decides about a request of the given cost that has waited for wait. Large requests leave the overdraft to
// small ones for a while, so that a quiet account does not wait until the debt of a heavy one is repaid. One large
// request can exceed the whole overdraft, so that of small ones starts behind it.
func (t *writeThrottle) checkTokens(cost int, wait, now time.Duration) admission.Verdict {
	debt := t.getDebt(now)
	if cost < largeRequestCost {
		debt -= max(0, t.largeRequestRepaidAt-now)
	}
	switch {
	case debt > maxOverdraft:
		return admission.ResourceFull
	case debt > 0 && cost >= largeRequestCost && wait < maxOverdraft:
		return admission.FlowBlocked
	default:
		return admission.Started
	}
}

func (t *writeThrottle) getDebt(now time.Duration) time.Duration {
	return max(t.records.GetDelay(now), t.merges.GetDelay(now))
}

// recordAdmission follows the charges of a request of the given cost.
func (t *writeThrottle) recordAdmission(cost int, now time.Duration) {
	if cost >= largeRequestCost {
		t.largeRequestRepaidAt = now + t.getDebt(now)
	}
}

// chargeWrite charges the expected record of write, with a previous value as large as the new one.
func (t *writeThrottle) chargeWrite(write *wire.Write) {
	byteCount := dedup.RecordBytes
	if writeop.Decode(write).GetCost().ReturnsPrevious {
		byteCount = dedup.GetRecordSize(len(write.Body))
	}
	t.chargeRecordBytes(byteCount)
	t.merges.Charge(writeop.CountBytes(write) + writeOverheadBytes)
}

// correctCharge replaces the estimate of chargeWrite with the size of the write's result. While records are
// throttled, it returns for how many ordinary writes the previous value counts.
func (t *writeThrottle) correctCharge(write *wire.Write, result *wire.WriteResult) (extraCost int) {
	if !writeop.Decode(write).GetCost().ReturnsPrevious {
		return 0
	}
	recordBytes := dedup.GetRecordSize(len(result.Previous))
	t.chargeRecordBytes(recordBytes - dedup.GetRecordSize(len(write.Body)))
	if !t.records.IsLimited() {
		return 0
	}
	return recordBytes/dedup.RecordBytes - 1
}

func (t *writeThrottle) chargeRecordBytes(byteCount int) {
	t.records.Charge(byteCount)
	t.chargedBytes += int64(byteCount)
}
