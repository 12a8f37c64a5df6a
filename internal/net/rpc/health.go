package rpc

import (
	"math/rand/v2"
	"time"
)

const (
	// latencySmoothing is the inverse weight of a new sample in the moving averages.
	latencySmoothing = 16
	// A penalty lasts from minPenaltyFactor times the shortest hedge delay up to maxPenalty.
	minPenaltyFactor = 4
	maxPenalty       = 2 * time.Second
	// Each reply takes 1/penaltyDecay off the next penalty, and each penalty doubles it. So
	// penalties grow only for a node that loses more than about one call in twelve.
	penaltyDecay = 16

	minFailurePenalty, maxFailurePenalty = 250 * time.Millisecond, 1500 * time.Millisecond

	slowPercent = 120
	// SlowMargin is the latency below which IsSlowerThanPeers never holds.
	SlowMargin = 8 * time.Millisecond
	// SlowProbeInterval lets the mean latency of a node that has recovered fall within a few seconds.
	SlowProbeInterval = 250 * time.Millisecond
)

// HedgePolicy says when a call is overdue, so that a copy of it should go to a second node.
type HedgePolicy struct {
	// The hedge delay is the mean latency plus DeviationFactor mean deviations, within these bounds.
	MinDelay, MaxDelay time.Duration
	DeviationFactor    int
}

// LatencyEstimator follows the tail latency of similar calls, as TCP does for its retransmission timeout.
type LatencyEstimator struct {
	policy *HedgePolicy
	// mean is 0 before the first sample.
	mean, deviation time.Duration
}

// NewLatencyEstimator returns an estimator without samples, whose hedge delay is the shortest.
func NewLatencyEstimator(policy *HedgePolicy) LatencyEstimator {
	return LatencyEstimator{policy: policy}
}

// Record adds a sample. One outlier can at most about double the hedge delay.
func (e *LatencyEstimator) Record(latency time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = latency, latency/time.Duration(e.policy.DeviationFactor)
		return
	}
	difference := min(latency, 2*e.getTail()) - e.mean
	e.mean += difference / latencySmoothing
	e.deviation += (difference.Abs() - e.deviation) / latencySmoothing
}

// GetMean returns the moving average of the samples.
func (e *LatencyEstimator) GetMean() time.Duration { return e.mean }

// GetHedgeDelay returns the time within which nearly all calls are answered.
func (e *LatencyEstimator) GetHedgeDelay() time.Duration { return min(e.getTail(), e.policy.MaxDelay) }

func (e *LatencyEstimator) getTail() time.Duration {
	return max(e.mean+time.Duration(e.policy.DeviationFactor)*e.deviation, e.policy.MinDelay)
}

// HealthTracker tells a caller that can choose among nodes whether to use this one. Clients have one
// per cache, and caches one per store and witness. All follow the same two rules:
//
//  1. A call is hedged once it is older than the hedge delay of the node that would get the copy. The
//     first node's own delay would grow as that node slows down.
//  2. If the second node then answers promptly, the first is penalized: it is avoided for a while.
//
// So the evidence against a node is always that another did better. That covers a node that is
// silent, slow or cut off from its own peers, and blames none when all are slow or the caller is.
type HealthTracker struct {
	// Latency is that of the calls that wait for no commit.
	Latency LatencyEstimator

	peer         *Peer
	penalty      time.Duration // the length of the last one, less its decay
	penaltyEnd   time.Duration
	avoidedUntil time.Duration
	// repliedAt is the time of the latest of replyCount samples.
	repliedAt  time.Duration
	replyCount int
}

// NewHealthTracker returns the tracker of a node that is healthy.
func NewHealthTracker(peer *Peer, policy *HedgePolicy) HealthTracker {
	return HealthTracker{Latency: NewLatencyEstimator(policy), peer: peer}
}

// CheckHealth reports whether the node is responsive and has no penalty. It may probe the node.
func (h *HealthTracker) CheckHealth(now time.Duration) bool {
	return now >= max(h.penaltyEnd, h.avoidedUntil, h.peer.failurePenaltyEnd) && h.peer.CheckResponsiveness() && !h.isSilentSincePenalty(now)
}

// isSilentSincePenalty extends a penalty that has passed without a message from the node. The reply to a ping ends that.
func (h *HealthTracker) isSilentSincePenalty(now time.Duration) bool {
	return h.penalty > 0 && h.peer.GetSilence() >= now-(h.penaltyEnd-h.penalty)
}

// RecordReply adds a sample to Latency.
func (h *HealthTracker) RecordReply(sentAt, now time.Duration) {
	if sentAt >= h.penaltyEnd {
		h.penalty -= h.penalty / penaltyDecay
	}
	h.Latency.Record(now - sentAt)
	h.repliedAt, h.replyCount = now, h.replyCount+1
}

// GetCurrentLatency returns the mean latency, or 0 if that is stale or still shows the first samples.
func (h *HealthTracker) GetCurrentLatency(now time.Duration) time.Duration {
	if h.replyCount < 4*latencySmoothing || now-h.repliedAt > 2*SlowProbeInterval {
		return 0
	}
	return h.Latency.mean
}

// Penalize blames the node for a call. The calls from before the end of a penalty do not add to it.
func (h *HealthTracker) Penalize(sentAt, now time.Duration) {
	if sentAt >= h.penaltyEnd {
		h.penalty = min(max(2*h.penalty, minPenaltyFactor*h.Latency.policy.MinDelay), maxPenalty)
		h.penaltyEnd = now + h.penalty
	}
}

// IsSlowerThanPeers reports whether a node with latency should get only a probe per SlowProbeInterval, while peers whose
// mean is peerLatency can take its calls. Hedges alone do not find a node whose host takes half of its time, because most
// of its calls end before the hedge delay. journal/slow-hosts.md has the measurements.
func IsSlowerThanPeers(latency, peerLatency time.Duration) bool {
	return latency > peerLatency*slowPercent/100+SlowMargin
}

// AvoidUntil makes the node unhealthy until end, for a caller that has found it slower than others. It is no penalty.
func (h *HealthTracker) AvoidUntil(end time.Duration) { h.avoidedUntil = end }

// DrawFailurePenalty returns the penalty for a failed connection. It is random, so that a node that
// returns gets its callers' handshakes and calls gradually.
func DrawFailurePenalty(random *rand.Rand) time.Duration {
	return minFailurePenalty + time.Duration(random.Int64N(int64(maxFailurePenalty-minFailurePenalty)))
}
