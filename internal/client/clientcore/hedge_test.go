package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowTailOfOtherCachesDelaysNoHedgeFromAStoppedOne(t *testing.T) {
	const getCount = 60
	f := newFixture(t, Config{})
	f.runLoad(getCount, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(getCount)
	for _, address := range []string{"b", "c"} {
		health, now := &f.client.router.getCache(address).health, f.world.Now()
		for range 20 {
			for range 9 {
				health.RecordReply(now-time.Millisecond, now)
			}
			health.RecordReply(now-80*time.Millisecond, now)
		}
		require.Greater(t, health.Latency.GetHedgeDelay(), 90*time.Millisecond)
	}

	f.caches["a"].Pause()
	pausedAt := f.world.Now()
	for index := range getCount / 2 {
		f.startGet("clips", index)
	}
	f.waitForResults(getCount + getCount/2)
	require.Empty(t, f.failures)
	require.Less(t, f.world.Now()-pausedAt, 50*time.Millisecond)
}

func TestStoppedCacheGetsNoCallsAfterItsFirstPenalty(t *testing.T) {
	f := newFixture(t, Config{})
	runGets := func(count int) (stoppedCacheCalls int) {
		for index := range count {
			o := f.startGet("clips", index)
			f.world.RunFor(2 * time.Millisecond)
			if f.client.router.pickCache(&cacheOrder{cell: 1, keyHash: o.keyHash}).peer.Address() == "b" {
				stoppedCacheCalls++
			}
		}
		return stoppedCacheCalls
	}
	require.NotZero(t, runGets(100))
	f.caches["b"].Pause()
	runGets(30)
	require.Zero(t, runGets(200))
	f.caches["b"].Resume()
	require.NotZero(t, runGets(100))
}
