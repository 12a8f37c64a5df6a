package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func (h *harness) startGetAs(account, key string) *call {
	request := newGet(key)
	request.GetGet().Account = account
	return h.submitTo(h.cache, request)
}

func (h *harness) countSuccesses(calls []*call) (count int) {
	for _, c := range calls {
		if c.reply == nil {
			h.waitFor(c)
		}
		if c.getCode() == wire.Code_CODE_UNSPECIFIED {
			count++
		}
	}
	return count
}

func getMaxLatency(calls []*call) (latency time.Duration) {
	for _, c := range calls {
		latency = max(latency, c.getLatency())
	}
	return latency
}

// Three stores of 10,000 reads per second each are offered 90,000 cold reads per second.
func TestOverloadKeepsGoodputAndShedsOnlyTheFlood(t *testing.T) {
	const capacityPerMillisecond, durationMilliseconds = 30, 2500
	h := newHarness(t, Config{})
	for _, store := range h.stores {
		store.serviceTime = 100 * time.Microsecond
	}
	var flood, light []*call
	for step := range durationMilliseconds {
		for range 3 * capacityPerMillisecond {
			flood = append(flood, h.startGetAs("flood", fmt.Sprint("cold", len(flood))))
		}
		if step%5 == 0 {
			light = append(light, h.startGetAs("light", fmt.Sprint("light", step)))
		}
		h.world.RunFor(time.Millisecond)
	}
	require.Equal(t, len(light), h.countSuccesses(light))
	require.Greater(t, h.countSuccesses(flood), capacityPerMillisecond*durationMilliseconds*9/10)
	require.Less(t, getMaxLatency(flood), maxAge)
	require.Less(t, getMaxLatency(light[len(light)*9/10:]), 120*time.Millisecond, "the excess waits in the cache, where light passes it")
}

// The stores need over 1.5 s for each burst, which is beyond every limit on a wait but the deadline.
func TestBurstOnSlowStoresIsServedWhole(t *testing.T) {
	for name, start := range map[string]func(*harness, string) *call{"gets": (*harness).startGet, "puts": (*harness).startPut} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.warmKey("a")
			for _, store := range h.stores {
				store.serviceTime = 2500 * time.Microsecond
			}
			var calls []*call
			for index := range 1000 {
				calls = append(calls, start(h, fmt.Sprint("cold", index)))
			}
			require.Equal(t, len(calls), h.countSuccesses(calls))
			require.Greater(t, getMaxLatency(calls), maxAge*3/2)
		})
	}
}

func TestDelayOnTheCacheSideDoesNotLowerStoreLimits(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.world.SetLatency(simloop.Interval{Min: 20 * time.Millisecond, Max: 22 * time.Millisecond})
	var calls []*call
	for range 1500 {
		for range 30 {
			calls = append(calls, h.startGet(fmt.Sprint("cold", len(calls))))
		}
		h.world.RunFor(time.Millisecond)
	}
	require.Equal(t, len(calls), h.countSuccesses(calls))
}

// The loop of a cache that is short of CPU delays the replies of witnesses and stores alike.
func TestDelayBeyondTheHedgeDelayDoesNotLowerStoreLimits(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.world.SetLatency(simloop.Interval{Min: 100 * time.Millisecond, Max: 102 * time.Millisecond})
	var calls []*call
	for range 4000 {
		for range 5 {
			calls = append(calls, h.startGet(fmt.Sprint("cold", len(calls))))
		}
		h.world.RunFor(time.Millisecond)
	}
	require.Equal(t, len(calls), h.countSuccesses(calls))
}

// A store on a shared host is often descheduled.
func TestShortPausesOfDistantStoresShedNoRead(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.world.SetLatency(simloop.Interval{Min: 5 * time.Millisecond, Max: 6 * time.Millisecond})
	var calls []*call
	for step := range 8000 {
		if step%100 == 0 {
			for _, store := range h.stores {
				store.Pause()
				h.world.After(60*time.Millisecond, store.Resume)
			}
		}
		for range 30 {
			calls = append(calls, h.startGet(fmt.Sprint("cold", len(calls))))
		}
		h.world.RunFor(time.Millisecond)
	}
	require.Equal(t, len(calls), h.countSuccesses(calls))
}

func TestFloodOfFallbackReadsShedsNoneOfAQuietAccount(t *testing.T) {
	h := newHarness(t, Config{})
	h.witnesses[0].Crash(true)
	h.witnesses[1].Crash(true)
	h.warmKey("a")
	h.stores[0].serviceTime = 100 * time.Microsecond
	var calls []*call
	for range 12_000 {
		calls = append(calls, h.startGet("a"))
	}
	light := h.requireSuccess(h.startGetAs("light", "a"))
	require.Less(t, light.getLatency(), 50*time.Millisecond)
	require.InDelta(t, 4000, h.countSuccesses(calls), 1500)
	require.Less(t, getMaxLatency(calls), maxAge)
}

