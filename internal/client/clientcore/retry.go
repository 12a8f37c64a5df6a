package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// maxImmediateFailovers is how many unreachable caches an operation skips without a backoff.
	maxImmediateFailovers = 4
	// An operation without a responsive cache looks for one at intervals that double between these bounds.
	minCacheWait, maxCacheWait = 40 * time.Millisecond, 250 * time.Millisecond
	// deduplicationWindow is how long after first_sent_at a write can still be applied.
	deduplicationWindow = 30 * time.Second

	// A datagram is overdue after overdueLatencyFactor times the cache's mean read latency, and at the
	// earliest after minOverdueAge.
	overdueLatencyFactor = 8
	minOverdueAge        = 40 * time.Millisecond
	// Each call that is proven lost exempts repeatsPerLoss further repeats from the budget. The repeats
	// thus double per round trip while they find losses, and stop when they find none.
	repeatsPerLoss = 2

	// Each success adds to the retry budget, which returns to idleRetryTokens with the time constant
	// retryTokenLifetime. Both the burst and the rate of retries thus follow the client's own traffic.
	// A fixed allowance would be multiplied by the number of clients.
	maxRetryTokens        = 100
	idleRetryTokens       = 5
	retryTokensPerSuccess = 0.1
	retryTokenLifetime    = 5 * time.Second
)

// retryBudget is a token bucket that keeps retries from multiplying the load on an overloaded cell.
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

func (b *retryBudget) recordSuccess(now time.Duration) {
	b.advanceTime(now)
	b.tokens = min(b.tokens+retryTokensPerSuccess, maxRetryTokens)
}

