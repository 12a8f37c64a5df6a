// Package batching holds every deliberate delay of a request.
//
// Most of the cost of a request is per wake-up, message and fsync, whatever the number of requests that
// share them. So a stage starts its batches at an interval that is proportional to its arrival rate, up
// to a maximum. A request then waits only where others are likely to join it. The policy depends on
// arrivals alone, not on CPU time, so the simulation runs it unchanged.
//
// There are two stages: a cache's [Intake] and a store's proposal [Rounds]. Witnesses, and the reads of
// a store, get batches from the first and add no delay. A crowded cache moves a write's wait for its round
// from the store to itself ([GetWriteDelay]). A dense one that offers no affinity holds replies
// ([GetDenseReplyDelay]).
// journal/batching.md has the gain of each delay.
//
// Those delays are too short where packets queue between machines. A cache's [PacketBudget] then sets longer ones.
package batching

import "time"

// Stage holds the parameters of one stage. The zero value never waits.
type Stage struct {
	// MaxInterval is the interval from FullRate arrivals per second on.
	MaxInterval time.Duration
	FullRate    int
}

// CacheIntake takes most of a get's latency budget, because its batches also save the CPU of the stores
// and the witnesses.
var CacheIntake = Stage{MaxInterval: 1500 * time.Microsecond, FullRate: 7500}

// SubmittedIntake is CacheIntake for gRPC and JSON calls. Each call is an arrival, for all loops together.
var SubmittedIntake = Stage{MaxInterval: CacheIntake.MaxInterval, FullRate: 30000}

var proposalRounds = Stage{MaxInterval: 5 * time.Millisecond, FullRate: 5000}

const (
	// FollowerApplyDelay lets a follower that nobody waits for apply several entries at once, which
	// share a job, a sort and the record of the applied position.
	FollowerApplyDelay = 20 * time.Millisecond
	// FloodReplyDelay lets the replies to one round's writes, which come from several leaders, share a packet.
	FloodReplyDelay = 500 * time.Microsecond
	// LatencyPerClientTick divides the mean latency of a client's calls to give the interval of its loop.
	LatencyPerClientTick = 8
	// MinClientDelay is how long a call on a busy connection waits for others.
	MinClientDelay = 250 * time.Microsecond
	// AffinityClientDelay replaces it if the cache offers affinity. That cache holds no reply to a get, so this one
	// wait forms the batches of both directions. journal/client-held-batches.md has the measurements.
	AffinityClientDelay = 1500 * time.Microsecond

	// rateTimeConstant is how long the mean arrival rate remembers an arrival.
	rateTimeConstant = 100 * time.Millisecond
)

// pacer derives the interval of a stage from a moving average of its arrival rate.
type pacer struct {
	interval, updatedAt time.Duration
}

// recordArrivals records the arrivalCount since the last call.
func (p *pacer) recordArrivals(stage Stage, now time.Duration, arrivalCount int) {
	decay := min(float64(now-p.updatedAt)/float64(rateTimeConstant), 1)
	// The interval is in units of the rate, so the average needs no field of its own.
	fullCount := float64(max(stage.FullRate, 1)) * max(now-p.updatedAt, rateTimeConstant).Seconds()
	interval := float64(p.interval)*(1-decay) + float64(stage.MaxInterval)*float64(arrivalCount)/fullCount
	p.interval, p.updatedAt = min(time.Duration(interval), stage.MaxInterval), now
}
