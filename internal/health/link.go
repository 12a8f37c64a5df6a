package health

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Link measures the path to one other store from its heartbeats.
type Link struct {
	storeID uint32
	// heartbeat is the last one received. It is nil while the store is not heard.
	heartbeat *wire.StoreHeartbeat
	timer     silenceTimer
	// lag is the local wall clock at the arrival of heartbeat minus the one in it: the transit time
	// less the peer's clock offset. The heartbeat has the same figure for the opposite direction.
	lag    time.Duration
	delays delayMeter
}

// RecordMessage restarts the timeout.
func (l *Link) RecordMessage() { l.timer.recordMessage() }

// RecordHeartbeat keeps heartbeat, which has arrived at wallTime.
func (l *Link) RecordHeartbeat(heartbeat *wire.StoreHeartbeat, wallTime time.Time) {
	if l.timer.intervalTicks = HeartbeatTicks; heartbeat.IsReplicating {
		l.timer.intervalTicks = 1
	}
	l.heartbeat, l.lag = heartbeat, time.Duration(wallTime.UnixNano()-heartbeat.UnixNanoseconds)
	l.delays.recordHeartbeat(heartbeat, l.lag)
}

// GetHeartbeat returns the last heartbeat, or nil after MarkSilent.
func (l *Link) GetHeartbeat() *wire.StoreHeartbeat { return l.heartbeat }

// MarkSilent makes the link down until the next heartbeat.
func (l *Link) MarkSilent() { l.heartbeat = nil }

// HasTimedOut reports whether the store has been silent for too long.
func (l *Link) HasTimedOut() bool { return l.timer.isExpired() }

// CountSilentTicks returns for how long the store has sent nothing.
func (l *Link) CountSilentTicks() int { return l.timer.silentTicks }

// GetStatus returns down unless messages pass both ways.
func (l *Link) GetStatus() wire.HealthStatus {
	switch {
	case !l.isConnected():
		return StatusDown
	case l.hasClock() && (l.getRoundTrip() > maxRoundTrip || l.delays.areRecurring()):
		return StatusSlow
	}
	return StatusUp
}

func (l *Link) isConnected() bool { return l.heartbeat.GetHasReceivedHeartbeat() }

// hasClock is false for a release whose heartbeats have none.
func (l *Link) hasClock() bool { return l.heartbeat.UnixNanoseconds != 0 }

// getRoundTrip, like getClockOffset, requires isConnected and hasClock.
func (l *Link) getRoundTrip() time.Duration {
	return time.Duration(l.heartbeat.ReceiverLagNanoseconds) + l.lag
}

// getClockOffset returns how far the peer's wall clock is ahead.
func (l *Link) getClockOffset() time.Duration {
	return time.Duration(l.heartbeat.ReceiverLagNanoseconds)/2 - l.lag/2
}
