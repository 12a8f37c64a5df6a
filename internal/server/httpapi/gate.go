package httpapi

import (
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	// maxActiveCount bounds the calls that wait for nothing but a CPU or a mutex. Both serve in order, so more would only
	// delay the readers that refuse the excess. Waiting calls start once half of that is left.
	maxActiveCount = 64
	// maxGateTime ends the wait of a flow that is not served at all.
	maxGateTime = 2 * admission.MaxStandingWait
)

// gate is the queue and the credit of a server's calls, which have no admission.Sender of their own. A call starts while
// few calls need a CPU, its flow has credit from the backend, and its account has a share of the memory.
type gate struct {
	origin time.Time
	// lease has the memory of the waiting calls.
	lease *budget.Lease
	// A flow's calls on a connection wait while the client has not read maxUnreadBytes of its replies there.
	maxUnreadBytes int
	// No call starts with the last marginBytes of a connection's free shares. They are for the requests that are read before
	// they reach the gate, and that would be refused instead of waiting.
	marginBytes int
	largeShares largeShares
	// activeCount counts the tickets in ticketActive.
	activeCount atomic.Int32
	runQueue    runQueueMeter

	mutex  sync.Mutex
	queue  *admission.Queue[*ticket]
	limits admission.FlowLimits
	memory *admission.FairBudget
	// shed has the calls that the current serveQueue refuses.
	shed             []*ticket
	isSweepScheduled bool
	refusals         refusalReporter
}

func newGate(clients *budget.Budget) *gate {
	capacityBytes := clients.GetUsage().CapacityBytes
	// One account runs calls with a quarter of the budget. One connection may have that beside a full queue and its unread replies.
	g := &gate{origin: time.Now().Add(-time.Second), lease: clients.NewPeerLease(), memory: admission.NewFairBudget(capacityBytes / 16 * 5), maxUnreadBytes: capacityBytes / 32}
	g.marginBytes = capacityBytes / 512
	g.queue = admission.NewQueue(capacityBytes/8/admission.BytesPerCost, admission.MaxStandingWait, func(t *ticket, _ time.Duration) {
		g.shed = append(g.shed, t)
		g.refusals.reportRefusal(&t.demand)
	})
	return g
}

// ticket is a call that the gate has not refused at once. It implements unary.Ticket.
type ticket struct {
	demand
	gate *gate
	conn *connection
	// waitsApart is set for a call that waits for its connection, and so in a flow of that. The account's other connections
	// must not wait for this one.
	waitsApart bool
	call       unary.Call
	refusal    *unary.Response
	offeredAt  time.Duration
	flow       admission.FlowTicket
	// memory is held from the start to the end. These two are guarded by the gate's mutex.
	memory     admission.Holding
	hasStarted bool
	// hasReleasedReply is set by tryStall, before the backend's reply.
	hasReleasedReply bool
	// periodCount is that of the gate's runQueue at the start.
	periodCount uint32
	// These are reserved in lease from the start, so that a call without memory waits in the queue instead of being refused.
	// Whoever swaps one with 0 must release it.
	reservedInputBytes, reservedReplyBytes atomic.Int32
	// queueWait is 1 ns more than the longest in the backend's replies, and 0 before the first.
	queueWait atomic.Int64
	state     atomic.Int32
}

// The values of ticket.state.
const (
	ticketActive = iota
	// ticketPaused is the wait for the backend.
	ticketPaused
	ticketEnded
)

