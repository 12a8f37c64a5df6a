package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// handOffRetryTicks leaves time for writes between two transfers that fail.
const handOffRetryTicks = 3 * raft.QuorumTicks

// drainStallTicks ends a drain in which no transfer completes. A transfer waits for a commit, which may need a witness
// that has stopped with this store's machine, and returns only with it.
const drainStallTicks = int(time.Second / tickInterval)

// drain is the hand-off of a store that is stopping.
type drain struct {
	done func()
	// minRangeCount is the fewest leaderships that have been left so far, stalledTicks ago.
	minRangeCount, stalledTicks int
}

// handOffManager transfers the leaderships of a store that is unhealthy or stopping.
type handOffManager struct {
	*resources
	applier *applier

	// handOffRetryTick is the tick before which no further hand-off starts.
	handOffRetryTick int
	drain            *drain
}

func (h *handOffManager) tick() {
	if h.applier.takeBacklogFlag() {
		h.monitor.RecordBacklog()
	}
	if mustHandOff := h.monitor.Tick(h.loop.Now(), h.isCorrupt, h.replicas.hasLeadership); mustHandOff && h.tickCount >= h.handOffRetryTick {
		h.handOffLeaderships(h.monitor.GetFaults())
	}
}

func (s *replicaSet) hasLeadership() bool {
	return slices.ContainsFunc(s.list(), func(r *localReplica) bool { return r.leader != nil })
}

// handOffLeaderships lets a store that is only slow finish its repairs and paused moves, which a transfer would abandon.
func (h *handOffManager) handOffLeaderships(faults []wire.StoreFault) {
	abandonsRepairs := slices.Contains(faults, wire.StoreFault_STORE_FAULT_WRONG_CLOCK) || slices.Contains(faults, wire.StoreFault_STORE_FAULT_CORRUPT_FILE)
	rangeCount := h.replicas.transferLeaderships(func(l *leadership) *wire.Replica {
		if (l.IsRepairing() || l.isPaused(h.loop.Now())) && !abandonsRepairs {
			return nil
		}
		successor := l.ChooseHealthySuccessor()
		if successor == nil && h.hasDamagedKeys(l.replica) { // Only a follower is repaired, and every store may have damage elsewhere.
			return l.ChooseSuccessor(0)
		}
		return successor
	})
	if rangeCount > 0 {
		h.handOffRetryTick = h.tickCount + handOffRetryTicks
		h.logger.Warn("handing leaderships to other stores", "range_count", rangeCount, "faults", faults)
	}
}

func (h *handOffManager) handleReplicationStall() {
	h.logger.Warn("giving up a leadership because the followers answer heartbeats and receive no entries; check the MTU")
	h.monitor.RecordReplicationStall()
}

func (h *handOffManager) continueDrain() {
	d, rangeCount := h.drain, h.replicas.transferLeaderships(func(l *leadership) *wire.Replica { return l.ChooseSuccessor(0) })
	if d.stalledTicks++; rangeCount < d.minRangeCount {
		d.minRangeCount, d.stalledTicks = rangeCount, 0
	}
	if rangeCount == 0 || d.stalledTicks >= drainStallTicks {
		h.drain = nil
		d.done()
	}
}

// isCorrupt reports whether the engine has found a damaged file.
func (h *handOffManager) isCorrupt() bool { return len(h.engine.GetStatus().DamagedSpans) > 0 }
