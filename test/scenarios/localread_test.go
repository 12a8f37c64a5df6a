package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/blockio"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newColocatedScenario returns a scenario whose reader's cache holds no entries, and the store in that cache's
// process. The store follows the range of leftKey.
func newColocatedScenario(t *testing.T, options simulation.Options) (s *scenario, host *node) {
	options.ColocatesCaches, options.Cache = true, cache.Config{MaxEntries: -1}
	s = newScenario(t, options)
	stores := s.GetNodes(1, simulation.RoleStore)
	s.transferLeadership(s.getRoute(leftKey), stores[2])
	s.putValue(leftKey)
	s.getValue(leftKey)
	s.RunFor(settleDelay)
	return s, stores[0]
}

func (s *scenario) observeFetches() *interceptor {
	return s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.Message.GetReadRequest() != nil
	})
}

func (s *scenario) requireListed(expectedKeys ...string) {
	s.t.Helper()
	isDone := false
	s.reader.List(expectedKeys, 10, func(failure *wire.Error) {
		require.Nil(s.t, failure)
		isDone = true
	})
	s.waitUntil("the LIST ends", func() bool { return isDone })
	require.Equal(s.t, expectedKeys, s.listPage(&zephyrv1.ListRequest{Bucket: simulation.Bucket}))
}

func TestColocatedCacheChecksWitnessesAndSendsNoFetch(t *testing.T) {
	s, _ := newColocatedScenario(t, simulation.Options{})
	fetches := s.observeFetches()
	checks := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.Message.GetCheckRequest() != nil
	})
	const writeCount = 10
	for range writeCount { // The follower has yet to learn of each commit.
		require.Equal(t, s.putValue(leftKey), s.getValue(leftKey))
	}
	require.GreaterOrEqual(t, len(checks.packets), 2*writeCount)
	s.putValue(rightKey)
	s.requireListed(leftKey, rightKey)
	require.Empty(t, fetches.packets)
}

func TestColocatedCacheFetchesWhatItsReplicaLacks(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{})
	s.holdAppends(leftKey, host)
	fetches := s.observeFetches()
	require.Equal(t, s.putValue(leftKey), s.getValue(leftKey))
	require.NotEmpty(t, fetches.packets)

	// Only the first read has waited for the replica.
	s.putValue(rightKey)
	startedAt := s.Now()
	s.getValue(rightKey)
	require.Less(t, s.Now()-startedAt, 10*time.Millisecond)
	s.requireListed(leftKey, rightKey)
}

// A read from the disk takes another path to the barrier than a read from memory.
func TestColocatedCacheServesNoOldValueFromItsDisk(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{Store: store.Config{OpenEngine: simulation.OpenUncachedEngine}})
	appends, fetches := s.holdAppends(leftKey, host), s.observeFetches()
	s.getValue(leftKey)
	require.Empty(t, fetches.packets)

	latest := s.putValue(leftKey)
	require.True(t, appends.hasMatched())
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestColocatedCacheHedgesAroundItsStalledDisk(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{Store: store.Config{OpenEngine: simulation.OpenUncachedEngine}})
	host.Process.SetWorkStalled(true)
	defer host.Process.SetWorkStalled(false)
	for range 20 {
		startedAt := s.Now()
		s.getValue(leftKey)
		require.Less(t, s.Now()-startedAt, 100*time.Millisecond)
	}
}

// A remote read costs both stores several times as much, so a busy cell could not afford to avoid a healthy disk.
func TestColocatedCacheReturnsToItsDiskAfterEachOfManyStalls(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{Store: store.Config{OpenEngine: simulation.OpenUncachedEngine}})
	fetches := s.observeFetches()
	for stallIndex := range 10 {
		host.Process.SetWorkStalled(true)
		s.getValue(leftKey)
		host.Process.SetWorkStalled(false)
		s.RunFor(100 * time.Millisecond)
		require.NotEmpty(t, fetches.packets)
		fetches.packets = nil
		for range 30 {
			s.getValue(leftKey)
		}
		require.Less(t, len(fetches.packets), 15, "after stall %d", stallIndex)
	}
}

// missRecordingEngine has no key in memory, and reports the lookups that try it.
type missRecordingEngine struct {
	storage.Engine
	recordMisses func(count int)
}

func (e missRecordingEngine) TryGet(lookups []storage.Lookup, buffer []byte) []byte {
	e.recordMisses(len(lookups))
	return buffer
}

