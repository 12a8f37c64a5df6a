package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	// Plans are minPlanInterval apart, and planIntervalPerRange more for each range, which keeps
	// their share of a core small. Without any change they are idlePlanFactor times as far apart:
	// time alone makes ranges mergeable and disks full.
	minPlanInterval      = 50 * time.Millisecond
	planIntervalPerRange = 10 * time.Microsecond
	idlePlanFactor       = 40

	maxPendingOffers = 256
)

// scheduler runs placement off the loop whenever the cell has changed, and starts its actions.
type scheduler struct {
	cell    *cellController
	trigger *event.Trigger
	// isOutdated means that something has changed since the last summary was taken.
	isOutdated, isRunning bool
	lastFinishedAt        time.Duration
	offers                []pendingOffer
	waiters               []func()

	// assessment is from the last summary. It is nil before the first.
	assessment *placement.Assessment
	// assessedMembershipVersion is the membership in that summary, or 0 if it may have lacked ranges.
	assessedMembershipVersion uint64
	// overload lasts while the assessments find the cell near its capacity.
	overload                fault
	peakLoad, saturatedLoad recentMaximum
}

type pendingOffer struct {
	request request
	offer   *wire.OfferRange
}

func newScheduler(c *cellController) *scheduler {
	s := &scheduler{cell: c}
	s.trigger = event.NewTrigger(c.loop, s.startPlan)
	return s
}

func (s *scheduler) getInterval() time.Duration {
	return minPlanInterval + planIntervalPerRange*time.Duration(len(s.cell.ranges.summaries))
}

func (s *scheduler) requestPlan() {
	s.isOutdated = true
	if s.cell.hasAllReports && !s.isRunning {
		s.trigger.ScheduleAfter(s.lastFinishedAt + s.getInterval() - s.cell.loop.Now())
	}
}

func (s *scheduler) tick() {
	if s.cell.loop.Now()-s.lastFinishedAt >= idlePlanFactor*s.getInterval() {
		s.requestPlan()
	}
}

// runAfterAssessment calls callback once the assessment includes every change so far.
func (s *scheduler) runAfterAssessment(callback func()) {
	if s.isOutdated || s.isRunning {
		s.waiters = append(s.waiters, callback)
		s.requestPlan()
	} else {
		callback()
	}
}

// isFullyReplicated reports whether every range is known to have all its voters on working stores,
// each with the final configuration applied.
func (s *scheduler) isFullyReplicated() bool {
	return s.isAssessmentComplete() && s.assessment.UnderReplicatedCount == 0
}

// isFullyAvailable reports whether every range is known to have a leader and a majority of working replicas.
func (s *scheduler) isFullyAvailable() bool {
	return s.isAssessmentComplete() && s.assessment.UnavailableCount+s.assessment.LeaderlessCount == 0
}

// isAssessmentComplete reports whether the assessment has the current members and every key of the cell.
func (s *scheduler) isAssessmentComplete() bool {
	c := s.cell
	return s.assessedMembershipVersion == c.members.record.Version && c.coverage.isComplete() && c.rootClient.isDirectoryCurrent
}

// getTotalUsage returns the usage of the cluster, or else that of the cell, or else nil.
func (s *scheduler) getTotalUsage() *wire.CellUsage {
	if total := s.cell.rootClient.total; total != nil || s.assessment == nil {
		return total
	}
	return s.assessment.Usage
}

func (s *scheduler) handleOffer(r request, offer *wire.OfferRange) {
	ranges := s.cell.ranges
	record := ranges.records[offer.GetLoad().GetRangeId()]
	switch {
	case offer.GetIsWithdrawal():
		if record != nil && record.route == nil {
			ranges.remove(record)
		}
		r.send(&wire.Message{})
	case offer.GetLoad() == nil || !offer.IsManual && (offer.Source == nil || offer.Total == nil):
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "an OfferRange needs load, and either is_manual or source and total")
	case record != nil && record.route != nil:
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d is in cell %d already", record.id, s.cell.term.Cell)
	case !s.cell.isInService():
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "cell %d is draining", s.cell.term.Cell)
	case len(s.offers) == maxPendingOffers:
		r.fail(wire.Code_CODE_RESOURCE_EXHAUSTED, "cell %d has %d offers to decide", s.cell.term.Cell, len(s.offers))
	default:
		if record != nil {
			ranges.remove(record) // the reservation of an attempt that failed
		}
		s.offers = append(s.offers, pendingOffer{r, offer})
		s.requestPlan()
	}
}

