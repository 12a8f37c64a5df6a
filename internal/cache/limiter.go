package cache

import (
	"cmp"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// limitBurstPeriod is how long an account can save up its rate. Below its limit, random arrivals then rarely wait.
	limitBurstPeriod = time.Second
	// blockedRetryMilliseconds is the delay that the refusal of a blocked account suggests.
	blockedRetryMilliseconds = 1000
	// minUsagePeriod is the shortest period over which a loop measures the usage of a limit.
	minUsagePeriod = 200 * time.Millisecond
)

// limiter has one worker's shares of the accounts' limits, which its admitter enforces.
type limiter struct {
	// limits is nil while no account has one. It is that of the settings with revision.
	limits     map[limitKey]*accountLimit
	revision   uint64
	measuredAt time.Duration
	// usages is of the period that ended at measuredAt, in any order. Any goroutine may read it.
	usages atomic.Pointer[[]*wire.LimitUsage]
}

type limitKey struct {
	account string
	kind    wire.LimitKind
}

// accountLimit is the limit of one account's reads or writes.
type accountLimit struct {
	// clusterRate is 0 if the account is blocked.
	clusterRate float64
	tokens      admission.TokenBucket
	// startCount and isThrottled describe the current period, and lastRate the one before.
	startCount  int
	isThrottled bool
	lastRate    float64
}

// findLimit returns the limit of a client's request, or nil. The consumers of queues free space, so they have none.
func (l *limiter) findLimit(m *method.Method, request *wire.Message) *accountLimit {
	if l.limits == nil || m.IsQueueCall {
		return nil
	}
	target := m.GetTarget(request)
	key := limitKey{cmp.Or(target.Account, target.Bucket), wire.LimitKind_LIMIT_KIND_READS}
	if m.Kind == method.KindWrite {
		key.kind = wire.LimitKind_LIMIT_KIND_WRITES
	}
	return l.limits[key]
}

// hasToken reports whether a request may start now.
func (a *accountLimit) hasToken(now time.Duration) bool {
	hasToken := a.clusterRate > 0 && a.tokens.GetDelay(now) == 0
	a.isThrottled = a.isThrottled || !hasToken
	return hasToken
}

func (a *accountLimit) chargeRequest() {
	a.tokens.Charge(1)
	a.startCount++
}

// update adopts settings and the cluster's totals, which follow each heartbeat.
func (l *limiter) update(settings *wire.Settings, totals []*wire.LimitUsage, now time.Duration) {
	if settings.GetRevision() != l.revision {
		l.replaceLimits(settings, now)
	}
	if period := now - l.measuredAt; period >= minUsagePeriod {
		l.measureUsages(period, now)
	}
	totalsByKey := make(map[limitKey]*wire.LimitUsage, len(totals))
	for _, total := range totals {
		totalsByKey[limitKey{total.Account, total.Kind}] = total
	}
	for key, limit := range l.limits {
		if limit.clusterRate > 0 {
			limit.tokens.SetRate(admission.GetLimitShare(limit.clusterRate, limit.lastRate, totalsByKey[key]), now)
		}
	}
}

func (l *limiter) replaceLimits(settings *wire.Settings, now time.Duration) {
	previous := l.limits
	l.limits, l.revision = nil, settings.GetRevision()
	addLimit := func(key limitKey, rate *uint32) {
		if rate == nil {
			return
		}
		if l.limits == nil {
			l.limits = map[limitKey]*accountLimit{}
		}
		l.limits[key] = cmp.Or(previous[key], &accountLimit{tokens: admission.TokenBucket{MaxAge: limitBurstPeriod}})
		l.limits[key].clusterRate = float64(*rate)
		delete(previous, key)
	}
	for _, limit := range settings.GetLimits() {
		addLimit(limitKey{limit.Account, wire.LimitKind_LIMIT_KIND_READS}, limit.ReadsPerSecond)
		addLimit(limitKey{limit.Account, wire.LimitKind_LIMIT_KIND_WRITES}, limit.WritesPerSecond)
	}
	for _, removed := range previous { // Waiting requests still refer to it.
		removed.clusterRate = 1
		removed.tokens.SetRate(0, now)
	}
}

func (l *limiter) measureUsages(period, now time.Duration) {
	var usages []*wire.LimitUsage
	for key, limit := range l.limits {
		limit.lastRate = float64(limit.startCount) / period.Seconds()
		switch {
		case limit.clusterRate == 0:
		case limit.isThrottled || limit.tokens.GetDelay(now) > 0:
			usages = append(usages, &wire.LimitUsage{Account: key.account, Kind: key.kind, LoopCount: 1, ThrottledLoopCount: 1})
		case limit.startCount > 0:
			usages = append(usages, &wire.LimitUsage{Account: key.account, Kind: key.kind, LoopCount: 1, UnthrottledRate: limit.lastRate})
		}
		limit.startCount, limit.isThrottled = 0, false
	}
	l.measuredAt = now
	l.usages.Store(&usages)
}

// sumLimitUsages returns the last usages of all workers together.
func sumLimitUsages(workers []*worker) []*wire.LimitUsage {
	var reports [][]*wire.LimitUsage
	for _, w := range workers {
		if usages := w.limiter.usages.Load(); usages != nil {
			reports = append(reports, *usages)
		}
	}
	return admission.SumLimitUsages(reports...)
}
