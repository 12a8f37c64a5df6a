package admission

import (
	"math"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// quantum is the cost that a flow may start in each round.
	quantum            = 4
	baseSpareFlowCount = 128
	// Once work of a standing flow has reached its deadline, the rest may wait for only 1/expiredFlowDivisor of its time.
	// Otherwise a flood would leave a queue of the longest delay, which only spare capacity could shorten.
	expiredFlowDivisor = 3
	// maxBurstCount is the largest backlog of a flow that is no overload by itself: what one call can submit.
	maxBurstCount = keys.MaxBatchOperations
	// SweepInterval is how often a Queue looks for work to shed. Its owner calls Serve at least that often
	// while the queue is not empty.
	SweepInterval = 10 * time.Millisecond
	// MaxStandingWait is the wait at which a server sheds work of a standing queue. A Sender keeps the wait near
	// queueTarget, so that concerns callers without credit and the onset of a flood.
	MaxStandingWait = 250 * time.Millisecond
)

// Work describes a request to a Queue or a Sender.
type Work struct {
	Account uint32
	// Lane separates work of one account that can be blocked independently, such as the writes of two ranges.
	// Its two highest bits are ignored.
	Lane  uint32
	Class Class
	// Cost is in units of one Get.
	Cost int
	// Deadline is the time after which the work must not start.
	Deadline time.Duration
}

// getFlowKey identifies the flow of w: the work with the same account, lane and class.
func (w Work) getFlowKey() uint64 { return uint64(w.Account)<<32 | uint64(w.Lane<<2) | uint64(w.Class) }

// Verdict is a resource's answer to the offer of an item.
type Verdict uint8

// The values of Verdict.
const (
	// Started removes the item from the queue.
	Started Verdict = iota
	// FlowBlocked skips the item's flow until the next call of Serve.
	FlowBlocked
	// FlowPaused is like FlowBlocked, for a cause that is no load on the resource. Only deadlines end that backlog.
	FlowPaused
	// ResourceFull ends the call of Serve.
	ResourceFull
)

// Queue holds the work that waits for one resource. It serves the classes in strict order, and the flows of a
// class by deficit round robin, so only an account that asks for more than its share waits for long.
//
// While the queue is empty and the resource is free, the owner starts work without calling it.
type Queue[T any] struct {
	maxCost int
	maxWait time.Duration
	shed    func(item T, wait time.Duration)
	// batchDelay is how long a Sender can hold work without overload, for larger packets or for the replies that raise
	// its credit. That time does not count as a wait.
	batchDelay time.Duration

	flows      map[uint64]*flow[T]
	spareFlows []*flow[T]
	// rounds has each element of flows once, in the order of service. No flow is empty. Each class has two lists:
	// the flows that are within their first quantum, and then the others. So a quiet account need not wait for a round.
	rounds [2 * ClassCount]flowList[T]
	cost   int
	// itemCount is 0 exactly if flows is empty.
	itemCount int
	sweptAt   time.Duration
	// deadlineBound is at most the earliest deadline.
	deadlineBound time.Duration
	// removed has the entries that the current call of Serve is to shed.
	removed []entry[T]
	// lateness covers all flows. It shows an overload by many accounts, none of which has a backlog.
	lateness lateness
	// pushedAt is the time of the latest Push.
	pushedAt time.Duration
}

// NewQueue returns an empty queue. It passes shed each item whose deadline has come, the oldest items of the heaviest
// flows while the total exceeds maxCost, and those that have waited for maxWait in a standing queue, unless they are a burst.
func NewQueue[T any](maxCost int, maxWait time.Duration, shed func(item T, wait time.Duration)) *Queue[T] {
	return &Queue[T]{maxCost: maxCost, maxWait: maxWait, shed: shed, flows: map[uint64]*flow[T]{}}
}

// IsEmpty reports whether nothing waits.
func (q *Queue[T]) IsEmpty() bool { return q.itemCount == 0 }

// GetCost returns the total cost of the waiting work.
func (q *Queue[T]) GetCost() int { return q.cost }

// Backlog is the state of one flow in a Queue.
type Backlog uint8

// The values of Backlog.
const (
	BacklogEmpty Backlog = iota
	BacklogWaiting
	// BacklogFull means that one more item would make the queue shed another. It is cheaper to refuse the new one.
	BacklogFull
)

// GetBacklog returns the state of the flow of work.
func (q *Queue[T]) GetBacklog(work Work) Backlog {
	if q.IsEmpty() {
		return BacklogEmpty
	}
	switch f := q.flows[work.getFlowKey()]; {
	case f == nil:
		return BacklogEmpty
	case f.maxCost > 0 && f.cost >= f.maxCost || q.cost >= q.maxCost && q.isHeavy(f):
		return BacklogFull
	default:
		return BacklogWaiting
	}
}

