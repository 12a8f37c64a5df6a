package clientcore

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

const (
	minAttemptLimit, maxAttemptLimit = 4, 1 << 30
	// An account without an attempt in flight has idleAccountFactor times the limit, which heavy ones cannot fill.
	idleAccountFactor = 4
	// limitPerSuccess is also the number of refusals for each success in a lasting overload.
	limitPerSuccess = 0.25
	// throughputWindow is well below maxAttemptTimeout, so a cache answers what the limit admits in time.
	throughputWindow = 250 * time.Millisecond
	// attemptLimitLifetime follows the last refusal. A limit that has not been used since would refuse the next burst.
	attemptLimitLifetime = 3 * time.Second
)

// attemptLimit bounds the attempts in flight to a cache that has reported that it is saturated. A refusal costs
// such a cache much of what an answer does, so only its clients can keep it from doing nothing else.
//
// Like a congestion window, it rises with each success. Each such refusal lowers it by one, and at least to what
// has succeeded in throughputWindow.
type attemptLimit struct {
	// limit applies until expiresAt.
	limit     float64
	expiresAt time.Duration
	accounts  *admission.FairLimiter
	// waiting has the operations beyond the limit: the retries, and then the first attempts in the order of arrival.
	waiting []*Operation
	// successCount is that of the window that ends at windowEnd, and previousCount that of the one before.
	successCount, previousCount int
	windowEnd                   time.Duration
}

func (l *attemptLimit) advanceWindow(now time.Duration) {
	if now < l.windowEnd {
		return
	}
	if l.previousCount, l.successCount = l.successCount, 0; now >= l.windowEnd+throughputWindow {
		l.previousCount = 0
	}
	l.windowEnd = now + throughputWindow
}

func (l *attemptLimit) recordSaturation(pendingCount int, now time.Duration) {
	if l.advanceWindow(now); l.accounts == nil {
		l.accounts = admission.NewFairLimiter(maxAttemptLimit)
	}
	usedLimit := admission.GetFilledCapacity(min(pendingCount, max(l.successCount, l.previousCount)))
	if now >= l.expiresAt {
		l.limit = maxAttemptLimit
	}
	l.limit, l.expiresAt = max(minAttemptLimit, min(l.limit-1, float64(usedLimit))), now+attemptLimitLifetime
}

func (l *attemptLimit) recordSuccess(now time.Duration) {
	l.advanceWindow(now)
	l.successCount++
	l.limit += limitPerSuccess
}

func (c *cacheConn) countPendingAttempts() int {
	return c.inFlightCount + len(c.held) + len(c.batch.operations)
}

// tryAdmitAttempt reports whether the next attempt of o may go to cache now. Otherwise o waits for its turn, for
// at most half of its remaining time. A first attempt has that half once, for its window and for this together:
// each further wait would prolong the backlog that a flood leaves.
func (c *Client) tryAdmitAttempt(cache *cacheConn, o *Operation) bool {
	l := &cache.limit
	if (len(l.waiting) == 0 || l.waiting[0].account != o.account) && cache.tryAcquireAttempt(o) {
		return true
	}
	if o.latestStart == 0 || o.sentAt != 0 {
		o.latestStart = c.loop.Now() + (o.deadline-c.loop.Now())/2
	}
	if o.sentAt == 0 {
		l.waiting = append(l.waiting, o)
	} else { // A retry has too little time left to pass the whole queue again.
		l.waiting = slices.Insert(l.waiting, 0, o)
	}
	return false
}

func (c *cacheConn) tryAcquireAttempt(o *Operation) bool {
	l := &c.limit
	if c.loop.Now() >= l.expiresAt {
		return true
	}
	account, limit := o.account, int(l.limit)
	if l.accounts.IsIdle(account) {
		limit *= idleAccountFactor
	}
	if !l.accounts.TryAcquireWithin(account, 1, limit-c.countPendingAttempts()) {
		return false
	}
	o.admittedBy = l.accounts
	return true
}

// resumeWaitingAttempts sends or ends the first operations that wait for cache, as far as it can.
func (c *Client) resumeWaitingAttempts(cache *cacheConn) {
	for l := &cache.limit; len(l.waiting) > 0; {
		o := l.waiting[0]
		hasEnded := c.tryEndAttemptWait(cache, o)
		if !hasEnded && !cache.tryAcquireAttempt(o) {
			return
		}
		if l.waiting[0], l.waiting = nil, l.waiting[1:]; !hasEnded {
			cache.sendAttempt(o)
		}
	}
}

// tryEndAttemptWait fails or reroutes the waiting o in a later iteration, if it may no longer go to cache.
func (c *Client) tryEndAttemptWait(cache *cacheConn, o *Operation) bool {
	isOverdue := c.checkWaitTimeout(o)
	if !isOverdue && !c.isClosed && !c.isExpired(o) && cache.peer.CheckResponsiveness() {
		return false
	}
	failure := newError(wire.Code_CODE_RESOURCE_EXHAUSTED,
		"cache %s is saturated, and the account's calls wait for half of their time in the client's queue", cache.peer.Address())
	if isOverdue {
		c.loop.Post(func() { c.abortOperation(o, failure) })
	} else {
		c.loop.Post(func() { c.resendOperation(o, failure, minCacheWait) })
	}
	return true
}

func (o *Operation) releaseAdmission() {
	if o.admittedBy != nil {
		o.admittedBy.Release(o.account, 1)
		o.admittedBy = nil
	}
}
