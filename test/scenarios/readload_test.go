package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// runForEachReadPath calls test with a tenant for each way in which reads reach a replica of the range of leftKey.
func runForEachReadPath(t *testing.T, test func(t *testing.T, s *scenario, reader *tenant, requestCost float64)) {
	for _, role := range []string{"leader", "follower"} {
		for _, path := range []string{"remote read", "local get", "local listing"} {
			t.Run(role+"/"+path, func(t *testing.T) {
				s := newScenario(t, simulation.Options{ColocatesCaches: true, Cache: cache.Config{MaxEntries: -1}})
				stores := s.GetNodes(1, simulation.RoleStore)
				s.transferLeadership(s.getRoute(leftKey), stores[map[string]int{"leader": 0, "follower": 2}[role]])
				s.RunFor(settleDelay)
				requestCost, target, request := 1.0, s.readerCache, method.Get.Wrap(&zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: leftKey})
				switch path {
				case "remote read":
					target, request = stores[0], newReadRequest(s.getRoute(leftKey).Range, leftKey)
				case "local listing":
					requestCost = 5 // That of a page with one object.
					request = method.List.Wrap(&zephyrv1.ListRequest{Bucket: simulation.Bucket, Prefix: leftKey})
				}
				s.putValue(leftKey)
				s.waitUntil("the range is idle", func() bool { return s.getRangeStatus(leftKey).WritesPerSecond == 0 })
				test(t, s, &tenant{peer: rpc.NewPeer(s.process, target.Address), newRequest: func(int) *wire.Message { return request.CloneVT() }}, requestCost)
			})
		}
	}
}

func TestRangeLoadCountsTheReadsOfEveryReplicaOnce(t *testing.T) {
	runForEachReadPath(t, func(t *testing.T, s *scenario, reader *tenant, requestCost float64) {
		reader.rate = 500 / requestCost
		s.runTenants(10*time.Second, reader)
		require.Zero(t, reader.failureCount, "%v", reader.lastFailure)
		status := s.getRangeStatus(leftKey)
		t.Log(status.ReadsPerSecond)
		require.InEpsilon(t, reader.rate*requestCost, status.ReadsPerSecond, 0.2)
		require.Equal(t, []string{simulation.Bucket}, status.BusyBuckets)
	})
}

func TestRangeWithOneReadHasLoad(t *testing.T) {
	runForEachReadPath(t, func(t *testing.T, s *scenario, reader *tenant, _ float64) {
		for range 3 {
			s.waitUntil("the range has no load", func() bool { return s.getRangeStatus(leftKey).ReadsPerSecond == 0 })
			reader.sendRequest(func() {})
			s.waitUntil("the range has load", func() bool { return s.getRangeStatus(leftKey).ReadsPerSecond > 0 })
		}
	})
}

func TestRangeSplitsForTheReadsOfAFollower(t *testing.T) {
	const keysPerRequest, readsPerSecond = 100, 100_000
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	_, follower, _ := s.getReplicas(leftKey)
	formatKey := func(index int) string { return fmt.Sprintf("%s/%04d", leftKey, index) }
	d := s.getRoute(leftKey).Range
	s.runTenants(2500*time.Millisecond, &tenant{
		peer: rpc.NewPeer(s.process, follower.Address), rate: readsPerSecond / keysPerRequest,
		newRequest: func(int) *wire.Message {
			request := &wire.ReadRequest{RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, Accounts: make([]uint32, keysPerRequest)}
			for range keysPerRequest {
				request.Keys = append(request.Keys, encodeKey(formatKey(s.process.Rand().IntN(10_000))))
			}
			return &wire.Message{Body: &wire.Message_ReadRequest{ReadRequest: request}}
		},
	})
	rangeIDs := map[uint64]bool{}
	for _, index := range []int{1000, 5000, 9000} {
		rangeIDs[s.getRoute(formatKey(index)).Range.RangeId] = true
	}
	require.Len(t, rangeIDs, 3, "the split keys must divide the keys that the follower has read")
}

// The reads use a sixth of the stores' nominal capacity. With slow jobs, half of them are refused.
func TestRefusedLookupsCountAsLoadAndMoveTheirRanges(t *testing.T) {
	const keysPerRequest, readsPerStore = 300, 12_000 // Such a request needs a job.
	runWithAndWithoutTrigger(t, func(t *testing.T, hasSlowJobs bool) {
		s := newScenario(t, simulation.Options{CellCount: 2, Store: store.Config{WorkerCount: 1, MemoryBytes: 256 << 20}})
		s.controller.stop()
		rangeKeys := []string{"a", "b", "c", "d"}
		for _, key := range slices.Backward(rangeKeys[1:]) {
			s.splitRange(key)
		}
		s.RunFor(20 * time.Second)
		isInFirstCell := func(key string) bool { return s.getRoute(key).Range.Cell == 1 }
		rangeKeys = slices.DeleteFunc(rangeKeys, func(key string) bool { return !isInFirstCell(key) })
		require.Len(t, rangeKeys, 2)
		var readers []*tenant
		for _, key := range rangeKeys {
			request := newReadRequest(s.getRoute(key).Range, key)
			read := request.GetReadRequest()
			read.Keys, read.Accounts = slices.Repeat(read.Keys, keysPerRequest), slices.Repeat(read.Accounts, keysPerRequest)
			for _, target := range s.GetNodes(1, simulation.RoleStore) {
				readers = append(readers, &tenant{
					peer: rpc.NewPeer(s.process, target.Address), rate: readsPerStore / keysPerRequest, newRequest: func(int) *wire.Message { return request.CloneVT() },
				})
			}
		}
		if hasSlowJobs {
			s.setWorkDelayOfStores(50 * time.Millisecond)
		}
		offers := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetControl().GetOfferRange().GetIsForLoad() })
		s.runTenants(5*time.Second, readers...)
		require.Equal(t, hasSlowJobs, readers[0].failureCount > 0, "%v", readers[0].lastFailure)
		require.Greater(t, s.getRangeStatus(rangeKeys[0]).ReadsPerSecond, 0.7*3*readsPerStore)
		offers.stop()
		s.runTenants(5*time.Second, readers...)
		require.Equal(t, hasSlowJobs, isInFirstCell(rangeKeys[0]) != isInFirstCell(rangeKeys[1]))
	})
}