// tryOffer returns false if the call is refused. Otherwise it calls a method of call, now or later.
func (g *gate) tryOffer(conn *connection, d demand, call unary.Call, refusal *unary.Response) bool {
	work, waitsApart := d.work, g.isConnectionFull(&d) || conn.hasUnreadBytes(d.getFlowKey(), g.maxUnreadBytes)
	if waitsApart {
		work = conn.getOwnFlow(work)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	backlog := g.queue.GetBacklog(work)
	if backlog == admission.BacklogFull {
		g.refusals.reportRefusal(&d)
		return false
	}
	t := &ticket{demand: d, gate: g, conn: conn, waitsApart: waitsApart, call: call, refusal: refusal, offeredAt: time.Since(g.origin)}
	g.startOrEnqueue(t, work, backlog, t.offeredAt)
	return true
}

// isConnectionFull reports whether the connection of d may lack memory for it, whatever its account.
func (g *gate) isConnectionFull(d *demand) bool {
	if d.ownsConnection {
		return false
	}
	freeBytes, isUncontended := d.lease.TryReserveUncontended(0)
	return !isUncontended && freeBytes-g.marginBytes <= d.inputBytes+d.replyBytes
}

func (c *connection) getOwnFlow(work admission.Work) admission.Work {
	work.Lane = admission.GetRangeLane(c.serial, uint8(work.Lane))
	return work
}

// startOrEnqueue needs the mutex. work is the flow in which t waits, and backlog its state.
func (g *gate) startOrEnqueue(t *ticket, work admission.Work, backlog admission.Backlog, now time.Duration) {
	// A new flow passes the others, unless it is background work.
	if (g.queue.IsEmpty() || backlog == admission.BacklogEmpty && work.Class != admission.ClassBackground) && g.tryStart(t) == admission.Started {
		return
	}
	work.Deadline = t.offeredAt + maxGateTime
	g.queue.Push(work, t, now)
	g.lease.Reserve(t.waitingBytes)
	g.scheduleSweep()
}

func (g *gate) tryStart(t *ticket) admission.Verdict {
	// A larger call would leave no memory to the others. The budget of the connections has its true size.
	t.memory = admission.Holding{Holder: admission.Holder{Account: t.work.Account, Class: t.work.Class}, Cost: min(t.runningBytes, g.memory.GetUncontendedCapacity())}
	isActive := t.state.Load() == ticketActive // A part of a batch has no goroutine.
	switch {
	case isActive && g.activeCount.Load() >= maxActiveCount:
		return admission.ResourceFull
	case t.waitsApart && t.conn.hasUnreadBytes(t.getFlowKey(), g.maxUnreadBytes),
		!g.limits.HasCredit(t.work) || !t.ownsConnection && !t.hasConnectionShare(t.memory) || !g.memory.TryAcquire(t.memory):
		return admission.FlowBlocked
	case t.inputBytes+t.replyBytes == 0 || t.lease.TryReserve(t.inputBytes+t.replyBytes):
	case t.ownsConnection:
		t.replyBytes = 0 // The call asks for them itself, and is refused without them.
	default:
		g.memory.Release(t.memory)
		return admission.FlowBlocked
	}
	if isActive {
		g.activeCount.Add(1)
	}
	t.reservedInputBytes.Store(int32(t.inputBytes))
	t.reservedReplyBytes.Store(int32(t.replyBytes))
	t.flow, t.hasStarted, t.periodCount = g.limits.Spend(t.work), true, g.runQueue.periodCount
	t.call.Start(t)
	return admission.Started
}

func (g *gate) tryStartWaiting(t *ticket, _ time.Duration) admission.Verdict {
	verdict := g.tryStart(t)
	if verdict == admission.Started {
		g.lease.Release(t.waitingBytes)
	} else if verdict == admission.FlowBlocked && !t.waitsApart && g.isConnectionFull(&t.demand) {
		work := t.conn.getOwnFlow(t.work)
		work.Deadline, t.waitsApart = t.offeredAt+maxGateTime, true
		g.queue.Push(work, t, time.Since(g.origin))
		return admission.Started // It leaves its flow.
	}
	return verdict
}

// serveQueue needs the mutex, and releases it.
func (g *gate) serveQueue() {
	if g.runQueue.isLong() && g.activeCount.Load() < maxActiveCount {
		g.runQueue.recordShortQueue(time.Since(g.origin))
	}
	if !g.queue.IsEmpty() {
		g.queue.Serve(time.Since(g.origin), g.tryStartWaiting)
	}
	shed := g.shed
	g.shed = nil
	g.mutex.Unlock()
	for _, t := range shed {
		g.lease.Release(t.waitingBytes)
		t.call.Refuse(t.refusal)
	}
}

func (g *gate) scheduleSweep() {
	if g.isSweepScheduled || g.queue.IsEmpty() && g.limits.IsEmpty() {
		return
	}
	g.isSweepScheduled = true
	time.AfterFunc(admission.SweepInterval, func() {
		g.mutex.Lock()
		g.limits.Sweep(time.Since(g.origin))
		g.isSweepScheduled = false
		g.scheduleSweep()
		g.serveQueue()
	})
}

// pause precedes a wait for the backend. Like the following methods, it accepts nil.
func (t *ticket) pause() {
	if t != nil && t.state.CompareAndSwap(ticketActive, ticketPaused) && t.gate.activeCount.Add(-1) == maxActiveCount/2 {
		t.gate.mutex.Lock()
		t.gate.serveQueue()
	}
}

// resume may be called on any goroutine.
func (t *ticket) resume() {
	if t != nil && t.state.CompareAndSwap(ticketPaused, ticketActive) && t.gate.activeCount.Add(1) == longRunQueueCount {
		t.gate.runQueue.recordLongQueue(time.Since(t.gate.origin))
	}
}

// End implements unary.Ticket.
func (t *ticket) End() {
	if t == nil {
		return
	}
	if t.state.Load() != ticketEnded {
		t.gate.mutex.Lock()
		t.release()
		t.gate.resumeQueue()
	}
}

// release is End with the mutex held, and without the service of the queue.
func (t *ticket) release() {
	g := t.gate
	switch t.state.Swap(ticketEnded) {
	case ticketEnded:
		return
	case ticketActive:
		g.activeCount.Add(-1)
	}
	t.settleCredit()
	g.memory.Release(t.memory)
	if byteCount := t.reservedInputBytes.Swap(0) + t.reservedReplyBytes.Swap(0); byteCount > 0 {
		t.lease.Release(int(byteCount))
	}
}

// settleCredit charges the wait in the run queue only to the accounts that have most of the running calls. Less credit for
// another would not shorten it.
func (t *ticket) settleCredit() {
	g, queueWait := t.gate, time.Duration(t.queueWait.Load())-1
	if queueWait < 0 {
		t.flow.Refund()
		return
	}
	now := time.Since(g.origin)
	if wait := g.runQueue.getWait(t.periodCount, now); wait > queueWait && g.memory.IsHeavy(t.memory.Holder) {
		queueWait = wait
	}
	if g.limits.Settle(t.flow, queueWait, now) {
		g.scheduleSweep()
	}
}

// resumeQueue needs the mutex, and releases it.
func (g *gate) resumeQueue() {
	if g.activeCount.Load() <= maxActiveCount/2 {
		g.serveQueue()
	} else {
		g.mutex.Unlock()
	}
}

// recordGrant may be called on any goroutine, but not on two at once.
func (t *ticket) recordGrant(reply *wire.Message) {
	if t != nil {
		t.queueWait.Store(max(t.queueWait.Load(), int64(time.Duration(reply.QueueWaitMilliseconds)*time.Millisecond+1)))
	}
}

// getAge returns whole milliseconds, like a timeout.
func (t *ticket) getAge() time.Duration {
	if t == nil {
		return 0
	}
	return (time.Since(t.gate.origin) - t.offeredAt).Truncate(time.Millisecond)
}

// blockedCall is a unary.Call that has a goroutine already. It receives nil if it is refused.
type blockedCall chan *ticket

func (c blockedCall) Start(started unary.Ticket) { c <- started.(*ticket) }

func (c blockedCall) Refuse(*unary.Response) { c <- nil }

// waitForTicket returns nil if the call is refused.
func (g *gate) waitForTicket(conn *connection, d demand) *ticket {
	if call := make(blockedCall, 1); g.tryOffer(conn, d, call, nil) {
		return <-call
	}
	return nil
}
