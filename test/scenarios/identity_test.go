package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const clusterMismatch = "the dialed node belongs to cluster 00000000000000f0, and the dialer to cluster 000000000000005a"

// startForeignCluster returns a second cluster that is ready to serve.
func (s *scenario) startForeignCluster() *simulation.Cluster {
	foreign := s.StartForeignCluster()
	require.NoError(s.t, foreign.WaitUntil("the foreign cluster is ready", foreign.CheckReplication))
	return foreign
}

// requireMismatch checks that neither a read nor a write of client succeeds, and that the errors name both clusters.
func (s *scenario) requireMismatch(client *simulation.Client) {
	s.t.Helper()
	s.reader, client.Timeout = client, rpc.DefaultTimeout
	_, failure := s.attemptGet(leftKey)
	require.Contains(s.t, failure.GetMessage(), clusterMismatch)
	require.Contains(s.t, s.attemptWrite(client, s.newWrite(leftKey)).GetMessage(), clusterMismatch)
}

func TestCacheRefusesRecreatedCluster(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	s.getValue(leftKey)
	s.startForeignCluster()
	for _, node := range slices.Concat(s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)) {
		s.ReplaceByForeignNode(node)
	}
	s.RunFor(5 * time.Second)
	s.requireMismatch(s.reader)
}

func TestClientRefusesRecreatedCluster(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	client := s.NewClient()
	require.NoError(t, client.PutAndWait(leftKey))
	s.startForeignCluster()
	for _, node := range s.Nodes {
		s.ReplaceByForeignNode(node)
	}
	s.RunFor(5 * time.Second)
	s.requireMismatch(client)
}

func TestEmptyNodesJoinTheClusterOfMostJoinAddresses(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	expected := s.putValue(leftKey)
	s.startForeignCluster()
	stores, witness := s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)[0]
	s.ReplaceByForeignNode(stores[0]) // It is the first join address.
	for _, node := range []*node{stores[3], witness, s.readerCache} {
		node.Wipe()
		node.Start()
		s.waitUntil(node.Name+" is ready", node.IsReady)
		require.Equal(t, stores[1].Process.GetIdentity().ClusterID, node.Process.GetIdentity().ClusterID, node.Name)
	}
	require.Equal(t, expected, s.getValue(leftKey))
}

func TestRequestDoesNotWaitInCacheWithoutCluster(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	foreign := s.startForeignCluster()
	foreignCache := foreign.GetNodes(1, simulation.RoleCache)[0]
	foreignCache.Kill()
	foreign.SetIsolated(foreignCache, true)
	foreignCache.Start()
	s.ReplaceByForeignNode(s.writerCache)
	s.RunFor(5 * time.Second)

	// The foreign cache accepts the connection, and finds its cluster before the write's timeout.
	s.writer.Timeout = rpc.DefaultTimeout
	s.After(100*time.Millisecond, s.Heal)
	s.attemptWrite(s.writer, s.newWrite(leftKey))
	s.attemptWrite(s.writer, s.newWrite(leftKey))
	s.waitUntil("the foreign cache is ready", foreignCache.IsReady)
	s.RunFor(time.Second)
	s.reader = foreign.NewPinnedClient(foreignCache)
	require.Equal(t, simulation.Absent, s.getValue(leftKey), "the write reached the foreign cluster")
	s.reader = s.NewPinnedClient(s.readerCache)
}

func TestNewStoreRefusesCallsForTheOldID(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	store := s.getSpareStores(leftKey)[0]
	old := store.GetMember()
	store.Wipe()
	store.Start()
	s.waitUntil("the store has a new ID", store.IsReady)

	probe := &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}
	sendProbe := func(member *wire.Member) *wire.Message {
		return s.Call(func(done func(*wire.Message)) {
			rpc.NewMemberPeer(s.process, member).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: probe}}, callTimeout, done)
		})
	}
	require.Contains(t, sendProbe(old).GetError().GetMessage(), "the dialer expects ID")
	require.NotNil(t, sendProbe(store.GetMember()).GetProbeResponse())
	require.NotNil(t, sendProbe(&wire.Member{Id: event.AnyNode, Address: store.Address}).GetProbeResponse())
}

func TestCellFindsReplacedRootAtItsJoinAddresses(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{CellCount: 2, StoreCount: 6})
	s.interceptors = nil
	stores := s.GetNodes(1, simulation.RoleStore)
	oldStores, newStores := stores[:3], stores[3:]
	for _, store := range newStores { // Cell 2 must not learn their addresses from the bootstrap.
		store.Wipe()
		s.Nodes = slices.DeleteFunc(s.Nodes, func(n *node) bool { return n == store })
	}
	require.NoError(t, s.Bootstrap())
	expected := s.putValue(leftKey)
	secondCell := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *node) bool { return n.Cell != 2 })
	for _, node := range secondCell {
		node.Kill()
	}

	s.Nodes = append(s.Nodes, newStores...)
	for _, store := range newStores {
		store.Start()
		s.waitUntil(store.Name+" has joined", store.IsReady)
	}
	for _, store := range oldStores {
		require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(store, true, done) }).GetError())
		s.pollUntil(store.Name+" is empty", func() bool {
			return !slices.ContainsFunc(s.ListRoutes(), func(route *wire.Route) bool {
				return routing.FindReplicaOnStore(route.Range, store.GetID()) != nil
			})
		})
	}
	s.RunFor(settleDelay)
	for _, node := range slices.Concat(oldStores, s.GetNodes(1, simulation.RoleCache)) {
		node.Destroy() // Their addresses are silent.
	}

	// The root's announcements reach no cell whose addresses have changed too.
	s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetControl().GetAnnounceRoot() != nil })
	for _, node := range secondCell {
		node.ExtraJoinAddresses = []string{newStores[0].Address}
		node.Start()
	}
	s.reader = s.NewPinnedClient(s.GetNodes(2, simulation.RoleCache)[0])
	require.Equal(t, expected, s.getValue(leftKey))
}

func TestStoreWithClusterIDFoundsNoOtherCluster(t *testing.T) {
	cluster := simulation.NewCluster(*seed, simulation.Options{Store: store.Config{ClusterID: simulation.ForeignClusterID}})
	defer cluster.Close()
	require.ErrorContains(t, cluster.Bootstrap(), "has --cluster-id 00000000000000f0, and the cell would belong to cluster 000000000000005a")
}
