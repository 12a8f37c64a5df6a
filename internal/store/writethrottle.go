package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const (
	// The first quarter of the records may arrive at any rate.
	recordBurstDivisor = 4
	// The ranges that a store leads may always use a third of its rate, whatever it receives as a follower.
	leaderRateDivisor = 3
	// shareGain is the part of a tick's relative error by which the share changes.
	shareGain      = 0.2
	minShareFactor = 0.5
	minShareBytes  = 1
	retentionTicks = int64(dedup.MinRetention / tickInterval)
	usageSlotCount = 1024
)

// writeThrottle bounds the deduplication records, at the expense of the accounts that add the most.
// Their index takes memory, and their previous values are written to disk and copied by snapshots.
//
// Every write leaves a record that must stay for dedup.MinRetention, so only the write rate can bound
// them. While a store has many records, each account may add one share of bytes per tick. The share
// settles where all accounts together add what the memory can sustain, so an account that needs less
// is never affected. The records of ranges that the store only follows are throttled by their leaders.
type writeThrottle struct {
	burstBytes, maxBytesPerTick int64

	isActive   bool
	shareBytes float64
	// usage has the bytes that accounts have added and their shares have not yet covered. It is a
	// count-min sketch: an account adds to one slot of each row, and its usage is the lower of them.
	// So its size and the total rate are bounded for any number of accounts.
	usage [2][usageSlotCount]int64
	// chargedBytes is the sum of the charges since the last tick.
	chargedBytes      int64
	lastInsertedBytes int64
}

func newWriteThrottle(memoryBytes int64) *writeThrottle {
	maxBytes := getMaxRecordBytes(memoryBytes)
	burstBytes := maxBytes / recordBurstDivisor
	maxBytesPerTick := (maxBytes - burstBytes) / retentionTicks
	return &writeThrottle{burstBytes: burstBytes, maxBytesPerTick: maxBytesPerTick, shareBytes: float64(maxBytesPerTick)}
}

// tick takes the results of dedup.Table.GetSizes.
func (t *writeThrottle) tick(liveBytes, insertedBytes int64) {
	ledBytes, followedBytes := t.chargedBytes, max(0, insertedBytes-t.lastInsertedBytes-t.chargedBytes)
	t.chargedBytes, t.lastInsertedBytes = 0, insertedBytes
	if t.isActive = liveBytes > t.burstBytes; !t.isActive {
		t.shareBytes, t.usage = float64(t.maxBytesPerTick), [2][usageSlotCount]int64{}
		return
	}
	allowedBytes := max(t.maxBytesPerTick/leaderRateDivisor, t.maxBytesPerTick-followedBytes)
	factor := max(minShareFactor, 1+shareGain*float64(allowedBytes-ledBytes)/float64(allowedBytes))
	t.shareBytes = min(max(minShareBytes, t.shareBytes*factor), float64(t.maxBytesPerTick))
	for row := range t.usage {
		for slot, bytes := range &t.usage[row] {
			t.usage[row][slot] = max(0, bytes-int64(t.shareBytes))
		}
	}
}

func (t *writeThrottle) getSlots(account uint32) (first, second *int64) {
	return &t.usage[0][account%usageSlotCount], &t.usage[1][account/usageSlotCount%usageSlotCount]
}

// isThrottled reports whether the account of write has used up its share.
func (t *writeThrottle) isThrottled(write *wire.Write) bool {
	first, second := t.getSlots(write.Account)
	return t.isActive && min(*first, *second) >= int64(t.shareBytes)
}

// chargeWrite charges the expected record of write, with a previous value as large as the new one.
func (t *writeThrottle) chargeWrite(write *wire.Write) {
	byteCount := dedup.RecordBytes
	if write.ReturnPrevious {
		byteCount = dedup.GetRecordSize(len(write.Body))
	}
	t.chargeBytes(write.Account, byteCount)
}

// correctCharge replaces the estimate of chargeWrite with the size of the write's result.
func (t *writeThrottle) correctCharge(write *wire.Write, result *wire.WriteResult) {
	if write.ReturnPrevious {
		t.chargeBytes(write.Account, dedup.GetRecordSize(len(result.Previous))-dedup.GetRecordSize(len(write.Body)))
	}
}

func (t *writeThrottle) chargeBytes(account uint32, byteCount int) {
	first, second := t.getSlots(account)
	*first += int64(byteCount)
	*second += int64(byteCount)
	t.chargedBytes += int64(byteCount)
}
