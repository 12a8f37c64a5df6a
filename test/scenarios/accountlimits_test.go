package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// limitDelay is the promised time until a limit holds in the whole cluster.
const limitDelay = 5 * time.Second

func (s *scenario) changeLimit(limit *zephyrv1.AccountLimit, ifRevision uint64) *wire.Error {
	var reply *wire.Message
	s.Operator.ChangeLimit(&zephyrv1.ChangeLimitRequest{Limit: limit, IfRevision: &ifRevision}, func(received *wire.Message) { reply = received })
	s.waitUntil("the reply", func() bool { return reply != nil })
	return reply.GetError()
}

func (s *scenario) newGetTenant(cache *node, request *zephyrv1.GetRequest, rate float64) *tenant {
	request.Key = "key"
	return &tenant{peer: rpc.NewPeer(s.process, cache.Address), rate: rate, newRequest: func(int) *wire.Message {
		return &wire.Message{Body: &wire.Message_Get{Get: request}}
	}}
}

func (s *scenario) newPutTenant(cache *node, bucket string, isBackground bool, rate float64) *tenant {
	return &tenant{peer: rpc.NewPeer(s.process, cache.Address), rate: rate, newRequest: func(index int) *wire.Message {
		return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: bucket, Key: fmt.Sprint(index % 100), IsBackground: isBackground}}}
	}}
}

func TestLimitCapsAnAccountOverAllCells(t *testing.T) {
	const limit = 200
	s := newScenario(t, simulation.Options{CellCount: 2, LoopsPerCache: 2})
	caches := append(s.GetNodes(1, simulation.RoleCache), s.GetNodes(2, simulation.RoleCache)...)
	var readers []*tenant
	for index, rate := range []float64{10, 400, 300, 150} {
		readers = append(readers, s.newGetTenant(caches[index], &zephyrv1.GetRequest{Bucket: "shared", Account: "capped"}, rate))
	}
	other, writer := s.newGetTenant(caches[1], &zephyrv1.GetRequest{Bucket: "shared"}, 300), s.newPutTenant(caches[1], "capped", false, 20)
	tenants := append([]*tenant{other, writer}, readers...)
	// requireRate waits for limitDelay, and then checks each of the next seconds.
	requireRate := func(expectedRate float64) {
		t.Helper()
		s.runTenants(limitDelay, tenants...)
		for range 3 {
			require.Zero(t, other.failureCount+writer.failureCount)
			s.runTenants(time.Second, tenants...)
			successCount := 0
			for _, reader := range readers {
				successCount += reader.successCount
			}
			require.InDelta(t, expectedRate, successCount, expectedRate/10)
		}
	}
	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "capped", ReadsPerSecond: new(uint32(limit))}, 0))
	requireRate(limit)
	require.Zero(t, readers[0].failureCount, "it asks for less than an equal share")
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, readers[1].lastFailure.Code)
	require.Contains(t, readers[1].lastFailure.Message, "zephyr limit")
	require.False(t, readers[1].lastFailure.IsCacheSaturated, "another cache would refuse it too")

	// The load moves to one cache, which then gets the whole limit.
	readers[0].rate, readers[1].rate, readers[2].rate, readers[3].rate = 400, 0, 0, 0
	requireRate(limit)

	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "capped", ReadsPerSecond: new(uint32(0))}, 1))
	requireRate(0)
	require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, s.changeLimit(&zephyrv1.AccountLimit{Account: "capped"}, 1).GetCode())
	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "capped"}, 2))
	requireRate(400)
}

func TestAccountBelowItsLimitHasNoErrors(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "capped", WritesPerSecond: new(uint32(50))}, 0))
	writers := []*tenant{s.newPutTenant(s.GetNodes(1, simulation.RoleCache)[0], "capped", false, 0), s.newPutTenant(s.GetNodes(2, simulation.RoleCache)[0], "capped", false, 0)}
	s.RunFor(limitDelay)
	for _, rate := range []float64{2, 38, 20, 2, 0, 40} {
		writers[0].rate, writers[1].rate = rate, 40-rate
		s.runTenants(2*time.Second, writers...)
		require.Zero(t, writers[0].failureCount+writers[1].failureCount, "rate=%v", rate)
	}
}