func (b *retryBudget) tryAcquire(now time.Duration) bool {
	b.advanceTime(now)
	if b.tokens < 1 {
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

func isRetryable(code wire.Code) bool {
	return code == wire.Code_CODE_RESOURCE_EXHAUSTED || code == wire.Code_CODE_UNAVAILABLE ||
		code == wire.Code_CODE_DEADLINE_EXCEEDED
}

// retryOperation handles a retryable failure of o. isCacheDown means that the connection failed or
// is silent, as opposed to the cache reporting failure.
func (c *Client) retryOperation(o *Operation, failure *wire.Error, isCacheDown bool) {
	o.failureCount++
	if failure.Code != wire.Code_CODE_RESOURCE_EXHAUSTED {
		o.isOutcomeUnknown = o.firstSentAt != nil
		if !isCacheDown {
			o.rank++ // The cache may be starting, stopping or cut off from the stores.
			o.hasAdvancedRank = true
		}
	}
	delay, isAllowed := c.chooseRetryDelay(o, failure, isCacheDown)
	switch {
	case !isAllowed:
		c.abortOperation(o, failure)
	case delay == 0:
		c.resendOperation(o, failure, minCacheWait)
	default:
		c.loop.After(delay, func() { c.resendOperation(o, failure, minCacheWait) })
	}
}

func (c *Client) chooseRetryDelay(o *Operation, failure *wire.Error, isCacheDown bool) (time.Duration, bool) {
	if c.isExpired(o) {
		return 0, false
	}
	if failure.Code == wire.Code_CODE_DEADLINE_EXCEEDED && c.loop.Now()-o.sentAt >= maxBackoff {
		// The attempt itself took longer than any backoff. Without budget the next one waits longer
		// instead of starting later, so that it still succeeds as soon as a leader is elected.
		o.hasLongAttempts = o.hasLongAttempts || !c.getRetryBudget(o.cell).tryAcquire(c.loop.Now())
		return 0, true
	}
	// A failed connection holds no copy of the request, and tryFailOver has permitted the move from a silent one.
	if isCacheDown {
		if o.failureCount <= maxImmediateFailovers && c.router.pickCache(o).peer.IsResponsive() {
			return 0, true
		}
	} else if o.failureCount == 1 && failure.Code == wire.Code_CODE_UNAVAILABLE && failure.RetryAfterMilliseconds == 0 {
		return 0, true
	}
	backoff := getBackoff(o.failureCount)
	if !isCacheDown && !c.getRetryBudget(o.cell).tryAcquire(c.loop.Now()) {
		// Without budget, shed work fails. Anything else is retried at the lowest rate.
		if failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED && !o.isOutcomeUnknown {
			return 0, false
		}
		backoff = maxBackoff
	}
	retryAfter := time.Duration(failure.RetryAfterMilliseconds) * time.Millisecond
	delay := addJitter(c.loop, max(backoff, retryAfter))
	return delay, delay < o.deadline-c.loop.Now()
}

// tryFailOver reports whether the attempt of o at the silent cache should move to another. A cache
// that is only slow will still execute it, so only the first move and that out of the cell are
// outside the budget.
func (c *Client) tryFailOver(cache *cacheConn, o *Operation) bool {
	next := c.router.pickCache(o)
	if !next.peer.IsResponsive() {
		return false
	}
	return o.failureCount == 0 || c.router.isInCell(cache, o) && !c.router.isInCell(next, o) ||
		c.getRetryBudget(o.cell).tryAcquire(c.loop.Now())
}

// repeatOverdueAttempts sends the attempts whose datagram may have been lost again, over the stream.
// The first exemptCount of them are outside the budget. One that neither covers waits for its timeout.
func (c *Client) repeatOverdueAttempts(cache *cacheConn, exemptCount int) {
	if cache.inFlightCount == 0 {
		return
	}
	now := c.loop.Now()
	overdueAge := max(minOverdueAge, overdueLatencyFactor*cache.batch.meanLatency)
	for _, a := range cache.attempts {
		o := a.operation
		if o == nil || !o.message.MayBeLost || o.isCanceled || now-o.sentAt < overdueAge {
			continue
		}
		if exemptCount--; exemptCount >= 0 || c.getRetryBudget(o.cell).tryAcquire(now) {
			o.isOutcomeUnknown = o.firstSentAt != nil // One copy may be shed and the other applied.
			o.isRepeated = true
			cache.peer.RepeatCall(&o.message)
		}
	}
}

// detectLoss ends the repeat of o, if any. A reply has the MayBeLost of the copy that it answers, and a
// cache that is only slow answers the first copy first. So a success without it proves a loss, which
// has probably hit other calls too.
func (c *Client) detectLoss(cache *cacheConn, o *Operation, reply *wire.Message) {
	if o.isRepeated && !reply.MayBeLost && reply.GetError() == nil {
		c.repeatOverdueAttempts(cache, repeatsPerLoss)
	}
	o.isRepeated = false
}

// resendOperation sends the next attempt of o. If its cache is awaiting a probe, it tries again after cacheWait.
func (c *Client) resendOperation(o *Operation, lastFailure *wire.Error, cacheWait time.Duration) {
	if c.isClosed {
		c.finishOperation(o, nil, newClosedError())
	} else if c.isExpired(o) {
		c.abortOperation(o, lastFailure)
	} else if cache := c.router.pickCache(o); cache.isAwaitingProbe() {
		c.waitForCache(o, lastFailure, cacheWait)
	} else {
		cache.sendAttempt(o)
	}
}

// waitForCache keeps o in the client, because a silent cache would read all copies when it returns.
// The jitter spreads the backlog.
func (c *Client) waitForCache(o *Operation, lastFailure *wire.Error, wait time.Duration) {
	c.loop.After(min(addJitter(c.loop, wait), o.deadline-c.loop.Now()), func() {
		c.resendOperation(o, lastFailure, min(2*wait, maxCacheWait))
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
		failure = &wire.Error{
			Code:                   wire.Code_CODE_UNAVAILABLE,
			Message:                "an earlier attempt may have been applied, and the last was shed: " + failure.Message,
			RetryAfterMilliseconds: failure.RetryAfterMilliseconds,
		}
	}
	c.finishOperation(o, nil, failure)
}