// The disk takes one queue of reads per iteration, however long that is.
func TestColocatedCacheStartsABacklogOfMissesInShortIterations(t *testing.T) {
	const getCount = 2000
	recordMisses := func(int) {}
	s, host := newColocatedScenario(t, simulation.Options{Store: store.Config{OpenEngine: func(options storage.Options) (storage.Engine, error) {
		engine, err := simulation.OpenEngine(options)
		return missRecordingEngine{engine, func(count int) { recordMisses(count) }}, err
	}}})
	missCounts := map[time.Duration]int{}
	recordMisses = func(count int) { missCounts[s.Now()] += count }
	reader := &tenant{peer: rpc.NewPeer(s.process, s.readerCache.Address), newRequest: func(index int) *wire.Message {
		return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: fmt.Sprint(leftKey, index)}}}
	}}
	host.Process.Pause()
	for range getCount {
		reader.sendRequest(func() {})
	}
	s.RunFor(20 * time.Millisecond)
	host.Process.Resume()
	s.waitUntil("all gets end", func() bool { return reader.successCount+reader.failureCount == getCount })
	require.Zero(t, reader.failureCount, "%v", reader.lastFailure)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(missCounts))), 3*blockio.LoopQueueDepth)
}

func TestLocalReadOfRemovedReplicaIsRepeatedElsewhere(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{StoreCount: 4, Store: store.Config{WorkerCount: 1, OpenEngine: simulation.OpenUncachedEngine}})
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	expected, rangeID := s.getValue(rightKey), s.getRangeID(rightKey)

	// A slow read occupies the only worker. The second read passes its first check and queues. No hedge is answered.
	hedges := s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest() != nil })
	host.Process.SetWorkDelay(simloop.Interval{Min: 400 * time.Millisecond, Max: 400 * time.Millisecond})
	s.reader.Get(leftKey, func(simulation.Value, *wire.Error) {})
	s.RunFor(time.Millisecond)
	host.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	var value simulation.Value
	var failure *wire.Error
	isDone := false
	s.reader.Get(rightKey, func(result simulation.Value, err *wire.Error) { value, failure, isDone = result, err, true })
	s.RunFor(time.Millisecond)

	s.finishChange(s.startMove(leftKey, s.selectStores(func(store *node) bool { return store != host })...))
	s.pollUntil("the replica is stopped", func() bool { return s.inspectReplica(host, rangeID) == nil })
	require.False(t, isDone)
	s.RunFor(420 * time.Millisecond)
	hedges.release()
	s.waitUntil("the read ends", func() bool { return isDone })
	require.Nil(t, failure)
	require.Equal(t, expected, value)
}

func TestLocalReadThatWaitsAcrossASplitSeesTheNewRange(t *testing.T) {
	s, host := newColocatedScenario(t, simulation.Options{})
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	s.holdRoutingUpdates(s.readerCache)
	appends := s.holdAppends(leftKey, host)
	s.splitRange(splitKey)
	expected := s.putValue(rightKey)

	var value simulation.Value
	isDone := false
	s.reader.Get(rightKey, func(result simulation.Value, _ *wire.Error) { value, isDone = result, true })
	s.RunFor(5 * time.Millisecond)
	require.False(t, isDone)
	appends.release()
	s.waitUntil("the read ends", func() bool { return isDone })
	require.Equal(t, expected, value)
}

// A store that gives up its ID joins anew within its process, and so may find another cluster than its cache has.
func TestColocatedCacheReadsNoReplicaOfAnotherCluster(t *testing.T) {
	s := newScenario(t, simulation.Options{ColocatesCaches: true, Cache: cache.Config{MaxEntries: -1}})
	foreign := s.startForeignCluster()
	foreignClient, foreignStore := foreign.NewClient(), foreign.GetNodes(1, simulation.RoleStore)[0]
	for range 50 {
		require.Nil(t, s.attemptWrite(foreignClient, foreignClient.NewWrite(simulation.Operation{Key: rightKey, Value: foreign.History.NewValue()})))
	}
	expected := s.putValue(leftKey)
	s.RunFor(settleDelay)
	require.Equal(t, routing.GetTag(s.getRoute(leftKey).Range), routing.GetTag(foreign.Ranges.Find(encodeKey(leftKey)).Range))

	s.readerCache.ReplaceAttachedStore(foreignStore)
	s.RunFor(time.Millisecond)
	require.Equal(t, expected, s.getValue(leftKey))
}
