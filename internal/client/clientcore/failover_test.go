package clientcore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// newWarmFleet returns a fleet of 16 cells whose clients have open connections.
func newWarmFleet(t *testing.T, clientCount int, utilization float64) *fleetFixture {
	t.Parallel()
	f := newFleetFixture(t, 16, clientCount, utilization)
	f.world.RunFor(2 * time.Second)
	return f
}

func TestFleetRecoversAfterAllCachesWereSilent(t *testing.T) {
	f, random := newWarmFleet(t, 16, 0.55), rand.New(rand.NewPCG(1, 1))
	f.forEachCache(func(cache *modelCache, _ int) {
		cache.process.Pause()
		f.world.After(time.Duration(1500+random.IntN(1500))*time.Millisecond, cache.process.Resume)
	})
	during, after := f.measureCounts(10*time.Second), f.measureCounts(2*time.Second)
	t.Logf("during: %+v, after: %+v", during, after)
	require.Less(t, during.getRatio(during.attempts), 1.7)
	require.Less(t, after.getRatio(after.failures), 0.01)
}

func TestDelayOnAllLinksSendsFewAttemptsToOtherCells(t *testing.T) {
	f, random := newWarmFleet(t, 16, 0.3), rand.New(rand.NewPCG(1, 1))
	f.forEachCache(func(cache *modelCache, _ int) {
		blockLink := func(from string) {
			f.world.SetPartition(from, cache.process.Address(), true)
			f.world.After(time.Duration(1000+random.IntN(3000))*time.Millisecond, func() {
				f.world.SetPartition(from, cache.process.Address(), false)
			})
		}
		for index := range f.clients {
			blockLink(formatClientAddress(index))
		}
		f.forEachCache(func(other *modelCache, _ int) { blockLink(other.process.Address()) })
	})
	counts := f.measureCounts(10 * time.Second)
	t.Logf("%+v", counts)
	require.Less(t, counts.getRatio(counts.foreignAttempts), 1.0/cellsPerBypass)
	require.Less(t, counts.getRatio(counts.attempts), 1.2)
	require.Less(t, counts.getRatio(counts.failures), 0.05)
}

func TestLossOfCacheZoneOrCellFailsNoOperation(t *testing.T) {
	const lostCell = 14
	for scope, isLost := range map[string]func(cell, zone int) bool{
		"cache":         func(cell, zone int) bool { return cell == lostCell && zone == 0 },
		"zone":          func(_, zone int) bool { return zone == 0 },
		"cell":          func(cell, _ int) bool { return cell == lostCell },
		"zone and cell": func(cell, zone int) bool { return cell == lostCell || zone == 0 },
	} {
		for _, resetsConnections := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, resetsConnections=%t", scope, resetsConnections), func(t *testing.T) {
				f := newWarmFleet(t, 2, 0.02)
				f.forEachCache(func(cache *modelCache, zone int) {
					if isLost(cache.cell, zone) {
						cache.process.Crash(resetsConnections)
					}
				})
				require.Zero(t, f.measureCounts(6*time.Second).failures)
			})
		}
	}
}

func TestOperationsOfUnlistedCachesSpreadOverFallbackCells(t *testing.T) {
	f := newWarmFleet(t, 2, 0.02)
	f.routing.Cells[14] = &wire.Cell{Id: 15, Version: 2}
	for _, client := range f.clients {
		client.router.applyUpdate(f.routing)
	}
	f.world.RunFor(10 * time.Second)
	var fallbackCells []int
	for cell, caches := range f.cells {
		if caches[0].foreignAttemptCount > 0 {
			fallbackCells = append(fallbackCells, cell)
		}
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 15}, fallbackCells)
}

func TestTimeoutsWithoutBudgetCauseOneRetry(t *testing.T) {
	const putCount = 200
	f := newFixture(t, Config{})
	f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetWriteReply() == nil })
	f.runLoad(putCount, time.Millisecond, func(index int) { f.startPut(index, 4500*time.Millisecond) })
	f.waitForResults(putCount)
	require.Less(t, len(f.received), 2*putCount+20)
}

