package proxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/proxy"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const budgetBytes = 256 << 10

// fixture is a client behind a proxy with two loops. Cache a of cell 1 has the buckets below "m", and cache b of cell 2 the others.
type fixture struct {
	t                 *testing.T
	world             *simloop.World
	process, frontEnd *simloop.Process
	proxy             *proxy.Proxy
	metrics           *prometheus.Registry
	client            *clientcore.Client
	caches            map[string]*simloop.Process
	// senders has, for each cache, the connections on which it has received calls.
	senders map[string]map[event.Conn]bool
	// respond returns a cache's reply, or nil for none. The default returns the cache's address and the key as the value.
	respond func(cache string, request *wire.Message) *wire.Message
}

func echoKey(cache string, request *wire.Message) *wire.Message {
	return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: []byte(cache + request.GetGet().GetKey())}}}
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, world: simloop.NewWorld(1), senders: map[string]map[event.Conn]bool{}, respond: echoKey, metrics: prometheus.NewRegistry()}
	f.caches = map[string]*simloop.Process{}
	f.startCache("a")
	f.startCache("b")
	f.process = f.world.StartProcess("proxy")
	f.proxy = proxy.New([]event.Loop{f.process.Loop, f.process.AddLoop()}, proxy.Config{
		Client: clientcore.Config{CacheAddresses: []string{"a"}}, BudgetBytes: budgetBytes, Metrics: f.metrics,
	})
	for index, loop := range f.process.GetLoops() {
		loop.Listen(rpc.Serve(f.proxy.Handlers()[index]))
	}
	f.frontEnd = f.world.StartProcess("front-end")
	f.client = clientcore.New(f.frontEnd, clientcore.Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
	f.world.RunFor(time.Second)
	require.True(t, f.proxy.IsReady() && f.client.IsReady())
	return f
}

func (f *fixture) startCache(address string) {
	routing := &wire.RoutingUpdate{
		Spans: []*wire.Span{
			{StartKey: []byte(keys.UserStart), EndKey: []byte("m"), Cell: 1, Generation: 1},
			{StartKey: []byte("m"), EndKey: []byte(keys.UserEnd), Cell: 2, Generation: 1},
		},
		Cells:      []*wire.Cell{{Id: 1, Version: 1, CacheAddresses: []string{"a"}}, {Id: 2, Version: 1, CacheAddresses: []string{"b"}}},
		IsComplete: true,
	}
	f.senders[address] = map[event.Conn]bool{}
	f.caches[address] = f.world.StartProcess(address)
	f.caches[address].Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		if request.GetWatchRouting() != nil {
			conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: routing}})
			return
		}
		f.senders[address][conn] = true
		if reply := f.respond(address, request); reply != nil {
			admission.WriteGrant(reply, 0, 0, 0)
			rpc.Reply(conn, request, reply)
		}
	})))
}

// startGet returns where the value or the error code will be.
func (f *fixture) startGet(request *zephyrv1.GetRequest, timeout time.Duration) *string {
	result := new(string)
	f.client.Get(request, timeout, func(reply *wire.GetReply, failure *wire.Error) {
		if *result = string(reply.GetValue()); failure != nil {
			*result = failure.Code.String()
		}
	})
	return result
}

func TestLoopsDivideTheCellsAndShareOneConnectionPerCache(t *testing.T) {
	f := newFixture(t)
	runGets := func() (low, high *string) {
		low, high = f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1"}, 0), f.startGet(&zephyrv1.GetRequest{Bucket: "videos", Key: "2"}, 0)
		f.world.RunFor(100 * time.Millisecond)
		return low, high
	}
	for index := range 8 { // Each caller's connection goes to a random loop.
		f.client = clientcore.New(f.world.StartProcess(fmt.Sprint("caller-", index)), clientcore.Config{CacheAddresses: []string{"a"}, ProxyAddress: "proxy"})
		require.True(t, f.world.RunUntil(f.client.IsReady, time.Second))
		low, high := runGets()
		assert.Equal(t, []string{"a1", "b2"}, []string{*low, *high})
	}
	assert.Len(t, f.senders["a"], 1)
	assert.Len(t, f.senders["b"], 1)

	f.process.GetLoops()[1].SetBlocked(true)
	answers := map[string]bool{}
	for _, bucket := range []string{"clips", "videos"} {
		f.proxy.Submit(&wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: bucket, Key: "3"}}}, func(*wire.Message) { answers[bucket] = true })
	}
	f.world.RunFor(100 * time.Millisecond)
	assert.Equal(t, map[string]bool{"videos": true}, answers, "only cell 1 needs the second loop")
}

