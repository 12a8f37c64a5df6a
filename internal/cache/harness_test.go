package cache

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const testBucket = "clips"

// harness is a cache with one loop in cell 1 of a fake cluster.
type harness struct {
	*fakeCluster
	t     *testing.T
	cache *Cache
	// reports holds the latest heartbeat report of each cache, by address.
	reports map[string]*wire.CacheReport
}

// call is a request and, once it has been answered, its reply.
type call struct {
	reply              *wire.Message
	sentAt, answeredAt time.Duration
}

func (c *call) getCode() wire.Code { return c.reply.GetError().GetCode() }

func (c *call) getVersion() uint64 { return keys.GetVersion(c.reply.GetGetReply().GetValue()) }

func (c *call) getLatency() time.Duration { return c.answeredAt - c.sentAt }

func newHarness(t *testing.T, config Config) *harness { return newSeededHarness(t, 1, config) }

func newSeededHarness(t *testing.T, seed uint64, config Config) *harness {
	h := &harness{fakeCluster: newFakeCluster(seed), t: t, reports: map[string]*wire.CacheReport{}}
	h.startServer("controller", h.serveHeartbeat)
	h.cache = h.startCache("cache1", 1, config)
	return h
}

// serveHeartbeat sends a cache the routes of its cell once.
func (h *harness) serveHeartbeat(conn event.Conn, message *wire.Message) {
	heartbeat := message.GetControl().GetHeartbeat()
	if h.reports[heartbeat.Node.Address] == nil && heartbeat.Cache != nil {
		update := &wire.RoutingUpdate{IsComplete: true}
		for _, route := range h.getRoutes() {
			if route.Range.Cell == heartbeat.Node.Cell {
				update.Routes = append(update.Routes, route)
			}
		}
		conn.Send(wrapRoutingUpdate(update))
	}
	h.reports[heartbeat.Node.Address] = cmp.Or(heartbeat.Cache, h.reports[heartbeat.Node.Address])
	grantLease(conn, message)
}

// grantLease answers the heartbeat of a cache with a roster that revokes no witness.
func grantLease(conn event.Conn, message *wire.Message) {
	heartbeat := message.GetControl().GetHeartbeat()
	if heartbeat == nil { // A cache pings a controller that is slow to answer.
		return
	}
	granted := &wire.HeartbeatResponse{ClusterId: 1}
	if !heartbeat.ReleasesRegistration {
		granted.RegistrationId, granted.LeaseMilliseconds = 1, 10_000
		granted.Roster = &wire.Roster{Cell: heartbeat.Node.Cell, Version: 1}
	}
	response := &wire.ControlResponse{Body: &wire.ControlResponse_Heartbeat{Heartbeat: granted}}
	rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: response}})
}

// startCache also checks, when the test ends, that the cache leaks nothing.
func (h *harness) startCache(address string, cell uint32, config Config) *Cache {
	process := h.world.StartProcess(address)
	config.Node = &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Cell: cell, Address: address}
	config.JoinAddresses, config.ClusterID, config.MemoryBytes = []string{"controller"}, 1, 8<<20
	started, err := New([]event.Loop{process}, config)
	require.NoError(h.t, err)
	process.Listen(rpc.Serve(started.Handlers()[0]))
	require.True(h.t, h.world.RunUntil(started.IsReady, time.Second))

	h.t.Cleanup(func() {
		h.world.RunFor(2 * rpc.DefaultTimeout)
		w := started.workers[0]
		require.Empty(h.t, w.poller.entries)
		require.Zero(h.t, w.fetcher.fills.Len())
		require.Zero(h.t, w.admitter.runningCost)
		require.True(h.t, w.admitter.queue.IsEmpty() && w.admitter.stalled.IsEmpty() && w.memory.IsEmpty())
		for _, other := range w.router.caches {
			require.True(h.t, other.sender.IsIdle())
		}
		for _, store := range w.router.stores {
			require.True(h.t, store.sender.IsIdle())
			require.Zero(h.t, store.peer.GetSilence(), "a call is still pending")
		}
		started.Close()
	})
	return started
}

func (h *harness) getStats() *stats { return &h.cache.workers[0].stats }

func (h *harness) submitTo(target *Cache, request *wire.Message) *call {
	c := &call{sentAt: h.world.Now()}
	request.CallId = 1
	target.SubmitAll([]*wire.Message{request}, func(_ int, reply *wire.Message) {
		reply = reply.CloneVT()
		if c.reply != nil {
			h.t.Errorf("a request was answered with %v and then with %v", c.reply, reply)
		}
		c.reply, c.answeredAt = reply, h.world.Now()
	}, nil)
	return c
}

func newGet(key string) *wire.Message {
	return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: testBucket, Key: key}}}
}

func newPut(put *zephyrv1.PutRequest) *wire.Message {
	put.Bucket = testBucket
	return &wire.Message{Body: &wire.Message_Put{Put: put}}
}

func (h *harness) startGet(key string) *call { return h.submitTo(h.cache, newGet(key)) }

func (h *harness) startPut(key string) *call {
	return h.submitTo(h.cache, newPut(&zephyrv1.PutRequest{Key: key}))
}

func (h *harness) waitFor(c *call) *call {
	h.t.Helper()
	require.True(h.t, h.world.RunUntil(func() bool { return c.reply != nil }, 2*rpc.DefaultTimeout), "no reply")
	return c
}

func (h *harness) requireCode(c *call, expected wire.Code) *call {
	h.t.Helper()
	require.Equal(h.t, expected, h.waitFor(c).getCode(), "reply: %v", c.reply)
	return c
}

func (h *harness) requireSuccess(c *call) *call {
	h.t.Helper()
	return h.requireCode(c, wire.Code_CODE_UNSPECIFIED)
}

func (h *harness) requireHit(key string, version uint64) *call {
	h.t.Helper()
	c := h.requireSuccess(h.startGet(key))
	require.Equal(h.t, version, c.getVersion())
	require.True(h.t, c.reply.GetGetReply().IsCacheHit, "expected a hit")
	return c
}

func (h *harness) requireMiss(key string, version uint64) *call {
	h.t.Helper()
	c := h.requireSuccess(h.startGet(key))
	require.Equal(h.t, version, c.getVersion())
	require.False(h.t, c.reply.GetGetReply().IsCacheHit, "expected a miss")
	return c
}

// warmKey commits key and loads it into the cache.
func (h *harness) warmKey(key string) uint64 {
	h.t.Helper()
	version := h.commitPut(key)
	h.requireMiss(key, version)
	return version
}

// holdMessages delays the matching messages until release is called.
func (h *harness) holdMessages(isMatch func(*wire.Message) bool) (release func()) {
	var held []*simloop.Packet
	h.world.SetFilter(func(packet *simloop.Packet) bool {
		if isMatch(packet.Message) {
			held = append(held, packet)
			return false
		}
		return true
	})
	return func() {
		h.world.SetFilter(nil)
		for _, packet := range held {
			packet.Deliver()
		}
	}
}

// forEachRotation runs step once with each choice of two witnesses.
func (h *harness) forEachRotation(step func()) {
	for range 3 {
		h.world.RunFor(rotationInterval - h.cache.workers[0].loop.Now()%rotationInterval)
		step()
	}
}
