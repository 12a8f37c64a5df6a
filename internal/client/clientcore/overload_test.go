package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestKeysLeaveSlowCacheAndReturn(t *testing.T) {
	t.Parallel()
	f := newFleetFixture(t, 1, 500, 0.5)
	slow := f.cells[0][0]
	f.world.RunFor(2 * time.Second)
	slow.serviceTime *= 3 // It can serve two thirds of its third of the keys.
	f.world.RunFor(6 * time.Second)
	// Each client doubles its own penalty, which starts at 100 ms. So the moved share
	// varies with the number of clients whose penalties overlap. Over four seeds it is 0.12 to 0.17 in a period,
	// of which the send interval causes about 0.01.
	var total fleetCounts
	for range 6 {
		counts := f.measureCounts(2 * time.Second)
		t.Logf("%+v", counts)
		require.Zero(t, counts.failures)
		require.InDelta(t, 0.125, counts.getRatio(counts.movedOperations), 0.025)
		require.Less(t, counts.getRatio(counts.movedAttempts), 0.18)
		require.Less(t, counts.getRatio(counts.attempts), 1.04)
		require.Less(t, counts.queueDelaySum/time.Duration(counts.attempts), 5*time.Millisecond)
		total.operations += counts.operations
		total.movedOperations += counts.movedOperations
		total.attempts += counts.attempts
		total.queueDelaySum += counts.queueDelaySum
	}
	require.InDelta(t, 0.12, total.getRatio(total.movedOperations), 0.02) // A ninth has to move.
	require.Less(t, total.queueDelaySum/time.Duration(total.attempts), 4*time.Millisecond)
	slow.serviceTime /= 3
	f.world.RunFor(6 * time.Second)
	require.Zero(t, f.measureCounts(time.Second).movedAttempts)
}

func TestKeysStayUnlessOneCacheIsSlowerThanAnother(t *testing.T) {
	for name, test := range map[string]struct {
		slowdown      int
		isShed        func(keyIndex int) bool
		maxMovedShare float64
	}{
		"all are at 40% load": {slowdown: 1},
		"all are at 80% load": {slowdown: 2, maxMovedShare: 0.001},
		"all are overloaded":  {slowdown: 3, maxMovedShare: 0.03},
		"a tenant is shed":    {slowdown: 1, isShed: func(keyIndex int) bool { return keyIndex%3 == 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleetFixture(t, 2, 100, 0.4)
			f.world.RunFor(2 * time.Second)
			// A crowded cache would get the keys of one to which a client has no connection yet.
			require.True(t, f.world.RunUntil(func() bool { return len(f.clients)*len(f.cells)*cachesPerCell == f.countConnections() }, time.Minute))
			f.forEachCache(func(cache *modelCache, _ int) { cache.serviceTime *= time.Duration(test.slowdown) })
			f.isShed = test.isShed
			f.world.RunFor(8 * time.Second)
			counts := f.measureCounts(5 * time.Second)
			t.Logf("%+v", counts)
			// Random arrivals delay a few attempts at a healthy cache for long enough to be hedged.
			require.LessOrEqual(t, counts.movedAttempts, counts.overdueAttempts)
			require.LessOrEqual(t, counts.getRatio(counts.movedAttempts), test.maxMovedShare)
			// A first attempt moves only during the penalty that follows a hedge.
			require.LessOrEqual(t, counts.movedOperations, counts.movedAttempts/2)
		})
	}
}

func TestBusyCellRecoversFromAStallOfOneCache(t *testing.T) {
	for _, stall := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			t.Parallel()
			f := newFleetFixtureWithGap(t, 1, 12, 0.85, 2*time.Millisecond)
			f.missCost = 25
			f.world.RunFor(time.Second)
			stalled := f.cells[0][0].process
			stalled.Pause()
			f.world.RunFor(stall)
			stalled.Resume()
			require.Zero(t, f.measureCounts(2*time.Second).failures)
			counts := f.measureCounts(time.Second)
			require.Zero(t, counts.overdueAttempts+counts.movedAttempts+counts.failures, "%+v", counts)
		})
	}
}

// maxLatency is a literal, because overdueAttempts and the other tests follow hedgePolicy.MinDelay.
func TestNoGetIsHedgedWithinTheLatencyTarget(t *testing.T) {
	const getCount, maxLatency = 300, 24 * time.Millisecond
	f := newFixture(t, Config{})
	f.runLoad(30, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(30)
	f.takeCounts()
	f.world.SetLinkDelay("a", "client", maxLatency-2*oneWayLatency)
	f.runLoad(getCount, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(30 + getCount)
	require.Equal(t, getCount, len(f.received), "attempts")
}

func TestRetryReachesPenalizedCache(t *testing.T) {
	f := newFixture(t, Config{})
	f.runLoad(30, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(30)
	f.takeCounts()
	f.world.SetLinkDelay("a", "client", 150*time.Millisecond)
	f.runLoad(1200, 3*time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(1230)
	require.InDelta(t, 30, f.takeCounts()["a"], 29, "without a penalty it would get 400")

	f.respond = func(cache string) *wire.Message {
		if cache == "a" {
			return nil
		}
		return &wire.Message{Body: &wire.Message_Error{Error: &wire.Error{Code: unavailable}}}
	}
	f.runLoad(30, 100*time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(1260)
	require.Empty(t, f.failures)
}
