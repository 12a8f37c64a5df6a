package clientcore

import "time"

const (
	// A connection is congested while its gets take congestedQueueDelay longer than the fastest did.
	congestedQueueDelay = 20 * time.Millisecond
	// Its writes are then sendIntervalFactor times that excess apart, and at most maxSendInterval.
	sendIntervalFactor = 2
	maxSendInterval    = 250 * time.Millisecond
	// congestionSmoothing is small, because a client of a large fleet sends a cache a few gets per second.
	congestionSmoothing = 4
	// The lowest latency rises by 1/baselineDriftDivisor of the elapsed time, so that it follows a
	// path that has become slower.
	baselineDriftDivisor = 1000
)

// congestionEstimator measures how long the gets on one connection wait in queues.
//
// A cache with many clients runs out of CPU for packets, not for requests, and a refusal takes as
// many packets as an answer. Only the clients can lower that load. So, as in Nagle's algorithm, a
// congested connection with an attempt in flight holds further ones until it has all replies, or
// for the send interval. The packet rate then falls as the latency rises, whatever the request rate.
// journal/fleet-overload.md has the measurements.
type congestionEstimator struct {
	lowestLatency, meanQueueDelay time.Duration
	// sampledAt is 0 before the first sample.
	sampledAt time.Duration
}

func (e *congestionEstimator) recordLatency(latency, now time.Duration) {
	if e.sampledAt == 0 {
		e.lowestLatency = min(latency, congestedQueueDelay)
	}
	e.lowestLatency = min(latency, e.lowestLatency+(now-max(e.sampledAt, now-time.Second))/baselineDriftDivisor)
	e.meanQueueDelay += (min(latency-e.lowestLatency, maxSendInterval) - e.meanQueueDelay) / congestionSmoothing
	e.sampledAt = now
}

// getSendInterval returns how long after a write the next attempts wait for its replies, or 0.
func (e *congestionEstimator) getSendInterval() time.Duration {
	if e.meanQueueDelay < congestedQueueDelay {
		return 0
	}
	return min(sendIntervalFactor*e.meanQueueDelay, maxSendInterval)
}
