package health

import "time"

const (
	// A store whose ticks are all further apart than this never runs for a whole tick. One on a busy host often does.
	maxTickGap = TickInterval * 3 / 2
	// A store is paused most of the time once its pauses exceed its running time by pauseBalanceLimit.
	// No single pause reaches that limit.
	pauseBalanceLimit = 2 * time.Second
	maxPauseBalance   = 3 * time.Second
	// A heartbeat interval that is longer than maxIntervalDuration makes the store late for lateIntervalCount
	// intervals. Its round trips then show its pauses, and not the network.
	maxIntervalDuration = (HeartbeatTicks + 1) * TickInterval
	lateIntervalCount   = 10
	// lagSmoothing is the inverse weight of a tick in meanLag.
	lagSmoothing = 8
	// maxSteadyLag is the most that one tick adds to steadyLag.
	maxSteadyLag = 30 * time.Millisecond
)

// pauseMeter notices that this process does not run.
type pauseMeter struct {
	// lateTickCount counts the consecutive ticks up to tickedAt that exceeded maxTickGap.
	lateTickCount int
	tickedAt      time.Duration
	// meanLag is how long a tick waits for the loop. It can be negative, because an idle store runs ticks together.
	meanLag time.Duration
	// steadyLag is like meanLag, but stays low if the loop catches up between long pauses.
	steadyLag time.Duration
	// pauseBalance is the recent time in pauses minus the running time, and at least 0.
	pauseBalance      time.Duration
	intervalStartedAt time.Duration
	lateIntervalsLeft int
	// pauseForgottenAt is flapWindow after the last late interval.
	pauseForgottenAt time.Duration
}

func (m *pauseMeter) recordTick(now time.Duration) {
	if m.lateTickCount++; now-m.tickedAt <= maxTickGap {
		m.lateTickCount = 0
	}
	m.meanLag += (min(now-m.tickedAt, maxIntervalDuration) - TickInterval - m.meanLag) / lagSmoothing
	m.steadyLag += (min(now-m.tickedAt-TickInterval, maxSteadyLag) - m.steadyLag) / lagSmoothing
	// Of the time between two ticks, one tick interval is running time.
	m.pauseBalance += min(now-m.tickedAt, pauseBalanceLimit) - 2*TickInterval
	m.pauseBalance, m.tickedAt = max(0, min(m.pauseBalance, maxPauseBalance)), now
}

func (m *pauseMeter) recordInterval(now time.Duration) {
	if m.lateIntervalsLeft = max(0, m.lateIntervalsLeft-1); now-m.intervalStartedAt > maxIntervalDuration {
		m.lateIntervalsLeft, m.pauseForgottenAt = lateIntervalCount, now+flapWindow
	}
	m.intervalStartedAt = now
}

func (m *pauseMeter) isLate(now time.Duration) bool {
	return m.lateIntervalsLeft > 0 || now-m.intervalStartedAt > maxIntervalDuration
}

func (m *pauseMeter) isMostlyPaused() bool {
	return m.lateTickCount >= HeartbeatTicks || m.pauseBalance >= pauseBalanceLimit
}
