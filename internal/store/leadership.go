package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/witness"
)

// leadership is a term in which a local replica leads, together with the requests that wait for it.
type leadership struct {
	*replica.Leader
	replica *localReplica
	// gate points to gateStorage, which a prefetch of the leadership includes.
	gate        *witness.Gate
	gateStorage witness.Gate
	gateMonitor witness.GateMonitor
	writes      writeQueue
	readIndex   readIndexQueue
	load        rangeLoad
	changes     changeBacklog
	// reportsLaggingVoter is HasLaggingVoter as of the last tick.
	reportsLaggingVoter bool
}

// execute carries out the result of an event of l.
func (l *leadership) execute(actions replica.Actions) { l.replica.execute(actions) }

func (s *Store) startLeadership(r *localReplica, action replica.StartLeadership) {
	r.leader = &leadership{Leader: action.Leader, replica: r}
	r.leader.gate = r.leader.gateStorage.Start(action.CommitIndex)
	r.leader.writes.releaseMemory()
	s.metrics.leaders.Inc()
	if action.IsFailover {
		s.metrics.elections.Inc()
	}
}

func (s *Store) establishLeadership(l *leadership) {
	s.announcer.OfferHistory(l.replica.GetDescriptor())
	s.witnesses.sendBaseline(l, l.replica.GetDescriptor())
	s.readIndexBatcher.schedule(l)
	s.load.startTracking(l)
	s.controllers.start(l)
}

func (s *Store) endLeadership(l *leadership) {
	l.replica.leader = nil
	l.gate.Close()
	s.metrics.leaders.Dec()
	s.controllers.stop(l)
	s.proposer.failWrites(l)
	l.readIndex.failWaiters()
	s.replicas.changed.Signal()
}

// transferLeaderships starts a transfer for each leadership for which chooseSuccessor returns a
// member, and returns their number.
func (s *replicaSet) transferLeaderships(chooseSuccessor func(l *leadership) *wire.Replica) (rangeCount int) {
	for _, r := range s.list() {
		if r.leader == nil {
			continue
		}
		if successor := chooseSuccessor(r.leader); successor != nil {
			r.execute(r.leader.TransferTo(successor))
			rangeCount++
		}
	}
	return rangeCount
}
