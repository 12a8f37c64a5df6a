package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFairLimiterAdmitsLightAccountAmongHeavyOnes(t *testing.T) {
	for _, heavyCount := range []uint32{1, 3, 20} {
		limiter := NewFairLimiter(1000)
		for range 1000 {
			for account := range heavyCount {
				limiter.TryAcquire(account, 1)
			}
		}
		require.GreaterOrEqual(t, limiter.GetTotalCost(), 800)
		require.False(t, limiter.TryAcquire(0, 1))
		for range 5 {
			require.True(t, limiter.TryAcquire(heavyCount, 1))
		}
	}
}

func TestFairLimiterBoundsTotalAndForgetsIdleAccounts(t *testing.T) {
	const capacity, maxCost = 100, 30
	type grant struct {
		account uint32
		cost    int
	}
	limiter, random := NewFairLimiter(capacity), rand.New(rand.NewPCG(1, 1))
	var grants []grant
	for range 10000 {
		if g := (grant{random.Uint32N(500), 1 + random.IntN(maxCost)}); limiter.TryAcquire(g.account, g.cost) {
			grants = append(grants, g)
		} else {
			limiter.Release(grants[0].account, grants[0].cost)
			grants = grants[1:]
		}
		require.Less(t, limiter.GetTotalCost(), capacity+maxCost)
	}
	for _, g := range grants {
		limiter.Release(g.account, g.cost)
	}
	require.Zero(t, limiter.heldCosts.Len())
	require.True(t, limiter.TryAcquire(1, 10*capacity), "an idle limiter admits any cost")
	limiter.SetCapacity(100 * capacity)
	require.True(t, limiter.TryAcquire(1, 1))
}

func TestAdaptiveLimitFallsOncePerRoundTripAndRecovers(t *testing.T) {
	limit, now := NewAdaptiveLimit(10, 1000), time.Second
	limit.RecordSuccess(now-time.Millisecond, now, 1)
	for range 100 {
		limit.RecordSuccess(now, now+100*time.Millisecond, 1)
	}
	require.Equal(t, 800, limit.Get())

	for range 100 {
		now += time.Second
		limit.RecordOverload(now, now+time.Millisecond)
	}
	require.Equal(t, 10, limit.Get())

	for range 200 {
		now += time.Millisecond
		limit.RecordSuccess(now-time.Millisecond, now, limit.Get())
	}
	require.Equal(t, 1000, limit.Get())
}

func TestAdaptiveLimitAcceptsDistantServer(t *testing.T) {
	const latency = 60 * time.Millisecond
	limit := NewAdaptiveLimit(10, 1000)
	for now := time.Second; now < time.Minute; now += latency {
		limit.RecordSuccess(now-latency, now, limit.Get())
	}
	require.Equal(t, 1000, limit.Get())
}

func TestLargeRequestsOfOneAccountLeaveCapacityToOthers(t *testing.T) {
	for cost := 1; cost < 256; cost++ {
		limiter := NewFairLimiter(256)
		for range 256 {
			limiter.TryAcquire(1, cost)
		}
		require.True(t, limiter.TryAcquire(2, 1), "cost %d", cost)
	}
}

// queueModel is a queue behind a DelayLimit, in steps of a millisecond.
type queueModel struct {
	limit        DelayLimit
	now          time.Duration
	arrivalTimes []time.Duration
}

func (m *queueModel) runFor(duration time.Duration, arrivalsPerStep, completionsPerStep int) (refusedCount int) {
	policy := DelayPolicy{Threshold: 100 * time.Millisecond, Target: 150 * time.Millisecond, MinLimit: 10}
	for range duration / time.Millisecond {
		m.now += time.Millisecond
		for range arrivalsPerStep {
			if m.limit.GetFreeCost(policy, m.now) <= 0 {
				refusedCount++
				continue
			}
			m.limit.Acquire(1)
			m.arrivalTimes = append(m.arrivalTimes, m.now)
		}
		for range min(completionsPerStep, len(m.arrivalTimes)) {
			m.limit.RecordCompletion(policy, m.arrivalTimes[0], m.now, 1)
			m.limit.Release(1)
			m.arrivalTimes = m.arrivalTimes[1:]
		}
	}
	return refusedCount
}

func TestDelayLimitBoundsStandingQueueAndRecovers(t *testing.T) {
	var m queueModel
	require.Positive(t, m.runFor(3*time.Second, 40, 10))
	require.InEpsilon(t, 150*10, len(m.arrivalTimes), 0.1)

	m.runFor(3*time.Second, 0, 10)
	require.Zero(t, m.runFor(time.Millisecond, 50_000, 0), "an idle queue takes a burst again")
}

func TestDelayLimitIgnoresPauses(t *testing.T) {
	var m queueModel
	for range 10 {
		require.Zero(t, m.runFor(400*time.Millisecond, 2, 0)+m.runFor(200*time.Millisecond, 2, 10))
	}
}

func TestMinimumFallsOnlyWhileLateWorkKeepsCompleting(t *testing.T) {
	policy := DelayPolicy{Threshold: 60 * time.Millisecond, Target: 300 * time.Millisecond, MinLimit: 1000, Timeout: 800 * time.Millisecond}
	var limit DelayLimit
	now := time.Minute
	completeWork := func(count int, interval, delay time.Duration) float64 {
		for range count {
			now += interval
			limit.RecordCompletion(policy, now-delay, now, 1)
		}
		return limit.getMinLimit(policy)
	}
	limit.Acquire(200)
	require.EqualValues(t, 1000, completeWork(100, 50*time.Millisecond, time.Second), "late work that is not due to the minimum")
	limit.Acquire(600)
	require.EqualValues(t, 1000, completeWork(100, 50*time.Millisecond, 700*time.Millisecond), "slow work")
	require.EqualValues(t, 1000, completeWork(10, time.Second, time.Second), "a disk that syncs once a second")
	completeWork(1, 5*time.Second, 5*time.Second)
	require.InDelta(t, 1000, completeWork(100, 100*time.Microsecond, 5*time.Second), 20, "the backlog of a pause")
	require.InDelta(t, 50, completeWork(100, 50*time.Millisecond, time.Second), 1, "a slow link")
	require.EqualValues(t, 1000, completeWork(150, 200*time.Millisecond, 600*time.Millisecond), "slow work that is in time again")
	require.GreaterOrEqual(t, limit.GetFreeCost(policy, now), 200)
}
