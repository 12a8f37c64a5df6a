package cache

import (
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// These bound the queue of replies on the way back from a peer. Their sizes are unknown in advance, so the unit
// is one read. A store's target is half of readTimeout. Forwarded reads are also in flight while they are held
// because of congestion, and then complete in bursts.
var (
	fetchPolicy         = admission.DelayPolicy{Threshold: 60 * time.Millisecond, Target: readTimeout / 2, MinLimit: 16}
	forwardedReadPolicy = admission.DelayPolicy{Threshold: 60 * time.Millisecond, Target: 2 * rpc.MaxSendInterval, MinLimit: 64, Timeout: lateDelay}
)

// readLimiter bounds the number of one loop's reads at a store or at a cache of another cell, fairly per account.
type readLimiter struct {
	accounts *admission.FairLimiter
	policy   *admission.DelayPolicy
	delay    admission.DelayLimit
	path     admission.PathDelay
}

func newReadLimiter(policy *admission.DelayPolicy) readLimiter {
	return readLimiter{accounts: admission.NewFairLimiter(math.MaxInt32), policy: policy}
}

func (l *readLimiter) tryAcquire(account uint32, now time.Duration) bool {
	if !l.accounts.TryAcquireWithin(account, 1, l.delay.GetFreeCost(*l.policy, now)) {
		return false
	}
	l.delay.Acquire(1)
	return true
}

// recordReplies records that readCount reads have succeeded. They were admitted at admittedAt, and until queuedAt
// they may have waited for other reasons. Only the whole latency shows the path, because that wait can end early.
func (l *readLimiter) recordReplies(readCount int, admittedAt, queuedAt, now time.Duration) {
	queueDelay := max(0, l.path.RecordLatency(now-admittedAt, now)-(queuedAt-admittedAt))
	l.delay.RecordCompletion(*l.policy, now-queueDelay, now, readCount)
}

func (l *readLimiter) release(account uint32) {
	l.accounts.Release(account, 1)
	l.delay.Release(1)
}
