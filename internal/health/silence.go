package health

const (
	// A peer is suspected once its heartbeat is minGraceTicks late, or latenessFactor times as late
	// as it has recently been, and at the latest after maxTimeoutTicks of silence.
	minGraceTicks   = 7
	latenessFactor  = 3
	maxTimeoutTicks = 14
	// latenessDecayTicks is how long it takes to forget one tick of lateness.
	latenessDecayTicks = 60
)

// silenceTimer decides when a peer has been silent for too long. A punctual peer is given up quickly,
// and one on a busy host or a congested path gets more time. It counts ticks, so a pause of this store
// counts against no peer.
type silenceTimer struct {
	silentTicks int
	// intervalTicks is the time within which the peer has promised its next message.
	intervalTicks int
	// lateness is by how much the peer has recently exceeded that, in 1/latenessDecayTicks of a tick.
	lateness int
}

func (t *silenceTimer) recordMessage() {
	if t.silentTicks <= maxTimeoutTicks { // A longer silence was an outage, which no timeout would have covered.
		t.lateness = max(t.lateness, (t.silentTicks-t.intervalTicks)*latenessDecayTicks)
	}
	t.silentTicks = 0
}

func (t *silenceTimer) tick() {
	t.silentTicks++
	t.lateness = max(0, t.lateness-1)
}

func (t *silenceTimer) isExpired() bool {
	graceTicks := max(minGraceTicks, latenessFactor*t.lateness/latenessDecayTicks)
	return t.silentTicks >= min(t.intervalTicks+graceTicks, maxTimeoutTicks)
}