func (s *scheduler) startPlan() {
	c := s.cell
	summary := &placement.Summary{
		Cell: c.term.Cell, Now: c.loop.Now(), Policy: c.config.Policy, ReplicationFactor: c.getReplicaCount(),
		Ranges: slices.Clone(c.ranges.summaries), Total: c.rootClient.total, MigrationTargets: c.rootClient.migrationTargets,
		LoadTargets: c.rootClient.loadTargets, IsScattering: c.uptime < c.pins.scatterEndsAt,
		PeakLoad: s.peakLoad.get(), SaturatedLoad: s.saturatedLoad.get(),
		IsOverloadLasting: s.overload.getDuration(c.uptime) >= lastingOverloadPeriod, IsDraining: !c.isInService(),
		IsOverloadChronic: s.overload.getDuration(c.uptime) >= chronicOverloadPeriod, IsControllerPinned: c.isPinned(),
	}
	summary.Stores, summary.Witnesses = c.departures.summarizeWithDeparted()
	offers, waiters := s.offers, s.waiters
	for _, pending := range offers {
		summary.Offers = append(summary.Offers, pending.offer)
	}
	var membershipVersion uint64
	if c.coverage.isComplete() {
		membershipVersion = c.members.record.Version
	}
	s.isOutdated, s.isRunning, s.offers, s.waiters = false, true, nil, nil

	var actions []placement.Action
	var assessment *placement.Assessment
	executePlan := func() {
		s.assessment, s.assessedMembershipVersion = assessment, membershipVersion
		s.peakLoad.add(assessment.Load, c.uptime, lastingOverloadPeriod)
		saturatedLoad := 0.0
		if assessment.IsSaturated {
			saturatedLoad = assessment.Load
		}
		s.saturatedLoad.add(saturatedLoad, c.uptime, saturatedLoadPeriod)
		s.overload.update(assessment.IsNearCapacity, c.uptime)
		for _, action := range actions {
			if action.Reason == placement.ForLinks {
				*c.lastHandOff = handOff{c.term.Number, c.loop.Now()}
			}
			if action.Kind != placement.MigrateIn {
				c.operator.startAction(action, summary.Total)
			}
		}
		s.answerOffers(offers, actions)
		publishMetrics(c)
		for _, waiter := range waiters {
			waiter()
		}
		if s.isRunning, s.lastFinishedAt = false, c.loop.Now(); s.isOutdated {
			s.requestPlan()
		}
	}
	// The summary may show changes of the membership that a deposed controller can never commit.
	c.loop.Go(func() { actions, assessment = placement.Plan(summary), placement.Assess(summary) }, func() { c.storage.runAfterCommits(executePlan) })
}

func (s *scheduler) answerOffers(offers []pendingOffer, actions []placement.Action) {
	for _, pending := range offers {
		index := slices.IndexFunc(actions, func(action placement.Action) bool {
			return action.Kind == placement.MigrateIn && action.Range.ID == pending.offer.Load.RangeId
		})
		var grant *wire.Reconfigure
		if index >= 0 {
			grant = s.cell.operator.reserveInboundMigration(actions[index])
		}
		if grant == nil && pending.offer.IsManual {
			if obstacle := describePlacementObstacle(s.cell); obstacle != "" {
				pending.request.fail(wire.Code_CODE_FAILED_PRECONDITION, "%s", obstacle)
				continue
			}
		}
		if grant == nil {
			pending.request.fail(wire.Code_CODE_RESOURCE_EXHAUSTED, "cell %d is busy or has its share", s.cell.term.Cell)
			continue
		}
		if key := pending.offer.PinnedKey; len(key) > 0 {
			s.cell.pins.add(key)
		}
		s.cell.storage.runAfterCommits(func() {
			pending.request.reply(&wire.ControlResponse{Body: &wire.ControlResponse_OfferRange{OfferRange: grant}})
		})
	}
}
