package clientcore

import "time"

const (
	// A cache that answers earns one hedge per probeInterval, and one that is silent one per check, up to maxProbeCount.
	probeInterval, maxProbeCount = 50 * time.Millisecond, 2
	// proofLifetime covers the checks that follow a useful hedge.
	proofLifetime = 3 * hedgeCheckInterval
)

// hedgePacer decides how many of one cache's overdue calls are hedged. In a backlog all calls are overdue, and the oldest are
// about to be answered, so their copies would only add to it. A few probes therefore go first, and the others follow only if
// those are useful. journal/stall-recovery.md has the measurements.
type hedgePacer struct {
	// allowance is the number of hedges that may start. It exceeds maxProbeCount only until proofLifetime after provenAt.
	allowance            float64
	refilledAt, provenAt time.Duration
	// hasDeferredHedge is set if the latest overdue call has found no allowance.
	hasDeferredHedge bool
}

// hasAllowance reports whether one more call may be hedged. The caller then subtracts 1 from allowance.
func (p *hedgePacer) hasAllowance(now, silence time.Duration) bool {
	interval, isProven := probeInterval, now-p.provenAt < proofLifetime
	if silence >= hedgePolicy.MinDelay {
		if isProven {
			p.hasDeferredHedge = false
			return true
		}
		interval = hedgeCheckInterval
	}
	p.allowance, p.refilledAt = max(p.allowance, 0)+float64(now-p.refilledAt)/float64(interval), now
	if !isProven {
		p.allowance = min(p.allowance, maxProbeCount)
	}
	p.hasDeferredHedge = p.allowance < 1
	return !p.hasDeferredHedge
}

// recordUsefulHedge doubles the hedges of a cache that answers other calls, and permits all while it is silent.
func (p *hedgePacer) recordUsefulHedge(now time.Duration) {
	p.allowance, p.provenAt = max(p.allowance, 0)+tokensPerUsefulHedge, now
}
