package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// An operation without a responsive cache looks for one at intervals that double between these bounds.
	minCacheWait, maxCacheWait = 40 * time.Millisecond, 250 * time.Millisecond
	// deduplicationWindow is how long after first_sent_at a write can still be applied.
	deduplicationWindow = 30 * time.Second

	// Each success adds to the retry budget, which returns to idleRetryTokens with the time constant
	// retryTokenLifetime. Both the burst and the rate of retries thus follow the client's own traffic.
	// A fixed allowance would be multiplied by the number of clients.
	maxRetryTokens        = 100
	idleRetryTokens       = 5
	retryTokensPerSuccess = 0.1
	retryTokenLifetime    = 5 * time.Second
)

// retryBudget is a token bucket that keeps retries and hedges from multiplying the load on an overloaded cell.
type retryBudget struct {
	tokens    float64
	updatedAt time.Duration
}

// getRetryBudget returns the budget of cell. With one budget for all, the successes in healthy cells
// would pay for retries at an overloaded one, in proportion to the size of the cluster.
func (c *Client) getRetryBudget(cell uint32) *retryBudget {
	budget := c.retryBudgets[cell]
	if budget == nil {
		budget = &retryBudget{tokens: idleRetryTokens}
		c.retryBudgets[cell] = budget
	}
	return budget
}

func (b *retryBudget) advanceTime(now time.Duration) {
	b.tokens += (idleRetryTokens - b.tokens) * min(1, float64(now-b.updatedAt)/float64(retryTokenLifetime))
	b.updatedAt = now
}

func (b *retryBudget) addTokens(tokens float64, now time.Duration) {
	b.advanceTime(now)
	b.tokens = min(b.tokens+tokens, maxRetryTokens)
}

func (b *retryBudget) hasToken(now time.Duration) bool {
	b.advanceTime(now)
	return b.tokens >= 1
}

func (b *retryBudget) tryAcquire(now time.Duration) bool {
	if !b.hasToken(now) {
		return false
	}
	b.tokens--
	return true
}

// getBackoff returns the delay after the given number of consecutive failures, which is at least 1.
func getBackoff(failureCount int) time.Duration {
	return min(minBackoff<<min(failureCount-1, 16), maxBackoff)
}

// addJitter returns between one and two times delay.
func addJitter(loop event.Loop, delay time.Duration) time.Duration {
	return delay + time.Duration(loop.Rand().Int64N(int64(delay)))
}

// IsRetryable reports whether another attempt of a call that has failed with code may succeed.
func IsRetryable(code wire.Code) bool {
	return code == wire.Code_CODE_RESOURCE_EXHAUSTED || code == wire.Code_CODE_UNAVAILABLE ||
		code == wire.Code_CODE_DEADLINE_EXCEEDED
}

// retryOperation handles a retryable failure of the only attempt of an operation.
func (c *Client) retryOperation(failed *attemptState, failure *wire.Error) {
	o, now := failed.operation, c.loop.Now()
	if failure.Code == wire.Code_CODE_UNAVAILABLE {
		failed.cache.hasFailedCall = true
		o.unavailableCount++
	}
	if failure.Code != wire.Code_CODE_RESOURCE_EXHAUSTED {
		o.isOutcomeUnknown = o.isWrite()
		o.skipCache(failed.cache, failed.sentAt)
	}
	switch {
	case failure.Code != wire.Code_CODE_RESOURCE_EXHAUSTED && failed.cache.peer.CheckResponsiveness() && !c.group.tryStall(o):
		c.abortOperation(o, failure)
	case failure.Code == wire.Code_CODE_DEADLINE_EXCEEDED && now-failed.sentAt >= maxBackoff:
		// The attempt itself took longer than any backoff. Without budget the next one waits longer
		// instead of starting later, so that it still succeeds as soon as a leader is elected.
		o.hasLongAttempts = o.hasLongAttempts || !c.getRetryBudget(o.cell).tryAcquire(now)
		c.resendOperation(o, failure, minCacheWait)
	case failed.cache.peer.CheckResponsiveness():
		c.retryAfterBackoff(o, failure)
	case c.router.pickCache(&o.cacheOrder).peer.CheckResponsiveness():
		c.resendOperation(o, failure, minCacheWait) // A failed connection holds no copy, so this adds no load.
	default:
		c.waitForCache(o, failure, minCacheWait)
	}
}

