package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// A call is slow after hedgeLatencyFactor times the usual latency, within these bounds.
	hedgeLatencyFactor = 3
	minHedgeDelay      = tickInterval
	maxHedgeDelay      = 50 * time.Millisecond
	// A node is silent after silenceFactor hedge delays without a reply that it owes.
	silenceFactor = 2
	// latencySmoothing is the inverse weight of a new sample in the moving average.
	latencySmoothing = 16
)

// remote tracks how promptly a store or witness answers. It reacts within milliseconds, where
// rpc.Peer.IsResponsive takes hundreds. It sees only calls that never wait for a third node.
type remote struct {
	id   uint32
	peer *rpc.Peer

	latency      time.Duration // a moving average
	pendingCount int
	// activeAt is the time of the last reply, or of the call that raised pendingCount from 0.
	activeAt time.Duration
}

func (r *remote) recordCall(now time.Duration) {
	if r.pendingCount++; r.pendingCount == 1 {
		r.activeAt = now
	}
}

func (r *remote) recordReply(sentAt, now time.Duration) {
	r.pendingCount--
	r.activeAt = now
	r.latency += (min(now-sentAt, checkTimeout) - r.latency) / latencySmoothing
}

// getHedgeDelay returns how long to wait for this node before asking another.
func (r *remote) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*r.latency, minHedgeDelay), maxHedgeDelay)
}

// isHealthy reports whether a new call is likely to be answered promptly.
func (r *remote) isHealthy(now time.Duration) bool {
	return r.isActiveWithin(silenceFactor*r.getHedgeDelay(), now)
}

// isActiveWithin reports whether the node is responsive and has owed no reply for longer than maxSilence.
func (r *remote) isActiveWithin(maxSilence, now time.Duration) bool {
	return (r.pendingCount == 0 || now-r.activeAt <= maxSilence) && r.peer.IsResponsive()
}
