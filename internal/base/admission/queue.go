package admission

import (
	"math"
	"time"
	"weak"
)

// Work describes a request to a Queue or a Sender.
type Work struct {
	Account uint32
	// Lane separates work of one account that can be blocked independently, such as the writes of two ranges.
	// The lanes of an account divide its share. The two highest bits are ignored.
	Lane  uint32
	Class Class
	// Cost is in units of one Get.
	Cost int
	// Deadline is the time after which the work must not start.
	Deadline time.Duration
}

// getFlowKey identifies the flow of w: the work with the same account, lane and class.
func (w Work) getFlowKey() uint64 { return uint64(w.Account)<<32 | uint64(w.Lane<<2) | uint64(w.Class) }

// decodeFlowKey returns work of the flow with key.
func decodeFlowKey(key uint64) Work {
	return Work{Account: uint32(key >> 32), Lane: uint32(key) >> 2, Class: Class(key & 3)}
}

// getAccountKey identifies the work with the same account and class as w.
func (w Work) getAccountKey() uint64 { return uint64(w.Account)<<32 | uint64(w.Class) }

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

// Queue holds the work that waits for one resource. It serves the classes in strict order, the accounts of a class by
// deficit round robin, and the flows of an account likewise. So only an account that asks for more than its share
// waits for long. round.go has the order, and shedding.go the refusals.
//
// While the queue is empty and the resource is free, the owner starts work without calling it.
type Queue[T any] struct {
	maxCost int
	maxWait time.Duration
	shed    func(item T, wait time.Duration)
	// batchDelay is how long a Sender can hold work without overload, for larger packets or for the replies that raise
	// its credit. That time does not count as a wait.
	batchDelay time.Duration

	itemCount, cost int
	// table is nil while the queue is empty, except in Serve. Only idleTable refers to it then, so the memory of a backlog
	// serves the next one without any allocation, unless a garbage collection comes first.
	table     *flowTable[T]
	idleTable weak.Pointer[flowTable[T]]
	rounds    [ClassCount]round[T]
	// sweepDueAt is when removeExcess may find an overdue entry, and sweptAt when it has last run.
	sweepDueAt, sweptAt time.Duration
	// burstsAllowedAt is overloadMemory after the last refusal for a standing queue.
	burstsAllowedAt time.Duration
	// deadlineBound is at most the earliest deadline.
	deadlineBound time.Duration
}

// NewQueue returns an empty queue. It passes shed each item whose deadline has come, the oldest items of the heaviest
// accounts while the total exceeds maxCost, and those that have waited for maxWait in a standing queue, unless they are a burst.
func NewQueue[T any](maxCost int, maxWait time.Duration, shed func(item T, wait time.Duration)) *Queue[T] {
	return &Queue[T]{maxCost: maxCost, maxWait: maxWait, shed: shed}
}

// IsEmpty reports whether nothing waits.
func (q *Queue[T]) IsEmpty() bool { return q.itemCount == 0 }

// Len returns the number of waiting items.
func (q *Queue[T]) Len() int { return q.itemCount }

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
	switch a, f := q.findWork(work); {
	case f == nil:
		return BacklogEmpty
	case f.maxCost > 0 && f.cost >= f.maxCost || q.cost >= q.maxCost && q.rounds[work.Class].isAmongHeaviest(a, f):
		return BacklogFull
	default:
		return BacklogWaiting
	}
}

// findWork returns the account and the flow of work. Each may be nil.
func (q *Queue[T]) findWork(work Work) (*account[T], *flow[T]) {
	if q.IsEmpty() {
		return nil, nil
	}
	n := q.table.accounts.Get(work.getAccountKey())
	if n == nil {
		return nil, nil
	}
	return &n.value, q.table.findFlow(&n.value, work.getFlowKey())
}

// Push adds item. It calls no callback, so a callback may call it.
func (q *Queue[T]) Push(work Work, item T, now time.Duration) {
	if q.table == nil {
		q.acquireTable()
	}
	r := &q.rounds[work.Class]
	a := q.getAccount(r, work)
	f := q.table.findFlow(a, work.getFlowKey())
	if f == nil {
		f = q.table.addFlow(a, work)
	}
	if a.itemCount == 0 {
		r.accountCount++
	}
	n := q.table.entryPool.takeNode()
	n.value = entry[T]{item, work.Cost, now, work.Deadline}
	f.entries.pushBack(n)
	f.recordDeadline(work.Deadline)
	q.deadlineBound, q.sweepDueAt = min(q.deadlineBound, work.Deadline), min(q.sweepDueAt, q.getEarliestShedTime(&n.value))
	f.addItem(work.Cost)
	a.addItem(work.Cost)
	r.addItem(work.Cost)
	r.heaviestCost = max(r.heaviestCost, a.cost)
	q.cost += work.Cost
	q.itemCount++
}

