package clientcore

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// offerAffinity makes each cache answer gets with its entry of rates.
func (f *fixture) offerAffinity(rates map[string]uint32) {
	f.respond = func(cache string) *wire.Message {
		return &wire.Message{AffinityRequestRate: rates[cache], Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
	}
}

// measureLargestShare sends gets of distinct keys for duration, and returns the busiest cache of the last second with its share.
func (f *fixture) measureLargestShare(gap, duration time.Duration) (cache string, share float64) {
	startGet := func(index int) { f.startGet("clips", index) }
	f.runLoad(int((duration-time.Second)/gap), gap, startGet)
	f.takeCounts()
	f.runLoad(int(time.Second/gap), gap, startGet)
	counts := f.takeCounts()
	cache = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
	return cache, float64(counts[cache]) / float64(time.Second/gap)
}

func TestClientUsesOneCacheOnlyIfAllOfferItAndItsRateFits(t *testing.T) {
	const offer = 40_000
	for name, test := range map[string]struct {
		lastOffer     uint32
		gap           time.Duration
		expectedShare float64
	}{
		"all offer":       {offer, 500 * time.Microsecond, 0.99},
		"one does not":    {0, 500 * time.Microsecond, 0.35},
		"a low rate":      {offer, 2 * time.Millisecond, 0.35},
		"too high a rate": {offer, 125 * time.Microsecond, 0.35},
	} {
		f := newFixture(t, Config{})
		f.offerAffinity(map[string]uint32{"a": offer, "b": offer, "c": test.lastOffer})
		_, share := f.measureLargestShare(test.gap, 10*time.Second)
		require.InDelta(t, test.expectedShare, share, 0.05, name)
	}
}

func TestAffinityFollowsFailuresAndWithdrawals(t *testing.T) {
	const gap = 500 * time.Microsecond
	f, rates := newFixture(t, Config{}), map[string]uint32{"a": 40_000, "b": 40_000, "c": 40_000}
	f.offerAffinity(rates)
	first, _ := f.measureLargestShare(gap, 10*time.Second)
	f.caches[first].Crash(true)
	second, share := f.measureLargestShare(gap, 10*time.Second)
	require.NotEqual(t, first, second)
	require.Greater(t, share, 0.95)
	require.Empty(t, f.failures)

	clear(rates)
	_, share = f.measureLargestShare(gap, 2*time.Second)
	require.InDelta(t, 0.5, share, 0.05)
}

func TestClientsWithAffinityBalanceUnequallyLoadedCaches(t *testing.T) {
	const clientCount, interval = 30, 100 * time.Millisecond
	f, rates := newFixture(t, Config{}), map[string]uint32{}
	f.offerAffinity(rates)
	for index := range clientCount {
		process := f.world.StartProcess(fmt.Sprint("client-", index))
		client := New(process, Config{CacheAddresses: []string{"a"}})
		f.waitUntil(client.IsReady)
		event.Every(process, 800*time.Microsecond, func() bool {
			client.Get(&zephyrv1.GetRequest{Bucket: "clips", Key: fmt.Sprint(process.Rand().Uint32())}, 0, func(*wire.GetReply, *wire.Error) {})
			return true
		})
	}
	for range 160 {
		f.takeCounts()
		f.world.RunFor(interval)
		counts := f.takeCounts()
		for cache, otherRate := range map[string]uint32{"a": 25_000, "b": 10_000, "c": 10_000} {
			rates[cache] = otherRate + uint32(counts[cache])*uint32(time.Second/interval)
		}
	}
	for cache, rate := range rates {
		require.InEpsilon(t, 27_500, rate, 0.08, cache)
	}
}

// The survivors of a node's failure have the CPU for its load only if that arrives in batches. A cache whose store has a cold
// block cache makes no offer. See journal/bugs/paused-node-delays-gets.md.
func TestKnownBugOneColdSurvivorLeavesBothWithSmallerBatches(t *testing.T) {
	require.Less(t, measureBatchSizeOfSurvivors(t, 0), 0.8*measureBatchSizeOfSurvivors(t, survivorOffer))
}

func TestSurvivorsGetBatchesAlthoughOneIsCold(t *testing.T) {
	require.Greater(t, measureBatchSizeOfSurvivors(t, survivorOffer), 2.25)
	require.Greater(t, measureBatchSizeOfSurvivors(t, 0), 1.7)
}

const survivorOffer = 90_000

// measureBatchSizeOfSurvivors returns the requests per packet after one of three caches has paused.
func measureBatchSizeOfSurvivors(t *testing.T, secondOffer uint32) float64 {
	const gap = 700 * time.Microsecond
	f := newFixture(t, Config{})
	f.offerAffinity(map[string]uint32{"a": survivorOffer, "b": secondOffer, "c": survivorOffer})
	f.measureLargestShare(gap, 10*time.Second)
	f.caches["c"].Pause()
	f.runLoad(1000, gap, func(index int) { f.startGet("clips", index) })
	packets := map[receivedRequest]bool{}
	for _, request := range f.received {
		packets[receivedRequest{cache: request.cache, arrivedAt: request.arrivedAt}] = true
	}
	return float64(len(f.received)) / float64(len(packets))
}

func TestAffinityOutlastsAFloodOfAllStores(t *testing.T) {
	f := newFixture(t, Config{})
	f.respond = func(string) *wire.Message {
		return &wire.Message{AffinityRequestRate: 40_000, IsStoreFlooded: true, Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
	}
	_, share := f.measureLargestShare(500*time.Microsecond, 10*time.Second)
	require.Greater(t, share, 0.95)
}