func TestRangeWithoutLeaderDoesNotStarveOtherRequests(t *testing.T) {
	h := newHarness(t, Config{MaxInFlightCost: 400})
	version := h.warmKey("a")
	h.electLeader(0)
	var puts []*call
	for step := range 2000 {
		puts = append(puts, h.startPut(fmt.Sprint("key", step)))
		h.requireHit("a", version) // the same account
		h.world.RunFor(time.Millisecond)
	}
	require.Zero(t, h.countSuccesses(puts))
}

func TestRequestEndsAtItsDeadline(t *testing.T) {
	h := newHarness(t, Config{})
	for _, store := range h.stores {
		store.Pause()
	}
	request := newGet("a")
	request.TimeoutMilliseconds = 50
	c := h.requireCode(h.submitTo(h.cache, request), wire.Code_CODE_DEADLINE_EXCEEDED)
	require.InDelta(t, 50*time.Millisecond, c.getLatency(), float64(2*tickInterval))
	require.InDelta(t, maxAge, h.requireCode(h.startGet("a"), wire.Code_CODE_UNAVAILABLE).getLatency(), float64(2*maxPollInterval))
}

func TestQuietAccountPassesABurstThatExceedsAnIteration(t *testing.T) {
	const burstSize = 16 * iterationCost
	h := newHarness(t, Config{})
	h.warmKey("a")
	w, conn := h.cache.workers[0], &limitedConn{freeBytes: 1 << 30}
	w.loop.Post(func() {
		for index := range burstSize + 1 {
			request := newGet("a")
			if index == burstSize {
				request.GetGet().Account = "quiet"
			}
			request.CallId = uint64(1 + index)
			w.HandleMessage(conn, request)
		}
	})
	h.world.RunFor(time.Second)
	require.Len(t, conn.sent, burstSize+1)
	require.False(t, slices.ContainsFunc(conn.sent, func(reply *wire.Message) bool { return reply.GetError() != nil }))
	require.Less(t, slices.IndexFunc(conn.sent, func(reply *wire.Message) bool { return reply.CallId == burstSize+1 }), burstSize*3/4)
}

func TestPageThatIsForwardedBackDoesNotShedItself(t *testing.T) {
	config := Config{MaxInFlightCost: 64}
	h := newHarness(t, config)
	right, middle := h.splitAt("t", 1), h.splitAt("m", 2)
	other := h.startCache("cache2", 2, config)
	other.membership.registrar.register(1) // whose witnesses the moved range keeps
	h.assignSpan(h.cache, middle, 2)
	h.assignSpan(other, right, 1)
	expected := []string{"a", "n", "x"}
	for _, key := range expected {
		h.commitPut(key)
	}
	items, _ := h.listPage(&zephyrv1.ListRequest{})
	require.Equal(t, expected, items)
	require.EqualValues(t, 1, other.workers[0].stats.forwards.Load())
}

// The queue's timer and the poller's can expire in one iteration, before the flush that starts a get's first attempt.
func TestGetThatLeavesTheQueueIsNotPolledBeforeItsFirstAttempt(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	w := h.cache.workers[0]
	w.getPool.items, w.admitter.maxRunningCost = nil, 0
	var calls []*call
	for range 20 {
		calls = append(calls, h.startGetAs("heavy", "a"))
	}
	calls = append(calls, h.startGetAs("light", "a"))
	h.world.RunFor(20 * time.Millisecond)
	w.loop.Post(func() {
		w.admitter.maxRunningCost = defaultMaxInFlightCost
		w.admitter.serveQueue()
		w.poller.pollOperations()
	})
	require.Equal(t, len(calls), h.countSuccesses(calls))
}

func TestFullBudgetForStalledOperationsShedsOnlyThoseWithoutALeader(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.cache.workers[0].admitter.stalled = admission.NewFairBudget(0)
	release := h.holdMessages(func(message *wire.Message) bool { return message.GetWriteRequest() != nil })
	slow := h.startPut("b")
	h.world.RunFor(2 * stallAge)
	release()
	h.requireSuccess(slow)
	h.electLeader(0)
	h.requireCode(h.startPut("c"), wire.Code_CODE_RESOURCE_EXHAUSTED)
}

func TestWriteThatGetsNoCreditIsRefusedWithoutEffect(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.holdMessages(func(message *wire.Message) bool { return message.GetWriteRequest() != nil || message.GetPing() != nil })
	for index := range 200 {
		h.startPut(fmt.Sprint(index))
	}
	last := h.startPut("last")
	for range 25 { // These messages show that the store is running.
		h.stores[0].Post(func() { h.stores[0].lastConn.Send(&wire.Message{}) })
		h.world.RunFor(50 * time.Millisecond)
	}
	h.requireCode(last, wire.Code_CODE_RESOURCE_EXHAUSTED)
}

// See journal/bugs/batch-shed-on-slow-machine.md.
func TestPauseOfTheCacheItselfFailsNoGet(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	release := h.holdMessages(func(message *wire.Message) bool { return message.GetReadRequest() != nil })
	c := h.startGet("cold")
	h.world.RunFor(time.Millisecond)
	process := h.cache.workers[0].loop.(*simloop.Process)
	process.Pause()
	h.world.RunFor(maxAge + stallAge)
	process.Resume()
	h.world.RunFor(10 * time.Millisecond)
	release()
	h.requireSuccess(c)
}
