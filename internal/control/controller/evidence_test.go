package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// These tests cover the evidence that the controller needs before a store or an operator deletes data.

const shortDeadTimeout = 4 * time.Second

func newFixtureWithStores(t *testing.T, storeCount int) (*fixture, []*simulation.Node) {
	options := simulation.Options{StoreCount: storeCount}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	return f, f.GetNodes(1, simulation.RoleStore)
}

func (f *fixture) findRoute(key string) *wire.Route {
	return f.Ranges.Find(keys.Encode(simulation.Bucket, key))
}

// moveRange moves the range of key, and waits until all its stores have reported the result.
func (f *fixture) moveRange(key string, stores ...*simulation.Node) {
	change := &wire.Reconfigure{}
	for _, store := range stores {
		change.Stores = append(change.Stores, store.GetMember())
	}
	f.waitUntil("the move", func() bool {
		return f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.findRoute(key), change, done) }).GetError() == nil
	})
	f.RunFor(time.Second)
}

// blockPlannedMoves replaces the filter by one that lets only the test move user ranges.
func (f *fixture) blockPlannedMoves() {
	f.Filter = func(packet *simloop.Packet) bool {
		request := packet.Message.GetStoreRequest()
		return packet.From == "operator" || len(request.GetReconfigure().GetStores()) == 0 || request.RangeId < routing.FirstUserRangeID
	}
}

func (f *fixture) observeDrain(node *simulation.Node) *zephyrv1.DrainResponse {
	return f.sendDrain(node.Cell, &zephyrv1.DrainRequest{Node: node.Name, ObserveOnly: true}).GetControlResponse().GetDrain()
}

func listIDs(nodes []*simulation.Node) (ids []uint32) {
	for _, node := range nodes {
		ids = append(ids, node.GetID())
	}
	return ids
}

func TestOutdatedDescriptorDoesNotHideAnUnreachableRange(t *testing.T) {
	for name, isLeftReachable := range map[string]bool{"the left half is reachable": true, "neither half is reachable": false} {
		t.Run(name, func(t *testing.T) {
			f, stores := newFixtureWithStores(t, 7)
			f.blockPlannedMoves()
			outdated, hidden := stores[3], stores[4:]
			hiddenIDs := listIDs(hidden)
			f.moveRange("", stores[1:4]...)
			outdated.Kill()
			f.split(1, 1)
			f.moveRange("key", hidden...)
			if isLeftReachable {
				f.moveRange("", stores[:3]...)
			} else {
				f.moveRange("", hidden...)
			}
			f.requireService("key")
			f.RunFor(5 * time.Second)

			for _, store := range hidden {
				store.CutPower()
			}
			f.transferController(1)
			outdated.Start()
			f.RunFor(15 * shortDeadTimeout)
			status := f.getStatus(1)
			require.True(t, status.MayLackRanges || status.UnavailableRangeCount+status.LeaderlessRangeCount > 0)
			for _, store := range hidden {
				require.Equal(t, "dead", f.getNodeState(store), "%s is not retired", store.Name)
			}
			f.StartAll()
			f.requireService("key")
			require.Equal(t, hiddenIDs, listIDs(hidden))
		})
	}
}

// transferController starts a new controller without a restart, which would bring back destroyed replicas.
func (f *fixture) transferController(cell uint32) {
	host := f.findController(cell)
	f.waitUntil("the next controller", func() bool {
		route := f.Ranges.FindByID(uint64(cell) + 1)
		index := slices.IndexFunc(route.Range.Replicas, func(replica *wire.Replica) bool { return replica.Store.Id != host.GetID() })
		change := &wire.Reconfigure{LeaderStoreId: route.Range.Replicas[index].Store.Id}
		f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(route, change, done) })
		f.RunFor(100 * time.Millisecond)
		return f.findController(cell) != host
	})
}

func TestUnreachableStoresWithTheOnlyCopiesAreNotDrained(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	old := stores[3:]
	f.moveRange("key", old...)
	f.requireService("key")
	for _, store := range old {
		store.CutPower()
	}
	f.transferController(1)
	for _, store := range old {
		require.Nil(t, f.drain(store).GetError())
	}
	f.RunFor(3 * shortDeadTimeout)
	for _, store := range old {
		require.Contains(t, f.observeDrain(store).Obstacle, "may hold replicas")
		require.Equal(t, "dead", f.getNodeState(store))
	}

	f.StartAll()
	for _, store := range old {
		f.waitUntil("the drain", func() bool { return f.observeDrain(store).GetIsFinished() })
		store.Destroy()
	}
	f.requireService("key")
}

