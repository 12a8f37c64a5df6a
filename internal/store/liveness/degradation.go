package liveness

import (
	"time"

	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	// tickInterval is replica.TickInterval, whose package this one must not import.
	tickInterval = 50 * time.Millisecond
	// maxClockOffset leaves most of the deduplication window, outside which a leader refuses writes.
	maxClockOffset = 10 * time.Second
	maxRoundTrip   = 100 * time.Millisecond
	// A store whose ticks are all further apart than this never runs for a whole tick. One on a busy host often does.
	maxTickGap = tickInterval * 3 / 2
	// A store is paused most of the time once its pauses exceed its running time by pauseBalanceLimit.
	// No single pause reaches that limit.
	pauseBalanceLimit = 2 * time.Second
	maxPauseBalance   = 3 * time.Second
	// A heartbeat interval that is longer than maxIntervalDuration makes the store late for lateIntervalCount
	// intervals. Its round trips then show its pauses, and not the network.
	maxIntervalDuration = (HeartbeatTicks + 1) * tickInterval
	lateIntervalCount   = 10
	// The score rises by one per heartbeat interval in which the store is an outlier, and otherwise
	// falls. A store hands off after 1.5 s, and accepts leadership again at most 4.5 s after the fault.
	handOffScore        = 10
	maxDegradationScore = 30
	// A store that is catching up keeps its leaderships, but accepts none until 0.6 s later.
	backlogScore = 5
	// A store whose entries did not arrive accepts no leadership for 5 minutes, because only a large
	// write would reveal that the fault persists.
	replicationStallScore = 2000
	// handOffRetryTicks leaves time for writes between two transfers that fail.
	handOffRetryTicks = 3 * raft.QuorumTicks
)

// degradationMonitor notices that this store passes every failure detector and still makes a bad
// leader: its wall clock or its round trip times set it apart from a majority of the stores, its process
// is paused most of the time, or it has a corrupt file. It may then be unable to send the snapshots for which its own rebuild waits.
//
// Degradation is only a preference among stores that can lead, so a wrong verdict costs a transfer,
// and a cell in which all stores are degraded works as if none were.
type degradationMonitor struct {
	score int
	// retryTick is the tick before which no further hand-off starts.
	retryTick int
	// lateTickCount counts the consecutive ticks up to tickedAt that exceeded maxTickGap.
	lateTickCount int
	tickedAt      time.Duration
	// pauseBalance is the recent time in pauses minus the running time, and at least 0.
	pauseBalance      time.Duration
	intervalStartedAt time.Duration
	lateIntervalsLeft int
}

func (m *degradationMonitor) recordTick(now time.Duration) {
	if m.lateTickCount++; now-m.tickedAt <= maxTickGap {
		m.lateTickCount = 0
	}
	// Of the time between two ticks, one tick interval is running time.
	m.pauseBalance += min(now-m.tickedAt, pauseBalanceLimit) - 2*tickInterval
	m.pauseBalance, m.tickedAt = max(0, min(m.pauseBalance, maxPauseBalance)), now
}

func (m *degradationMonitor) recordInterval(now time.Duration) {
	if m.lateIntervalsLeft = max(0, m.lateIntervalsLeft-1); now-m.intervalStartedAt > maxIntervalDuration {
		m.lateIntervalsLeft = lateIntervalCount
	}
	m.intervalStartedAt = now
}

func (m *degradationMonitor) isLate(now time.Duration) bool {
	return m.lateIntervalsLeft > 0 || now-m.intervalStartedAt > maxIntervalDuration
}

func (m *degradationMonitor) isMostlyPaused() bool {
	return m.lateTickCount >= HeartbeatTicks || m.pauseBalance >= pauseBalanceLimit
}

func (m *degradationMonitor) isDegraded() bool { return m.score > 0 }

// IsDegraded requires that storeID is this store or a live one.
func (t *Tracker) IsDegraded(storeID uint32) bool {
	if t.isSelf(storeID) {
		return t.degradation.isDegraded()
	}
	return t.findPeer(storeID).heartbeat.IsDegraded
}

// RecordReplicationStall degrades the store because live followers have not received its entries.
func (t *Tracker) RecordReplicationStall() {
	t.config.Logger.Warn("giving up a leadership because the followers answer heartbeats and receive no entries; check the MTU")
	t.degradation.score = replicationStallScore
}

// updateDegradation runs once per heartbeat interval.
func (t *Tracker) updateDegradation() {
	m := &t.degradation
	hasWrongClock := t.holdsForMajority(func(p *peer) bool { return p.getClockOffset().Abs() > maxClockOffset })
	m.recordInterval(t.loop.Now())
	for _, p := range t.ordered {
		p.delays.endInterval(m.isLate(t.loop.Now()))
	}
	isSlow := m.isMostlyPaused() || t.holdsForMajority(func(p *peer) bool { return p.getRoundTrip() > maxRoundTrip || p.delays.areRecurring() })
	isCorrupt := t.config.IsCorrupt()
	if t.config.TakeBacklogFlag() {
		m.score = max(m.score, backlogScore)
	}
	if !hasWrongClock && !isSlow && !isCorrupt {
		m.score = max(0, m.score-1)
		return
	}
	m.score = max(m.score-1, min(m.score+1, maxDegradationScore))
	if m.score >= handOffScore && t.tickCount >= m.retryTick {
		m.retryTick = t.tickCount + handOffRetryTicks
		if count := t.config.HandOffLeaderships(hasWrongClock || isCorrupt); count > 0 {
			t.config.Logger.Warn("handing leaderships to other stores",
				"range_count", count, "has_wrong_clock", hasWrongClock, "is_slow", isSlow, "is_corrupt", isCorrupt)
		}
	}
}

// holdsForMajority reports whether the peers that satisfy isDistant are a majority of this store
// and the peers that it exchanges heartbeats with. A peer of a release whose heartbeats have no
// clock is never distant.
func (t *Tracker) holdsForMajority(isDistant func(p *peer) bool) bool {
	storeCount, distantCount := 1, 0
	for _, p := range t.ordered {
		if p.heartbeat.GetHasReceivedHeartbeat() {
			if storeCount++; p.heartbeat.UnixNanoseconds != 0 && isDistant(p) {
				distantCount++
			}
		}
	}
	return 2*distantCount > storeCount
}
