package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// tenantTimeout is about that of one attempt of the Go client.
const tenantTimeout = time.Second

// tenant sends requests to a cache, without retries, and counts their outcomes.
type tenant struct {
	peer       *rpc.Peer
	newRequest func(index int) *wire.Message
	// rate is the requests per second of runTenants, and dueCount those that it has yet to send.
	rate, dueCount                        float64
	sentCount, successCount, failureCount int
	lastFailure                           *wire.Error
}

func (t *tenant) sendRequest(done func()) {
	t.sentCount++
	t.peer.Call(t.newRequest(t.sentCount), tenantTimeout, func(reply *wire.Message) {
		if reply.GetError() == nil {
			t.successCount++
		} else {
			t.failureCount, t.lastFailure = t.failureCount+1, reply.GetError().CloneVT()
		}
		done()
	})
}

// runTenants resets the counts of outcomes, and sends requests for duration.
func (s *scenario) runTenants(duration time.Duration, tenants ...*tenant) {
	for _, t := range tenants {
		t.successCount, t.failureCount = 0, 0
	}
	for range duration / time.Millisecond {
		for _, t := range tenants {
			for t.dueCount += t.rate / 1000; t.dueCount >= 1; t.dueCount-- {
				t.sendRequest(func() {})
			}
		}
		s.RunFor(time.Millisecond)
	}
}

// measureCapacity returns the successes per second of callerCount sequential callers.
func (s *scenario) measureCapacity(t *tenant, callerCount int) float64 {
	deadline := s.Now() + time.Second
	var sendNext func()
	sendNext = func() {
		if s.Now() < deadline {
			t.sendRequest(sendNext)
		}
	}
	for range callerCount {
		sendNext()
	}
	s.RunFor(time.Second)
	require.Zero(s.t, t.failureCount, "%v", t.lastFailure)
	return float64(t.successCount)
}

// requireGracefulOverload offers four times the capacity for newRequest. At least 70% of the capacity must
// be served, a quiet tenant must not be shed, and the errors must end within 1 s of the flood.
func (s *scenario) requireGracefulOverload(callerCount int, newRequest func(index int) *wire.Message) {
	s.requireGracefulOverloadOfLinks(1, callerCount, newRequest)
}

// requireGracefulOverloadOfLinks is for a capacity that is linkCount times what the callers reach.
func (s *scenario) requireGracefulOverloadOfLinks(linkCount, callerCount int, newRequest func(index int) *wire.Message) {
	const floodDuration = 3 * time.Second
	heavy := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), newRequest: newRequest}
	quiet := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 15, newRequest: func(index int) *wire.Message {
		return []*wire.Message{
			{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: "quiet", Key: "key"}}},
			{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: "quiet", Key: fmt.Sprint(index)}}},
			{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: "quiet", MaxKeys: 10}}},
		}[index%3]
	}}
	capacity := float64(linkCount) * s.measureCapacity(heavy, callerCount)

	heavy.rate = 4 * capacity
	s.runTenants(floodDuration, heavy, quiet)
	goodput := float64(heavy.successCount) / floodDuration.Seconds()
	s.t.Logf("capacity %.0f/s, goodput %.0f/s, last failure: %v", capacity, goodput, heavy.lastFailure)
	require.Less(s.t, goodput, 1.3*capacity, "the callers have not reached the capacity")
	assert.Greater(s.t, goodput, 0.7*capacity)
	assert.Zero(s.t, quiet.failureCount, "in the flood: %v", quiet.lastFailure)

	heavy.rate = capacity / 2
	s.runTenants(time.Second, heavy, quiet)
	assert.Zero(s.t, quiet.failureCount, "after the flood: %v", quiet.lastFailure)
	s.runTenants(time.Second, heavy, quiet)
	assert.Zero(s.t, heavy.failureCount+quiet.failureCount, "long after the flood: %v", heavy.lastFailure)
}

func newOverloadScenario(t *testing.T) *scenario {
	return newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 256 << 20, DisableLoadSplits: true}})
}

