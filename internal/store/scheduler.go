package store

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// scheduler ticks only the replicas that need it, so that a quiescent range costs nothing.
type scheduler struct {
	ticking       []*localReplica
	awakeReplicas prometheus.Gauge
}

func (s *scheduler) add(r *localReplica) {
	if !r.isTicking {
		r.isTicking = true
		s.ticking = append(s.ticking, r)
	}
}

func (s *scheduler) tick(tickReplica func(r *localReplica)) {
	for index, r := range s.ticking {
		if prefetchReplicas(s.ticking, index, getListedReplica); r.NeedsTicks() {
			tickReplica(r)
		}
	}
	s.ticking = slices.DeleteFunc(s.ticking, func(r *localReplica) bool {
		r.isTicking = r.NeedsTicks()
		return !r.isTicking
	})
	s.awakeReplicas.Set(float64(len(s.ticking)))
}
