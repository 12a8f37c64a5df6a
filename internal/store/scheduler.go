package store

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// maxCampaignsPerTick spreads the elections after a peer's death over several iterations.
const maxCampaignsPerTick = 1000

// scheduler ticks the replicas that are awake, so that an idle range costs nothing, and starts
// the ReadIndex rounds that the requests of one iteration share.
type scheduler struct {
	ticking []*replica
	// campaignBudget is what is left of maxCampaignsPerTick.
	campaignBudget int
	awakeReplicas  prometheus.Gauge

	confirming []*leadership
	trigger    *event.Trigger
}

func newScheduler(loop event.Loop, awakeReplicas prometheus.Gauge) *scheduler {
	scheduler := &scheduler{campaignBudget: maxCampaignsPerTick, awakeReplicas: awakeReplicas}
	scheduler.trigger = event.NewTrigger(loop, scheduler.startReadRounds)
	return scheduler
}

// scheduleReadRound lets l start a round at the end of this iteration.
func (s *scheduler) scheduleReadRound(l *leadership) {
	s.confirming = append(s.confirming, l)
	s.trigger.Schedule()
}

func (s *scheduler) startReadRounds() {
	for _, l := range s.confirming {
		l.startReadRound()
	}
	clear(s.confirming)
	s.confirming = s.confirming[:0]
}

// wake makes r receive ticks until it quiesces again.
func (r *replica) wake() {
	if r.leader != nil {
		r.leader.idleTicks = 0
	}
	r.isAwake = true
	if !r.isTicking {
		r.isTicking = true
		r.store.scheduler.ticking = append(r.store.scheduler.ticking, r)
	}
}

func (s *scheduler) tick() {
	s.campaignBudget = maxCampaignsPerTick
	for index, r := range s.ticking {
		prefetchReplicas(s.ticking, index, getListedReplica)
		if !r.isAwake || r.isStopped {
			continue
		}
		if r.leader != nil {
			r.leader.tick()
		} else {
			r.tickElection()
		}
		r.store.reader.retryWaitingReads(r)
	}
	s.ticking = slices.DeleteFunc(s.ticking, func(r *replica) bool {
		r.isTicking = r.isAwake && !r.isStopped
		return !r.isTicking
	})
	s.awakeReplicas.Set(float64(len(s.ticking)))
}