func TestDrainedStoresRefuseAMoveThatWasPlannedEarlier(t *testing.T) {
	for name, cell := range map[string]uint32{"within the cell": 1, "from another cell": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 6})
			f.requireService("key")
			drained, change := f.GetNodes(cell, simulation.RoleStore)[3:], &wire.Reconfigure{Cell: cell}
			for _, store := range drained {
				require.Nil(t, f.drain(store).GetError())
				f.waitUntil("the drain", func() bool { return f.observeDrain(store).GetIsFinished() })
				change.Stores = append(change.Stores, store.GetMember())
			}
			require.NotNil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.findRoute("key"), change, done) }).GetError())
			for _, store := range drained {
				store.Destroy()
			}
			f.requireService("key")
		})
	}
}

func TestOutgoingVoterIsNotDrained(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 7})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange("key", stores[3:6]...)
	voters := slices.DeleteFunc(slices.Clone(stores[3:6]), func(store *simulation.Node) bool { return store.GetID() == f.findRoute("key").LeaderStoreId })
	leader, outgoing, rangeID := f.FindNode(f.findRoute("key").LeaderStoreId), voters[0], f.findRoute("key").Range.RangeId
	isJoint := func() bool {
		return routing.FindReplicaOnStore(f.findRoute("key").Range, outgoing.GetID()).GetRole() == wire.ReplicaRole_REPLICA_ROLE_OUTGOING
	}
	// The entry that ends the joint configuration needs the incoming voter, which never receives it.
	voters[1].Kill()
	f.Filter = func(packet *simloop.Packet) bool {
		return packet.From != stores[6].Address || !isJoint() ||
			!slices.ContainsFunc(packet.Message.GetStoreBatch().GetMessages(), func(message *wire.RaftMessage) bool { return message.RangeId == rangeID })
	}
	change := &wire.Reconfigure{Stores: []*wire.Member{leader.GetMember(), voters[1].GetMember(), stores[6].GetMember()}}
	f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.findRoute("key"), change, done) })
	require.True(t, isJoint())

	require.Nil(t, f.drain(outgoing).GetError())
	f.RunFor(2 * time.Second)
	require.False(t, f.observeDrain(outgoing).IsFinished)
	f.Filter = nil
	f.StartAll()
	f.waitUntil("the drain", func() bool { return f.observeDrain(outgoing).GetIsFinished() })
}

func TestNodeThatAdvertisesTheAddressOfARunningNodeIsRefused(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	holders := []*simulation.Node{f.GetNodes(1, simulation.RoleStore)[1], f.GetNodes(1, simulation.RoleWitness)[1]}
	ids := listIDs(holders)
	for _, holder := range holders {
		for _, role := range []wire.NodeRole{simulation.RoleStore, simulation.RoleWitness} {
			heartbeat := newHeartbeat(holder.Address, 1)
			heartbeat.Node.Role = role
			require.Contains(t, f.sendHeartbeat(heartbeat).GetError().GetMessage(), "correct --advertise")
		}
	}
	f.RunFor(5 * time.Second)
	require.Equal(t, ids, listIDs(holders))
}

func TestIntactDisksServeAgainAfterABootOnEmptyDirectories(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 5})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 20)
	f.RunFor(20 * time.Second)
	f.blockPlannedMoves()
	f.moveRange("key", stores[2:]...)
	f.requireService("key")
	unmounted := stores[3:]
	ids, images := listIDs(unmounted), []*vfs.MemFS{unmounted[0].SaveDisk(), unmounted[1].SaveDisk()}
	for _, store := range unmounted {
		store.Wipe()
		store.Start()
	}
	f.Filter = nil
	f.RunFor(20 * time.Second)
	require.Greater(t, slices.Min(listIDs(unmounted)), slices.Max(ids))

	for index, store := range unmounted {
		store.RestoreDisk(images[index])
		store.Start()
	}
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())
}

func TestFounderWithADiskFromBeforeTheBootstrapRejoins(t *testing.T) {
	t.Parallel()
	cluster := simulation.NewCluster(1, simulation.Options{})
	t.Cleanup(cluster.Close)
	founder := cluster.GetNodes(1, simulation.RoleStore)[0]
	image := founder.SaveDisk()
	require.NoError(t, cluster.Bootstrap())
	id := founder.GetID()
	founder.RestoreDisk(image)
	founder.Start()
	require.NoError(t, cluster.WaitUntilConsistent())
	require.Greater(t, founder.GetID(), id)
}