// Push adds item. It calls no callback, so a callback may call it.
func (q *Queue[T]) Push(work Work, item T, now time.Duration) {
	f := q.flows[work.getFlowKey()]
	if f == nil {
		f = q.newFlow(work.getFlowKey())
		q.flows[f.key] = f
		if work.Cost <= quantum {
			q.rounds[2*work.Class].pushBack(f)
		} else {
			q.rounds[2*work.Class+1].pushBack(f)
		}
	}
	if q.IsEmpty() {
		q.lateness = lateness{}
	}
	f.recordDeadline(work.Deadline)
	q.pushedAt = now
	q.deadlineBound = min(q.deadlineBound, work.Deadline)
	f.entries = append(f.entries, entry[T]{item, work.Cost, now, work.Deadline})
	f.cost += work.Cost
	q.cost += work.Cost
	q.itemCount++
}

// Charge makes the flow of work, if it is waiting, pay for work.Cost that earlier items have turned out to have.
func (q *Queue[T]) Charge(work Work) {
	if f := q.flows[work.getFlowKey()]; f != nil {
		f.deficit -= work.Cost
	}
}

// Serve offers items to tryStart until each flow is empty or blocked, or the resource is full. It then sheds.
// The wait of a light flow's item is given as 0, because less credit for that flow would not shorten it.
// tryStart must not call Serve or Extract.
func (q *Queue[T]) Serve(now time.Duration, tryStart func(item T, wait time.Duration) Verdict) {
	for index := range q.rounds {
		if !q.serveRound(&q.rounds[index], &q.rounds[index|1], now, tryStart) {
			break
		}
	}
	if !q.IsEmpty() && (q.cost > q.maxCost || now-q.sweptAt >= SweepInterval) {
		q.sweptAt = now
		q.removeExcess(now)
	}
	removed := q.removed
	q.removed = nil
	for _, waiting := range removed {
		q.shed(waiting.item, now-waiting.pushedAt)
	}
	if clear(removed); !q.IsEmpty() && q.removed == nil {
		q.removed = removed[:0] // An overload sheds again soon.
	}
}

// serveRound moves a flow that has used its quantum to next, which may be round. It returns false if the resource is full.
func (q *Queue[T]) serveRound(round, next *flowList[T], now time.Duration, tryStart func(T, time.Duration) Verdict) bool {
	var blocked flowList[T]
	defer round.prepend(&blocked)
	for round.first != nil {
		f := round.first
		if f.deficit <= 0 {
			f.deficit += quantum
			if f.next == nil && round == next {
				f.deficit = max(f.deficit, quantum)
			}
			next.pushBack(round.popFront())
			continue
		}
		head := f.entries[0]
		wait := max(0, now-head.pushedAt-q.batchDelay)
		if now >= head.deadline {
			q.removed, f.hasExpired = append(q.removed, head), f.lateness.isStanding
		} else {
			excessWait := wait
			if !q.isHeavy(f) {
				excessWait = 0
			}
			switch tryStart(head.item, excessWait) {
			case ResourceFull:
				return false
			case FlowPaused:
				f.wasPaused = true
				fallthrough
			case FlowBlocked:
				blocked.pushBack(round.popFront())
				continue
			case Started:
				if f.deficit -= head.cost; f.maxCost > 0 && wait < q.maxWait/2 {
					f.maxCost += head.cost
				}
				if !f.wasPaused {
					f.lateness.record(wait > queueTarget, now)
					q.lateness.record(wait > queueTarget, now)
				}
			}
		}
		q.removeHead(f)
		if len(f.entries) == 0 {
			q.deleteFlow(round.popFront())
		}
	}
	return true
}

// newFlow reuses a spare flow, because most hold one item for one iteration.
func (q *Queue[T]) newFlow(key uint64) (f *flow[T]) {
	if last := len(q.spareFlows) - 1; last >= 0 {
		f, q.spareFlows = q.spareFlows[last], q.spareFlows[:last]
	} else {
		f = new(flow[T])
	}
	f.key, f.deficit, f.entries = key, quantum, f.entryStorage[:0]
	return f
}

// deleteFlow takes an empty flow that is in no round.
func (q *Queue[T]) deleteFlow(f *flow[T]) {
	delete(q.flows, f.key)
	*f = flow[T]{}
	// A sweep of a backlog ends thousands of flows, which the next requests begin again.
	q.spareFlows = append(q.spareFlows, f)
	for len(q.spareFlows) > max(baseSpareFlowCount, len(q.flows)) {
		q.spareFlows = slices.Delete(q.spareFlows, len(q.spareFlows)-1, len(q.spareFlows))
	}
}

func (q *Queue[T]) removeHead(f *flow[T]) entry[T] {
	head := f.entries[0]
	f.entries[0], f.entries = entry[T]{}, f.entries[1:]
	q.countRemoval(f, head.cost)
	return head
}

