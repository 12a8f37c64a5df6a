package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func newWatch() *wire.Message {
	return &wire.Message{Body: &wire.Message_WatchRouting{WatchRouting: &wire.WatchRouting{IncludesSpans: true}}}
}

// startStubCache starts a server that answers every request with an empty value.
func (h *harness) startStubCache(address string) {
	h.startServer(address, func(conn event.Conn, message *wire.Message) {
		rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{IsCacheHit: true}}})
	})
}

func TestWatcherReceivesOneSnapshotAndThenOnlyCells(t *testing.T) {
	h := newHarness(t, Config{})
	h.assignSpan(h.cache, h.getRoutes()[0].Range, 1)
	conn, connWithoutBudget := &limitedConn{freeBytes: routing.MaxSnapshotBytes}, &limitedConn{}
	h.deliver(conn, newWatch())
	h.deliver(conn, newWatch())
	h.deliver(connWithoutBudget, newWatch())
	h.assignSpan(h.cache, h.splitAt("m", 2), 2)

	require.Len(t, conn.sent, 2)
	snapshot, delta := conn.sent[0].GetRoutingUpdate(), conn.sent[1].GetRoutingUpdate()
	require.True(t, snapshot.IsComplete)
	require.Equal(t, []int{0, 1, 1}, []int{len(snapshot.Routes), len(snapshot.Spans), len(snapshot.Cells)})
	require.Equal(t, []int{0, 0, 1}, []int{len(delta.Routes), len(delta.Spans), len(delta.Cells)})
	require.Empty(t, connWithoutBudget.sent[0].GetRoutingUpdate().Spans)

	h.cache.workers[0].HandleClose(conn, nil)
	require.Len(t, h.cache.workers[0].router.feed.watchers, 1)
}

func TestForwardingCacheSendsTheSpanToAClientThatLacksIt(t *testing.T) {
	h := newHarness(t, Config{})
	moved := h.splitAt("m", 2)
	h.assignSpan(h.cache, moved, 2)
	h.startStubCache("cache2")
	getHints := func(request *wire.Message) []*wire.Span {
		conn := &limitedConn{freeBytes: 1 << 20}
		h.deliver(conn, request)
		require.NotNil(t, conn.sent[len(conn.sent)-1].GetGetReply())
		return conn.sent[0].GetRoutingUpdate().GetSpans()
	}
	require.Equal(t, moved.StartKey, getHints(&wire.Message{CallId: 1, Body: newGet("x").Body})[0].StartKey)
	require.Empty(t, getHints(&wire.Message{CallId: 1, Body: newGet("x").Body, IsIndirect: true}))
	require.Empty(t, getHints(&wire.Message{CallId: 1, Body: newGet("x").Body, HopCount: 1}))
	require.Empty(t, getHints(&wire.Message{CallId: 1, Body: newGet("a").Body}))
}

func TestNewSubscriptionDropsSpansAndAnyControllerReplacesThem(t *testing.T) {
	for seed := range uint64(4) {
		checkSpanReload(t, newSeededHarness(t, seed, Config{}))
	}
}

func checkSpanReload(t *testing.T, h *harness) {
	moved := h.splitAt("m", 2)
	other := h.startCache("cache3", 3, Config{})
	h.assignSpan(other, moved, 4) // The cache misses the move from cell 4, which is gone, to cell 2.
	h.startStubCache("cache2")
	var keyCount int
	h.startServer("controller2", func(conn event.Conn, message *wire.Message) {
		keyCount += len(message.GetControl().GetLookupSpans().Keys)
		update := &wire.RoutingUpdate{Spans: []*wire.Span{{StartKey: moved.StartKey, EndKey: moved.EndKey, Cell: 2, Generation: moved.Generation + 1}}}
		response := &wire.ControlResponse{Body: &wire.ControlResponse_LookupSpans{LookupSpans: update}}
		rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: response}})
	})
	// The cache's own cell has no controller, and the first store of every other cell is in a silent zone.
	cells := []*wire.Cell{{Id: 2, Version: 1, CacheAddresses: []string{"cache2"}}, {Id: 3, Version: 1, ControllerAddresses: []string{"stopped"}}}
	for id := uint32(4); id < 350; id++ {
		silentAddress := fmt.Sprint("silent", id)
		h.world.StartProcess(silentAddress).Crash(false)
		cells = append(cells, &wire.Cell{Id: id, Version: 2, ControllerAddresses: []string{silentAddress, "controller2"}})
	}
	other.membership.distributeUpdate(&wire.RoutingUpdate{IsComplete: true, Cells: cells})
	h.submitTo(other, newGet("x"))
	h.submitTo(other, newGet("x"))
	h.world.RunFor(time.Second)
	require.Less(t, h.requireSuccess(h.submitTo(other, newGet("x"))).getLatency(), spanLookupTimeout)
	h.requireSuccess(h.submitTo(other, newGet("y")))
	require.Equal(t, 1, keyCount)
}

func TestOneLoopForwardsToEachCellOfALargeFleet(t *testing.T) {
	for _, test := range []struct{ loopCount, cellCount, maxForwarderCount int }{{4, 8, 4}, {4, 25, 1}, {32, 350, 1}, {5, 16, 3}} {
		workers := make([]*worker, test.loopCount)
		for cell := range uint32(test.cellCount) {
			forwarders := map[int]bool{}
			for ownIndex := range workers {
				index := (&relay{workers: workers, ownIndex: ownIndex}).findForwarder(cell, test.cellCount)
				require.Equal(t, index, (&relay{workers: workers, ownIndex: index}).findForwarder(cell, test.cellCount))
				require.Less(t, index, test.loopCount)
				require.True(t, index == ownIndex || test.cellCount > cellsPerLoopGroup)
				forwarders[index] = true
			}
			require.LessOrEqual(t, len(forwarders), test.maxForwarderCount)
		}
	}
}
