package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxUnansweredWriteBytes is the most that any store admits.
	maxUnansweredWriteBytes = 64 << 20
	// maxUnsentWriteBytes bounds the output that waits for one connection.
	maxUnsentWriteBytes = 8 << 20
	// lateDelay at a peer leaves a request too little of its attempt, to which the Go client gives 900 ms.
	lateDelay = 800 * time.Millisecond
	// writeGracePeriod is how long after its deadline an unanswered write or forwarded read still counts as in flight.
	writeGracePeriod = 5 * time.Second
)

// writePolicy bounds the queue before a peer's own admission: in the connection, the network and the
// peer's socket. Its target is above those of a store, which sees the accounts of all caches.
var writePolicy = admission.DelayPolicy{Threshold: 60 * time.Millisecond, Target: 300 * time.Millisecond, MinLimit: 384 << 10, Timeout: lateDelay}

// writeLimiter bounds the bytes of one loop's writes at a store or at a cache of another cell, fairly per account.
// A write counts until the peer has answered it, even if its operation has ended.
type writeLimiter struct {
	peer     *rpc.Peer
	accounts *admission.FairLimiter
	limit    admission.DelayLimit
}

func newWriteLimiter(peer *rpc.Peer) writeLimiter {
	return writeLimiter{peer: peer, accounts: admission.NewFairLimiter(maxUnansweredWriteBytes)}
}

func (l *writeLimiter) tryAcquire(account uint32, byteCount int, now time.Duration) bool {
	freeBytes := l.limit.GetFreeCost(writePolicy, now)
	if unsentBytes := l.peer.BufferedBytes(); unsentBytes > maxUnsentWriteBytes/2 {
		freeBytes = min(freeBytes, maxUnsentWriteBytes-unsentBytes)
	}
	if !l.accounts.TryAcquireWithin(account, byteCount, freeBytes) {
		return false
	}
	l.limit.Acquire(byteCount)
	return true
}

func (l *writeLimiter) release(account uint32, byteCount int) {
	l.accounts.Release(account, byteCount)
	l.limit.Release(byteCount)
}
