package rpc

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// MaxSendInterval is the longest time between two writes to a congested connection.
const MaxSendInterval = 250 * time.Millisecond

const (
	// A connection is congested while its gets take congestedQueueDelay longer than the fastest did.
	congestedQueueDelay = 20 * time.Millisecond
	// Its writes are then sendIntervalFactor times the further delay apart, and at most MaxSendInterval.
	sendIntervalFactor = 3
	// congestionSmoothing is small, because a client of a large fleet sends a cache a few gets per second.
	congestionSmoothing = 4
	// The lowest latency rises by 1/baselineDriftDivisor of the elapsed time, so that it follows a
	// path that has become slower.
	baselineDriftDivisor = 1000
)

// CongestionEstimator measures how long the gets on one connection wait in queues.
//
// A cache with many clients runs out of CPU for packets, not for requests, and a refusal takes as
// many packets as an answer. Only its callers can lower that load. So a congested connection holds
// requests for the send interval, and the packet rate falls as the latency rises, whatever the request rate.
// journal/fleet-overload.md has the measurements.
type CongestionEstimator struct {
	lowestLatency, meanQueueDelay time.Duration
	// sampledAt is 0 before the first sample.
	sampledAt time.Duration
	// pathRoundTrip is the last one that RecordReply was given.
	pathRoundTrip time.Duration
}

// RecordReply records the end of a get. Refusals and timeouts count, because a cache that has collapsed
// returns nothing else. UNAVAILABLE has other causes than a queue. pathRoundTrip is that of the
// connection. Latency alone cannot tell distance from a queue that was there before the first get.
func (e *CongestionEstimator) RecordReply(reply *wire.Message, pathRoundTrip, sentAt, now time.Duration) {
	if reply.GetError().GetCode() == wire.Code_CODE_UNAVAILABLE {
		return
	}
	latency := max(0, now-sentAt) // A held request leaves early with any message that is not held.
	if e.sampledAt == 0 {
		e.lowestLatency = min(latency, congestedQueueDelay)
	}
	if pathRoundTrip != e.pathRoundTrip {
		e.pathRoundTrip, e.lowestLatency = pathRoundTrip, max(e.lowestLatency, pathRoundTrip)
	}
	e.lowestLatency = min(latency, e.lowestLatency+(now-max(e.sampledAt, now-time.Second))/baselineDriftDivisor)
	e.meanQueueDelay += (min(latency-e.lowestLatency, MaxSendInterval) - e.meanQueueDelay) / congestionSmoothing
	e.sampledAt = now
}

// GetSendInterval returns how long after a write the next attempts wait for its replies, or 0.
func (e *CongestionEstimator) GetSendInterval() time.Duration {
	return min(sendIntervalFactor*max(0, e.meanQueueDelay-congestedQueueDelay), MaxSendInterval)
}
