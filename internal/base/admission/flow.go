package admission

import (
	"iter"
	"time"

	"github.com/zephyrline/zephyr/internal/base/intmap"
)

type entry[T any] struct {
	item               T
	cost               int
	pushedAt, deadline time.Duration
}

// backlog is the waiting work of a flow, an account or a class. It starts again from zero after it has been empty.
type backlog struct {
	itemCount, cost int
	lateness        lateness
	// lateCount counts the items that have started late, or were shed, since the last punctual start.
	lateCount int
	// burstLimit is maxBurstGrowthPercent of the itemCount at which the backlog began to stand, less the items shed since.
	burstLimit int
}

func (b *backlog) addItem(cost int) {
	b.itemCount++
	b.cost += cost
}

func (b *backlog) removeItem(cost int) {
	b.cost -= cost
	if b.itemCount--; b.itemCount == 0 {
		*b = backlog{}
	}
}

func (b *backlog) recordStart(isLate bool, now time.Duration) {
	if !b.lateness.isStanding {
		b.burstLimit = b.itemCount * maxBurstGrowthPercent / 100
	}
	b.lateness.record(isLate, now)
	if b.lateCount++; !isLate {
		b.lateCount = 0
	}
}

func (b *backlog) recordShedding() {
	b.lateCount++
	b.burstLimit--
}

// isOverloaded reports whether b is standing, and is no burst: it keeps growing, or has held more than a burst can have.
func (b *backlog) isOverloaded(allowsBurst bool) bool {
	return b.lateness.isStanding && (!allowsBurst || b.itemCount > b.burstLimit || b.itemCount+b.lateCount > maxBurstCount)
}

// isHeavyPartOf reports whether b has at least half of the mean cost of the partCount parts of total.
func (b *backlog) isHeavyPartOf(total *backlog, partCount int) bool {
	return 2*b.cost*partCount >= total.cost
}

// flow is the waiting work of one account, lane and class.
type flow[T any] struct {
	backlog
	key uint64
	// entries is in the order of arrival.
	entries list[entry[T]]
	// deficit is what the flow may still start before the next flow of its account. An item may take it below 0.
	deficit int
	// maxCost is the backlog that the flow has been found to serve in time, or 0 if none of its work has been shed.
	maxCost int
	// earlyDeadline is the first of the deadlines that are well before one of an older entry, or 0.
	latestDeadline, earlyDeadline time.Duration
	// hasExpired is set while the queue stands in which an entry has reached its deadline.
	hasExpired bool
	wasPaused  bool
}

func (f *flow[T]) recordDeadline(deadline time.Duration) {
	f.latestDeadline = max(f.latestDeadline, deadline)
	if deadline < f.latestDeadline-standingInterval && (f.earlyDeadline == 0 || deadline < f.earlyDeadline) {
		f.earlyDeadline = deadline
	}
}

// account is the waiting work of one account and class.
type account[T any] struct {
	backlog
	key uint64
	// deficit is what the account may still start in this round. An item may take it below 0.
	deficit int
	// turnSerial orders the accounts of a round by the time at which they have begun to wait for their turns.
	turnSerial uint64
	// flows is in the order of service, and none is empty. blockedFlows is empty outside Serve. flowCount counts both.
	flows, blockedFlows list[flow[T]]
	flowCount           int
	// inlineFlow is in one of those lists unless it is empty. So an account with one flow takes one lookup.
	inlineFlow node[flow[T]]
}

func (a *account[T]) iterateFlows() iter.Seq[*flow[T]] {
	return func(yield func(*flow[T]) bool) {
		for _, n := range [...]*node[flow[T]]{a.flows.first, a.blockedFlows.first} {
			for ; n != nil; n = n.next {
				if !yield(&n.value) {
					return
				}
			}
		}
	}
}

// flowTable finds the accounts and flows of a Queue, and keeps their memory and that of the entries for reuse.
type flowTable[T any] struct {
	accounts intmap.Map[*node[account[T]]]
	// flows lacks each account.inlineFlow.
	flows intmap.Map[*node[flow[T]]]

	accountPool nodePool[account[T]]
	flowPool    nodePool[flow[T]]
	entryPool   nodePool[entry[T]]
	// partlyBlocked has the accounts with blockedFlows, and removed the entries that the current call of Serve is to shed.
	partlyBlocked []*account[T]
	removed       list[entry[T]]
}

// findFlow returns nil if no work of the flow waits.
func (t *flowTable[T]) findFlow(a *account[T], key uint64) *flow[T] {
	if f := &a.inlineFlow.value; f.key == key && f.itemCount > 0 {
		return f
	}
	if a.flowCount > 0 {
		if n := t.flows.Get(key); n != nil {
			return &n.value
		}
	}
	return nil
}

// addFlow returns an empty flow, to which the caller adds an entry for work.
func (t *flowTable[T]) addFlow(a *account[T], work Work) *flow[T] {
	n, key := &a.inlineFlow, work.getFlowKey()
	if n.value.itemCount > 0 {
		n = t.flowPool.takeNode()
		t.flows.Set(key, n)
	}
	if n.value.key = key; work.Cost <= quantum { // Otherwise it lets the account's other flows go first.
		n.value.deficit = quantum
	}
	a.flows.pushBack(n)
	a.flowCount++
	return &n.value
}

// deleteFlow takes an empty flow of a that is in no list.
func (t *flowTable[T]) deleteFlow(a *account[T], n *node[flow[T]]) {
	a.flowCount--
	if n == &a.inlineFlow {
		n.value = flow[T]{}
		return
	}
	t.flows.Set(n.value.key, nil)
	t.flowPool.putNode(n)
}

// deleteAccount takes an empty account that is in no list.
func (t *flowTable[T]) deleteAccount(n *node[account[T]]) {
	t.accounts.Set(n.value.key, nil)
	t.accountPool.putNode(n)
}
