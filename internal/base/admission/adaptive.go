package admission

import (
	"cmp"
	"time"
)

const (
	// maxQueueDelay is how far above the baseline a latency may be before it counts as overload.
	maxQueueDelay = 20 * time.Millisecond
	// The baseline rises by 1/baselineDriftDivisor of the elapsed time, so that it follows a path
	// that has become slower.
	baselineDriftDivisor = 1000
	decreaseFactor       = 0.8
	// increasePerCost raises the limit by 5% per round trip at full utilization.
	increasePerCost = 0.05
)

// AdaptiveLimit estimates how much work a server can have in flight without a standing queue.
// Like TCP's congestion window, it rises while replies are fast, and falls at most once per round
// trip when they are slow or refused. Times are monotonic.
type AdaptiveLimit struct {
	limit, minLimit, maxLimit float64

	baseline     time.Duration // the lowest recent latency; valid once lastSampleAt is set
	lastSampleAt time.Duration
	decreasedAt  time.Duration // work sent before this time says nothing about the current limit

	pauseTolerance time.Duration
	slowSince      time.Duration // the first slow reply since the last fast one, or 0
}

// NewAdaptiveLimit returns a limit that starts at maxLimit.
func NewAdaptiveLimit(minLimit, maxLimit int) *AdaptiveLimit {
	return &AdaptiveLimit{limit: float64(maxLimit), minLimit: float64(minLimit), maxLimit: float64(maxLimit)}
}

// SetPauseTolerance makes slow replies lower the limit only once no reply has been fast for duration. A
// server that was paused answers its backlog at once, and a lower limit would shed work during its next pause.
func (l *AdaptiveLimit) SetPauseTolerance(duration time.Duration) { l.pauseTolerance = duration }

// Get returns the current limit.
func (l *AdaptiveLimit) Get() int { return int(l.limit) }

// IsLowered reports whether there has been overload since the limit was last at its maximum.
func (l *AdaptiveLimit) IsLowered() bool { return l.limit < l.maxLimit }

// IsAtMinimum reports whether overload has lowered the limit as far as it goes.
func (l *AdaptiveLimit) IsAtMinimum() bool { return l.limit <= l.minLimit }

// RecordSuccess records that work of the given cost, sent at sentAt, was served at now.
func (l *AdaptiveLimit) RecordSuccess(sentAt, now time.Duration, cost int) {
	latency := now - sentAt
	if l.lastSampleAt == 0 {
		l.baseline = min(latency, maxQueueDelay)
	} else {
		l.baseline = min(latency, l.baseline+(now-l.lastSampleAt)/baselineDriftDivisor)
	}
	l.lastSampleAt = now

	if latency <= l.baseline+maxQueueDelay {
		l.slowSince = 0
		l.RecordProgress(cost)
	} else if l.slowSince = cmp.Or(l.slowSince, now); now-l.slowSince >= l.pauseTolerance {
		l.RecordOverload(sentAt, now)
	}
}

// RecordProgress records that work of the given cost was served, in a time that says nothing about a queue.
func (l *AdaptiveLimit) RecordProgress(cost int) {
	l.limit = min(l.maxLimit, l.limit+increasePerCost*float64(cost))
}

// RecordOverload records that work sent at sentAt was shed or had timed out at now.
func (l *AdaptiveLimit) RecordOverload(sentAt, now time.Duration) {
	if sentAt >= l.decreasedAt {
		l.limit = max(l.minLimit, l.limit*decreaseFactor)
		l.decreasedAt = now
	}
}