func TestLongAttemptSucceedsAtSlowCache(t *testing.T) {
	const putCount = 200
	f := newFixture(t, Config{})
	f.world.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.GetWriteReply() == nil {
			return true
		}
		packet.DeliverAfter(1200 * time.Millisecond)
		return false
	})
	f.runLoad(putCount, time.Millisecond, func(index int) { f.startPut(index, 0) })
	f.waitForResults(putCount)
	require.Less(t, len(f.failures), 2*idleRetryTokens)
}

func TestHedgesThatDoNotHelpNeedBudget(t *testing.T) {
	const getCount = 300
	f := newFixture(t, Config{})
	for _, cache := range f.caches {
		cache.Pause()
		f.world.After(800*time.Millisecond, cache.Resume)
	}
	for index := range getCount {
		f.startGet("clips", index)
	}
	f.waitForResults(getCount)
	f.world.RunFor(time.Second)
	require.Empty(t, f.failures)
	require.InDelta(t, getCount+idleRetryTokens, len(f.received), 1)
}

func TestSlowCacheIsAvoidedAndUsedAgain(t *testing.T) {
	const getCount = 3000
	f := newFixture(t, Config{})
	runGets := func() { f.runLoad(getCount, time.Millisecond, func(index int) { f.startGet("clips", index) }) }
	f.world.SetLinkDelay("a", "client", 150*time.Millisecond) // It stays responsive.
	runGets()
	require.Less(t, f.client.TakeLongestAttempt(), 50*time.Millisecond)
	require.Less(t, f.takeCounts()["a"], getCount/30)

	f.world.Heal()
	f.world.RunFor(2 * time.Second)
	runGets()
	require.InDelta(t, getCount/3, f.takeCounts()["a"], getCount/30)
}

func TestSilentCachesReceiveEachOperationOnce(t *testing.T) {
	const getCount = 1500
	f := newFixture(t, Config{})
	for _, cache := range f.caches {
		cache.Pause()
	}
	for _, cache := range f.caches {
		f.world.After(4500*time.Millisecond, cache.Resume) // before the first call's deadline of 5 s
	}
	f.runLoad(30, 50*time.Millisecond, func(index int) { f.startGet([]string{"clips", "videos"}[index%2], index) })
	f.runLoad(getCount, time.Millisecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(30 + getCount)
	require.Empty(t, f.failures)
	require.Less(t, len(f.received), getCount*11/10)
}

func TestWaitForSilentCacheEndsOnDeadlineCancelOrClose(t *testing.T) {
	f := newFixture(t, Config{})
	for _, cache := range f.caches {
		cache.Pause()
	}
	f.runLoad(100, 15*time.Millisecond, func(index int) { f.startGet([]string{"clips", "videos"}[index%2], index) })
	f.startPut(0, 30*time.Millisecond)
	f.world.RunFor(31 * time.Millisecond)
	require.Len(t, f.failures, 1)
	require.Contains(t, f.failures[0].Message, "is not responding")

	f.startPut(0, 0).Cancel()
	f.world.RunFor(2 * minCacheWait)
	require.Equal(t, 100, f.client.outstandingCount)

	f.client.Close()
	f.world.RunFor(2 * maxBackoff)
	require.Len(t, f.failures, 101)
}

// When a node with a store and a cache pauses, writes become slow at every cache.
func TestGetDoesNotWaitForCreditAtASilentCacheBehindSlowWrites(t *testing.T) {
	f := newFixture(t, Config{})
	f.world.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.GetWriteReply() != nil {
			packet.DeliverAfter(200 * time.Millisecond)
			return false
		}
		return true
	})
	var longest time.Duration
	startCalls := func(index int) {
		f.startPut(index, 0)
		startedAt := f.world.Now()
		f.client.Get(&zephyrv1.GetRequest{Bucket: "clips", Key: fmt.Sprint(-index)}, 0, func(_ *wire.GetReply, failure *wire.Error) {
			require.Nil(t, failure)
			longest = max(longest, f.world.Now()-startedAt)
		})
	}
	f.runLoad(1000, 2*time.Millisecond, startCalls)
	f.caches["b"].Pause()
	f.runLoad(1000, 2*time.Millisecond, startCalls)
	require.Less(t, longest, 100*time.Millisecond)
}