func TestProxyRetriesUntilTheDeadlineOfItsCaller(t *testing.T) {
	const timeout = 2 * time.Second
	f := newFixture(t)
	startedAt, attemptCount := f.world.Now(), 0
	f.respond = func(_ string, request *wire.Message) *wire.Message {
		attemptCount++
		assert.Equal(t, "tenant", request.GetGet().Account)
		assert.LessOrEqual(t, f.world.Now()+rpc.GetTimeout(request), startedAt+timeout+10*time.Millisecond)
		return nil
	}
	result := f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1", Account: "tenant"}, timeout)
	f.world.RunFor(3 * timeout)
	assert.Equal(t, "CODE_DEADLINE_EXCEEDED", *result)
	assert.Greater(t, attemptCount, 1)
	assert.Len(t, f.senders["a"], 1, "a slow cluster does not make the caller bypass the proxy")
}

func TestOneAccountCannotFillTheProxy(t *testing.T) {
	const floodCount = 1000
	f := newFixture(t)
	f.respond = func(cache string, request *wire.Message) *wire.Message {
		if request.GetGet().Account == "flood" {
			return nil
		}
		return echoKey(cache, request)
	}
	var last *string
	for index := range floodCount {
		last = f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: fmt.Sprint(index), Account: "flood"}, 0)
	}
	f.world.RunFor(100 * time.Millisecond)
	quiet := f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1", Account: "quiet"}, 0)
	f.world.RunFor(time.Second)
	assert.Equal(t, "CODE_RESOURCE_EXHAUSTED", *last)
	assert.Equal(t, "a1", *quiet)
}

func TestCallsOfAStoppingProxySucceedAtTheCaches(t *testing.T) {
	f := newFixture(t)
	f.respond = func(string, *wire.Message) *wire.Message { return nil }
	result := f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1"}, 0)
	f.world.RunFor(10 * time.Millisecond)
	f.proxy.Close()
	f.world.RunFor(10 * time.Millisecond)
	f.process.Crash(true)
	f.respond = echoKey
	f.world.RunFor(time.Second)
	assert.Equal(t, "a1", *result)
}

func TestProxyWithoutAnyConnectionIsBypassedUntilItHasOne(t *testing.T) {
	f := newFixture(t)
	runGets := func(duration time.Duration) (lastResult string) {
		for range duration / (50 * time.Millisecond) {
			result := f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1"}, 0)
			f.world.RunFor(50 * time.Millisecond)
			lastResult = *result
		}
		return lastResult
	}
	setBlocked := func(isBlocked bool) {
		for _, cache := range []string{"a", "b"} {
			f.world.SetPartition("proxy", cache, isBlocked)
		}
	}
	require.Equal(t, "a1", runGets(time.Second))
	setBlocked(true)
	require.Equal(t, "a1", runGets(6*time.Second))
	connectionCount := len(f.senders["a"])
	require.Equal(t, "a1", runGets(10*time.Second))
	assert.LessOrEqual(t, len(f.senders["a"]), connectionCount+1, "the caller keeps its connection")

	setBlocked(false)
	runGets(15 * time.Second)
	assert.Equal(t, 1, f.frontEnd.CountConnections())
}

func TestSampledStagesShowTheTimeOfARetry(t *testing.T) {
	const retryDelay = 100 * time.Millisecond
	f, attemptCount := newFixture(t), 0
	f.respond = func(cache string, request *wire.Message) *wire.Message {
		if attemptCount++; attemptCount%2 == 0 {
			return echoKey(cache, request)
		}
		return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_UNAVAILABLE, RetryAfterMilliseconds: uint32(retryDelay.Milliseconds())})
	}
	for range 16 {
		f.startGet(&zephyrv1.GetRequest{Bucket: "clips", Key: "1"}, 0)
		f.world.RunFor(2 * time.Second)
	}
	families, err := f.metrics.Gather()
	require.NoError(t, err)
	seconds := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "zephyr_proxy_sampled_stage_seconds_total" {
				seconds[metric.Label[2].GetValue()] += metric.Counter.GetValue()
			}
		}
	}
	assert.InDelta(t, 1.5*retryDelay.Seconds(), seconds["retry"], 0.6*retryDelay.Seconds())
	assert.Positive(t, seconds["network"])
	assert.Less(t, seconds["queue"]+seconds["network"]+seconds["store"], retryDelay.Seconds()/5)
}
