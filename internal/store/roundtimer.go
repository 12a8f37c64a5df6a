package store

import "time"

const (
	// The pause between rounds is pausePerWriteRate for each write per second, up to maxPause.
	pausePerWriteRate = time.Microsecond
	maxPause          = 5 * time.Millisecond
	minAlignedPause   = maxPause * 3 / 4
	// roundSpread is how long the entries of an aligned round take to arrive from all stores.
	roundSpread   = time.Millisecond
	maxArrivalGap = time.Millisecond
	// typicalReplicaCount converts the writes that a store applies to its share as a leader.
	typicalReplicaCount = 3
)

// roundTimer decides when a store proposes its queued writes, and when it syncs its log.
//
// A round costs an fsync on three stores, a message per peer and witness, and a Raft entry per
// range, whatever its size. So a busy store leaves a pause between rounds. From minAlignedPause on,
// rounds start at the multiples of maxPause on the wall clock, and so together on all busy stores,
// which then sync once for all of them. A wrong clock only loses that saving.
//
// A pause is useless if all callers are waiting. So it ends after maxArrivalGap without a new write,
// unless writes kept arriving while the last round was in flight.
type roundTimer struct {
	pause                  time.Duration
	lastStart, lastArrival time.Duration
	// lastPhase is how long after a multiple of maxPause the last round started.
	lastPhase                 time.Duration
	hasArrivalDuringLastRound bool
	// The counts are of the writes since the last tick.
	admittedCount, appliedCount int
}

func (t *roundTimer) tick() {
	rate := max(t.admittedCount, t.appliedCount/typicalReplicaCount) * int(time.Second/tickInterval)
	t.pause = (t.pause + min(time.Duration(rate)*pausePerWriteRate, maxPause)) / 2
	t.admittedCount, t.appliedCount = 0, 0
}

func (t *roundTimer) recordArrival(now time.Duration, writeCount int, isRoundInFlight bool) {
	t.lastArrival = now
	t.admittedCount += writeCount
	t.hasArrivalDuringLastRound = t.hasArrivalDuringLastRound || isRoundInFlight
}

// recordApplied counts writes as a leader or a follower, so that a store which leads little is
// aligned with its busy peers.
func (t *roundTimer) recordApplied(writeCount int) { t.appliedCount += writeCount }

func (t *roundTimer) startRound(now time.Duration, wallTime time.Time) {
	t.lastStart, t.lastPhase, t.hasArrivalDuringLastRound = now, getRoundPhase(wallTime), false
}

func (t *roundTimer) getNextStart() time.Duration {
	start := t.lastStart + t.pause
	if t.pause >= minAlignedPause {
		start = t.lastStart - t.lastPhase + maxPause
	}
	if t.hasArrivalDuringLastRound {
		return start
	}
	return min(start, t.lastArrival+maxArrivalGap)
}

// getSyncDelay returns how long the log should wait for the entries of other stores.
func (t *roundTimer) getSyncDelay(wallTime time.Time) time.Duration {
	if t.pause < minAlignedPause {
		return 0
	}
	return max(roundSpread-getRoundPhase(wallTime), 0)
}

func getRoundPhase(wallTime time.Time) time.Duration {
	return time.Duration(uint64(wallTime.UnixNano()) % uint64(maxPause))
}
