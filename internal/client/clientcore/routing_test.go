package clientcore

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func TestKeyHasOneCacheInItsCell(t *testing.T) {
	f := newFixture(t, Config{})
	for index := range 300 {
		f.startGet("clips", index)
		f.startPut(index, 0)
	}
	f.waitForResults(600)
	cachesByKey := map[string]string{}
	for _, request := range f.received {
		key := request.message.GetGet().GetKey() + request.message.GetPut().GetKey()
		if expected, isKnown := cachesByKey[key]; isKnown {
			require.Equal(t, expected, request.cache)
		}
		cachesByKey[key] = request.cache
	}
	counts := f.takeCounts()
	for _, cache := range []string{"a", "b", "c"} {
		require.InDelta(t, 200, counts[cache], 60)
	}

	f.startGet("videos", 1)
	f.client.List(&zephyrv1.ListRequest{Bucket: "videos"}, 0, recordResult[wire.ListReply](f))
	f.waitForResults(602)
	require.Equal(t, map[string]int{"d": 2}, f.takeCounts())
}

func TestOnlyHotKeyIsSpread(t *testing.T) {
	f := newFixture(t, Config{})
	readKey := func(int) { f.startGet("clips", 1) }
	f.runLoad(3000, 500*time.Microsecond, readKey)
	f.world.RunFor(time.Second)
	counts := f.takeCounts()
	for _, cache := range []string{"a", "b", "c"} {
		require.InDelta(t, 1000, counts[cache], 150)
	}
	f.runLoad(200, 50*time.Millisecond, readKey)
	require.Len(t, f.takeCounts(), 1)
}

func TestCacheFailureCausesNoError(t *testing.T) {
	for name, test := range map[string]struct {
		fail, recover func(f *fixture)
		maxLatency    time.Duration
	}{
		"kill":       {func(f *fixture) { f.caches["a"].Crash(true) }, func(f *fixture) { f.startCache("a") }, 10 * time.Millisecond},
		"power loss": {func(f *fixture) { f.caches["a"].Crash(false) }, func(f *fixture) { f.startCache("a") }, 400 * time.Millisecond},
		"pause":      {func(f *fixture) { f.caches["a"].Pause() }, func(f *fixture) { f.caches["a"].Resume() }, 400 * time.Millisecond},
		"not ready": {
			func(f *fixture) {
				f.respond = func(cache string) *wire.Message {
					return map[string]*wire.Message{"a": rpc.NewError(wire.Code_CODE_UNAVAILABLE, "starting")}[cache]
				}
			},
			func(f *fixture) { f.respond = nil }, 10 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{})
			f.world.After(100*time.Millisecond, func() { test.fail(f) })
			f.world.After(3*time.Second, func() { test.recover(f) })
			f.runLoad(6000, time.Millisecond, func(index int) { f.startPut(index, test.maxLatency) })
			f.waitForResults(6000)
			require.Empty(t, f.failures)

			f.takeCounts()
			f.runLoad(300, time.Millisecond, func(index int) { f.startGet("clips", index) })
			require.Greater(t, f.takeCounts()["a"], 50, "the cache is used again")
		})
	}
}

func TestAnotherCellServesCellWithoutCaches(t *testing.T) {
	f := newFixture(t, Config{})
	f.caches["d"].Crash(true)
	f.startGet("videos", 1)
	f.waitForResults(1)
	require.Empty(t, f.failures)
}

func TestLoadOfCellWithoutCachesSpreadsOverOtherCaches(t *testing.T) {
	f := newFixture(t, Config{})
	f.caches["d"].Crash(true)
	f.runLoad(300, time.Millisecond, func(index int) { f.startGet("videos", index) })
	f.waitForResults(300)
	counts := f.takeCounts()
	for _, cache := range []string{"a", "b", "c"} {
		require.Greater(t, counts[cache], 30)
	}
}

func TestOperationsSurviveRestartOfAllCaches(t *testing.T) {
	f := newFixture(t, Config{})
	for _, address := range []string{"a", "b", "c", "d"} {
		f.caches[address].Crash(true)
		f.world.After(2*time.Second, func() { f.startCache(address) })
	}
	f.runLoad(2000, time.Millisecond, func(index int) { f.startPut(index, 0) })
	f.waitForResults(2000)
	require.Empty(t, f.failures)
}

// findWatchedCache returns the cache that the client has picked at random, and the other caches of cell 1.
func (f *fixture) findWatchedCache() (watched string, others []string) {
	watched = f.client.watcher.address
	return watched, slices.DeleteFunc([]string{"a", "b", "c"}, func(address string) bool { return address == watched })
}

func TestWatchMovesToAnotherCache(t *testing.T) {
	for _, resetsConnections := range []bool{true, false} {
		f := newFixture(t, Config{})
		watched, others := f.findWatchedCache()
		require.Subset(t, []string{"a", watched}, slices.Collect(maps.Keys(f.watches)), "only the seed and one cache are watched")
		clear(f.watches)
		f.world.RunFor(10 * time.Second)
		require.Empty(t, f.watches, "an idle watch is kept")

		f.routing.Cells[0] = &wire.Cell{Id: 1, Version: 2, CacheAddresses: []string{others[1]}}
		f.caches[watched].Crash(resetsConnections)
		f.world.RunFor(8 * time.Second)
		f.runLoad(50, time.Millisecond, func(index int) { f.startGet("clips", index) })
		f.waitForResults(50)
		require.Equal(t, map[string]int{others[1]: 50}, f.takeCounts())
	}
}

func TestRemovedCacheIsDisconnected(t *testing.T) {
	f := newFixture(t, Config{})
	f.runLoad(50, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(50)
	watched, others := f.findWatchedCache()
	removed := others[1] // The seed "a" would stay connected.
	remaining := slices.DeleteFunc([]string{"a", "b", "c"}, func(address string) bool { return address == removed })
	require.Contains(t, f.client.router.cachesByAddress, removed)
	f.watches[watched].Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{
		Cells: []*wire.Cell{{Id: 1, Version: 2, CacheAddresses: remaining}},
	}}})
	f.world.RunFor(time.Second)
	require.NotContains(t, f.client.router.cachesByAddress, removed)
}

func TestCacheThatJoinsACellInUseGetsCallsOnlyAfterADelay(t *testing.T) {
	f := newFixture(t, Config{})
	countCalls := func() int {
		f.successCount = 0
		f.runLoad(100, time.Millisecond, func(index int) { f.startGet("clips", index) })
		f.waitForResults(100)
		return f.takeCounts()["e"]
	}
	countCalls()
	f.startCache("e")
	watched, _ := f.findWatchedCache()
	f.watches[watched].Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{
		Cells: []*wire.Cell{{Id: 1, Version: 2, CacheAddresses: []string{"a", "b", "c", "e"}}},
	}}})
	require.Zero(t, countCalls())
	f.world.RunFor(1500 * time.Millisecond)
	require.Greater(t, countCalls(), 10)
}