func (q *Queue[T]) acquireTable() {
	if q.table = q.idleTable.Value(); q.table == nil {
		q.table = &flowTable[T]{}
		q.idleTable = weak.Make(q.table)
	}
	q.deadlineBound, q.sweepDueAt = math.MaxInt64, math.MaxInt64
}

// getAccount adds the account of work to r if it is missing.
func (q *Queue[T]) getAccount(r *round[T], work Work) *account[T] {
	key := work.getAccountKey()
	n := q.table.accounts.Get(key)
	if n == nil {
		n = q.table.accountPool.takeNode()
		n.value.key, n.value.deficit = key, quantum
		q.table.accounts.Set(key, n)
		if work.Cost <= quantum {
			r.awaitTurn(&r.newAccounts, n)
		} else {
			r.awaitTurn(&r.oldAccounts, n)
		}
	}
	return &n.value
}

func (q *Queue[T]) countRemoval(r *round[T], a *account[T], f *flow[T], cost int) {
	f.removeItem(cost)
	if a.removeItem(cost); a.itemCount == 0 {
		r.accountCount--
	}
	r.removeItem(cost)
	q.cost -= cost
	q.itemCount--
}

// Charge makes the account and the flow of work, if they are waiting, pay for work.Cost that earlier items have turned
// out to have.
func (q *Queue[T]) Charge(work Work) {
	if work.Cost == 0 {
		return
	}
	a, f := q.findWork(work)
	if a != nil {
		a.deficit -= work.Cost
	}
	if f != nil {
		f.deficit -= work.Cost
	}
}

// Serve offers items to tryStart until each flow is empty or blocked, or the resource is full. It then sheds.
// The wait of a light flow's item is given as 0, because less credit for that flow would not shorten it.
// tryStart must not call Serve or Extract.
func (q *Queue[T]) Serve(now time.Duration, tryStart func(item T, wait time.Duration) Verdict) {
	if q.IsEmpty() {
		return
	}
	for class := range q.rounds {
		if !q.serveRound(&q.rounds[class], now, tryStart) {
			break
		}
	}
	q.table.unblockFlows()
	if !q.IsEmpty() && (q.cost > q.maxCost || now >= q.sweepDueAt && now-q.sweptAt >= SweepInterval) {
		q.sweptAt = now
		q.removeExcess(now)
	}
	q.drainRemoved(func(removed entry[T]) { q.shed(removed.item, now-removed.pushedAt) })
}

// drainRemoved ends a call that has removed entries, and passes those to handle, which may call any method.
func (q *Queue[T]) drainRemoved(handle func(entry[T])) {
	table := q.table
	removed := table.removed
	table.removed = list[entry[T]]{}
	for class := range q.rounds {
		if r := &q.rounds[class]; r.itemCount == 0 && (r.newAccounts.first != nil || r.oldAccounts.first != nil) {
			q.dropEmptyFlows(r)
		}
	}
	if q.IsEmpty() {
		q.table, q.rounds = nil, [ClassCount]round[T]{}
	}
	for removed.first != nil {
		n := removed.popFront()
		handle(n.value)
		table.entryPool.putNode(n)
	}
}

// hasDeadlineBefore reports whether some item must start before limit.
func (q *Queue[T]) hasDeadlineBefore(limit time.Duration) bool {
	if q.deadlineBound < limit {
		q.deadlineBound = math.MaxInt64
		q.visitFlows(func(_ *round[T], _ *account[T], f *flow[T]) bool {
			if q.deadlineBound = min(q.deadlineBound, f.entries.first.value.deadline); f.earlyDeadline != 0 {
				q.deadlineBound = min(q.deadlineBound, f.earlyDeadline)
			}
			return true
		})
	}
	return q.deadlineBound < limit
}

// visitFlows calls visit for each flow until that returns false.
func (q *Queue[T]) visitFlows(visit func(*round[T], *account[T], *flow[T]) bool) {
	for class := range q.rounds {
		r := &q.rounds[class]
		for a := range r.iterateAccounts() {
			for f := range a.iterateFlows() {
				if !visit(r, a, f) {
					return
				}
			}
		}
	}
}

// Peek returns the oldest item of one of the next flows. The queue must not be empty.
func (q *Queue[T]) Peek() (item T) {
	q.visitFlows(func(_ *round[T], _ *account[T], f *flow[T]) bool {
		item = f.entries.first.value.item
		return false
	})
	return item
}

// Extract removes and returns the items for which isSelected holds.
func (q *Queue[T]) Extract(isSelected func(item T) bool) (items []T) {
	if q.IsEmpty() {
		return nil
	}
	q.visitFlows(func(r *round[T], a *account[T], f *flow[T]) bool {
		q.removeEntries(r, a, f, func(waiting *entry[T]) bool { return isSelected(waiting.item) })
		return true
	})
	for class := range q.rounds {
		q.dropEmptyFlows(&q.rounds[class])
	}
	q.drainRemoved(func(removed entry[T]) { items = append(items, removed.item) })
	return items
}
