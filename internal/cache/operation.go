package cache

import (
	"fmt"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// An operation older than stallAge needs a share of the worker's stallLimiter. The time for which the
	// loop has delayed it does not count, or a saturated loop would shed the work that it has nearly finished.
	stallAge               = 100 * time.Millisecond
	iterationsPerOperation = 4
	// An operation fails at maxAge, unless it waits for a leader. Then only its deadline ends it.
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
	// forwardTo sends the request, or what remains of it, to a cache of another cell.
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

	account   uint32
	cost      int // held in worker.requestLimiter
	arrivedAt time.Duration
	pollIndex int

	// target is the range of the latest attempt, or nil. It comes from routesVersion of the routing table.
	target        *rangeState
	routesVersion uint64
	// forwardCache has the current attempt if isForwarded. It is nil if another worker has it.
	forwardCache *remoteCache
	// lastFailure says why the latest attempt ended. It explains a timeout.
	lastFailure string
	retryCount  int
	// stalledIn, unless it is nil, holds cost under stallKey.
	stalledIn *admission.FairLimiter
	stallKey  uint32

	isRetryDue          bool // no attempt is in flight, and the next poll starts one
	isForwarded         bool
	isWaitingForLeader  bool
	hasUncertainAttempt bool // an attempt of a write may have been applied, or may still be
}

// initialize registers a request that has been admitted with the given account and cost.
func (o *operation) initialize(w *worker, t task, r request, account uint32, cost int) {
	o.operationState = operationState{request: r, worker: w, task: t, account: account, cost: cost, arrivedAt: w.loop.Now()}
	w.poller.add(o)
}

func (o *operation) poll(now time.Duration) {
	age := now - o.arrivedAt
	switch {
	case now >= o.deadline:
		o.failWithCause(wire.Code_CODE_DEADLINE_EXCEEDED, "the deadline has passed")
	case age >= maxAge && (!o.isWaitingForLeader || o.worker.isStopping):
		o.failWithCause(wire.Code_CODE_UNAVAILABLE, "no answer within "+maxAge.String())
	case age >= stallAge && o.isRetryDue && o.target != nil && !o.target.checkMajority():
		o.fail(wire.Code_CODE_UNAVAILABLE, o.target.describeCutOff()) // Another cache may reach the leader.
	case age >= stallAge+iterationsPerOperation*o.worker.poller.lateness && !o.acquireStallShare():
		o.shedAfterStall()
	case o.isRetryDue:
		o.isRetryDue = false
		o.task.startAttempt()
	case o.isForwarded:
		o.pollForward()
	default:
		o.task.pollAttempt(now)
	}
}

func (o *operation) acquireStallShare() bool {
	var rangeKey uint32
	if o.target != nil {
		rangeKey = o.target.getFairnessKey()
	}
	// A request that has been forwarded twice may be the remainder of a page that holds this cache's share.
	return o.stalledIn != nil || o.hopCount >= 2 || o.tryStallIn(o.worker.stallLimiter, rangeKey) || o.tryStallIn(o.worker.accountStallLimiter, o.account)
}

func (o *operation) tryStallIn(limiter *admission.FairLimiter, key uint32) bool {
	if limiter.TryAcquire(key, o.cost) {
		o.stalledIn, o.stallKey = limiter, key
	}
	return o.stalledIn != nil
}

// reserveValue extends the reservation of a get to a value of byteCount bytes. If that does not fit,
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
	missingBytes := operationBytes + 2*(byteCount-inlineBytes) - o.reservedBytes // The reply is a second copy.
	if missingBytes <= 0 {
		return true
	}
	if !o.client.TryReserve(missingBytes) {
		return false
	}
	o.reservedBytes += missingBytes
	return true
}

func (o *operation) shedAfterStall() {
	if !o.isRetryDue {
		o.recordUncertainAttempt()
	}
	o.shed(shedByStall)
}

// recordUncertainAttempt records that the current attempt is given up without a definite answer.
func (o *operation) recordUncertainAttempt() {
	o.hasUncertainAttempt = o.isWrite()
}

func (o *operation) isWrite() bool { return o.method.Kind == method.KindWrite }

// retryLater abandons the current attempt. The next poll starts another.
func (o *operation) retryLater(cause string) {
	o.attempt++
	o.retryCount++
	o.lastFailure, o.isForwarded, o.isRetryDue = cause, false, true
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
	var delay time.Duration
	if o.method.Kind != method.KindLookup {
		// A datagram costs more than the rest of a get, and the next batch probably has a get of this client.
		delay = w.loop.GetPacingInterval()
	}
	w.sendReply(o.request, reply, delay)
	w.stats.latencies[o.method.Index].observe(w.loop.Now() - o.arrivedAt)
	o.client.Release(o.reservedBytes)
	w.requestLimiter.Release(o.account, o.cost)
	if o.stalledIn != nil {
		o.stalledIn.Release(o.stallKey, o.cost)
	}
	w.poller.remove(o)
	o.attempt++
	o.request = request{}
	o.task.recycle()
}
