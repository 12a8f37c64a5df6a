package store

import (
	"bytes"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
	"github.com/zephyrline/zephyr/internal/store/writeop"
	"github.com/zephyrline/zephyr/internal/witness"
)

// A read that starts after the retry window of a write tells its outcome: if the read misses the write,
// the write never commits. Three rules ensure that:
//
//   - A witness's bounds cover each entry that can still commit and is older than witness.RenewalTimeout.
//   - A write with less of its window left is late. The witnesses record it before it enters the log.
//   - A ReadIndex read waits for the late writes of its keys that are in the leader's log.

// maxReservedKeys closes the announcement of a reservation. It is about what fits into one entry.
const maxReservedKeys = 4096

// getLateCutoff returns the first-sent time up to which a write is late at wallTime.
func getLateCutoff(wallTime time.Time) (unixMilliseconds int64) {
	return wallTime.Add(witness.RenewalTimeout - dedup.Window).UnixMilli()
}

func isLate(write *wire.Write, cutoffMilliseconds int64) bool {
	return write.FirstSentUnixMilliseconds <= cutoffMilliseconds && write.RequestHashLow|write.RequestHashHigh != 0
}

// needsReservation reports whether batch has a late write that the witnesses have not recorded for the next
// entry of l. It sets the results of the late writes that need no entry.
func (p *proposer) needsReservation(l *leadership, batch *writeBatch, wallTime time.Time) (isNeeded bool) {
	if batch.reservedIndex == l.replica.GetLog().GetLastIndex()+1 {
		return false
	}
	cutoffMilliseconds := getLateCutoff(wallTime)
	for index, write := range batch.writes {
		if isLate(write, cutoffMilliseconds) && batch.results[index] == nil {
			batch.results[index] = p.findEarlierResult(write, wallTime)
			isNeeded = isNeeded || batch.results[index] == nil
		}
	}
	return isNeeded
}

// reservePosition announces the queued batches that need it. It waits for the earlier writes, because
// admin entries would otherwise never get a turn between two reservations.
func (p *proposer) reservePosition(l *leadership, wallTime time.Time) {
	if len(l.writes.proposals) > 0 {
		return
	}
	var keyHashes []uint64
	for _, batch := range l.writes.pending {
		if len(keyHashes) < maxReservedKeys && p.needsReservation(l, batch, wallTime) {
			batch.reservedIndex = l.replica.GetLog().GetLastIndex() + 2
			for _, write := range batch.writes {
				keyHashes = writeop.Decode(write).AppendKeyHashes(keyHashes)
			}
		}
	}
	l.execute(l.ReservePosition(keyHashes))
}

// findLateWrite returns the index of the last proposal with a late write that request would see, or 0.
func (q *writeQueue) findLateWrite(request *wire.ReadRequest, wallTime time.Time) uint64 {
	cutoffMilliseconds := getLateCutoff(wallTime)
	for _, entry := range slices.Backward(q.proposals) {
		if slices.ContainsFunc(entry.command.Writes, func(write *wire.Write) bool { return isLate(write, cutoffMilliseconds) && readsKey(request, write.Key) }) {
			return entry.index
		}
	}
	return 0
}

func readsKey(request *wire.ReadRequest, key []byte) bool {
	if scan := request.Scan; scan != nil {
		return bytes.Compare(key, scan.StartKey) >= 0 && bytes.HasPrefix(key, scan.Prefix)
	}
	return slices.ContainsFunc(request.Keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
