package batching

import (
	"slices"
	"time"
)

const (
	// MaxAnnouncementDelay bounds how long an aligned round's announcements wait for the leader's own sync.
	MaxAnnouncementDelay = 4 * time.Millisecond
	// MinEagerBytes of newly committed entries are worth a message to the followers, and a job there.
	MinEagerBytes = 1 << 10

	// maxRoundSpread is how long the log waits for the entries of an aligned round to arrive from all stores.
	maxRoundSpread = 2 * time.Millisecond
	// writeLead is how long before an aligned round a cache sends its writes, so that the store has read them.
	writeLead     = time.Millisecond
	maxArrivalGap = time.Millisecond
	// typicalReplicaCount converts the writes that a store applies to its share as a leader.
	typicalReplicaCount = 3
)

// Rounds decides when a store proposes its queued writes, and when it syncs its log.
//
// A round costs an fsync on three stores, a message per peer and witness, and a Raft entry per
// range, whatever its size. From three quarters of the longest interval on, rounds start at its
// multiples on the wall clock, and so together on all busy stores, which then sync once for all of
// them. A wrong clock only loses that saving.
//
// Waiting is useless if all callers are waiting. So a round starts after maxArrivalGap without a new
// write, unless writes kept arriving while the last round was in flight.
type Rounds struct {
	pacer                  pacer
	lastStart, lastArrival time.Duration
	// lastPhase is how long after a multiple of the longest interval the last round started.
	lastPhase                 time.Duration
	hasArrivalDuringLastRound bool
	// The counts are of the writes since the last UpdateInterval.
	admittedCount, appliedCount int
	// punctualIDs has the stores whose entries have arrived within maxRoundSpread of the aligned round with
	// roundNumber. awaitedIDs has the others for which that was true in the round before.
	roundNumber             uint64
	punctualIDs, awaitedIDs []uint32
}

// UpdateInterval is called periodically.
func (r *Rounds) UpdateInterval(now time.Duration) {
	r.pacer.recordArrivals(proposalRounds, now, max(r.admittedCount, r.appliedCount/typicalReplicaCount))
	r.admittedCount, r.appliedCount = 0, 0
}

// RecordArrival records writes that the store has admitted as a leader.
func (r *Rounds) RecordArrival(now time.Duration, writeCount int, isRoundInFlight bool) {
	r.lastArrival = now
	r.admittedCount += writeCount
	r.hasArrivalDuringLastRound = r.hasArrivalDuringLastRound || isRoundInFlight
}

// RecordApplied counts writes as a leader or a follower, so that a store which leads little is
// aligned with its busy peers.
func (r *Rounds) RecordApplied(writeCount int) { r.appliedCount += writeCount }

// StartRound records the start of a round.
func (r *Rounds) StartRound(now time.Duration, wallTime time.Time) {
	r.lastStart, r.lastPhase, r.hasArrivalDuringLastRound = now, getRoundPhase(wallTime), false
}

// GetNextStart returns the earliest time of the next round.
func (r *Rounds) GetNextStart() time.Duration {
	start := r.lastStart + r.pacer.interval
	if r.IsAligned() {
		start = r.lastStart - r.lastPhase + proposalRounds.MaxInterval
	}
	if r.hasArrivalDuringLastRound {
		return start
	}
	return min(start, r.lastArrival+maxArrivalGap)
}

// RecordEntries records that a store, which may be this one, has added entries to the log.
func (r *Rounds) RecordEntries(storeID uint32, wallTime time.Time) {
	if r.advanceRound(wallTime); getRoundPhase(wallTime) < maxRoundSpread && !slices.Contains(r.punctualIDs, storeID) {
		r.punctualIDs = append(r.punctualIDs, storeID)
		r.awaitedIDs = slices.DeleteFunc(r.awaitedIDs, func(id uint32) bool { return id == storeID })
	}
}

func (r *Rounds) advanceRound(wallTime time.Time) {
	if number := uint64(wallTime.UnixNano()) / uint64(proposalRounds.MaxInterval); number != r.roundNumber {
		r.roundNumber, r.punctualIDs, r.awaitedIDs = number, r.awaitedIDs[:0], r.punctualIDs
	}
}

// GetSyncDelay returns how long the log should wait for the entries of further stores, unless RecordEntries ends that
// sooner. Entries that miss a sync need another, and then have their own acknowledgements, apply job and replies.
func (r *Rounds) GetSyncDelay(wallTime time.Time) time.Duration {
	if r.advanceRound(wallTime); !r.IsAligned() || len(r.awaitedIDs) == 0 {
		return 0
	}
	return max(maxRoundSpread-getRoundPhase(wallTime), 0)
}

// IsAligned reports whether the store is busy enough to start its rounds by the wall clock.
func (r *Rounds) IsAligned() bool { return r.pacer.interval >= proposalRounds.MaxInterval*3/4 }

// GetWriteDelay returns how long a busy cache holds a write at wallTime, which would otherwise wait for the same
// aligned round at the store. With a wrong clock or a long path, it waits for up to one round more.
func GetWriteDelay(wallTime time.Time) time.Duration {
	return proposalRounds.MaxInterval - getRoundPhase(wallTime.Add(writeLead))
}

func getRoundPhase(wallTime time.Time) time.Duration {
	return time.Duration(uint64(wallTime.UnixNano()) % uint64(proposalRounds.MaxInterval))
}
