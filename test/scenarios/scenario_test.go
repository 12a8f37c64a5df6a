package scenarios

import (
	"errors"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

var (
	seed           = flag.Uint64("seed", 1, "seed of the latencies and timeouts of every scenario")
	printsLog      = flag.Bool("log", false, "print the logs of all nodes, with the client operations")
	printsMessages = flag.Bool("log-messages", false, "like -log, and also print every message")
)

const (
	// leftKey and rightKey start in one range. splitRange separates them.
	leftKey, splitKey, rightKey = "left", "middle", "right"

	scriptAddress = "script"
	// waitTimeout, like every duration in this package, is virtual time.
	waitTimeout = 30 * time.Second
	// settleDelay lets ranges quiesce and stores persist their commit indexes and their peers' durable positions.
	settleDelay = 1500 * time.Millisecond
)

type node = simulation.Node

// scenario is a cluster in which only the script changes ranges: the controller's requests to
// stores are dropped until the script ends.
type scenario struct {
	*simulation.Cluster
	t *testing.T
	// reader and writer are pinned to different caches.
	reader, writer           *simulation.Client
	readerCache, writerCache *node

	// process sends the script's own requests, on one connection to each run of a node.
	process *simloop.Process
	peers   map[*simloop.Process]*rpc.Peer

	interceptors []*interceptor
	controller   *interceptor
	writtenKeys  []string
}

func newScenario(t *testing.T, options simulation.Options) *scenario {
	s := newScenarioWithoutBootstrap(t, options)
	require.NoError(t, s.Bootstrap())
	s.RunFor(settleDelay)
	return s
}

func newScenarioWithoutBootstrap(t *testing.T, options simulation.Options) *scenario {
	if *printsLog || *printsMessages {
		options.Log = simulation.LogOptions{Writer: os.Stdout, IncludesMessages: *printsMessages}
	} else {
		t.Parallel()
	}
	s := &scenario{Cluster: simulation.NewCluster(*seed, options), t: t}
	t.Cleanup(s.Close)
	t.Cleanup(s.checkOutcome)
	s.process, s.peers, s.Filter = s.StartProcess(scriptAddress), map[*simloop.Process]*rpc.Peer{}, s.filterPacket
	s.controller = s.holdMessages(s.isPlacementRequest)
	caches := s.GetNodes(1, simulation.RoleCache)
	s.readerCache, s.writerCache = caches[0], caches[1]
	s.reader, s.writer = s.NewPinnedClient(s.readerCache), s.NewPinnedClient(s.writerCache)
	return s
}

// isPlacementRequest matches the controller's changes, except the first assignment of witnesses.
func (s *scenario) isPlacementRequest(packet *simloop.Packet) bool {
	request := packet.Message.GetStoreRequest()
	switch request.GetOperation().(type) {
	case *wire.StoreRequest_Reconfigure:
		isFirstAssignment := s.Ranges.FindByID(request.RangeId).GetRange().GetWitnessEpoch() == 1 && request.RangeId == routing.FirstUserRangeID &&
			len(request.GetReconfigure().Witnesses) > 0
		return packet.From != scriptAddress && !isFirstAssignment
	case *wire.StoreRequest_Split, *wire.StoreRequest_Freeze, *wire.StoreRequest_CommitMerge,
		*wire.StoreRequest_Unfreeze, *wire.StoreRequest_RemoveReplica:
		return packet.From != scriptAddress
	}
	return false
}

// checkOutcome removes all faults, and checks the replicas and the history.
func (s *scenario) checkOutcome() {
	require.NoError(s.t, s.Err())
	if s.t.Failed() {
		return
	}
	s.interceptors = nil
	s.Heal()
	s.StartAll()
	for index, first := range s.Nodes {
		for _, second := range s.Nodes[index:] {
			s.ResetConnections(first.Address, second.Address) // they may have lost messages
		}
	}
	require.NoError(s.t, s.WaitUntilConsistent())
	for _, key := range s.writtenKeys {
		s.getValue(key)
	}
	require.NoError(s.t, errors.Join(s.History.Check(), s.Err()))
}

func (s *scenario) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(isDone, waitTimeout), "timeout at %v waiting until %s", s.Now(), description)
}

