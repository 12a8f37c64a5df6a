package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const (
	// maxClockOffset leaves most of the deduplication window, outside which a leader refuses writes.
	maxClockOffset = 10 * time.Second
	maxRoundTrip   = 100 * time.Millisecond
	// The score rises by one per heartbeat interval in which the store is an outlier, and otherwise
	// falls. A store hands off after 1.5 s, and accepts leadership again at most 4.5 s after the fault.
	handOffScore        = 10
	maxDegradationScore = 30
	// handOffRetryTicks leaves time for writes between two transfers that fail.
	handOffRetryTicks = 3 * raft.QuorumTicks
)

// degradationMonitor notices that this store passes every failure detector and still makes a bad
// leader: its wall clock or its round trip times set it apart from a majority of the stores, or it has
// a corrupt file. It may then be unable to send the snapshots for which its own rebuild waits.
//
// Degradation is only a preference among stores that can lead, so a wrong verdict costs a transfer,
// and a cell in which all stores are degraded works as if none were.
type degradationMonitor struct {
	store *Store
	score int
	// retryTick is the tick before which no further hand-off starts.
	retryTick int
}

func (m *degradationMonitor) isDegraded() bool { return m.score > 0 }

func (m *degradationMonitor) tick() {
	s := m.store
	if s.tickCount%peerHeartbeatTicks != 0 {
		return
	}
	hasWrongClock := m.holdsForMajority(func(p *peer) bool { return p.getClockOffset().Abs() > maxClockOffset })
	isSlow := m.holdsForMajority(func(p *peer) bool { return p.getRoundTrip() > maxRoundTrip })
	isCorrupt := s.isCorrupt()
	if !hasWrongClock && !isSlow && !isCorrupt {
		m.score = max(0, m.score-1)
		return
	}
	m.score = min(m.score+1, maxDegradationScore)
	if m.score >= handOffScore && s.tickCount >= m.retryTick {
		m.retryTick = s.tickCount + handOffRetryTicks
		if count := m.handOffLeaderships(hasWrongClock || isCorrupt); count > 0 {
			s.logger.Warn("handing leaderships to other stores",
				"range_count", count, "has_wrong_clock", hasWrongClock, "is_slow", isSlow, "is_corrupt", isCorrupt)
		}
	}
}

// holdsForMajority reports whether the peers that satisfy isDistant are a majority of this store
// and the peers that it exchanges heartbeats with. A peer of a release whose heartbeats have no
// clock is never distant.
func (m *degradationMonitor) holdsForMajority(isDistant func(p *peer) bool) bool {
	storeCount, distantCount := 1, 0
	for _, p := range m.store.peers.ordered {
		if p.heartbeat.GetHearsReceiver() {
			if storeCount++; p.heartbeat.UnixNanoseconds != 0 && isDistant(p) {
				distantCount++
			}
		}
	}
	return 2*distantCount > storeCount
}

// handOffLeaderships lets a store that is only slow finish its repairs, which a transfer would abandon.
func (m *degradationMonitor) handOffLeaderships(abandonsRepairs bool) (count int) {
	peers := m.store.peers
	for _, r := range m.store.replicas.list() {
		l, witnesses := r.leader, r.descriptor().Witnesses
		if l == nil || l.isRepairing() && !abandonsRepairs {
			continue
		}
		// A successor without witnesses would hand the range straight back.
		successor := l.findBestFollower(func(member *wire.Replica) bool {
			return l.canSucceed(member) && !peers.isDegraded(member.Store.Id) && !l.hasApplyBacklog(member) &&
				(len(witnesses) == 0 || peers.reachesWitnessQuorum(member.Store.Id, witnesses))
		})
		if successor != nil {
			l.transferTo(successor)
			count++
		}
	}
	return count
}