func (q *Queue[T]) countRemoval(f *flow[T], cost int) {
	f.cost -= cost
	q.cost -= cost
	q.itemCount--
}

func (q *Queue[T]) removeExcess(now time.Duration) {
	for index := len(q.rounds); index > 0; index -= 2 {
		flows, heaviestCost := iterateFlows(q.rounds[index-2:index]), 0
		for f := range flows {
			if f.earlyDeadline != 0 && now >= f.earlyDeadline {
				q.removeExpired(f, now)
			}
			for len(f.entries) > 0 && q.isOverdue(f, now) {
				q.removed = append(q.removed, q.removeHead(f))
				f.maxCost = f.cost
			}
			heaviestCost = max(heaviestCost, f.cost)
		}
		for level := heaviestCost; level > 0 && q.cost > q.maxCost; {
			level = level * 3 / 4
			for f := range flows {
				for f.cost > level && q.cost > q.maxCost {
					q.removed = append(q.removed, q.removeHead(f))
				}
			}
		}
	}
	q.dropEmptyFlows()
}

// removeExpired also finds the entries that are behind some with later deadlines.
func (q *Queue[T]) removeExpired(f *flow[T], now time.Duration) {
	q.removed = append(q.removed, q.removeEntries(f, func(waiting *entry[T]) bool { return now >= waiting.deadline })...)
	f.latestDeadline, f.earlyDeadline = 0, 0
	for index := range f.entries {
		f.recordDeadline(f.entries[index].deadline)
	}
}

func (q *Queue[T]) removeEntries(f *flow[T], isSelected func(*entry[T]) bool) (removed []entry[T]) {
	kept := f.entries[:0]
	for index := range f.entries {
		if waiting := &f.entries[index]; isSelected(waiting) {
			removed = append(removed, *waiting)
			q.countRemoval(f, waiting.cost)
		} else {
			kept = append(kept, *waiting)
		}
	}
	clear(f.entries[len(kept):])
	f.entries = kept
	return removed
}

// isHeavy reports whether f has at least half of the mean backlog.
func (q *Queue[T]) isHeavy(f *flow[T]) bool { return 2*f.cost*len(q.flows) >= q.cost }

// isOverdue reports whether the oldest entry of f must be shed. A flow that is not served has no standing queue, so
// work that waits for a leader or through a pause ends only at its deadline. So does a burst, however slowly it is
// served: shedding helps only later arrivals, so the age of its entries counts up to the latest of them.
func (q *Queue[T]) isOverdue(f *flow[T], now time.Duration) bool {
	head := &f.entries[0]
	f.hasExpired = f.lateness.isStanding && (f.hasExpired || now >= head.deadline)
	waitsSince := head.pushedAt + q.batchDelay
	if now >= head.deadline || f.hasExpired && now-waitsSince >= (head.deadline-head.pushedAt)/expiredFlowDivisor {
		return true
	}
	flowArrivalAt, queueArrivalAt := f.entries[len(f.entries)-1].pushedAt, q.pushedAt
	if len(f.entries) > maxBurstCount {
		flowArrivalAt, queueArrivalAt = now, now
	}
	isOverloaded := f.lateness.isStanding && flowArrivalAt-waitsSince >= q.maxWait || q.lateness.isStanding && queueArrivalAt-waitsSince >= q.maxWait
	return isOverloaded && q.isHeavy(f) && !f.wasPaused
}

// hasDeadlineBefore reports whether some item must start before limit.
func (q *Queue[T]) hasDeadlineBefore(limit time.Duration) bool {
	if q.deadlineBound < limit {
		q.deadlineBound = math.MaxInt64
		for _, f := range q.flows {
			if q.deadlineBound = min(q.deadlineBound, f.entries[0].deadline); f.earlyDeadline != 0 {
				q.deadlineBound = min(q.deadlineBound, f.earlyDeadline)
			}
		}
	}
	return q.deadlineBound < limit
}

// Peek returns the item that has the next turn. The queue must not be empty.
func (q *Queue[T]) Peek() T {
	for f := range iterateFlows(q.rounds[:]) {
		return f.entries[0].item
	}
	panic("admission: Peek of an empty queue")
}

// Extract removes and returns the items for which isSelected holds.
func (q *Queue[T]) Extract(isSelected func(item T) bool) (items []T) {
	for f := range iterateFlows(q.rounds[:]) {
		for _, removed := range q.removeEntries(f, func(waiting *entry[T]) bool { return isSelected(waiting.item) }) {
			items = append(items, removed.item)
		}
	}
	q.dropEmptyFlows()
	return items
}

func (q *Queue[T]) dropEmptyFlows() {
	for index := range q.rounds {
		var kept flowList[T]
		for round := &q.rounds[index]; round.first != nil; {
			if f := round.popFront(); len(f.entries) > 0 {
				kept.pushBack(f)
			} else {
				q.deleteFlow(f)
			}
		}
		q.rounds[index] = kept
	}
}
