package admission

import (
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// Once work of a standing flow has reached its deadline, the rest may wait for only 1/expiredFlowDivisor of its time.
	// Otherwise a flood would leave a queue of the longest delay, which only spare capacity could shorten.
	expiredFlowDivisor = 3
	// maxBurstCount is the most items of a standing queue that are no overload: what one call can submit, and as many
	// that arrive while those are served.
	maxBurstCount = 2 * keys.MaxBatchOperations
	// A standing queue that grows to maxBurstGrowthPercent is an overload too, because work keeps arriving faster than it starts.
	maxBurstGrowthPercent = 150
	// For overloadMemory after an overload, every standing queue is one. Credit makes a flood arrive in bursts about a second apart.
	overloadMemory = 2 * time.Second
	// SweepInterval is how often a Queue looks for work to shed. Its owner calls Serve at least that often
	// while the queue is not empty.
	SweepInterval = 10 * time.Millisecond
	// MaxStandingWait is the wait at which a server sheds work of a standing queue. A Sender keeps the wait near
	// queueTarget, so that concerns callers without credit and the onset of a flood.
	MaxStandingWait = 250 * time.Millisecond
)

// getEarliestShedTime returns a time before which waiting cannot be overdue.
func (q *Queue[T]) getEarliestShedTime(waiting *entry[T]) time.Duration {
	return min(waiting.deadline, waiting.pushedAt+min(q.maxWait, (waiting.deadline-waiting.pushedAt)/expiredFlowDivisor))
}

func (q *Queue[T]) shedHead(r *round[T], a *account[T], f *flow[T]) {
	f.recordShedding()
	a.recordShedding()
	r.recordShedding()
	q.countRemoval(r, a, f, f.entries.first.value.cost)
	q.table.removed.pushBack(f.entries.popFront())
}

// removeExcess moves the entries that must be shed to flowTable.removed.
func (q *Queue[T]) removeExcess(now time.Duration) {
	q.sweepDueAt = math.MaxInt64
	for class := len(q.rounds) - 1; class >= 0; class-- {
		r, heaviestCost, itemCount := &q.rounds[class], 0, q.itemCount
		for a := range r.iterateAccounts() {
			for f := range a.flows.iterateValues() {
				q.removeOverdue(r, a, f, now)
			}
			heaviestCost = max(heaviestCost, a.cost)
		}
		r.heaviestCost = heaviestCost
		for level := heaviestCost; level > 0 && q.cost > q.maxCost; {
			level = level * 3 / 4
			for a := range r.iterateAccounts() {
				q.reduceAccount(r, a, level)
			}
		}
		if q.itemCount < itemCount {
			q.dropEmptyFlows(r)
		}
	}
}

func (q *Queue[T]) removeOverdue(r *round[T], a *account[T], f *flow[T], now time.Duration) {
	if f.earlyDeadline != 0 && now >= f.earlyDeadline { // Those entries are behind some with later deadlines.
		q.removeEntries(r, a, f, func(waiting *entry[T]) bool { return now >= waiting.deadline })
	}
	for f.itemCount > 0 && q.isOverdue(r, a, f, now) {
		q.shedHead(r, a, f)
		f.maxCost = f.cost
	}
	if f.itemCount > 0 {
		q.sweepDueAt = min(q.sweepDueAt, q.getEarliestShedTime(&f.entries.first.value))
	}
	if f.earlyDeadline != 0 {
		q.sweepDueAt = min(q.sweepDueAt, f.earlyDeadline)
	}
}

// reduceAccount sheds from the longer flows of a, until its cost is at most level or the queue is within its maxCost.
func (q *Queue[T]) reduceAccount(r *round[T], a *account[T], level int) {
	for a.cost > level && q.cost > q.maxCost {
		for f := range a.flows.iterateValues() {
			if f.cost*a.flowCount >= a.cost && a.cost > level && q.cost > q.maxCost {
				q.shedHead(r, a, f)
			}
		}
	}
}

// removeEntries moves the selected entries of f to flowTable.removed.
func (q *Queue[T]) removeEntries(r *round[T], a *account[T], f *flow[T], isSelected func(*entry[T]) bool) {
	f.latestDeadline, f.earlyDeadline = 0, 0
	f.entries.filterNodes(func(n *node[entry[T]]) bool {
		if !isSelected(&n.value) {
			f.recordDeadline(n.value.deadline)
			return true
		}
		q.countRemoval(r, a, f, n.value.cost)
		q.table.removed.pushBack(n)
		return false
	})
}

// isOverdue reports whether the oldest entry of f must be shed. A flow that is not served has no standing queue, so
// work that waits for a leader or through a pause ends only at its deadline. So does a burst, however slowly it is served.
func (q *Queue[T]) isOverdue(r *round[T], a *account[T], f *flow[T], now time.Duration) bool {
	head := &f.entries.first.value
	f.hasExpired = f.lateness.isStanding && (f.hasExpired || now >= head.deadline)
	wait := now - head.pushedAt - q.batchDelay
	if now >= head.deadline || f.hasExpired && wait >= (head.deadline-head.pushedAt)/expiredFlowDivisor {
		return true
	}
	if wait < q.maxWait || f.wasPaused || !a.isHeavyPartOf(&r.backlog, r.accountCount) {
		return false
	}
	allowsBurst := now >= q.burstsAllowedAt
	isOverloaded := f.isOverloaded(allowsBurst) || a.isOverloaded(allowsBurst) || r.isOverloaded(allowsBurst)
	if isOverloaded {
		q.burstsAllowedAt = now + overloadMemory
	}
	return isOverloaded
}

// dropEmptyFlows also drops the empty accounts that have no debt.
func (q *Queue[T]) dropEmptyFlows(r *round[T]) {
	for _, accounts := range [...]*list[account[T]]{&r.newAccounts, &r.oldAccounts} {
		accounts.filterNodes(func(accountNode *node[account[T]]) bool {
			a := &accountNode.value
			a.flows.filterNodes(func(n *node[flow[T]]) (isKept bool) {
				if isKept = n.value.itemCount > 0; !isKept {
					q.table.deleteFlow(a, n)
				}
				return isKept
			})
			isKept := a.itemCount > 0 || a.deficit <= 0 && r.itemCount > 0
			if !isKept {
				q.table.deleteAccount(accountNode)
			}
			return isKept
		})
	}
}