func TestOnlyOneDamagedStoreAtATimeMayRebuild(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.requireService("key")
	host, grantCount := f.findController(1), 0
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetHeartbeat().GetStore(); report != nil && packet.From != host.Address {
			report.NeedsRebuild = true
		}
		if packet.Message.GetControlResponse().GetHeartbeat().GetMayRebuild() {
			grantCount++
			return false // The store seems to work while the response is on its way.
		}
		return true
	}
	f.RunFor(time.Second)
	require.Equal(t, 1, grantCount)
}

func TestStoreThatCannotBeDialedReceivesNoRepair(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.split(1, 7)
	undialable := stores[4]
	// Its own connection to the controller still works.
	f.Filter = func(packet *simloop.Packet) bool {
		return packet.To != undialable.Address || packet.Message.GetControlResponse() != nil || packet.Message.GetError() != nil
	}
	f.waitUntil("the end of its placements", func() bool { return f.getNodeState(undialable) == "dead" && f.countRanges(undialable.GetID()) == 0 })
	stores[0].CutPower()
	f.waitUntil("the repair", func() bool { return f.countRanges(stores[0].GetID()) == 0 })
	id := undialable.GetID()
	f.Filter = nil
	f.waitUntil("its return", func() bool { return f.getNodeState(undialable) == "live" })
	require.Equal(t, id, undialable.GetID())
}

func TestWitnessThatHasAnsweredNoPingIsNotLive(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	heartbeat := newHeartbeat("extra", 1)
	heartbeat.NodeId = f.sendHeartbeat(heartbeat).GetControlResponse().GetHeartbeat().GetNodeId()
	require.Nil(t, f.sendHeartbeat(heartbeat).GetError())
	require.Equal(t, []string{"suspect"}, f.listNodeStates(&simulation.Node{Node: heartbeat.Node}))
}

func TestRangeWhoseStoresCannotReachEachOtherIsLeaderless(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.moveRange("key", stores[3:]...)
	for _, from := range stores[3:] {
		for _, to := range stores[3:] {
			f.SetPartition(from.Address, to.Address, from != to)
		}
	}
	f.waitUntil("the status", func() bool { return f.getStatus(1).LeaderlessRangeCount == 1 })
	f.Heal()
	f.waitUntil("the next leader", func() bool { return f.getStatus(1).LeaderlessRangeCount == 0 })
}

func TestDrainResumesOnlyIfTheRemovedStoreItselfReturns(t *testing.T) {
	for expectedState, isReplaced := range map[string]bool{"drained": false, "live": true} {
		t.Run(expectedState, func(t *testing.T) {
			f := newFixture(t, simulation.Options{StoreCount: 4})
			store := f.GetNodes(1, simulation.RoleStore)[3]
			require.Nil(t, f.drain(store).GetError())
			store.Kill()
			f.RunFor(time.Second)
			require.Nil(t, f.call(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: store.GetID()}}}).GetError())
			if isReplaced {
				store.Wipe()
			}
			store.Start()
			f.RunFor(10 * time.Second)
			require.Equal(t, expectedState, f.getNodeState(store))
		})
	}
}

func TestOutdatedRootReplicaDoesNotCutItsCellOffFromTheRoot(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	outdated := f.GetNodes(1, simulation.RoleStore)[2]
	outdated.Kill()
	require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError())
	f.waitUntil("the exports", func() bool { return f.observeCellDrain(1).GetRemainingRangeCount() == 0 })
	f.RunFor(5 * time.Second)

	// The next controller learns of the root range only from the outdated store.
	f.killCell(2)
	f.restartController(1)
	f.RunFor(5 * time.Second)
	f.transferController(1)
	outdated.Start()
	f.RunFor(5 * time.Second)
	f.StartAll()
	f.waitUntil("the removal of the cell", func() bool { return !slices.Contains(f.listCells(), 1) })
}

func TestStoreOnAnEmptyDirectoryIsNotDrainedWhileARangeNeedsItsDisk(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	f.moveRange("key", stores[3:]...)
	for _, store := range stores[3:] {
		store.Wipe()
		store.Start()
	}
	f.RunFor(5 * time.Second)
	require.Nil(t, f.drain(stores[3]).GetError())
	for range 2 { // The second controller has no report of the range.
		f.RunFor(5 * time.Second)
		require.Contains(t, f.observeDrain(stores[3]).Obstacle, "may need its disk")
		f.transferController(1)
	}
}
