package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// largeBucket is outside the checked history.
const largeBucket = "large"

var largeMetadata = map[string]string{"a": strings.Repeat("x", 8000)}

// engineMeter records how many bytes pass through the engines of all stores.
type engineMeter struct {
	maxCommitBytes, maxGetBytes, totalGetBytes int
}

type meteredEngine struct {
	storage.Engine
	meter *engineMeter
}

func (e meteredEngine) Commit(batch storage.Batch) error {
	e.meter.maxCommitBytes = max(e.meter.maxCommitBytes, memtable.GetBatchSize(batch))
	return e.Engine.Commit(batch)
}

func (e meteredEngine) Get(lookups []storage.Lookup, buffer []byte) ([]byte, error) {
	buffer, err := e.Engine.Get(lookups, buffer)
	byteCount := 0
	for _, lookup := range lookups {
		byteCount += len(lookup.Value)
	}
	e.meter.maxGetBytes, e.meter.totalGetBytes = max(e.meter.maxGetBytes, byteCount), e.meter.totalGetBytes+byteCount
	return buffer, err
}

func newMeteredScenario(t *testing.T) (*scenario, *engineMeter) {
	meter := &engineMeter{}
	return newScenario(t, simulation.Options{Store: store.Config{
		MemoryBytes: 64 << 20, DisableLoadSplits: true,
		OpenEngine: func(options storage.Options) (storage.Engine, error) {
			engine, err := simulation.OpenUncachedEngine(options)
			return meteredEngine{engine, meter}, err
		},
	}}), meter
}

func getLargeKey(index int) string { return fmt.Sprintf("%05d", index) }

func newLargePut(index int) *wire.Message {
	return &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: largeBucket, Key: getLargeKey(index), UserMetadata: largeMetadata}}}
}

func newLargeDelete(index int, enqueuesPrevious bool) *wire.Message {
	request := &zephyrv1.DeleteRequest{Bucket: largeBucket, Key: getLargeKey(index), EnqueuePrevious: enqueuesPrevious}
	return &wire.Message{Body: &wire.Message_Delete{Delete: request}}
}

// startCalls sends count requests at once.
func (s *scenario) startCalls(target *node, count int, newRequest func(index int) *wire.Message) (calls []*pendingCall) {
	for index := range count {
		calls = append(calls, s.startCall(target, newRequest(index), callTimeout))
	}
	return calls
}

func (s *scenario) fillLargeBucket(count int) {
	const groupSize = 100
	for first := 0; first < count; first += groupSize {
		for _, call := range s.startCalls(s.writerCache, min(groupSize, count-first), func(index int) *wire.Message { return newLargePut(first + index) }) {
			s.requireSuccess(call)
		}
	}
}

func TestDeletesOfLargeObjectsAreAppliedInSmallBatches(t *testing.T) {
	const objectCount, maxBatchBytes = 1000, 3 << 19
	s, meter := newMeteredScenario(t)
	s.fillLargeBucket(objectCount)
	s.RunFor(settleDelay)
	leader, follower, _ := s.getReplicas(leftKey)
	appends, snapshots := s.holdAppends(leftKey, follower), s.observeSnapshotOffers(follower)
	*meter = engineMeter{}
	for _, call := range s.startCalls(s.writerCache, objectCount, func(index int) *wire.Message { return newLargeDelete(index, true) }) {
		s.requireSuccess(call)
	}
	require.Less(t, meter.maxCommitBytes, maxBatchBytes)

	// The follower gets all entries at once.
	appends.stop()
	s.pollUntil("the follower has caught up", func() bool { return s.getAppliedPosition(follower, leftKey) == s.getAppliedPosition(leader, leftKey) })
	require.False(t, snapshots.hasMatched())
	require.Less(t, meter.maxCommitBytes, maxBatchBytes)
}

func TestConditionsOnLargeObjectAreReadInSmallGroups(t *testing.T) {
	s, meter := newMeteredScenario(t)
	s.fillLargeBucket(1)
	put := &zephyrv1.PutRequest{Bucket: largeBucket, Key: getLargeKey(0), IfAbsent: true}
	for _, call := range s.startCalls(s.writerCache, 2000, func(int) *wire.Message { return &wire.Message{Body: &wire.Message_Put{Put: put}} }) {
		s.requireError(call, wire.Code_CODE_FAILED_PRECONDITION)
	}
	require.Less(t, meter.maxGetBytes, 1<<20)
}

func TestStoreReadsValuesNoFasterThanItsRepliesLeave(t *testing.T) {
	const requestCount, keysPerRequest, linkBytesPerSecond = 50, 64, 1 << 20
	s, meter := newMeteredScenario(t)
	s.putObject(&zephyrv1.PutRequest{Key: "large", UserMetadata: largeMetadata})
	leader := s.getLeader(leftKey)
	request := newReadRequest(s.getRoute(leftKey).Range, "large")
	for read := request.GetReadRequest(); len(read.Keys) < keysPerRequest; {
		read.Keys, read.Accounts = append(read.Keys, read.Keys[0]), append(read.Accounts, 0)
	}
	s.SetLinkBandwidth(leader.Address, scriptAddress, linkBytesPerSecond)
	calls := s.startCalls(leader, requestCount, func(int) *wire.Message { return request })
	s.RunFor(settleDelay)
	require.Less(t, meter.totalGetBytes, 8<<20, "of 25 MiB")

	s.SetLinkBandwidth(leader.Address, scriptAddress, 0)
	for _, call := range calls {
		require.Empty(t, s.requireSuccess(call).GetReadResponse().ShedIndexes)
	}
}
