package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// assignSpan tells target that the keys of d are in cell. Cell n has the cache "cache<n>".
func (h *harness) assignSpan(target *Cache, d *wire.Descriptor, cell uint32) {
	target.membership.distributeUpdate(&wire.RoutingUpdate{
		Spans: []*wire.Span{{StartKey: d.StartKey, EndKey: d.EndKey, Cell: cell, Generation: d.Generation}},
		Cells: []*wire.Cell{{Id: cell, Version: 1, CacheAddresses: []string{fmt.Sprint("cache", cell)}}},
	})
	h.world.RunFor(time.Millisecond)
}

func TestInvalidRequestsReachNoStore(t *testing.T) {
	h := newHarness(t, Config{})
	for field, c := range map[string]*call{
		"key":        h.startGet(strings.Repeat("a", keys.MaxKeyBytes+1)),
		"if_version": h.submitTo(h.cache, newPut(&zephyrv1.PutRequest{Key: "a", IfVersion: new(uint64)})),
		"bucket":     h.submitTo(h.cache, &wire.Message{Body: &wire.Message_Delete{}}),
		"page_token": h.startList(&zephyrv1.ListRequest{PageToken: "forged"}),
	} {
		require.Contains(t, h.requireCode(c, wire.Code_CODE_INVALID_ARGUMENT).reply.GetError().Message, field)
	}
	forStore := h.submitTo(h.cache, &wire.Message{Body: &wire.Message_InitRequest{}})
	require.Contains(t, h.requireCode(forStore, wire.Code_CODE_UNAVAILABLE).reply.GetError().Message, "InitRequest")
	require.Zero(t, h.countReads()+len(h.stores[0].writes))
}

func TestKeysOfAnotherCellAreForwardedUncached(t *testing.T) {
	h := newHarness(t, Config{})
	h.commitPut("a")
	moved := h.splitAt("m", 2)
	other := h.startCache("cache2", 2, Config{})
	other.membership.registrar.register(1) // whose witnesses the moved range keeps
	h.assignSpan(h.cache, moved, 2)

	// cache1 still has the route from before the move.
	version := h.requireSuccess(h.startPut("x")).reply.GetWriteReply().Version
	h.requireHit("x", version)
	require.Zero(t, h.cache.entries.GetUsage().EntryCount)
	require.EqualValues(t, 1, other.entries.GetUsage().EntryCount)

	items, token := h.listPage(&zephyrv1.ListRequest{})
	require.Equal(t, []string{"a", "x"}, items)
	require.Empty(t, token)
}

func TestOutdatedRouteWithoutItsLeaderIsAbandoned(t *testing.T) {
	h := newHarness(t, Config{})
	moved := h.splitAt("m", 2)
	h.startCache("cache2", 2, Config{})
	h.assignSpan(h.cache, moved, 2)

	// cache1 still has the route from before the split. Its stores now only follow in the left half.
	left := &wire.Route{Range: h.getRoutes()[0].Range, LeaderStoreId: 4, Term: 2}
	for _, store := range h.stores {
		store.intercept = func(request *wire.Message) *wire.Message {
			if request.GetWriteRequest().GetRangeId() != left.Range.RangeId {
				return nil
			}
			return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_NOT_LEADER, Routes: []*wire.Route{left}})
		}
	}
	h.requireSuccess(h.startPut("x"))
}

func TestForwardedRequestKeepsEveryField(t *testing.T) {
	h := newHarness(t, Config{})
	h.assignSpan(h.cache, h.splitAt("m", 2), 2)
	var actual *wire.Message
	h.startServer("cache2", func(conn event.Conn, message *wire.Message) {
		actual = &wire.Message{Body: message.Body}
		rpc.Reply(conn, message, rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "received"))
	})
	firstSentAt := timestamppb.New(time.UnixMilli(1234567))
	// The second key outgrows the inline storage.
	for _, key := range []string{"x", strings.Repeat("x", keys.MaxKeyBytes), "y"} {
		for _, expected := range []*wire.Message{
			{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: testBucket, Key: key, Account: "a"}}},
			newPut(&zephyrv1.PutRequest{
				Key: key, Account: "a", Size: 1, Checksum: []byte("c"), Location: make([]byte, len(key)),
				UserMetadata: map[string]string{"n": "v", "": ""}, IfVersion: proto.Uint64(2), ReturnPrevious: true, RequestId: "r", FirstSentAt: firstSentAt,
			}),
			newPut(&zephyrv1.PutRequest{Key: key, IfAbsent: true, RequestId: "s", FirstSentAt: firstSentAt}),
			{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{
				Bucket: testBucket, Key: key, Account: "a", IfVersion: proto.Uint64(3), ReturnPrevious: true, RequestId: "t", FirstSentAt: firstSentAt,
			}}},
		} {
			h.requireCode(h.submitTo(h.cache, expected.CloneVT()), wire.Code_CODE_FAILED_PRECONDITION)
			require.True(t, proto.Equal(expected, actual), "forwarded %v; expected %v", actual, expected)
		}
	}
}

