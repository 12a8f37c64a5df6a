package admission

import (
	"cmp"
	"time"
)

// defaultMaxTokenAge is that of a TokenBucket without MaxAge.
const defaultMaxTokenAge = 50 * time.Millisecond

// TokenBucket limits the rate at which a resource starts work. Work is charged after it has started, so the balance
// can be negative. The zero value has no limit.
type TokenBucket struct {
	// MaxAge is how long the bucket saves up unused tokens.
	MaxAge time.Duration
	// rate is in tokens per second, or 0 for no limit.
	rate, tokens float64
	updatedAt    time.Duration
}

// SetRate sets the tokens per second from now on. 0 ends the limit, and forgives any debt.
func (b *TokenBucket) SetRate(rate float64, now time.Duration) {
	b.refill(now)
	b.rate = rate
	if rate == 0 {
		b.tokens = 0
	}
}

// IsLimited reports whether the bucket has a rate.
func (b *TokenBucket) IsLimited() bool { return b.rate > 0 }

// GetDelay returns the time from now until work may start.
func (b *TokenBucket) GetDelay(now time.Duration) time.Duration {
	if b.rate == 0 {
		return 0
	}
	b.refill(now)
	return time.Duration(max(0, -b.tokens) / b.rate * float64(time.Second))
}

// Charge takes count tokens, or returns them if count is negative.
func (b *TokenBucket) Charge(count int) {
	if b.rate > 0 {
		b.tokens -= float64(count)
	}
}

func (b *TokenBucket) refill(now time.Duration) {
	b.tokens = min(b.tokens+b.rate*(now-b.updatedAt).Seconds(), b.rate*cmp.Or(b.MaxAge, defaultMaxTokenAge).Seconds())
	b.updatedAt = now
}
