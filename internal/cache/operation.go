package cache

import (
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// An operation older than minCutOffAge fails if the cache reaches no majority of its range.
	minCutOffAge = 100 * time.Millisecond
	// An operation fails after maxAge without progress, unless it waits for a leader or for a commit. Then only its deadline ends it.
	maxAge = time.Second
	// maxImmediateRetries attempts may follow a redirect without any backoff.
	maxImmediateRetries = 2
	// operationBytes is the memory of an operation whose data fits its inlineStorage.
	operationBytes = 900
)

// task is the part of an operation that depends on the type of its request.
type task interface {
	// startAttempt routes the request and sends it on its way.
	startAttempt()
	// pollAttempt hedges or abandons an attempt that is taking long.
	pollAttempt(now time.Duration)
	// forwardTo sends the request, or what remains of it, to another cache.
	forwardTo(hop nextHop)
	// recycle returns the task to its pool.
	recycle()
}

// operation is the life cycle that all requests share: admission, attempts, timeouts and one reply.
// After a call that may finish it (finish, fail, shed, retryNow and whatever calls them), the
// caller must not use it again.
type operation struct {
	// attempt rises whenever an attempt or the operation ends, and is never reset. A batch holds
	// the value at which it was joined, and so recognizes a reply that is no longer expected.
	attempt uint64
	operationState
}

type operationState struct {
	request
	worker *worker
	task   task

	account uint32
	cost    int
	stage   admissionStage
	// pollIndex is valid from admission on.
	pollIndex int

	// target is the range of the latest attempt, or nil. It comes from routesVersion of the routing table.
	target        *rangeState
	routesVersion uint64
	// forwardCache has the current attempt if isForwarded. It is nil if another worker has it.
	forwardCache *remoteCache
	// backlogAdvancedAt is the latest lateAnswer of an operation that arrived no later, plus the lateness of the polls since.
	backlogAdvancedAt time.Duration
	// lastFailure says why the latest attempt ended. It explains a timeout.
	lastFailure string
	retryCount  int
	// forwardCell is the cell to which routeKey has last forwarded the operation, or 0.
	forwardCell uint32
	stageTimes  stageTimes

	isRetryDue          bool // no attempt is in flight, and the next poll starts one
	isForwarded         bool
	isWaitingForLeader  bool
	isWaitingForCredit  bool // the current attempt of a write or a forward has not been sent
	hasUncertainAttempt bool // an attempt of a write may have been applied, or may still be
}

// initialize prepares the operation of an accepted request. Once its task is ready, the caller calls start.
func (o *operation) initialize(w *worker, t task, r request, account uint32, cost int) {
	o.operationState = operationState{request: r, worker: w, task: t, account: account, cost: cost}
}

// start makes the first attempt as soon as the operation is admitted.
func (o *operation) start() { o.worker.admitter.submit(o) }

// getWork describes the operation to a queue or a sender.
func (o *operation) getWork(lane uint32) admission.Work {
	return admission.Work{Account: o.account, Lane: lane, Class: o.class, Cost: max(1, o.cost), Deadline: o.deadline}
}

// getStoreWork is getWork for the current attempt's call to a store.
func (o *operation) getStoreWork() admission.Work {
	return o.getWork(admission.GetRangeLane(o.target.tag.RangeID, uint8(o.method.Kind)))
}