// retryAfterBackoff handles an error that a cache has reported.
func (c *Client) retryAfterBackoff(o *Operation, failure *wire.Error) {
	o.failureCount++
	retryAfter := time.Duration(failure.RetryAfterMilliseconds) * time.Millisecond
	if o.failureCount == 1 && failure.Code == wire.Code_CODE_UNAVAILABLE && retryAfter == 0 {
		c.resendOperation(o, failure, minCacheWait) // The cache may be starting, stopping or cut off from the stores.
		return
	}
	backoff := getBackoff(o.failureCount)
	if !c.getRetryBudget(o.cell).tryAcquire(c.loop.Now()) {
		// Without budget, shed work fails. Anything else is retried at the lowest rate.
		if failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED && !o.isOutcomeUnknown {
			c.abortOperation(o, failure)
			return
		}
		backoff = maxBackoff
	}
	if delay := addJitter(c.loop, max(backoff, retryAfter)); !c.isExpired(o) && delay < o.deadline-c.loop.Now() {
		c.loop.After(delay, func() { c.resendOperation(o, failure, minCacheWait) })
	} else {
		c.abortOperation(o, failure)
	}
}

// resendOperation sends the next attempt of o. If its cache is awaiting a probe, it tries again after cacheWait.
func (c *Client) resendOperation(o *Operation, lastFailure *wire.Error, cacheWait time.Duration) {
	if c.isClosed {
		c.finishOperation(o, nil, newClosedError())
	} else if c.isExpired(o) {
		c.abortOperation(o, lastFailure)
	} else if cache := c.router.pickCache(&o.cacheOrder); cache.checkPendingProbe() {
		c.waitForCache(o, lastFailure, cacheWait)
	} else {
		if now := c.loop.Now(); lastFailure.Code != wire.Code_CODE_RESOURCE_EXHAUSTED || now >= o.latestStart {
			o.latestStart = now + (o.deadline-now)/creditWaitDivisor
		}
		cache.sendAttempt(o)
	}
}

// waitForCache keeps o in the client, because a silent cache would read all copies when it returns.
// The jitter spreads the backlog.
func (c *Client) waitForCache(o *Operation, lastFailure *wire.Error, wait time.Duration) {
	c.loop.After(min(addJitter(c.loop, wait), o.deadline-c.loop.Now()), func() {
		if c.group.tryStall(o) {
			c.resendOperation(o, lastFailure, min(2*wait, maxCacheWait))
		} else {
			c.abortOperation(o, lastFailure)
		}
	})
}

// isExpired reports whether o must get no further attempt.
func (c *Client) isExpired(o *Operation) bool {
	return o.isCanceled || c.loop.Now() >= o.deadline ||
		o.firstSentAt != nil && c.loop.WallTime().Sub(o.firstSentAt.AsTime()) > deduplicationWindow
}

// abortOperation fails o with its last failure. RESOURCE_EXHAUSTED promises that nothing changed,
// so it must not follow an attempt that may have been applied.
func (c *Client) abortOperation(o *Operation, failure *wire.Error) {
	if failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED && o.isOutcomeUnknown {
		failure = newPartialShedError("an earlier attempt may have been applied, and the last was shed", failure)
	}
	c.finishOperation(o, nil, failure)
}

// newPartialShedError replaces refusal for an operation that may have changed something, which explanation describes.
func newPartialShedError(explanation string, refusal *wire.Error) *wire.Error {
	return &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: explanation + ": " + refusal.Message, RetryAfterMilliseconds: refusal.RetryAfterMilliseconds}
}