func TestDisagreeingSpanMapsForwardBoundedTimes(t *testing.T) {
	h := newHarness(t, Config{})
	moved := h.splitAt("m", 3)
	other := h.startCache("cache2", 2, Config{})
	h.assignSpan(h.cache, moved, 2)
	h.assignSpan(other, moved, 1)
	version := h.commitPut("x")

	h.requireCode(h.startGet("x"), wire.Code_CODE_UNAVAILABLE)
	require.EqualValues(t, maxHopCount, h.getStats().forwards.Load()+other.workers[0].stats.forwards.Load())

	// With any route, the last cache serves the request itself.
	other.membership.distributeUpdate(&wire.RoutingUpdate{Routes: h.getRoutes()})
	h.requireMiss("x", version)
}

func TestDrainStopsAdvertisingAndFinishesRequests(t *testing.T) {
	h := newHarness(t, Config{})
	h.world.RunFor(10 * time.Millisecond)
	require.True(t, h.reports["cache1"].IsServing)

	h.stores[0].Pause()
	h.world.After(drainGracePeriod+100*time.Millisecond, h.stores[0].Resume)
	inFlight, isDrained := h.startPut("a"), false
	h.cache.Drain(func() { isDrained = true })
	h.world.RunFor(drainGracePeriod / 2)
	require.False(t, h.reports["cache1"].IsServing || h.cache.IsReady())
	h.requireMiss("b", 0)

	require.True(t, h.world.RunUntil(func() bool { return isDrained }, 3*time.Second))
	require.NotNil(t, inFlight.reply.GetWriteReply())
	h.requireCode(h.startGet("b"), wire.Code_CODE_UNAVAILABLE)
}

func TestCloseFailsRequestsInFlight(t *testing.T) {
	h := newHarness(t, Config{})
	get, put := h.startGet("a"), h.startPut("a")
	h.cache.Close()
	h.requireCode(get, wire.Code_CODE_UNAVAILABLE)
	h.requireCode(put, wire.Code_CODE_UNAVAILABLE)
}

func TestMetricsCountOutcomes(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	h := newHarness(t, Config{Metrics: registry})
	version := h.warmKey("a")
	h.requireHit("a", version)
	h.requireHit("a", version)

	families, err := registry.Gather()
	require.NoError(t, err)
	sums := map[string]float64{}
	for _, family := range families {
		for _, m := range family.Metric {
			sums[strings.TrimPrefix(family.GetName(), "zephyr_cache_")] += m.Counter.GetValue() + m.Gauge.GetValue() + float64(m.Histogram.GetSampleCount())
		}
	}
	for name, expected := range map[string]float64{"hits_total": 2, "misses_total": 1, "requests_total": 3, "request_duration_seconds": 3, "entries": 1} {
		require.Equal(t, expected, sums[name], name)
	}
}

// postCountingLoop discards each batch that is posted to it.
type postCountingLoop struct {
	event.Loop
	queue     *submissionQueue
	postCount int
}

func (l *postCountingLoop) Post(func()) {
	l.postCount++
	l.queue.takeAll(0)
}

func TestSubmittedRequestsGoToEachLoopInRuns(t *testing.T) {
	var first, second postCountingLoop
	c := &Cache{workers: []*worker{{loop: &first}, {loop: &second}}}
	first.queue, second.queue = &c.submissions, &c.submissions
	submitGets := func(count int) {
		for range count {
			c.SubmitAll([]*wire.Message{newGet("key")}, nil, nil)
		}
	}
	submitGets(10)
	require.Equal(t, [2]int{10, 0}, [2]int{first.postCount, second.postCount})
	submitGets(2*submitRunLength - 10)
	require.Equal(t, [2]int{submitRunLength, submitRunLength}, [2]int{first.postCount, second.postCount})
}

func TestOnlyConcurrentSubmissionsArePaced(t *testing.T) {
	for batchSize, expected := range map[int]time.Duration{1: 0, 100: batching.SubmittedIntake.MaxInterval} {
		var queue submissionQueue
		for now := time.Millisecond; now <= time.Second; now += time.Millisecond {
			for range batchSize {
				queue.push(make([]*wire.Message, 100), nil, nil)
			}
			require.Len(t, queue.takeAll(now), 100*batchSize)
		}
		require.Equal(t, expected, queue.getDelay(time.Second))
	}
}
