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

	maxArrivalGap = time.Millisecond
	// A store starts short rounds from when it applies floodRate writes per second, and until that falls below
	// floodEndRate. A short round then has as many writes as a long one needs to pay for its packets and its fsync.
	floodRate, floodEndRate = 160_000, 130_000
	// floodTimeConstant is long enough to ignore the backlog after a pause.
	floodTimeConstant = 300 * time.Millisecond
	// typicalReplicaCount converts the writes that a store applies to its share as a leader.
	typicalReplicaCount = 3
)

// schedule describes rounds that start at the multiples of period on the wall clock.
type schedule struct {
	period time.Duration
	// maxSpread is how long the log waits for the entries of a round to arrive from all stores.
	maxSpread time.Duration
	// writeLead is how long before a round a cache sends its writes, so that the store has read them.
	writeLead time.Duration
}

// Each long round starts together with a short one, so nodes that choose differently still work together.
var (
	longRounds  = schedule{period: proposalRounds.MaxInterval, maxSpread: 2 * time.Millisecond, writeLead: time.Millisecond}
	shortRounds = schedule{period: longRounds.period / 2, maxSpread: longRounds.maxSpread / 2, writeLead: longRounds.writeLead / 2}
)

func getSchedule(isFlooded bool) *schedule {
	if isFlooded {
		return &shortRounds
	}
	return &longRounds
}

// getPhase returns how long before wallTime the latest round was due.
func (s *schedule) getPhase(wallTime time.Time) time.Duration {
	return time.Duration(uint64(wallTime.UnixNano()) % uint64(s.period))
}

// Rounds decides when a store proposes its queued writes, and when it syncs its log.
//
// A round costs an fsync on three stores, a message per peer and witness, and a Raft entry per
// range, whatever its size. From three quarters of the longest interval on, rounds start at its
// multiples on the wall clock, and so together on all busy stores, which then sync once for all of
// them. A wrong clock only loses that saving. In a flood of writes they are half as long, because the other
// tenants' writes wait for the round, and then for all of its work.
//
// Waiting is useless if all callers are waiting. So a round starts after maxArrivalGap without a new
// write, unless writes kept arriving while the last round was in flight.
type Rounds struct {
	pacer                  pacer
	lastStart, lastArrival time.Duration
	// lastPhase is how long after a multiple of the period the last round started.
	lastPhase                 time.Duration
	hasArrivalDuringLastRound bool
	// The counts are of the writes since the last UpdateInterval.
	admittedCount, appliedCount int
	// appliedRate is a moving average, per second.
	appliedRate float64
	isFlooded   bool
	// punctualIDs has the stores whose entries have arrived within maxSpread of the aligned round with
	// roundNumber. awaitedIDs has the others for which that was true in the round before.
	roundNumber             uint64
	punctualIDs, awaitedIDs []uint32
}

// UpdateInterval is called periodically.
func (r *Rounds) UpdateInterval(now time.Duration) {
	elapsed := now - r.pacer.updatedAt
	r.appliedRate += (float64(r.appliedCount) - r.appliedRate*elapsed.Seconds()) / max(elapsed, floodTimeConstant).Seconds()
	r.isFlooded = r.appliedRate >= floodRate || r.isFlooded && r.appliedRate >= floodEndRate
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
	r.lastStart, r.lastPhase, r.hasArrivalDuringLastRound = now, getSchedule(r.isFlooded).getPhase(wallTime), false
}

// GetNextStart returns the earliest time of the next round.
func (r *Rounds) GetNextStart() time.Duration {
	start := r.lastStart + r.pacer.interval
	if r.IsAligned() {
		start = r.lastStart - r.lastPhase + getSchedule(r.isFlooded).period
	}
	if r.hasArrivalDuringLastRound {
		return start
	}
	return min(start, r.lastArrival+maxArrivalGap)
}

// RecordEntries records that a store, which may be this one, has added entries to the log.
func (r *Rounds) RecordEntries(storeID uint32, wallTime time.Time) {
	if r.advanceRound(wallTime); r.getRemainingSpread(wallTime) > 0 && !slices.Contains(r.punctualIDs, storeID) {
		r.punctualIDs = append(r.punctualIDs, storeID)
		r.awaitedIDs = slices.DeleteFunc(r.awaitedIDs, func(id uint32) bool { return id == storeID })
	}
}

func (r *Rounds) advanceRound(wallTime time.Time) {
	if number := uint64(wallTime.UnixNano()) / uint64(getSchedule(r.isFlooded).period); number != r.roundNumber {
		r.roundNumber, r.punctualIDs, r.awaitedIDs = number, r.awaitedIDs[:0], r.punctualIDs
	}
}

// GetSyncDelay returns how long the log should wait for the entries of further stores, unless RecordEntries ends that
// sooner. Entries that miss a sync need another, and then have their own acknowledgements, apply job and replies.
func (r *Rounds) GetSyncDelay(wallTime time.Time) time.Duration {
	if r.advanceRound(wallTime); !r.IsAligned() || len(r.awaitedIDs) == 0 {
		return 0
	}
	return r.getRemainingSpread(wallTime)
}

func (r *Rounds) getRemainingSpread(wallTime time.Time) time.Duration {
	rounds := getSchedule(r.isFlooded)
	return max(rounds.maxSpread-rounds.getPhase(wallTime), 0)
}

// IsAligned reports whether the store is busy enough to start its rounds by the wall clock.
func (r *Rounds) IsAligned() bool { return r.pacer.interval >= proposalRounds.MaxInterval*3/4 }

// GetWriteDelay returns how long a busy cache holds a write at wallTime, which would otherwise wait for the same
// aligned round at the store. With a wrong clock or a long path, it waits for up to one round more.
func GetWriteDelay(wallTime time.Time, isFlooded bool) time.Duration {
	rounds := getSchedule(isFlooded)
	return rounds.period - rounds.getPhase(wallTime.Add(rounds.writeLead))
}