func (s *scenario) limitLinks(sources, targets []*node, bytesPerSecond int) {
	for _, source := range sources {
		for _, target := range targets {
			s.SetLinkBandwidth(source.Address, target.Address, bytesPerSecond)
		}
	}
}

func TestFloodOfWritesIsShedWithoutCollapse(t *testing.T) {
	const keyCount = 50
	for bottleneck, sourceRole := range map[string]wire.NodeRole{"replication": simulation.RoleStore, "link to the stores": simulation.RoleCache} {
		for _, size := range []struct {
			name                        string
			metadata                    map[string]string
			bytesPerSecond, callerCount int
		}{{"small", nil, 600 << 10, 400}, {"large", largeMetadata, 2 << 20, 12}} {
			t.Run(bottleneck+"/"+size.name, func(t *testing.T) {
				s := newOverloadScenario(t)
				s.limitLinks(s.GetNodes(1, sourceRole), s.GetNodes(1, simulation.RoleStore), size.bytesPerSecond)
				s.requireGracefulOverload(size.callerCount, func(index int) *wire.Message {
					put := newLargePut(index % keyCount)
					put.GetPut().UserMetadata = size.metadata
					return put
				})
			})
		}
	}
}

// verySlowLinkBytesPerSecond needs longer for a hundred large values than a request may wait.
const verySlowLinkBytesPerSecond = 250_000

func TestLastingFloodOnAVerySlowLinkIsShedWithoutCollapse(t *testing.T) {
	const objectCount, onsetDuration, checkedSeconds = 300, 4 * time.Second, 6
	newPut := func(index int) *wire.Message { return newLargePut(index % objectCount) }
	newGet := func(index int) *wire.Message {
		return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: largeBucket, Key: getLargeKey(index % objectCount)}}}
	}
	for _, test := range []struct {
		name       string
		cell       uint32
		role       wire.NodeRole
		newRequest func(index int) *wire.Message
	}{{"puts", 1, simulation.RoleStore, newPut}, {"forwarded puts", 2, simulation.RoleCache, newPut}, {"forwarded gets", 2, simulation.RoleCache, newGet}} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CellCount: 2, Store: store.Config{MemoryBytes: 256 << 20, DisableLoadSplits: true}})
			s.fillLargeBucket(objectCount)
			source, targets := s.GetNodes(test.cell, simulation.RoleCache)[:1], s.GetNodes(1, test.role)
			s.limitLinks(source, targets, verySlowLinkBytesPerSecond)
			s.limitLinks(targets, source, verySlowLinkBytesPerSecond)
			heavy := &tenant{peer: rpc.NewPeer(s.process, source[0].Address), newRequest: test.newRequest}
			quiet := &tenant{peer: rpc.NewPeer(s.process, source[0].Address), rate: 2, newRequest: func(int) *wire.Message {
				return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: "quiet", Key: "key"}}}
			}}
			capacity := s.measureCapacity(heavy, 6)
			heavy.rate = 4 * capacity
			s.runTenants(onsetDuration, heavy)
			for range checkedSeconds {
				s.runTenants(time.Second, heavy, quiet)
				assert.Greater(t, float64(heavy.successCount), 0.7*capacity)
				assert.Zero(t, quiet.failureCount, "%v", quiet.lastFailure)
			}
			heavy.rate = capacity / 2
			s.runTenants(time.Second, heavy)
			s.runTenants(time.Second, heavy)
			assert.Zero(t, heavy.failureCount, "after the flood: %v", heavy.lastFailure)
		})
	}
}

func TestVerySlowLinkKeepsItsGoodputAtTheOnsetOfAFlood(t *testing.T) {
	s := newOverloadScenario(t)
	s.limitLinks(s.GetNodes(1, simulation.RoleCache), s.GetNodes(1, simulation.RoleStore), verySlowLinkBytesPerSecond)
	heavy := &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), newRequest: func(index int) *wire.Message { return newLargePut(index % 50) }}
	capacity := s.measureCapacity(heavy, 2)
	heavy.rate = 4 * capacity
	s.runTenants(time.Second, heavy)
	s.runTenants(2*time.Second, heavy)
	require.Greater(t, float64(heavy.successCount), 2*0.9*capacity)
}

