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