func TestRestartedCacheServesNoBlockedRequest(t *testing.T) {
	s := newScenario(t, simulation.Options{LoopsPerCache: 2})
	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "blocked", WritesPerSecond: new(uint32(0))}, 0))
	s.RunFor(limitDelay)
	s.writerCache.CutPower()
	s.writerCache.Start()
	s.RunFor(time.Second)
	writer := s.newPutTenant(s.writerCache, "blocked", false, 100)
	s.runTenants(time.Second, writer)
	require.Zero(t, writer.successCount)
	require.Contains(t, writer.lastFailure.GetMessage(), "blocked")
}

func TestCacheWithRoutesButNoHeartbeatResponseServesNoBlockedRequest(t *testing.T) {
	s := newScenario(t, simulation.Options{LoopsPerCache: 2})
	require.Nil(t, s.changeLimit(&zephyrv1.AccountLimit{Account: "blocked", WritesPerSecond: new(uint32(0))}, 0))
	s.RunFor(limitDelay)
	s.writerCache.CutPower()
	s.holdMessages(func(p *simloop.Packet) bool {
		return p.To == s.writerCache.Address && p.Message.GetControlResponse().GetHeartbeat() != nil
	})
	s.writerCache.Start()
	blocked, other := s.newPutTenant(s.writerCache, "blocked", false, 100), s.newPutTenant(s.writerCache, "other", false, 100)
	s.runTenants(time.Second, blocked, other)
	require.Positive(t, other.successCount)
	require.Zero(t, blocked.successCount)
}

func TestLimitsAndBackgroundRequestsAreRefusedBeforeFinalization(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	limit, writer := &zephyrv1.AccountLimit{Account: "capped", ReadsPerSecond: new(uint32(1))}, s.newPutTenant(s.writerCache, "bucket", true, 10)
	require.Contains(t, s.changeLimit(limit, 0).GetMessage(), `run "zephyr upgrade finalize"`)
	s.runTenants(time.Second, writer)
	require.Zero(t, writer.successCount)
	require.Contains(t, writer.lastFailure.GetMessage(), `run "zephyr upgrade finalize"`)

	require.NoError(t, s.FinalizeUpgrade())
	require.Nil(t, s.changeLimit(limit, 0))
	s.runTenants(time.Second, writer)
	require.Zero(t, writer.failureCount)
}

func TestBackgroundClassReachesTheStoresThroughAnotherCell(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	cache := s.GetNodes(2, simulation.RoleCache)[0]
	classesByRequest := map[string]map[bool]bool{"read": {}, "write": {}}
	s.observeMessages(func(packet *simloop.Packet) bool {
		if packet.Message.GetReadRequest() != nil {
			classesByRequest["read"][packet.Message.IsBackground] = true
		}
		for _, write := range packet.Message.GetWriteRequest().GetWrites() {
			classesByRequest["write"][packet.Message.IsBackground] = true
			require.Equal(t, write.Key[0] == 'b', packet.Message.IsBackground)
		}
		return false
	})
	s.runTenants(time.Second, s.newPutTenant(cache, "background", true, 100), s.newPutTenant(cache, "foreground", false, 100),
		s.newGetTenant(cache, &zephyrv1.GetRequest{Bucket: "other", IsBackground: true}, 10))
	require.Equal(t, map[string]map[bool]bool{"read": {true: true}, "write": {true: true, false: true}}, classesByRequest)
}

func TestBackgroundFloodTakesNothingFromForegroundRequests(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	// Both have one account, so only the class separates them.
	background, foreground := s.newPutTenant(s.writerCache, "bucket", true, 0), s.newPutTenant(s.writerCache, "bucket", false, 1000)
	for _, n := range s.GetNodes(1, simulation.RoleStore) {
		n.Process.SetWorkDelay(simloop.Interval{Min: 10 * time.Millisecond, Max: 10 * time.Millisecond})
	}
	background.rate = 20_000
	s.runTenants(time.Second, background, foreground)
	require.Zero(t, foreground.failureCount)
	require.Positive(t, background.successCount)
	require.Contains(t, background.lastFailure.GetMessage(), "no spare capacity")
}