func (o *operation) poll(now time.Duration) {
	age, lacksLeader := now-o.arrivedAt, o.isWaitingForLeader && o.isRetryDue
	o.stageTimes.addSample(o.getWaitStage(), age)
	isOverdue, isLate := !o.checkBacklogProgress(now) && age >= maxAge, age >= o.getStallAge() || lacksLeader
	isRangeSilent := o.checkSilence(now, isLate)
	shouldStall := o.stage == stageRunning && (isLate || isRangeSilent)
	if shouldStall && o.tryFinishPartialPage() {
		return
	}
	holdsOthersBack := shouldStall && !o.worker.admitter.tryStall(o)
	switch {
	case now >= o.deadline:
		o.failWithCause(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline has passed")
	case isOverdue && o.isWaitingForCredit && !o.isWaitingForLeader:
		o.queueWait = age
		o.shed(shedByStoreLimit)
	case isOverdue && (!o.isWaitingForLeader && !o.isAwaitingCommit() || o.worker.isStopping):
		o.failWithCause(wire.Code_CODE_UNAVAILABLE, "no answer within "+maxAge.String())
	case age >= minCutOffAge && o.isRetryDue && o.target != nil && !o.target.checkMajority():
		o.fail(wire.Code_CODE_UNAVAILABLE, o.target.describeCutOff()) // Another cache may reach the leader.
	case o.stage == stageRunning && lacksLeader, holdsOthersBack && (isRangeSilent || isOverdue): // One that is only slow keeps running.
		if !o.isRetryDue {
			o.recordUncertainAttempt()
		}
		o.shed(shedByStall)
	case o.isRetryDue:
		o.isRetryDue = false
		o.task.startAttempt()
	case o.isForwarded:
		o.pollForward()
	default:
		o.task.pollAttempt(now)
	}
}

// lateAnswer is the latest success of an operation that was at least stallAge old.
type lateAnswer struct{ arrivedAt, answeredAt time.Duration }

// checkBacklogProgress reports whether the operations ahead of o are still being answered, as in a burst on a slow machine.
// Each poll calls it, so that the answer to a later operation, which has passed them, hides no progress. The time by which
// the loop itself is late shows nothing about the destination, and does not count.
func (o *operation) checkBacklogProgress(now time.Duration) bool {
	o.backlogAdvancedAt = min(now, max(o.backlogAdvancedAt, o.arrivedAt)+o.worker.poller.lateness)
	if o.target != nil && o.target.lateAnswer.arrivedAt <= o.arrivedAt {
		o.backlogAdvancedAt = max(o.backlogAdvancedAt, o.target.lateAnswer.answeredAt)
	}
	return now-o.backlogAdvancedAt < maxAge && !o.worker.isStopping
}

// reserveValue extends the reservation of a read to a value of byteCount bytes. If that does not fit,
// it sheds the operation and returns false. Reserving the largest value at admission instead would
// admit a twentieth as many gets.
func (o *operation) reserveValue(byteCount int) bool {
	if !o.tryReserveValue(byteCount) {
		o.shed(shedByMemory)
		return false
	}
	return true
}

// tryReserveValue is reserveValue without the shedding.
func (o *operation) tryReserveValue(byteCount int) bool {
	missingBytes := operationBytes + 2*(byteCount-inlineBytes) - o.memory.GetBytes() // The reply is a second copy.
	return missingBytes <= 0 || o.worker.memory.TryReserve(o.client, &o.memory, missingBytes)
}

// recordUncertainAttempt records that the current attempt is given up without a definite answer.
func (o *operation) recordUncertainAttempt() {
	o.hasUncertainAttempt = o.hasUncertainAttempt || o.isWrite() && !o.isWaitingForCredit
}

func (o *operation) isWrite() bool { return o.method.Kind == method.KindWrite }

// isAwaitingCommit reports whether a leader has the write, and is responsive. A failure would leave the outcome unknown, and
// another attempt would only wait for this one.
func (o *operation) isAwaitingCommit() bool {
	w, isSingleWrite := o.task.(*write)
	return isSingleWrite && !o.isRetryDue && !o.isForwarded && !o.isWaitingForCredit && w.store.peer.CheckResponsiveness()
}

// retryLater abandons the current attempt. The next poll starts another.
func (o *operation) retryLater(cause string) {
	o.attempt++
	o.retryCount++
	o.lastFailure, o.isForwarded, o.isWaitingForCredit, o.isRetryDue = cause, false, false, true
	o.worker.stats.retries.Add(1)
	o.worker.poller.schedulePoll(o)
}

// retryNow is like retryLater, but skips the backoff the first few times.
func (o *operation) retryNow(cause string) {
	o.retryLater(cause)
	if o.retryCount <= maxImmediateRetries {
		o.isRetryDue = false
		o.task.startAttempt()
	}
}

// shed ends the operation because of overload. RESOURCE_EXHAUSTED promises that nothing changed,
// so a write with an uncertain attempt gets UNAVAILABLE.
func (o *operation) shed(reason shedReason) {
	reply := o.worker.refuse(reason)
	if o.hasUncertainAttempt {
		reply = o.worker.replies.buildError(wire.Code_CODE_UNAVAILABLE, shedReasons[reason].message)
	}
	o.finish(reply)
}

func (o *operation) failWithCause(code wire.Code, text string) {
	if o.lastFailure != "" {
		text = fmt.Sprintf("%s; last failure: %s", text, o.lastFailure)
	}
	o.fail(code, text)
}

func (o *operation) fail(code wire.Code, text string) {
	o.finish(o.worker.replies.buildError(code, text))
}

// finish sends the reply and releases everything that the operation holds.
func (o *operation) finish(reply *wire.Message) {
	w := o.worker
	now := w.loop.Now()
	if now-o.arrivedAt >= w.slowLog.threshold {
		w.slowLog.add(o, reply, now)
	}
	if now-o.arrivedAt >= stallAge && o.target != nil && reply.GetError() == nil {
		o.target.lateAnswer = lateAnswer{o.arrivedAt, now}
	}
	if now < w.admitter.silenceWatchedUntil {
		o.endSilence(reply.GetError().GetCode())
	}
	w.sendReply(o.request, reply, w.load.getReplyDelay(w.loop, &o.request))
	w.stats.latencies[o.method.Index].observe(now - o.arrivedAt)
	if o.stage != stageQueued {
		w.admitter.release(o)
		w.poller.remove(o)
	}
	w.memory.ReleaseReservation(o.client, o.memory)
	o.attempt++
	o.request = request{}
	o.task.recycle()
}
