package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// runSparseGets sends 200 gets to cache d at fixed intervals of 25 ms, too far apart for the batcher,
// and returns the number of times at which requests arrived.
func (f *fixture) runSparseGets() (arrivalCount int) {
	const getCount = 200
	f.received, f.successCount = nil, 0
	for index := range getCount {
		f.startGet("videos", index)
		f.world.RunFor(25 * time.Millisecond)
	}
	f.waitForResults(getCount)
	require.Empty(f.t, f.failures)
	require.Len(f.t, f.received, getCount)
	arrivalTimes := map[time.Duration]bool{}
	for _, request := range f.received {
		arrivalTimes[request.arrivedAt] = true
	}
	return len(arrivalTimes)
}

func TestConnectionKeepsTheSendIntervalOfItsGrants(t *testing.T) {
	f := newFixture(t, Config{})
	require.Equal(t, 200, f.runSparseGets())
	f.sendInterval = 100 * time.Millisecond
	require.InDelta(t, 50, f.runSparseGets(), 5)
	f.sendInterval = 0
	require.Greater(t, f.runSparseGets(), 190)
}

func TestConstantRoundTripIsNotCongestion(t *testing.T) {
	f := newFixture(t, Config{})
	f.world.SetLatency(simloop.Interval{Min: 18 * time.Millisecond, Max: 18 * time.Millisecond})
	f.runSparseGets()
	require.Equal(t, 200, f.runSparseGets())
}

func TestHeldAttemptsEndWhenTheCacheStopsOrTheClientCloses(t *testing.T) {
	for _, isClosing := range []bool{false, true} {
		f := newFixture(t, Config{})
		f.sendInterval = 200 * time.Millisecond
		f.runSparseGets()
		f.successCount = 0
		f.caches["d"].Pause()
		for index := range 4 {
			f.startGet("videos", index)
			f.world.RunFor(25 * time.Millisecond)
		}
		require.False(t, f.client.router.getCache("d").sender.IsEmpty())
		if isClosing {
			f.client.Close()
		}
		f.world.RunFor(time.Second)
		if isClosing {
			require.Len(t, f.failures, 4)
		} else {
			require.Equal(t, 4, f.successCount)
		}
	}
}

// A fleet has hundreds of clients that each send a cell a few requests per second.
func TestRetriesOfASparseClientAreAFractionOfItsRequests(t *testing.T) {
	const getCount = 300
	f := newFixture(t, Config{})
	f.runLoad(1000, 100*time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(1000)
	f.takeCounts()
	f.failAttempts(exhausted)
	f.runLoad(getCount, 100*time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(1000 + getCount)
	require.Less(t, len(f.received), getCount*6/5)
}

func TestDistantCacheIsNotCongested(t *testing.T) {
	f := newFixture(t, Config{})
	f.world.SetLinkDelay("d", "client", 110*time.Millisecond)
	require.Equal(t, 200, f.runSparseGets())
}

func TestNegativeMaxBatchDelayHoldsNothingUnderCongestion(t *testing.T) {
	f := newFixture(t, Config{MaxBatchDelay: -1})
	f.sendInterval = 100 * time.Millisecond
	require.Equal(t, 200, f.runSparseGets())
}

func TestHedgeDoesNotWaitForTheSendInterval(t *testing.T) {
	const interval = 400 * time.Millisecond
	f := newFixture(t, Config{})
	f.sendInterval = interval
	startLoad := func(count int) { f.runLoad(count, 5*time.Millisecond, func(index int) { f.startGet("clips", index) }) }
	startLoad(600)
	f.client.TakeLongestAttempt()
	f.caches["b"].Pause()
	startLoad(200)
	f.waitForResults(800)
	require.Empty(t, f.failures)
	require.Less(t, f.client.TakeLongestAttempt(), interval/2)
}

// A limit per account does not bound the retries of accounts that have one call each.
func TestShedCallsOfManyAccountsAreRetriedWithinTheBudget(t *testing.T) {
	const getCount = 1000
	f := newFixture(t, Config{})
	f.respond = func(string) *wire.Message {
		reply := rpc.NewError(exhausted, "shed")
		reply.QueueWaitMilliseconds = 250
		return reply
	}
	f.runLoad(getCount, time.Millisecond, func(index int) { f.startGet(fmt.Sprint("videos-", index), index) })
	f.waitForResults(getCount)
	require.Less(t, len(f.received), getCount*11/10)
}
