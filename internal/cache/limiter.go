package cache

import (
	"cmp"
	"slices"
	"sync"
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
	// minUsagePeriod is the shortest period over which a cache measures the usage of a limit.
	minUsagePeriod = 200 * time.Millisecond
	// A cache still reports its requests for usageMemory after the last. One burst can spend the tokens of that long, so
	// caches that take turns would otherwise each get the share of the few that are busy at a time.
	usageMemory = limitBurstPeriod + maxQueueTime
)

// limiter has a cache's shares of the accounts' limits, which the admitters of its loops enforce together. HTTP calls move
// from loop to loop, so a share for each would be saved up by the idle ones. Any loop may call findLimit, and only the first the rest.
type limiter struct {
	// limits is nil while no account has one. It is that of the settings with revision, and is never modified.
	limits     atomic.Pointer[limitTable]
	revision   uint64
	measuredAt time.Duration
	// usages is of the period that ended at measuredAt.
	usages []*wire.LimitUsage
}

type limitTable map[limitKey]*accountLimit

func (l *limiter) getLimits() limitTable {
	if limits := l.limits.Load(); limits != nil {
		return *limits
	}
	return nil
}

type limitKey struct {
	account string
	kind    wire.LimitKind
}

// accountLimit is the limit of one account's reads or writes. It is safe for concurrent use.
type accountLimit struct {
	mutex sync.Mutex
	// now never decreases, although each loop has its own time.
	now time.Duration
	// clusterRate is 0 if the account is blocked.
	clusterRate float64
	tokens      admission.TokenBucket
	// startCount and isThrottled describe the current period, and lastRate the one before.
	startCount  int
	isThrottled bool
	lastRate    float64
	// recentPeriods has those with a start that have ended within usageMemory, oldest first.
	recentPeriods []usagePeriod
}

type usagePeriod struct {
	endedAt    time.Duration
	startCount int
}

// findLimit returns the limit of a client's request, or nil. The consumers of queues free space, so they have none.
func (l *limiter) findLimit(m *method.Method, request *wire.Message) *accountLimit {
	limits := l.getLimits()
	if limits == nil || m.IsQueueCall {
		return nil
	}
	target := m.GetTarget(request)
	key := limitKey{cmp.Or(target.Account, target.Bucket), wire.LimitKind_LIMIT_KIND_READS}
	if m.Kind == method.KindWrite {
		key.kind = wire.LimitKind_LIMIT_KIND_WRITES
	}
	return limits[key]
}

// lock takes the mutex, and advances a.now.
func (a *accountLimit) lock(now time.Duration) {
	a.mutex.Lock()
	a.now = max(a.now, now)
}

func (a *accountLimit) isBlocked() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.clusterRate == 0
}

// hasToken reports whether a request may start now.
func (a *accountLimit) hasToken(now time.Duration) bool {
	a.lock(now)
	defer a.mutex.Unlock()
	hasToken := a.clusterRate > 0 && a.tokens.GetDelay(a.now) == 0
	a.isThrottled = a.isThrottled || !hasToken
	return hasToken
}

func (a *accountLimit) chargeRequest() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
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
	for key, limit := range l.getLimits() {
		limit.setShare(totalsByKey[key], now)
	}
}

func (a *accountLimit) setShare(total *wire.LimitUsage, now time.Duration) {
	a.lock(now)
	defer a.mutex.Unlock()
	if a.clusterRate > 0 {
		a.tokens.SetRate(admission.GetLimitShare(a.clusterRate, a.lastRate, total), a.now)
	}
}

// setClusterRate is followed by setShare. Until then, tokens come at shareRate, where 0 is no limit.
func (a *accountLimit) setClusterRate(clusterRate, shareRate float64, now time.Duration) {
	a.lock(now)
	defer a.mutex.Unlock()
	a.clusterRate = clusterRate
	a.tokens.SetRate(shareRate, a.now)
}

func (l *limiter) replaceLimits(settings *wire.Settings, now time.Duration) {
	previous, limits := l.getLimits(), limitTable{}
	addLimit := func(key limitKey, rate *uint32) {
		if rate != nil {
			limits[key] = cmp.Or(previous[key], &accountLimit{tokens: admission.TokenBucket{MaxAge: limitBurstPeriod}})
			limits[key].setClusterRate(float64(*rate), float64(*rate), now)
		}
	}
	for _, limit := range settings.GetLimits() {
		addLimit(limitKey{limit.Account, wire.LimitKind_LIMIT_KIND_READS}, limit.ReadsPerSecond)
		addLimit(limitKey{limit.Account, wire.LimitKind_LIMIT_KIND_WRITES}, limit.WritesPerSecond)
	}
	if l.revision = settings.GetRevision(); len(limits) == 0 {
		l.limits.Store(nil)
	} else {
		l.limits.Store(&limits)
	}
	for key, removed := range previous {
		if limits[key] == nil { // Waiting requests still refer to it.
			removed.setClusterRate(1, 0, now)
		}
	}
}

func (l *limiter) measureUsages(period, now time.Duration) {
	var usages []*wire.LimitUsage
	for key, limit := range l.getLimits() {
		if usage := limit.finishPeriod(period, now); usage != nil {
			usage.Account, usage.Kind = key.account, key.kind
			usages = append(usages, usage)
		}
	}
	l.measuredAt, l.usages = now, admission.SumLimitUsages(usages)
}

// finishPeriod returns nil if there is no usage to report.
func (a *accountLimit) finishPeriod(period, now time.Duration) (usage *wire.LimitUsage) {
	a.lock(now)
	defer a.mutex.Unlock()
	a.lastRate = float64(a.startCount) / period.Seconds()
	a.recentPeriods = slices.DeleteFunc(a.recentPeriods, func(p usagePeriod) bool { return now-p.endedAt >= usageMemory })
	if a.startCount > 0 {
		a.recentPeriods = append(a.recentPeriods, usagePeriod{now, a.startCount})
	}
	var recentRate float64
	for _, p := range a.recentPeriods {
		recentRate += float64(p.startCount) / usageMemory.Seconds()
	}
	switch {
	case a.clusterRate == 0:
	case a.isThrottled || a.tokens.GetDelay(a.now) > 0:
		usage = &wire.LimitUsage{LoopCount: 1, ThrottledLoopCount: 1}
	case recentRate > 0:
		usage = &wire.LimitUsage{LoopCount: 1, UnthrottledRate: cmp.Or(a.lastRate, recentRate)}
	}
	a.startCount, a.isThrottled = 0, false
	return usage
}
