package cache

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// The keys are so long that the map is larger than a connection's output buffer.
func TestClientStartsWithLargeSpanMap(t *testing.T) {
	measureColdStart(t, 50_000, 1, 800)
}

func BenchmarkColdStart(b *testing.B) {
	for b.Loop() {
		measureColdStart(b, 1_000_000, 25_000, 8)
	}
}

// measureColdStart starts a cache with one loop and then a client, on real sockets, and logs the
// time and the heap that each needs.
func measureColdStart(t testing.TB, spanCount, rangeCount, digitCount int) {
	controllerLoop, controllerListener := startListeningLoop(t)
	controller := &exportingController{loop: controllerLoop, spanCount: spanCount, rangeCount: rangeCount, digitCount: digitCount}
	controllerListener.Serve([]*transport.Loop{controllerLoop}, []event.Handler{controller})

	cacheLoop, cacheListener := startListeningLoop(t)
	node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: 1, Address: cacheListener.Addr().String()}
	controller.cacheAddress = node.Address
	measureStart(t, "cache", cacheLoop, func() func() bool {
		started, err := New([]event.Loop{cacheLoop}, Config{Node: node, JoinAddresses: []string{controllerListener.Addr().String()}, ClusterID: 1, MaxEntries: -1})
		require.NoError(t, err)
		cacheListener.Serve([]*transport.Loop{cacheLoop}, []event.Handler{rpc.Serve(started.Handlers()[0])})
		return started.IsReady
	})

	clientLoop, _ := startListeningLoop(t)
	measureStart(t, "client", clientLoop, func() func() bool {
		return clientcore.New(clientLoop, clientcore.Config{CacheAddresses: []string{node.Address}}).IsReady
	})
}

func startListeningLoop(t testing.TB) (*transport.Loop, *transport.Listener) {
	loop, err := transport.NewLoop(transport.LoopConfig{})
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	listener, err := transport.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return loop, listener
}

func measureStart(t testing.TB, name string, loop *transport.Loop, start func() (isReady func() bool)) {
	initialBytes, startedAt := readHeapBytes(), time.Now()
	var isReady func() bool
	loop.Run(func() { isReady = start() })
	require.Eventually(t, func() (result bool) {
		loop.Run(func() { result = isReady() })
		return result
	}, time.Minute, 5*time.Millisecond, "the %s did not become ready", name)
	t.Logf("%s: ready after %v, with %d MB of heap", name, time.Since(startedAt), (readHeapBytes()-initialBytes)/1e6)
}

func readHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// exportingController sends generated tables to the first cache that connects.
type exportingController struct {
	loop                              event.Loop
	cacheAddress                      string
	spanCount, rangeCount, digitCount int
	hasStarted                        bool
}

func (c *exportingController) HandleClose(event.Conn, error) {}

func (c *exportingController) HandleMessage(conn event.Conn, message *wire.Message) {
	grantLease(conn, message)
	if !c.hasStarted {
		c.hasStarted = true
		c.sendChunk(conn, 0)
	}
}

func (c *exportingController) sendChunk(conn event.Conn, index int) {
	if conn.BufferedBytes() > maxExportBufferedBytes {
		c.loop.After(minExportDelay, func() { c.sendChunk(conn, index) })
		return
	}
	formatKey := func(index int) []byte {
		return fmt.Appendf(nil, "bucket-%06d\x00photos/2027/%0*d", index/10, c.digitCount, index)
	}
	update := &wire.RoutingUpdate{Cells: []*wire.Cell{{Id: 1, Version: 1, CacheAddresses: []string{c.cacheAddress}}}}
	for ; index < c.spanCount && len(update.Spans) < routing.SpansPerUpdate; index++ {
		span := &wire.Span{StartKey: formatKey(index), EndKey: formatKey(index + 1), Cell: uint32(1 + index%100), Generation: 5}
		update.Spans = append(update.Spans, span)
		if index < c.rangeCount {
			update.Routes = append(update.Routes, newSpanRoute(uint64(index+1), span))
		}
	}
	update.IsComplete = index == c.spanCount
	conn.Send(wrapRoutingUpdate(update))
	if !update.IsComplete {
		c.loop.After(0, func() { c.sendChunk(conn, index) })
	}
}

func newSpanRoute(rangeID uint64, span *wire.Span) *wire.Route {
	d := &wire.Descriptor{RangeId: rangeID, StartKey: span.StartKey, EndKey: span.EndKey, Generation: span.Generation, Cell: 1}
	for id := uint32(1); id <= 3; id++ {
		d.Replicas = append(d.Replicas, &wire.Replica{Id: id, Store: &wire.Member{Id: id, Address: "127.0.0.1:17411"}})
		d.Witnesses = append(d.Witnesses, &wire.Member{Id: 3 + id, Address: "127.0.0.1:17421"})
	}
	return &wire.Route{Range: d}
}