// pollUntil is waitUntil for a condition that itself advances time.
func (s *scenario) pollUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := s.Now() + waitTimeout; !isDone(); s.RunFor(5 * time.Millisecond) {
		require.Less(s.t, s.Now(), deadline, "timeout waiting until %s", description)
	}
}

// putValue writes a new value to key through the writer's cache.
func (s *scenario) putValue(key string) simulation.Value {
	s.t.Helper()
	write := s.newWrite(key)
	s.pollUntil("a Put of "+key+" succeeds", func() bool { return s.attemptWrite(s.writer, write) == nil })
	return write.Value
}

func (s *scenario) newWrite(key string) *simulation.Write {
	return s.newWriteOf(simulation.Operation{Key: key})
}

func (s *scenario) newWriteOf(operation simulation.Operation) *simulation.Write {
	if !slices.Contains(s.writtenKeys, operation.Key) {
		s.writtenKeys = append(s.writtenKeys, operation.Key)
	}
	operation.Value = s.History.NewValue()
	return s.writer.NewWrite(operation)
}

// startWrite sends write once. Its Outcome shows whether it has been answered.
func (s *scenario) startWrite(client *simulation.Client, write *simulation.Write) *simulation.Write {
	client.AttemptWrite(write, func(*wire.Error) {})
	return write
}

func (s *scenario) attemptWrite(client *simulation.Client, write *simulation.Write) (failure *wire.Error) {
	isDone := false
	client.AttemptWrite(write, func(result *wire.Error) { failure, isDone = result, true })
	s.waitUntil("the attempt ends", func() bool { return isDone })
	return failure
}

// getValue reads key through the reader's cache.
func (s *scenario) getValue(key string) (value simulation.Value) {
	s.t.Helper()
	s.pollUntil("a Get of "+key+" succeeds", func() bool {
		var failure *wire.Error
		value, failure = s.attemptGet(key)
		return failure == nil
	})
	return value
}

func (s *scenario) attemptGet(key string) (value simulation.Value, failure *wire.Error) {
	isDone := false
	s.reader.Get(key, func(result simulation.Value, err *wire.Error) { value, failure, isDone = result, err, true })
	s.waitUntil("the attempt ends", func() bool { return isDone })
	return value, failure
}

func encodeKey(key string) []byte { return keys.Encode(simulation.Bucket, key) }

// getRoute returns the newest route for key that any store has reported.
func (s *scenario) getRoute(key string) *wire.Route { return s.Ranges.Find(encodeKey(key)) }

func (s *scenario) getRangeID(key string) uint64 { return s.getRoute(key).Range.RangeId }

func (s *scenario) getLeader(key string) *node { return s.FindNode(s.getRoute(key).LeaderStoreId) }

// getReplicas returns the stores of a range with 3 replicas.
func (s *scenario) getReplicas(key string) (leader, first, second *node) {
	stores := s.selectStores(func(store *node) bool { return s.isMember(key, store) && store != s.getLeader(key) })
	require.Len(s.t, stores, 2)
	return s.getLeader(key), stores[0], stores[1]
}

// getSpareStores returns the stores that have no replica of the range of key.
func (s *scenario) getSpareStores(key string) []*node {
	return s.selectStores(func(store *node) bool { return !s.isMember(key, store) })
}

func (s *scenario) isMember(key string, store *node) bool {
	return routing.FindReplicaOnStore(s.getRoute(key).Range, store.GetID()) != nil
}

func (s *scenario) selectStores(isSelected func(store *node) bool) []*node {
	return slices.DeleteFunc(s.GetNodes(1, simulation.RoleStore), func(store *node) bool { return !isSelected(store) })
}

func (s *scenario) waitForNewLeader(key string, previous *node) *node {
	s.t.Helper()
	s.waitUntil("another store leads", func() bool { return s.getLeader(key) != nil && s.getLeader(key) != previous })
	return s.getLeader(key)
}

// blockTrafficTo stops all messages from the other nodes to target. It does not even see a close.
func (s *scenario) blockTrafficTo(target *node, exceptions ...*node) {
	for _, source := range s.Nodes {
		if source != target && !slices.Contains(exceptions, source) {
			s.SetPartition(source.Address, target.Address, true)
		}
	}
}
