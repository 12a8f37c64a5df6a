package admission

import (
	"math"
	"time"
)

const (
	// unlimitedCost is above the capacity of every limiter.
	unlimitedCost = 1 << 28
	// Without any delay, a DelayLimit grows by a factor of e in growthTargets times its target.
	growthTargets = 2
	// overloadInterval is how long all completions must be slow before a DelayLimit falls.
	overloadInterval = 100 * time.Millisecond
	// maxMinLimitDecay leaves a twentieth of MinLimit.
	maxMinLimitDecay = 3.0
)

// DelayPolicy configures a DelayLimit.
type DelayPolicy struct {
	// Work is slow if it takes longer than Threshold from admission to completion.
	Threshold time.Duration
	// Target is that time in a full queue. It is above Threshold.
	Target time.Duration
	// MinLimit is the cost that may be in flight, unless the work keeps exceeding Timeout.
	MinLimit int
	// Timeout, if positive, is the delay after which the caller of the work no longer waits for it.
	Timeout time.Duration
}

// DelayLimit bounds the cost of the work in a queue by its delay. The zero value limits nothing.
//
// Like CoDel, it tells a burst or a pause from overload: it acts only once all work that completed during
// an interval was slow. It then falls to the cost that completes in the target time, and grows again
// while work is faster than that. Times are monotonic.
type DelayLimit struct {
	inFlightCost int
	// goal is 0 while there is no limit. The limit exceeds it by excessCost, which completions use up. A
	// limit that fell below inFlightCost would refuse even an account that has nothing in flight.
	goal       float64
	excessCost int
	updatedAt  time.Duration
	// slowCost is that of the work that has completed since slowSince, all of it slow. It is 0 after a fast completion.
	slowCost  int
	slowSince time.Duration
	// The minimum is MinLimit divided by e to the power of minLimitDecay.
	minLimitDecay float64
	// completedAt is the time of the last completion, and wasLate says whether it exceeded Timeout.
	completedAt time.Duration
	wasLate     bool
}

// GetFreeCost returns how much more may be admitted at now.
func (l *DelayLimit) GetFreeCost(policy DelayPolicy, now time.Duration) int {
	if l.inFlightCost == 0 {
		l.slowCost = 0
		l.raiseGoal(policy, 0, now)
	}
	if l.goal == 0 {
		return unlimitedCost
	}
	return int(l.goal) + l.excessCost - l.inFlightCost
}

// Acquire records admitted work. The caller must later call Release with the same cost.
func (l *DelayLimit) Acquire(cost int) { l.inFlightCost += cost }

// Release ends work, whether it has been done or not.
func (l *DelayLimit) Release(cost int) {
	l.inFlightCost -= cost
	l.excessCost = max(0, l.excessCost-cost)
}

// RecordCompletion records that work of the given cost, admitted at admittedAt, has passed the whole queue at now.
func (l *DelayLimit) RecordCompletion(policy DelayPolicy, admittedAt, now time.Duration, cost int) {
	l.adjustMinLimit(policy, now-admittedAt, now)
	if l.raiseGoal(policy, now-admittedAt, now); now-admittedAt <= policy.Threshold {
		l.slowCost = 0
		return
	}
	if elapsed := now - l.slowSince; l.slowCost > 0 && elapsed >= overloadInterval {
		l.lowerGoal(max(l.getMinLimit(policy), float64(l.slowCost)*float64(policy.Target)/float64(elapsed)))
		l.slowCost = 0
	}
	if l.slowCost == 0 {
		l.slowSince = now
	}
	l.slowCost += cost
}

// RecordRefusal records that a later stage has shed admitted work of the given cost, which is not released yet.
func (l *DelayLimit) RecordRefusal(policy DelayPolicy, cost int) {
	goal := l.getFilledLimit()
	if l.goal != 0 {
		goal = min(goal, int(l.goal))
	}
	l.lowerGoal(max(l.getMinLimit(policy), float64(goal-cost)))
}

func (l *DelayLimit) getMinLimit(policy DelayPolicy) float64 {
	return float64(policy.MinLimit) * math.Exp(-l.minLimitDecay)
}

// adjustMinLimit lowers the minimum for as long as it is in use and one completion after another is late, which shows
// a queue that is served, but only with abandoned work. The backlog of a pause completes at once, so it has no such
// effect. The minimum returns while work is in time, and more slowly near Timeout, because a delay shows an earlier queue.
func (l *DelayLimit) adjustMinLimit(policy DelayPolicy, delay, now time.Duration) {
	if policy.Timeout == 0 {
		return
	}
	isLate, step := delay > policy.Timeout, float64(now-l.completedAt)/float64(policy.Timeout)
	switch {
	case isLate && l.wasLate && step < 0.5 && float64(2*l.inFlightCost) >= l.getMinLimit(policy):
		l.minLimitDecay = min(l.minLimitDecay+step, maxMinLimitDecay)
	case !isLate && l.minLimitDecay > 0:
		slack := 1 - float64(delay)/float64(policy.Timeout)
		if l.minLimitDecay = max(l.minLimitDecay-step*slack/3, 0); l.goal != 0 {
			l.goal = max(l.goal, l.getMinLimit(policy))
		}
	}
	l.completedAt, l.wasLate = now, isLate
}

// getFilledLimit returns the limit at which a FairLimiter admits just the work in flight from a lone account.
func (l *DelayLimit) getFilledLimit() int { return GetFilledCapacity(l.inFlightCost) }

func (l *DelayLimit) lowerGoal(goal float64) {
	limit := l.getFilledLimit()
	if l.goal != 0 {
		limit, goal = min(limit, int(l.goal)+l.excessCost), min(goal, l.goal)
	}
	l.goal, l.excessCost = goal, max(0, limit-int(goal))
}

func (l *DelayLimit) raiseGoal(policy DelayPolicy, delay, now time.Duration) {
	if l.goal != 0 && now > l.updatedAt && delay < policy.Target {
		slack := 1 - float64(delay)/float64(policy.Target)
		if l.goal *= math.Exp(slack * float64(now-l.updatedAt) / float64(growthTargets*policy.Target)); l.goal >= unlimitedCost {
			l.goal = 0
		}
	}
	l.updatedAt = now
}
