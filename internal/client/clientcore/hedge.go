package clientcore

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// hedgeCheckInterval is how often a client with outstanding operations looks for overdue attempts.
	hedgeCheckInterval = 10 * time.Millisecond
	// A hedge that succeeds promptly returns more tokens than it took. So hedges double per check
	// while they help, and stay within the budget when all caches are slow.
	tokensPerUsefulHedge = 2
	// A check of one list ends after maxSkippedAttempts that it cannot hedge. The later ones are younger.
	maxSkippedAttempts = 16
	// A cache that has answered none of minSilentAttempts for silenceFactor mean latencies has stopped.
	minSilentAttempts = 4
	silenceFactor     = 3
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
	if c.proxy != nil {
		c.proxy.closeIfSilent()
	}
	for _, cache := range c.router.caches {
		for kind := range cache.unhedged {
			c.hedgeOldestAttempts(&cache.unhedged[kind])
		}
		c.router.avoidIfSlow(cache)
		// One call stands for the backlog, which can be too long to test in every check. It is tested as a get, which leaves first.
		if !cache.sender.IsEmpty() && c.shouldLeaveQueue(cache, cache.sender.Peek(), method.KindLookup) {
			cache.redirectWaitingAttempts(func(o *Operation) bool { return c.shouldLeaveQueue(cache, o, o.method.Kind) })
		}
	}
}

// getHedgeDelayFrom returns the age at which a call of kind goes from first to c. The tail of c's latency does not apply if first
// has stopped: its failure raises that tail, and no single slow call explains the silence of all.
func (c *cacheConn) getHedgeDelayFrom(first *cacheConn, kind method.Kind) time.Duration {
	delay, meanLatency := c.getHedgeDelay(kind), c.getExpectedLatency()
	maxSilence := max(hedgePolicy.MinDelay, silenceFactor*max(c.getLatency(kind).GetMean(), meanLatency))
	if meanLatency > 0 && first.inFlightCount >= minSilentAttempts && first.sender.GetSilence() >= maxSilence && c.peer.GetSilence() < maxSilence {
		return min(delay, maxSilence)
	}
	return delay
}

// shouldLeaveQueue reports whether o, which waits for credit from cache, should go elsewhere. A silent cache grants
// none, so o has no attempt to hedge. It moves on by the rule of a hedge of the given kind, and then skips cache.
func (c *Client) shouldLeaveQueue(cache *cacheConn, o *Operation, kind method.Kind) bool {
	if !cache.peer.CheckResponsiveness() || c.router.pickCache(&o.cacheOrder) != cache {
		return true
	}
	order, silence := o.cacheOrder, cache.sender.GetSilence()
	order.skipCache(cache, c.loop.Now()-silence)
	next := c.router.pickCache(&order)
	delay := next.getHedgeDelayFrom(cache, kind) + next.sender.GetSendInterval() // o would wait for a packet there too.
	if next == cache || silence < delay || !next.sender.IsEmpty() || next.peer.GetSilence() >= hedgePolicy.MinDelay {
		return false
	}
	if kind == o.method.Kind {
		o.cacheOrder = order
	}
	return true
}

func (c *Client) hedgeOldestAttempts(list *attemptList) {
	latestSentAt := c.loop.Now() - hedgePolicy.MinDelay
	for a, skippedCount := list.first, 0; a != nil && a.sentAt <= latestSentAt && skippedCount < maxSkippedAttempts; {
		oldest := a
		a = a.next
		if c.isExpired(oldest.operation) || c.tryHedge(oldest) {
			list.remove(oldest)
		} else {
			skippedCount++
		}
	}
}

// tryHedge sends a copy of first if that is overdue, and there is both retry budget and credit.
func (c *Client) tryHedge(first *attempt) bool {
	o, now := first.operation, c.loop.Now()
	order, budget := o.cacheOrder, c.getRetryBudget(o.cell)
	order.skipCache(first.cache, first.sentAt)
	next := c.router.pickCache(&order)
	delay := next.getHedgeDelayFrom(first.cache, o.method.Kind)
	if first.cache.peer.GetSilence() < delay { // Both caches answer, and next may have no packet to spare.
		delay += next.sender.GetSendInterval()
	}
	if now-o.sentAt < delay || next == first.cache && !first.mayBeLost || !next.peer.CheckResponsiveness() || !budget.hasToken(now) {
		return false
	}
	if first.cache.peer.CheckResponsiveness() && !first.cache.hedges.hasAllowance(now, first.cache.sender.GetSilence()) {
		return false
	}
	ticket, isSpent := next.sender.TrySpendEarly(o.getWork())
	if !isSpent {
		return false
	}
	budget.tokens--
	first.cache.hedges.allowance--
	o.cacheOrder = order
	hedge := next.startAttempt(o, ticket, false)
	hedge.isHedge, hedge.sibling, first.sibling = true, first, hedge
	return true
}

// recordSuccess learns from the attempt that has completed its operation.
func (c *Client) recordSuccess(winner *attemptState) {
	o, now, tokens := winner.operation, c.loop.Now(), retryTokensPerSuccess
	// A late success proves nothing: an election, for example, delays a write at every cache.
	if o.skippedCache != nil && now-winner.sentAt < winner.cache.getHedgeDelay(o.method.Kind) {
		if o.skippedCache != winner.cache {
			o.skippedCache.health.Penalize(o.skippedSentAt, now)
		}
		if winner.isHedge {
			tokens = tokensPerUsefulHedge
			if o.skippedCache.hedges.recordUsefulHedge(now); o.skippedCache.hedges.hasDeferredHedge {
				c.earlyHedgeCheck.Schedule()
			}
		}
	}
	c.getRetryBudget(o.cell).addTokens(tokens, now)
	winner.cache.recordLatency(o, winner.sentAt)
	c.router.renewBypass(&o.cacheOrder, winner.cache)
}
