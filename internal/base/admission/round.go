package admission

import (
	"iter"
	"time"
)

const (
	// quantum is the cost that an account may start in each round, and a flow in each round of its account.
	quantum = 4
	// maxLeadCost is how much more new accounts may start than the older ones that they pass. Beyond it each kind gets
	// half, or an overload by many small accounts would starve every other.
	maxLeadCost = 8 * quantum
)

// round is the waiting work of one class.
type round[T any] struct {
	backlog
	// Each account is in one list, in the order of service. newAccounts has those within their first quantum, so that a
	// quiet account need not wait for a round. An account that has become empty stays until its next turn without debt,
	// or it could exceed its share by starting anew. The blocked lists are empty outside Serve.
	newAccounts, oldAccounts, blockedNewAccounts, blockedOldAccounts list[account[T]]
	// accountCount counts the accounts that are not empty.
	accountCount int
	// heaviestCost is the highest cost of an account since the last sweep.
	heaviestCost int
	// leadCost is what newAccounts have started beyond oldAccounts, from 0 to maxLeadCost.
	leadCost   int
	turnSerial uint64
}

func (r *round[T]) iterateAccounts() iter.Seq[*account[T]] {
	return func(yield func(*account[T]) bool) {
		for _, n := range [...]*node[account[T]]{r.newAccounts.first, r.oldAccounts.first, r.blockedNewAccounts.first, r.blockedOldAccounts.first} {
			for ; n != nil; n = n.next {
				if !yield(&n.value) {
					return
				}
			}
		}
	}
}

func (r *round[T]) awaitTurn(accounts *list[account[T]], n *node[account[T]]) {
	r.turnSerial++
	n.value.turnSerial = r.turnSerial
	accounts.pushBack(n)
}

// isOldAccountNext reports whether oldAccounts has the next turn. It may be empty if newAccounts is.
func (r *round[T]) isOldAccountNext() bool {
	newest, oldest := r.newAccounts.first, r.oldAccounts.first
	return newest == nil || r.leadCost == maxLeadCost && oldest != nil && oldest.value.turnSerial < newest.value.turnSerial
}

// isHeavy reports whether f is a large part of an account that is a large part of r.
func (r *round[T]) isHeavy(a *account[T], f *flow[T]) bool {
	return a.isHeavyPartOf(&r.backlog, r.accountCount) && f.isHeavyPartOf(&a.backlog, a.flowCount)
}

// isAmongHeaviest reports whether a full queue would shed work of f. Beside hundreds of accounts with one item each, two items are heavy.
func (r *round[T]) isAmongHeaviest(a *account[T], f *flow[T]) bool {
	return 2*a.cost >= r.heaviestCost && r.isHeavy(a, f)
}

// serveRound returns false if the resource is full.
func (q *Queue[T]) serveRound(r *round[T], now time.Duration, tryStart func(T, time.Duration) Verdict) (hasCapacity bool) {
	for hasCapacity = true; hasCapacity && r.itemCount > 0; {
		accounts, blocked, leadSign := &r.newAccounts, &r.blockedNewAccounts, 1
		if r.isOldAccountNext() {
			accounts, blocked, leadSign = &r.oldAccounts, &r.blockedOldAccounts, -1
		}
		if accounts.first == nil {
			break
		}
		a := &accounts.first.value
		if a.itemCount == 0 && a.deficit > 0 {
			q.table.deleteAccount(accounts.popFront())
			continue
		}
		deficit := a.deficit
		hasCapacity = q.serveAccount(r, a, now, tryStart)
		r.leadCost = min(max(r.leadCost+leadSign*(deficit-a.deficit), 0), maxLeadCost)
		switch {
		case !hasCapacity:
		case a.itemCount > 0 && a.flows.first == nil:
			blocked.pushBack(accounts.popFront())
		default:
			q.endTurn(r, accounts.popFront())
		}
	}
	r.newAccounts.prepend(&r.blockedNewAccounts)
	r.oldAccounts.prepend(&r.blockedOldAccounts)
	return hasCapacity
}

func (q *Queue[T]) endTurn(r *round[T], n *node[account[T]]) {
	a, isAlone := &n.value, r.oldAccounts.first == nil
	if isAlone && a.itemCount == 0 && a.deficit >= 0 {
		q.table.deleteAccount(n)
		return
	}
	if a.deficit = min(a.deficit+quantum, quantum); isAlone && r.newAccounts.first == nil {
		a.deficit = quantum
	}
	r.awaitTurn(&r.oldAccounts, n)
}

// serveAccount offers the items of a until it has used its quantum, or each flow is empty or blocked. It returns false if
// the resource is full.
func (q *Queue[T]) serveAccount(r *round[T], a *account[T], now time.Duration, tryStart func(T, time.Duration) Verdict) bool {
	for a.deficit > 0 && a.flows.first != nil {
		f := &a.flows.first.value
		if f.deficit <= 0 {
			if f.deficit += quantum; a.flows.first.next == nil {
				f.deficit = quantum
			}
			a.flows.pushBack(a.flows.popFront())
			continue
		}
		switch q.offerHead(r, a, f, now, tryStart) {
		case ResourceFull:
			return false
		case FlowPaused:
			f.wasPaused = true
			fallthrough
		case FlowBlocked:
			if a.blockedFlows.first == nil {
				q.table.partlyBlocked = append(q.table.partlyBlocked, a)
			}
			a.blockedFlows.pushBack(a.flows.popFront())
		case Started:
			if f.itemCount == 0 {
				q.table.deleteFlow(a, a.flows.popFront())
			}
		}
	}
	return true
}

// offerHead offers the oldest item of f. It also returns Started for one that has expired.
func (q *Queue[T]) offerHead(r *round[T], a *account[T], f *flow[T], now time.Duration, tryStart func(T, time.Duration) Verdict) Verdict {
	head := &f.entries.first.value
	if now >= head.deadline {
		f.hasExpired = f.lateness.isStanding
		q.shedHead(r, a, f)
		return Started
	}
	wait := max(0, now-head.pushedAt-q.batchDelay)
	excessWait := wait
	if !r.isHeavy(a, f) {
		excessWait = 0
	}
	if verdict := tryStart(head.item, excessWait); verdict != Started {
		return verdict
	}
	a.deficit -= head.cost
	if f.deficit -= head.cost; f.maxCost > 0 && wait < q.maxWait/2 {
		f.maxCost += head.cost
	}
	if !f.wasPaused {
		f.recordStart(wait > queueTarget, now)
		a.recordStart(wait > queueTarget, now)
		r.recordStart(wait > queueTarget, now)
	}
	q.countRemoval(r, a, f, head.cost)
	q.table.entryPool.putNode(f.entries.popFront())
	return Started
}

// unblockFlows ends the effect of FlowBlocked and FlowPaused.
func (t *flowTable[T]) unblockFlows() {
	for _, a := range t.partlyBlocked {
		a.flows.prepend(&a.blockedFlows)
	}
	t.partlyBlocked = t.partlyBlocked[:0]
}
