package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// An iteration starts iterationCost and half of what it has read. The rest waits in the queue, where a
	// quiet account passes it. With a fixed budget, a flood would leave the loop time only for reading.
	iterationCost = 1024
	// An operation that is stallAge old waits for another node, and so counts only as memory.
	stallAge = admission.MaxStandingWait
	// maxQueueTime leaves an operation that starts half of maxAge.
	maxQueueTime = maxAge / 2
	// One request counts for at most 1/maxCostDivisor of Config.MaxInFlightCost.
	maxCostDivisor = 4
	// maxBackgroundCost bounds the background work that a loop runs, and so what a foreground request can find ahead
	// of it in the sockets and the stores.
	maxBackgroundCost = 256
	// Requests that wait for the memory of their reply take whatever becomes free. So each must leave the headroom of a large
	// one to gets and plain writes. Their backlog must leave more, or it would take the memory of its own replies.
	acceptanceHeadroomBytes = budget.LargeRequestBytes + 2*keys.MaxObjectBytes
	// Fewer than minBacklogCount waiting requests fit in that headroom, so one may wait although the memory is short.
	minBacklogCount = 128
	// pageSampleCount is the inverse weight of a page in admitter.meanPageBytes.
	pageSampleCount = 16
)

type admissionStage uint8

const (
	stageQueued admissionStage = iota
	// stageRunning holds a cost in admitter.runningCost, and stageStalled in admitter.stalled.
	stageRunning
	stageStalled
)

// admitter decides when a loop starts an operation.
type admitter struct {
	loop  event.Loop
	local *localReader
	queue *admission.Queue[*operation]
	// server serves the queue at the end of this iteration, and timer in a later one.
	server, timer *event.Trigger
	isPosted      bool

	// contendingCount counts the operations in queue that wait only for the loop. While there is none, a new one need not queue.
	contendingCount int
	// backgroundCost is a part of runningCost.
	runningCost, backgroundCost, maxRunningCost int
	// stalled bounds the cost of the stalled operations.
	stalled *admission.FairBudget
	// Until silenceWatchedUntil, which each poll of a late range postpones, answers end the silence of their range.
	silenceWatchedUntil time.Duration
	// freeCost is what the iteration at iterationAt may still start, times two.
	iterationAt time.Duration
	freeCost    int
	// meanPageBytes is a moving average. A page takes the loop time in proportion to its size, which its request does not tell.
	meanPageBytes int
}

func newAdmitter(loop event.Loop, config *Config, local *localReader) *admitter {
	a := &admitter{loop: loop, local: local, maxRunningCost: config.MaxInFlightCost, stalled: admission.NewFairBudget(max(config.MaxInFlightCost, defaultMaxInFlightCost))}
	a.queue = admission.NewQueue(max(config.MaxInFlightCost, defaultMaxInFlightCost), admission.MaxStandingWait, func(o *operation, wait time.Duration) {
		o.queueWait = max(wait, admission.MaxStandingWait)
		a.countContender(o, -1)
		switch {
		case o.limit != nil && !o.limit.hasToken(loop.Now()):
			o.shed(shedByAccountLimit)
		case o.class == admission.ClassBackground:
			o.shed(shedAsBackground)
		default:
			o.shed(shedByCache)
		}
	})
	a.server, a.timer = event.NewTrigger(loop, a.serveQueue), event.NewTrigger(loop, a.serveQueue)
	return a
}

// capCost returns the part of a request's cost that counts against maxRunningCost. At its full cost, a large
// request would fill a low limit by itself.
func (a *admitter) capCost(cost int) int { return min(cost, max(1, a.maxRunningCost/maxCostDivisor)) }

// submit starts o now or later, or sheds it.
func (a *admitter) submit(o *operation) {
	now := a.beginIteration()
	a.freeCost += o.cost
	if (a.queue.IsEmpty() || o.hopCount >= 2 || a.contendingCount == 0 && o.isContender()) && a.tryStart(o, 0) == admission.Started {
		return
	}
	work := o.getWork(uint32(o.method.Kind))
	work.Deadline = min(o.deadline, now+maxQueueTime)
	if o.limit != nil { // The HTTP server's queue has held it for the same limit.
		work.Deadline = min(work.Deadline, now+max(maxQueueTime-o.gateWait, admission.SweepInterval))
	}
	a.queue.Push(work, o, now)
	a.countContender(o, 1)
	a.server.Schedule()
}

