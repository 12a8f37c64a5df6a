package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// spanFixture is a cache of cell 3 with no spans. The keys from "m" on have moved from cell 9, which is stopped, to cell 2.
// Cells 10 to 49 are removed.
type spanFixture struct {
	*harness
	other *Cache
	// answers has the span with which each cell's controller answers. Without one it is silent.
	answers           map[uint32]*wire.Span
	outdated, current *wire.Span
	lookupCount       int
}

func newSpanFixture(t *testing.T, stoppedState wire.CellState, controllerCells ...uint32) *spanFixture {
	f := &spanFixture{harness: newHarness(t, Config{}), answers: map[uint32]*wire.Span{}}
	moved := f.splitAt("m", 2)
	f.outdated = &wire.Span{StartKey: moved.StartKey, EndKey: moved.EndKey, Cell: 9, Generation: moved.Generation}
	f.current = &wire.Span{StartKey: moved.StartKey, EndKey: moved.EndKey, Cell: 2, Generation: moved.Generation + 1}
	f.other = f.startCache("cache3", 3, Config{})
	f.startStubCache("cache2")
	cells := []*wire.Cell{{Id: 2, Version: 9, CacheAddresses: []string{"cache2"}}, {Id: 9, Version: 9, State: stoppedState}}
	for id := uint32(10); id < 50; id++ {
		cells = append(cells, &wire.Cell{Id: id, Version: 9, State: wire.CellState_CELL_STATE_REMOVED})
	}
	for _, id := range controllerCells {
		address := fmt.Sprint("controller-of-cell", id)
		cells = append(cells, &wire.Cell{Id: id, Version: 9, ControllerAddresses: []string{address}})
		f.startServer(address, func(conn event.Conn, message *wire.Message) {
			if message.GetControl().GetLookupSpans() != nil && f.answers[id] != nil {
				f.lookupCount++
				update := &wire.RoutingUpdate{Spans: []*wire.Span{f.answers[id]}}
				response := &wire.ControlResponse{Body: &wire.ControlResponse_LookupSpans{LookupSpans: update}}
				rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: response}})
			}
		})
	}
	f.other.membership.distributeUpdate(&wire.RoutingUpdate{IsComplete: true, Cells: cells})
	return f
}

// runGets starts a get of a moved key every 100 ms, and returns the last.
func (f *spanFixture) runGets(duration time.Duration) (last *call) {
	for range duration / (100 * time.Millisecond) {
		last = f.submitTo(f.other, newGet("x"))
		f.world.RunFor(100 * time.Millisecond)
	}
	return last
}

func TestOutdatedSpanIsReplacedByAnyControllerThatHasTheCurrentOne(t *testing.T) {
	for _, state := range []wire.CellState{wire.CellState_CELL_STATE_UNSPECIFIED, wire.CellState_CELL_STATE_REMOVED} {
		for _, informedCell := range []uint32{3, 4, 50} {
			f := newSpanFixture(t, state, 3, 4, 50)
			f.answers = map[uint32]*wire.Span{3: f.outdated, 4: f.outdated, 50: f.outdated}
			require.NotZero(t, f.waitFor(f.runGets(3*time.Second)).getCode())
			require.LessOrEqual(t, f.lookupCount, int(10*time.Second/spanRefreshBackoff))
			f.answers[informedCell] = f.current
			f.requireSuccess(f.runGets(15 * time.Second))
		}
	}
}

func TestRemovedCellsDoNotDelayTheLookupOfASpan(t *testing.T) {
	for _, returningCell := range []uint32{3, 50} {
		f := newSpanFixture(t, wire.CellState_CELL_STATE_REMOVED, 3, 50)
		f.runGets(time.Second)
		f.answers[returningCell] = f.current
		require.Less(t, f.requireSuccess(f.runGets(time.Second)).getLatency(), spanLookupTimeout)
	}
}

func TestWaitInTheHTTPServerCountsTowardsTheRefusalOfALimitedCall(t *testing.T) {
	const gateWait = 400 * time.Millisecond
	h := newHarness(t, Config{})
	h.warmKey("a")
	limit := &accountLimit{clusterRate: 1}
	limit.tokens.SetRate(0.01, h.world.Now())
	limit.tokens.Charge(1000)
	h.cache.workers[0].limiter.limits.Store(&limitTable{{testBucket, wire.LimitKind_LIMIT_KIND_READS}: limit})
	request := newGet("a")
	request.QueueWaitMilliseconds = uint32(gateWait.Milliseconds())
	latency := h.requireCode(h.submitTo(h.cache, request), wire.Code_CODE_RESOURCE_EXHAUSTED).getLatency()
	require.InDelta(t, maxQueueTime-gateWait, latency, float64(30*time.Millisecond))
}

// An attempt of a client ends after 900 ms. It is not repeated if the calls for a dead cell have used up their share.
func TestSpanArrivesWithinOneAttemptAfterTheLossOfTheOwnController(t *testing.T) {
	f := newSpanFixture(t, wire.CellState_CELL_STATE_REMOVED, 3, 50)
	f.answers[50] = f.current
	f.other.membership.distributeUpdate(&wire.RoutingUpdate{Cells: []*wire.Cell{
		{Id: 1, Version: 1 << 60, State: wire.CellState_CELL_STATE_REMOVED},
		{Id: 2, Version: 10, CacheAddresses: []string{"cache2"}, ControllerAddresses: []string{"controller-of-cell50"}},
	}})
	require.Less(t, f.requireSuccess(f.submitTo(f.other, newGet("x"))).getLatency(), 2*spanLookupTimeout)
}
