package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// This file connects the store to its health.Monitor.

// handOffRetryTicks leaves time for writes between two transfers that fail.
const handOffRetryTicks = 3 * raft.QuorumTicks

func (s *Store) tickHealth() {
	if s.applier.takeBacklogFlag() {
		s.monitor.RecordBacklog()
	}
	if mustHandOff := s.monitor.Tick(s.loop.Now(), s.isCorrupt, s.isLeader); mustHandOff && s.tickCount >= s.handOffRetryTick {
		s.handOffLeaderships(s.monitor.GetFaults())
	}
}

func (s *Store) isLeader() bool {
	return slices.ContainsFunc(s.replicas.list(), func(r *localReplica) bool { return r.leader != nil })
}

// handOffLeaderships lets a store that is only slow finish its repairs and paused moves, which a transfer would abandon.
func (s *Store) handOffLeaderships(faults []wire.StoreFault) {
	abandonsRepairs := slices.Contains(faults, wire.StoreFault_STORE_FAULT_WRONG_CLOCK) || slices.Contains(faults, wire.StoreFault_STORE_FAULT_CORRUPT_FILE)
	rangeCount := s.transferLeaderships(func(l *leadership) *wire.Replica {
		if (l.IsRepairing() || l.isPaused(s.loop.Now())) && !abandonsRepairs {
			return nil
		}
		return l.ChooseHealthySuccessor()
	})
	if rangeCount > 0 {
		s.handOffRetryTick = s.tickCount + handOffRetryTicks
		s.logger.Warn("handing leaderships to other stores", "range_count", rangeCount, "faults", faults)
	}
}

func (s *Store) handleReplicationStall() {
	s.logger.Warn("giving up a leadership because the followers answer heartbeats and receive no entries; check the MTU")
	s.monitor.RecordReplicationStall()
}
