package store

import (
	"time"

	"github.com/zephyrline/zephyr/internal/health"
)

// scheduleTicks runs the next tick. An idle store instead sleeps until its next heartbeats are due
// and then runs the ticks together, because wake-ups are most of its CPU time.
func (s *Store) scheduleTicks() {
	count := 1
	if s.isIdle() {
		count = health.HeartbeatTicks - s.tickCount%health.HeartbeatTicks
	}
	s.loop.After(time.Duration(count)*tickInterval, func() {
		for index := 0; index < count && !s.workers.IsHalted(); index++ {
			s.tick(index == count-1)
		}
		if !s.workers.IsHalted() {
			s.scheduleTicks()
		}
	})
}

// isIdle reports whether no timeout is running. A peer that has missed a heartbeat starts one, so
// sleeping does not delay the detection of its failure.
func (s *Store) isIdle() bool {
	return len(s.scheduler.ticking) == 0 && s.recovery.CountAttempts() == 0 && !s.log.isWriting && s.applier.jobCount == 0 && s.handOffs.drain == nil &&
		!s.peers.NeedsEveryTick()
}

// tick advances all timeouts. The ticks that an idle store catches up on do not count for a
// replica, which may have woken only after them.
func (s *Store) tick(isCurrent bool) {
	s.tickCount++
	s.log.tick()
	s.finisher.tick()
	s.preVotes.tick()
	s.handOffs.tick()
	s.peers.Tick()
	if isCurrent {
		s.replicaEnvironment.StartTick()
		s.scheduler.tick(s.tickReplica)
	}
	s.recoveryHost.tick()
	s.proposer.tick()
	s.checkpoints.tick()
	s.load.tick()
	s.disk.tick()
	s.expirer.tick()
	s.compactor.tick()
	s.repairer.tick()
	s.uploads.Tick(tickInterval)
	s.metrics.replicas.Set(float64(s.replicas.byID.Len()))
	if s.handOffs.drain != nil {
		s.handOffs.continueDrain()
	}
}

func (s *Store) tickReplica(r *localReplica) {
	if l := r.leader; l != nil {
		s.proposer.expireWrites(l)
		s.reporter.markBlocking(l.gateMonitor.Tick(l.gate), l.gateMonitor.IsStuck())
	}
	r.execute(r.Tick(r.hasWaitingRequests()))
	if r.leader == nil {
		return
	}
	r.leader.VisitLags(s.proposer.lagThrottle.recordLag)
	if hasLaggingVoter := r.leader.HasLaggingVoter(); hasLaggingVoter != r.leader.reportsLaggingVoter {
		r.leader.reportsLaggingVoter = hasLaggingVoter
		s.reporter.markLoadChanged(r.GetRangeID())
	}
	if !r.NeedsTicks() {
		r.leader.writes.releaseMemory()
	}
}
