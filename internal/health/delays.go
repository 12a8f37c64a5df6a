package health

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// The start of a delay outweighs delayWeight other heartbeat intervals, so the score reaches its
	// limit only if delays keep recurring within 1.5 s.
	delayWeight     = 10
	delayScoreLimit = 4 * delayWeight
)

// delayMeter notices recurring delays on the path to one peer, as TCP makes them of lost packets. The last
// round trip hides them, because delayed heartbeats arrive in a burst whose last one has little lag.
type delayMeter struct {
	// peakLag is the highest lag since the last heartbeat to the peer.
	peakLag time.Duration
	// isDelayed means that a round trip has exceeded maxRoundTrip in this interval, and wasDelayed in the one before.
	isDelayed, wasDelayed bool
	score                 int
}

func (m *delayMeter) recordHeartbeat(heartbeat *wire.StoreHeartbeat, lag time.Duration) {
	m.peakLag = max(m.peakLag, lag)
	if peak := heartbeat.PeakReceiverLagNanoseconds; peak != nil && heartbeat.HasReceivedHeartbeat && time.Duration(*peak)+lag > maxRoundTrip {
		m.isDelayed = true
	}
}

// takePeakLag returns StoreHeartbeat.peak_receiver_lag_nanoseconds. isLate means that this store was paused recently.
func (m *delayMeter) takePeakLag(currentLag time.Duration, isLate bool) *int64 {
	peak := int64(m.peakLag)
	if m.peakLag = currentLag; isLate {
		return nil
	}
	return &peak
}

func (m *delayMeter) endInterval(isLate bool) {
	if m.isDelayed && !m.wasDelayed && !isLate {
		m.score = min(m.score+delayWeight, delayScoreLimit+delayWeight)
	} else {
		m.score = max(0, m.score-1)
	}
	m.isDelayed, m.wasDelayed = false, m.isDelayed
}

func (m *delayMeter) areRecurring() bool { return m.score >= delayScoreLimit }
