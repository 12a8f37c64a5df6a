package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const oneWayLatency = 200 * time.Microsecond

// fixture is a client and scripted caches in a simulation. Cell 1 has caches a, b and c and the
// buckets below "m". Cell 2 has cache d and the other buckets.
type fixture struct {
	t       *testing.T
	world   *simloop.World
	caches  map[string]*simloop.Process
	routing *wire.RoutingUpdate
	watches map[string]event.Conn
	client  *Client

	// received lists the requests in the order of their arrival at any cache.
	received []receivedRequest
	// respond, if set, may override the reply to a request. It returns nil for success.
	respond func(cache string) *wire.Message
	// isVersion4 leaves the grant out of the replies.
	isVersion4 bool
	// sendInterval is that of the grants.
	sendInterval time.Duration

	successCount int
	failures     []*wire.Error
}

type receivedRequest struct {
	cache     string
	message   *wire.Message
	arrivedAt time.Duration
}

func newFixture(t *testing.T, config Config) *fixture {
	f := &fixture{t: t, world: simloop.NewWorld(1), caches: map[string]*simloop.Process{}, watches: map[string]event.Conn{}}
	f.world.SetLatency(simloop.Interval{Min: oneWayLatency, Max: oneWayLatency})
	f.routing = &wire.RoutingUpdate{
		Spans: []*wire.Span{
			{StartKey: []byte(keys.UserStart), EndKey: []byte("m"), Cell: 1, Generation: 1},
			{StartKey: []byte("m"), EndKey: []byte(keys.UserEnd), Cell: 2, Generation: 1},
		},
		Cells: []*wire.Cell{
			{Id: 1, Version: 1, CacheAddresses: []string{"a", "b", "c"}},
			{Id: 2, Version: 1, CacheAddresses: []string{"d"}},
		},
		IsComplete: true,
	}
	for _, address := range []string{"a", "b", "c", "d"} {
		f.startCache(address)
	}
	if config.CacheAddresses == nil {
		config.CacheAddresses = []string{"a"}
	}
	f.client = New(f.world.StartProcess("client"), config)
	require.False(t, f.client.IsReady())
	f.waitUntil(f.client.IsReady)
	return f
}

func (f *fixture) startCache(address string) {
	f.caches[address] = f.world.StartProcess(address)
	f.caches[address].Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		if request.GetWatchRouting() != nil {
			f.watches[address] = conn
			conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: f.routing}})
			return
		}
		f.received = append(f.received, receivedRequest{address, request, f.world.Now()})
		reply := f.buildReply(address, request)
		reply.MayBeLost = request.MayBeLost
		if !f.isVersion4 {
			admission.WriteGrant(reply, 0, time.Duration(reply.QueueWaitMilliseconds)*time.Millisecond, f.sendInterval)
		}
		rpc.Reply(conn, request, reply)
	})))
}

func (f *fixture) buildReply(cache string, request *wire.Message) *wire.Message {
	if f.respond != nil {
		if reply := f.respond(cache); reply != nil {
			return reply
		}
	}
	return buildSuccess(request)
}

func buildSuccess(request *wire.Message) *wire.Message {
	switch {
	case request.GetGet() != nil:
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
	case request.GetList() != nil:
		return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{}}}
	}
	return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{Version: 1}}}
}

// failAttempts makes the next attempts fail with codes, and the rest with the last of them.
// CODE_UNSPECIFIED stands for success.
func (f *fixture) failAttempts(codes ...wire.Code) {
	f.respond = func(string) *wire.Message {
		code := codes[0]
		if len(codes) > 1 {
			codes = codes[1:]
		}
		if code == wire.Code_CODE_UNSPECIFIED {
			return nil
		}
		return rpc.NewError(code, "scripted")
	}
}

func recordResult[Reply any](f *fixture) func(*Reply, *wire.Error) {
	return func(reply *Reply, failure *wire.Error) {
		require.NotEqual(f.t, reply == nil, failure == nil)
		if failure == nil {
			f.successCount++
		} else {
			f.failures = append(f.failures, failure)
		}
	}
}

func (f *fixture) startGet(bucket string, keyIndex int) *Operation {
	return f.client.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: fmt.Sprint(keyIndex)}, 0, recordResult[wire.GetReply](f))
}

func (f *fixture) startPut(keyIndex int, timeout time.Duration) *Operation {
	return f.client.Put(&zephyrv1.PutRequest{Bucket: "clips", Key: fmt.Sprint(keyIndex)}, timeout, recordResult[wire.WriteReply](f))
}

// runLoad starts count operations at exponentially distributed intervals.
func (f *fixture) runLoad(count int, meanGap time.Duration, start func(index int)) {
	for index := range count {
		start(index)
		f.world.RunFor(time.Duration(f.world.Rand().ExpFloat64() * float64(meanGap)))
	}
}

func (f *fixture) waitUntil(isDone func() bool) {
	f.t.Helper()
	require.True(f.t, f.world.RunUntil(isDone, 2*time.Minute))
}

func (f *fixture) waitForResults(count int) {
	f.t.Helper()
	f.waitUntil(func() bool { return f.successCount+len(f.failures) >= count })
	require.Equal(f.t, count, f.successCount+len(f.failures))
}

// takeCounts returns the number of requests per cache since the last call.
func (f *fixture) takeCounts() map[string]int {
	counts := map[string]int{}
	for _, request := range f.received {
		counts[request.cache]++
	}
	f.received = nil
	return counts
}
