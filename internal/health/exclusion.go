package health

import "time"

const (
	// A node that is excluded again within relapseWindow plus its last hold has relapsed. Each relapse doubles the hold.
	relapseWindow  = 30 * time.Second
	minRelapseHold = 5 * time.Second
	maxRelapseHold = 160 * time.Second
)

// Exclusion takes a node out of service for a lasting or frequent fault, and keeps it out for longer after each relapse.
type Exclusion struct {
	// delay is by how much the time with the fault must exceed the time without. minHold is the first hold.
	delay, minHold time.Duration

	// balance is that excess at updatedAt, between 0 and delay.
	balance, updatedAt  time.Duration
	wasFaulty, isActive bool
	// hold is how long the fault must be absent for the current or the last exclusion to end, and endsAt when it does or did.
	hold, endsAt time.Duration
}

// NewExclusion returns an inactive exclusion.
func NewExclusion(delay, minHold time.Duration) Exclusion {
	return Exclusion{delay: delay, minHold: minHold}
}

// Update records whether the node has the fault from now until the next call.
func (e *Exclusion) Update(isFaulty bool, now time.Duration) {
	if elapsed := now - e.updatedAt; e.wasFaulty {
		e.balance = min(e.balance+elapsed, e.delay)
	} else {
		e.balance = max(e.balance-elapsed, 0)
	}
	e.wasFaulty, e.updatedAt = isFaulty, now
	if isFaulty && (e.isActive || e.balance == e.delay) {
		e.Start(now, 0)
	} else if now >= e.endsAt {
		e.isActive = false
	}
}

// Start excludes the node without the delay, for at least minDuration.
func (e *Exclusion) Start(now, minDuration time.Duration) {
	switch {
	case e.isActive:
	case e.endsAt > 0 && now-e.endsAt < relapseWindow+e.hold:
		e.hold = min(max(2*e.hold, minRelapseHold), maxRelapseHold)
	default:
		e.hold = e.minHold
	}
	e.isActive, e.endsAt = true, max(e.endsAt, now+max(e.hold, minDuration))
}

// CancelRelapseHold forgets the earlier exclusions. It is for a node whose peers are all out of service too.
func (e *Exclusion) CancelRelapseHold() {
	if e.isActive {
		e.endsAt, e.hold = e.endsAt-(e.hold-e.minHold), e.minHold
	}
}

// IsActive reports whether the node is out of service.
func (e *Exclusion) IsActive() bool { return e.isActive }

// IsSuspected reports whether the node is out of service or a third of the way there.
func (e *Exclusion) IsSuspected() bool { return e.isActive || e.balance > e.delay/3 }
