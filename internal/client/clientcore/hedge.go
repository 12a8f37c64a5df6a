package clientcore

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// hedgeCheckInterval is how often a client with outstanding operations looks for overdue attempts.
	hedgeCheckInterval = 10 * time.Millisecond
	// A hedge that succeeds promptly returns more tokens than it took. So hedges double per check
	// while they help, and stay within the budget when all caches are slow.
	tokensPerUsefulHedge = 2
	// A cache sheds writes for its own queue only while all take longer than unqueuedWriteLatency. If another is as
	// slow, the store is the cause.
	unqueuedWriteLatency = 60 * time.Millisecond
)

// hedgePolicy waits at least for the limit on the p99.9 of gets, because a second cache usually misses.
var hedgePolicy = rpc.HedgePolicy{MinDelay: 25 * time.Millisecond, MaxDelay: maxAttemptTimeout, DeviationFactor: 8}

// hedgeOverdueAttempts is the client's one response to a lost datagram and to a cache that is silent
// or slow. The first attempt stays in flight, and the first answer counts.
func (c *Client) hedgeOverdueAttempts() {
	if c.isClosed || c.outstandingCount == 0 {
		return
	}
	c.hedgeCheck.ScheduleAfter(hedgeCheckInterval)
	c.endOverdueWaits()
	latestSentAt := c.loop.Now() - hedgePolicy.MinDelay
	for _, cache := range c.router.caches {
		if cache.inFlightCount == 0 {
			continue
		}
		for _, a := range cache.attempts {
			if o := a.operation; o != nil && a.sibling == nil && o.sentAt <= latestSentAt && !c.isExpired(o) {
				c.hedgeIfOverdue(a)
			}
		}
	}
}

func (c *Client) hedgeIfOverdue(first *attempt) {
	o, now := first.operation, c.loop.Now()
	order := o.cacheOrder
	order.skipCache(first.cache, first.sentAt)
	next := c.router.pickCache(&order)
	if now-o.sentAt < next.getHedgeDelay(o) || next == first.cache && !first.mayBeLost ||
		!next.peer.CheckResponsiveness() || !c.getRetryBudget(o.cell).tryAcquire(now) {
		return
	}
	o.cacheOrder = order
	o.isOutcomeUnknown = o.isWrite() // One copy may be shed and the other applied.
	hedge := next.startAttempt(o, false)
	hedge.isHedge, hedge.sibling, first.sibling = true, first, hedge
}

// recordSuccess learns from the attempt that has completed its operation.
func (c *Client) recordSuccess(winner *attemptState) {
	o, now, tokens := winner.operation, c.loop.Now(), retryTokensPerSuccess
	// A late success proves nothing: an election, for example, delays a write at every cache.
	if o.skippedCache != nil && now-winner.sentAt < winner.cache.getHedgeDelay(o) {
		if o.skippedCache != winner.cache && (!o.wasShedLocally || now-winner.sentAt < unqueuedWriteLatency) {
			o.skippedCache.health.Penalize(o.skippedSentAt, now)
		}
		if winner.isHedge {
			tokens = tokensPerUsefulHedge
		}
	}
	c.getRetryBudget(o.cell).addTokens(tokens, now)
	winner.cache.limit.recordSuccess(now)
	winner.cache.recordLatency(o, winner.sentAt)
}