func TestBurstOnAVerySlowLinkFailsNoWriteOfAQuietTenant(t *testing.T) {
	const (
		bytesPerSecond, callerCount    = 150_000, 200
		callDelay                      = 200 * time.Millisecond
		onsetDuration, checkedDuration = 8 * time.Second, 8 * time.Second
	)
	t.Parallel()
	runFlood := func(t *testing.T, startInterval time.Duration) (heavy, quiet *tenant) {
		s := newOverloadScenario(t)
		s.limitLinks(s.GetNodes(1, simulation.RoleCache), s.GetNodes(1, simulation.RoleStore), bytesPerSecond)
		heavy = &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), newRequest: func(index int) *wire.Message { return newLargePut(index % 50) }}
		quiet = &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: 2, newRequest: func(int) *wire.Message {
			return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: "quiet", Key: "key"}}}
		}}
		var sendNext func()
		sendNext = func() { heavy.sendRequest(func() { s.process.After(callDelay, sendNext) }) }
		for index := range callerCount {
			s.process.After(time.Duration(index)*startInterval, sendNext)
		}
		s.runTenants(onsetDuration, heavy)
		s.runTenants(checkedDuration, heavy, quiet)
		return heavy, quiet
	}
	for name, startInterval := range map[string]time.Duration{"simultaneous start": 0, "gradual start": 10 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			heavy, quiet := runFlood(t, startInterval)
			require.Greater(t, heavy.failureCount, heavy.successCount)
			require.Positive(t, quiet.successCount)
			require.Zero(t, quiet.failureCount, "%v", quiet.lastFailure)
		})
	}
}

func TestWritesToABlockedRangeShedNoneToAHealthyOne(t *testing.T) {
	s := newOverloadScenario(t)
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	leader, first, second := s.getReplicas(rightKey)
	require.Equal(t, leader, s.getLeader(leftKey))
	newTenant := func(bucket string, rate float64) *tenant {
		return &tenant{peer: rpc.NewPeer(s.process, s.writerCache.Address), rate: rate, newRequest: func(index int) *wire.Message {
			put := newLargePut(index % 50)
			put.GetPut().Bucket, put.GetPut().Account = bucket, "account"
			return put
		}}
	}
	healthy, blocked := newTenant("a", 4), newTenant("z", 100)
	s.runTenants(time.Second, healthy, blocked)
	s.holdAppends(rightKey, first)
	s.holdAppends(rightKey, second)
	s.runTenants(3*time.Second, healthy, blocked)
	require.Positive(t, blocked.failureCount)
	require.Zero(t, healthy.failureCount, "%v", healthy.lastFailure)
}

func TestDistantPeersShedNoBurst(t *testing.T) {
	const burstSize = 120
	newPut := func(index int) *wire.Message {
		put := newLargePut(index)
		put.GetPut().UserMetadata = map[string]string{"a": strings.Repeat("x", 1000)}
		return put
	}
	newGet := func(index int) *wire.Message {
		return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: largeBucket, Key: getLargeKey(index)}}}
	}
	for _, test := range []struct {
		name       string
		cell       uint32
		role       wire.NodeRole
		newRequest func(index int) *wire.Message
	}{{"puts", 1, simulation.RoleStore, newPut}, {"gets", 1, simulation.RoleStore, newGet}, {"forwarded gets", 2, simulation.RoleCache, newGet}} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CellCount: 2})
			source := s.GetNodes(test.cell, simulation.RoleCache)[0]
			for _, target := range s.GetNodes(1, test.role) {
				s.SetLinkDelay(source.Address, target.Address, 80*time.Millisecond)
			}
			steady := &tenant{peer: rpc.NewPeer(s.process, source.Address), rate: 30, newRequest: test.newRequest}
			s.runTenants(2*time.Second, steady)
			for _, call := range s.startCalls(source, burstSize, func(index int) *wire.Message { return test.newRequest(1000 + index) }) {
				s.requireSuccess(call)
			}
		})
	}
}

