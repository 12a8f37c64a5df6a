package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

const busyGap = 500 * time.Microsecond

// newBusyFixture returns a client with an affinity and a full retry budget, and the cache that it uses.
func newBusyFixture(t *testing.T) (f *fixture, cache string) {
	f = newFixture(t, Config{})
	f.offerAffinity(map[string]uint32{"a": 40_000, "b": 40_000, "c": 40_000})
	cache, share := f.measureLargestShare(busyGap, 10*time.Second)
	require.Greater(t, share, 0.95)
	return f, cache
}

func (f *fixture) runBusyLoad(duration time.Duration) {
	f.runLoad(int(duration/busyGap), busyGap, func(index int) { f.startGet("clips", index) })
}

// The successes of the gets pay for a copy of each write, which would only wait for the same election.
func TestWritesThatWaitAtEveryCacheAreProbedByFewHedges(t *testing.T) {
	const election, getsPerPut = 400 * time.Millisecond, 15
	f, _ := newBusyFixture(t)
	respondToGet := f.respond
	f.respond = func(cache string) *wire.Message {
		if f.received[len(f.received)-1].message.GetPut() != nil {
			return &wire.Message{AffinityRequestRate: 40_000, Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{}}}
		}
		return respondToGet(cache)
	}
	f.delayWriteReplies(election, func(*wire.Message) bool { return false })
	f.takeCounts()
	callCount := int(election / busyGap)
	f.runLoad(callCount, busyGap, func(index int) {
		if index%getsPerPut == 0 {
			f.startPut(index, 0)
		} else {
			f.startGet("clips", index)
		}
	})
	require.Less(t, len(f.received)-callCount, callCount/getsPerPut/2)
}

func TestAllCallsLeaveAStoppedCacheRightAfterAUsefulProbe(t *testing.T) {
	f, cache := newBusyFixture(t)
	f.caches[cache].Pause()
	f.runBusyLoad(hedgePolicy.MinDelay)
	f.world.RunFor(hedgePolicy.MinDelay + hedgeCheckInterval + 20*oneWayLatency)
	require.Empty(t, f.failures)
	require.Zero(t, f.client.outstandingCount)
}

func TestAffinityOutlastsAShortPenalty(t *testing.T) {
	f, cache := newBusyFixture(t)
	f.caches[cache].Pause()
	f.runBusyLoad(60 * time.Millisecond)
	require.False(t, f.client.router.getCache(cache).health.CheckHealth(f.world.Now()))
	f.caches[cache].Resume()
	later, share := f.measureLargestShare(busyGap, 1200*time.Millisecond)
	require.Equal(t, cache, later)
	require.Greater(t, share, 0.95)
}

// The survivors of a node's failure have penalties if that has delayed them too.
func TestHedgeLeavesAStoppedCacheForOneWithAPenalty(t *testing.T) {
	const getCount = 30
	f, stopped := newBusyFixture(t)
	f.caches[stopped].Pause()
	for _, address := range []string{"a", "b", "c"} {
		if address != stopped {
			f.client.router.getCache(address).health.AvoidUntil(f.world.Now() + time.Second)
		}
	}
	for index := range getCount {
		f.startGet("clips", index)
	}
	f.world.RunFor(100 * time.Millisecond)
	require.Empty(t, f.failures)
	require.Zero(t, f.client.outstandingCount)
}

func TestClientsOfAKilledCacheSpreadTheHandshakesOfTheirWatches(t *testing.T) {
	f := newFleetFixture(t, 1, 300, 0.1)
	f.world.RunFor(2 * time.Second)
	countWatches := func() (count int) {
		for _, client := range f.clients {
			if client.watcher.conn != nil && client.watcher.isComplete {
				count++
			}
		}
		return count
	}
	f.cells[0][0].process.Crash(true)
	f.world.RunFor(5 * time.Millisecond)
	lostCount := len(f.clients) - countWatches()
	require.Greater(t, lostCount, len(f.clients)/5)
	f.world.RunFor(100 * time.Millisecond)
	require.Greater(t, len(f.clients)-countWatches(), lostCount*3/4)
	f.world.RunFor(maxRewatchDelay + 100*time.Millisecond)
	require.Equal(t, len(f.clients), countWatches())
}