func (o *operation) isContender() bool { return o.limit == nil && o.class != admission.ClassBackground }

func (a *admitter) countContender(o *operation, delta int) {
	if o.isContender() {
		a.contendingCount += delta
	}
}

func (a *admitter) beginIteration() (now time.Duration) {
	now = a.loop.Now()
	if now != a.iterationAt {
		a.iterationAt, a.freeCost = now, 2*iterationCost
	}
	return now
}

func (a *admitter) isIterationFull() bool { return a.freeCost <= 0 || a.local.isIterationFull() }

func (a *admitter) tryStart(o *operation, wait time.Duration) admission.Verdict {
	switch {
	case o.hopCount >= 2:
		// Two caches have admitted it already. One of them may be this one, where it would wait for itself.
	case a.isIterationFull() || a.runningCost >= a.maxRunningCost:
		return admission.ResourceFull
	case o.class == admission.ClassBackground && 2*a.runningCost >= a.maxRunningCost,
		// Two caches that forward to each other would otherwise both wait.
		o.class == admission.ClassBackground && o.hopCount == 0 && a.backgroundCost >= maxBackgroundCost:
		return admission.FlowBlocked
	case o.limit != nil && !o.limit.hasToken(a.iterationAt):
		return admission.FlowBlocked
	}
	if o.replyBytes > 0 && !o.tryReserveReply() {
		return admission.FlowBlocked
	}
	o.stage, o.queueWait = stageRunning, wait
	a.freeCost -= 2 * o.cost
	if o.method.Kind == method.KindPage {
		a.freeCost -= 2 * a.meanPageBytes / admission.BytesPerCost
	}
	a.addRunningCost(o, 1)
	if o.limit != nil {
		o.limit.chargeRequest()
	}
	o.worker.poller.add(o)
	if g, isGet := o.task.(*get); isGet {
		o.worker.entries.enqueueGet(g)
	} else {
		o.task.startAttempt()
	}
	return admission.Started
}

func (a *admitter) addRunningCost(o *operation, sign int) {
	cost := sign * a.capCost(o.cost)
	if a.runningCost += cost; o.class == admission.ClassBackground {
		a.backgroundCost += cost
	}
}

// tryStartWaiting is tryStart for an operation in the queue, which may have ended and been reused when that returns.
func (a *admitter) tryStartWaiting(o *operation, wait time.Duration) admission.Verdict {
	isContender := o.isContender()
	o.stageTimes.addSample(waitForAdmission, a.iterationAt-o.arrivedAt)
	verdict := a.tryStart(o, wait)
	if verdict == admission.Started && isContender {
		a.contendingCount--
	}
	return verdict
}

func (a *admitter) serveQueue() {
	a.queue.Serve(a.beginIteration(), a.tryStartWaiting)
	if a.queue.IsEmpty() {
		return
	}
	a.timer.ScheduleAfter(admission.SweepInterval)
	if a.isIterationFull() && !a.isPosted {
		a.isPosted = true
		a.loop.Post(func() {
			a.isPosted = false
			a.server.Schedule()
		})
	}
}

// tryReserveReply replaces the reservation of the queued o by one that includes its reply.
func (o *operation) tryReserveReply() bool {
	running := admission.Reservation{Holder: admission.Holder{Account: o.account, Class: o.class, CanWait: true}}
	byteCount := o.memory.GetBytes() + int(o.replyBytes)
	if !o.worker.tryReserveWithHeadroom(o.client, &running, byteCount, max(0, budget.LargeRequestBytes-byteCount)) {
		return false
	}
	o.worker.memory.ReleaseReservation(o.client, o.memory)
	o.memory = running
	return true
}

func (a *admitter) recordPage(page *wire.ListReply) {
	a.meanPageBytes += (len(page.Items) - a.meanPageBytes) / pageSampleCount
}

// release returns what the admitted o holds.
func (a *admitter) release(o *operation) {
	if o.stage == stageStalled {
		a.stalled.Release(admission.Holding{Holder: o.memory.Holder, Cost: o.cost})
	} else {
		a.addRunningCost(o, -1)
	}
	if !a.queue.IsEmpty() {
		a.server.Schedule()
	}
}

// failWaiting ends the operations that have not started.
func (a *admitter) failWaiting(text string) {
	a.contendingCount = 0
	for _, o := range a.queue.Extract(func(*operation) bool { return true }) {
		o.fail(wire.Code_CODE_UNAVAILABLE, text)
	}
}