func TestFloodOfForwardedWritesIsShedWithoutCollapse(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, Store: store.Config{DisableLoadSplits: true}})
	s.writerCache = s.GetNodes(2, simulation.RoleCache)[0]
	s.limitLinks([]*node{s.writerCache}, s.GetNodes(1, simulation.RoleCache), 1<<20)
	s.requireGracefulOverload(16, func(index int) *wire.Message { return newLargePut(index % 50) })
}

func TestFloodOfLargeRepliesIsShedWithoutCollapse(t *testing.T) {
	const objectCount, callerCount = 1500, 12
	for name, newRequest := range map[string]func(index int) *wire.Message{
		"get": func(index int) *wire.Message {
			return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: largeBucket, Key: getLargeKey(index % objectCount)}}}
		},
		"list": func(index int) *wire.Message {
			return &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: largeBucket, StartAfter: getLargeKey(index % 50), MaxKeys: 2}}}
		},
	} {
		for _, bottleneck := range []string{"link from the stores", "link between cells"} {
			t.Run(bottleneck+"/"+name, func(t *testing.T) {
				s := newScenario(t, simulation.Options{CellCount: 2, Store: store.Config{MemoryBytes: 256 << 20, DisableLoadSplits: true}, Cache: cache.Config{MaxEntries: -1}})
				s.fillLargeBucket(objectCount)
				sources, linkCount := s.GetNodes(1, simulation.RoleStore), 1
				if bottleneck == "link between cells" {
					sources, s.writerCache = s.GetNodes(1, simulation.RoleCache), s.GetNodes(2, simulation.RoleCache)[0]
				} else if name == "get" { // Few callers reach only the leader, and a flood all replicas.
					linkCount = len(sources)
				}
				s.limitLinks(sources, []*node{s.writerCache}, 2<<20)
				s.requireGracefulOverloadOfLinks(linkCount, callerCount, newRequest)
			})
		}
	}
}

func TestFloodOfListingsIsShedWithoutCollapse(t *testing.T) {
	const objectCount, startKeyCount, callerCount = 100, 50, 12
	for _, size := range []struct {
		name           string
		metadata       map[string]string
		bytesPerSecond int
	}{{"small", nil, 64 << 10}, {"large", largeMetadata, 8 << 20}} {
		t.Run(size.name, func(t *testing.T) {
			s := newOverloadScenario(t)
			for index := range objectCount {
				put := newLargePut(index)
				put.GetPut().UserMetadata = size.metadata
				s.requireSuccess(s.startCall(s.writerCache, put, callTimeout))
			}
			s.limitLinks(s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleCache), size.bytesPerSecond)
			s.requireGracefulOverload(callerCount, func(index int) *wire.Message {
				list := &zephyrv1.ListRequest{Bucket: largeBucket, StartAfter: getLargeKey(index % startKeyCount)}
				return &wire.Message{Body: &wire.Message_List{List: list}}
			})
		})
	}
}

func (s *scenario) setWorkDelayOfStores(delay time.Duration) {
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.Process.SetWorkDelay(simloop.Interval{Min: delay, Max: delay})
	}
}

func TestSlowScanIsNotRepeatedAtTheLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	s.getValue(leftKey)
	s.RunFor(settleDelay)
	s.setWorkDelayOfStores(300 * time.Millisecond)
	fallbacks := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest().GetUseReadIndex() })
	list := &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: simulation.Bucket}}}
	s.requireSuccess(s.startCall(s.readerCache, list, callTimeout))
	require.False(t, fallbacks.hasMatched())
	s.setWorkDelayOfStores(0)
}

func TestPageOfSeveralSlowScansEndsBeforeItsTimeout(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	for index := range 8 {
		s.splitRange(fmt.Sprint(index))
	}
	s.RunFor(settleDelay)
	s.setWorkDelayOfStores(150 * time.Millisecond)
	for _, request := range []*wire.Message{
		{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: simulation.Bucket}}},
		{Body: &wire.Message_ListGarbage{ListGarbage: &zephyrv1.ListGarbageRequest{}}},
	} {
		require.NotEmpty(t, s.requireSuccess(s.startCall(s.readerCache, request, callTimeout)).GetListReply().NextPageToken)
	}
	s.setWorkDelayOfStores(0)
}
