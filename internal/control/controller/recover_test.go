package controller_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
	"github.com/zephyrline/zephyr/test/simulation"
)

// earlyDeadTimeout lets a recovery run while the witnesses still answer for a range without a leader.
var earlyDeadTimeout = controller.Config{DeadTimeout: witness.RenewalTimeout * 2 / 5}

// newFixtureWithoutMajority returns a cell whose user range has one replica left, and the request
// that recovers it. beforeLoss runs while the range still serves.
func newFixtureWithoutMajority(t *testing.T, beforeLoss func(*fixture)) (*fixture, *wire.Control) {
	f := newFixture(t, simulation.Options{StoreCount: 5, Controller: earlyDeadTimeout})
	stores := f.GetNodes(1, simulation.RoleStore)[2:]
	change := &wire.Reconfigure{}
	for _, store := range stores {
		change.Stores = append(change.Stores, store.GetMember())
	}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.listUserRanges()[0], change, done) }).GetError())
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())
	request := &zephyrv1.RecoverRequest{RangeId: f.listUserRanges()[0].Range.RangeId, Confirm: true}
	beforeLoss(f)
	stores[1].Wipe()
	stores[2].Wipe()
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[1]) == "dead" && f.getNodeState(stores[2]) == "dead" })
	f.removeNodes(stores[1:]...)
	return f, &wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}
}

func TestRecoverInvalidatesACacheThatMissesTheNewRoute(t *testing.T) {
	var outdated *simulation.Client
	f, control := newFixtureWithoutMajority(t, func(f *fixture) {
		cache := f.GetNodes(1, simulation.RoleCache)[0]
		outdated = f.NewPinnedClient(cache)
		for range 100 { // until all three witnesses have initialized the tag
			require.NoError(t, outdated.GetAndWait("key"))
		}
		// The cache keeps its lease, learns no route, and cannot forward.
		f.separateCaches()
		f.Filter = func(packet *simloop.Packet) bool {
			isFromStore := slices.ContainsFunc(f.GetNodes(1, simulation.RoleStore), func(store *simulation.Node) bool { return store.Address == packet.From })
			return !isFromStore || packet.To != cache.Address || packet.Message.GetControlResponse() != nil
		}
	})
	require.NoError(t, outdated.GetAndWait("key"), "the entry is current, and needs only the witnesses")

	f.requireCall(control)
	writer := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[1])
	f.waitUntil("a write to the recovered range", func() bool { return writer.PutAndWait("key") == nil })
	require.Error(t, outdated.GetAndWait("key"), "the cache has only the entry from before the write")
}

func TestRecoverWaitsWhileTwoWitnessesAreUnreachable(t *testing.T) {
	f, control := newFixtureWithoutMajority(t, func(*fixture) {})
	witnesses := f.GetNodes(1, simulation.RoleWitness)
	f.SetIsolated(witnesses[0], true)
	f.SetIsolated(witnesses[1], true)
	require.Contains(t, f.call(control).GetError().GetMessage(), "2 witnesses")

	f.Heal()
	f.waitUntil("the recovery", func() bool { return f.call(control).GetError() == nil })
	f.requireService("key")
}

func TestRecoveryFromBeforeASplitKeepsTheOtherHalf(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange("left", stores[3:]...)
	f.requireService("left")
	f.requireService("right")
	require.NoError(t, f.WaitUntilConsistent())
	parent, survivor := f.listUserRanges()[0], stores[5]
	survivor.Kill()
	f.waitUntil("the split", func() bool {
		return f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "m"}}}).GetError() == nil
	})
	f.moveRange("right", stores[:3]...)
	f.requireService("right")

	// The next controller knows the parent only from the survivor, with its bounds before the split.
	stores[3].Wipe()
	stores[4].Wipe()
	for _, store := range stores[:3] {
		store.Kill()
		store.Start()
	}
	survivor.Start()
	f.RunFor(10 * time.Second)
	f.waitUntil("the dead timeout", func() bool { return f.getNodeState(stores[3]) == "dead" && f.getNodeState(stores[4]) == "dead" })
	f.removeNodes(stores[3], stores[4])

	request := &zephyrv1.RecoverRequest{RangeId: parent.Range.RangeId, Confirm: true}
	failure := f.call(&wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: request}}).GetError()
	f.RunFor(10 * time.Second)
	f.waitUntil("a read of the right range", func() bool { return f.client.GetAndWait("right") == nil })
	require.NoError(t, f.History.Check())
	require.Nil(t, failure)
	f.requireReads("left")
	f.requireService("left")
}

func (f *fixture) sendRecover(request *zephyrv1.RecoverRequest) *wire.Message {
	return f.call(&wire.Control{Cell: cmp.Or(request.Cell, 1), Body: &wire.Control_Recover{Recover: request}})
}

func (f *fixture) waitUntilDead(stores ...*simulation.Node) {
	for _, store := range stores {
		f.waitUntil("the dead timeout", func() bool { return f.getNodeState(store) == "dead" })
	}
}

func (f *fixture) removeNodes(nodes ...*simulation.Node) {
	for _, node := range nodes {
		f.requireCall(&wire.Control{Cell: node.Cell, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: node.GetID()}}})
	}
}

func (f *fixture) partitionNodes(left, right []*simulation.Node) {
	for _, a := range left {
		for _, b := range right {
			f.SetPartition(a.Address, b.Address, true)
			f.SetPartition(b.Address, a.Address, true)
		}
	}
}

func TestRecoverKeepsTheWritesInTheLogOfTheSurvivor(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.moveRange("key", stores[2:]...)
	stores[4].Wipe()
	f.requireService("key")
	require.NoError(t, f.client.PutAndWait("key"))
	stores[3].Wipe()
	stores[2].CutPower() // before its commit index is durable
	stores[2].Start()
	f.waitUntilDead(stores[3:]...)
	f.removeNodes(stores[3:]...)

	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError())
	f.waitUntil("a read", func() bool { return f.client.GetAndWait("key") == nil })
	require.NoError(t, f.History.Check())
}

func TestRecoverFencesAMajorityThatIsOnlyCutOff(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	caches := f.GetNodes(1, simulation.RoleCache)
	near, far := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	f.moveRange("key", stores[2:]...)
	f.partitionNodes(stores[:3], []*simulation.Node{stores[3], stores[4], caches[1]})
	f.waitUntilDead(stores[3:]...)
	f.waitUntil("a write by the old majority", func() bool { return far.PutAndWait("key") == nil })

	f.removeNodes(stores[3:]...) // The operator wrongly declares them lost.
	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError())
	f.waitUntil("a write to the new range", func() bool { return near.PutAndWait("key") == nil })
	require.Error(t, far.GetAndWait("key"))
	require.Error(t, far.PutAndWait("key"))

	// The fence outlasts a restart of the witnesses, even if they reach no controller.
	witnesses := f.GetNodes(1, simulation.RoleWitness)
	f.partitionNodes(stores[:3], witnesses)
	for _, witness := range witnesses {
		witness.CutPower()
	}
	f.RunFor(5 * time.Second)
	require.Error(t, far.GetAndWait("key"))
	f.StartAll()
	f.RunFor(5 * time.Second)
	require.Error(t, far.PutAndWait("key"))

	f.Heal()
	f.RunFor(10 * time.Second)
	f.moveRange("key", stores[2:]...)
	stores[2].Kill()
	f.requireService("key")
}

// newFixtureWithTwoSurvivors returns a cell whose user range has lost three of five replicas. Only
// current has the last write.
func newFixtureWithTwoSurvivors(t *testing.T) (f *fixture, current *simulation.Node, request *zephyrv1.RecoverRequest) {
	options := simulation.Options{StoreCount: 10, ReplicationFactor: 5}
	options.Controller.DeadTimeout = shortDeadTimeout
	f = newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)[5:]
	f.moveRange("key", stores...)
	stores[1].Kill()
	f.requireService("key")
	f.RunFor(time.Second)
	for _, store := range stores[2:] {
		store.Wipe()
	}
	f.waitUntilDead(stores[2:]...)
	f.removeNodes(stores[2:]...)
	stores[1].Start()
	f.waitUntil("the second survivor", func() bool { return f.getNodeState(stores[1]) == "live" })

	request = &zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId}
	plan := f.sendRecover(request).GetControlResponse().GetRecover()
	require.Contains(t, plan.GetDescription(), "from the replica on "+stores[0].Name)
	request.Confirm, request.PlanId = true, plan.PlanId
	return f, stores[0], request
}

func TestRecoverUsesOnlyTheConfirmedReplica(t *testing.T) {
	f, current, request := newFixtureWithTwoSurvivors(t)
	current.Kill()
	require.Contains(t, f.sendRecover(request).GetError().GetMessage(), "out of date")
	current.Start()
	f.waitUntil("the recovery", func() bool { return f.sendRecover(request).GetError() == nil })
	f.waitUntil("a read", func() bool { return f.client.GetAndWait("key") == nil })
	require.NoError(t, f.History.Check())
}

func TestRepeatedRecoveryOutranksAnInterruptedOne(t *testing.T) {
	f, first, request := newFixtureWithTwoSurvivors(t)
	// The first survivor creates its range, and nobody learns of it.
	isUnreachable := false
	f.Filter = func(packet *simloop.Packet) bool {
		isUnreachable = isUnreachable || len(packet.Message.GetStoreRequest().GetRecover().GetStores()) > 0
		return !isUnreachable || packet.From != first.Address
	}
	f.sendRecover(request)
	f.waitUntilDead(first)
	f.removeNodes(first)
	request.PlanId = ""
	rangeID := f.sendRecover(request).GetControlResponse().GetRecover().GetNewRangeId()
	f.requireService("key")

	f.Filter = nil
	f.RunFor(10 * time.Second)
	require.Equal(t, rangeID, f.findRoute("key").Range.RangeId)
	require.NoError(t, f.client.GetAndWait("key"))
	require.NoError(t, f.History.Check())
}

func TestRecoverInvalidatesTheTagOfARangeThatTheSurvivorDoesNotKnow(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6, Controller: earlyDeadTimeout})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	writer, outdated := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	parentID := f.findRoute("key").Range.RangeId
	f.requireService("key")
	f.RunFor(time.Second)
	stores[3].Kill()
	f.split(1, 1)
	f.RunFor(time.Second)
	require.NoError(t, outdated.PutAndWait("key"))
	for range 100 { // until all three witnesses have initialized the tag
		require.NoError(t, outdated.GetAndWait("key"))
	}
	stores[4].Wipe()
	stores[5].Wipe()
	f.transferController(1)
	stores[3].Start()
	f.waitUntilDead(stores[4:]...)
	f.removeNodes(stores[4:]...)
	f.waitUntil("the survivor", func() bool { return f.getNodeState(stores[3]) == "live" })
	f.separateCaches()
	f.Filter = func(packet *simloop.Packet) bool {
		return packet.To != caches[1].Address || !strings.HasPrefix(packet.From, "store") || packet.Message.GetControlResponse() != nil
	}
	require.NoError(t, outdated.GetAndWait("key"), "the entry is current, and needs only the witnesses")

	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{RangeId: parentID, Confirm: true}).GetError())
	f.waitUntil("a write to the recovered range", func() bool { return writer.PutAndWait("key") == nil })
	require.Error(t, outdated.GetAndWait("key"))
}

func TestRefusedRecoveryLeavesTheWitnessesUnchanged(t *testing.T) {
	f, stores := newFixtureWithStores(t, 6)
	reader := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0])
	f.moveRange("key", stores[3:]...)
	f.requireService("key")
	f.partitionNodes(stores[:3], stores[4:])
	f.waitUntilDead(stores[4:]...)
	failure := f.sendRecover(&zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError()
	require.Contains(t, failure.GetMessage(), "still has a majority")

	for range 100 {
		require.NoError(t, reader.GetAndWait("key"))
	}
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetReadRequest() == nil }
	require.NoError(t, reader.GetAndWait("key"), "the entry is cached")
}

func TestRecoveredRangeMergesWithItsLeftNeighbour(t *testing.T) {
	options := simulation.Options{StoreCount: 5}
	options.Controller.DeadTimeout, options.Controller.SplitPinDuration, options.Controller.Policy.MergeDelay = shortDeadTimeout, 20*time.Second, time.Second
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.moveRange("key", stores[2:]...)
	stores[3].Wipe()
	stores[4].Wipe()
	f.waitUntilDead(stores[3:]...)
	f.removeNodes(stores[3:]...)
	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError())
	f.requireService("key")
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })
	f.requireService("key")
}

func TestRecoverAcceptsARangeWhoseNeighbourHasLeftTheCell(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange("", stores[1], stores[2], stores[5])
	stores[5].Kill()
	f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "m", Cell: 2}}})
	f.moveRange("", stores[2:5]...)
	f.requireService("key")
	f.RunFor(5 * time.Second)
	// For the keys from "m" on, the next controller has only the descriptor from before the split.
	f.split(1, 1)
	stores[3].Wipe()
	stores[4].Wipe()
	f.transferController(1)
	stores[5].Start()
	f.waitUntilDead(stores[3:5]...)
	f.removeNodes(stores[3:5]...)
	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError())
	f.requireService("key")
}

func TestRecoverUsesAReplicaInTheCellThatTheRangeWasLeaving(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	f.requireService("key")
	targets, change := f.GetNodes(2, simulation.RoleStore)[3:], &wire.Reconfigure{Cell: 2}
	for index, store := range targets {
		change.Stores = append(change.Stores, store.GetMember())
		change.Witnesses = append(change.Witnesses, f.GetNodes(2, simulation.RoleWitness)[index].GetMember())
	}
	f.Operator.Reconfigure(f.findRoute("key"), change, func(*wire.Message) {})
	require.True(t, f.RunUntil(func() bool { return f.findRoute("key").Range.Cell == 2 }, time.Minute))
	for _, store := range targets {
		store.Wipe()
	}
	f.waitUntilDead(targets...)
	f.removeNodes(targets...)

	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{Cell: 2, RangeId: f.findRoute("key").Range.RangeId, Confirm: true}).GetError())
	f.waitUntil("a read", func() bool { return f.client.GetAndWait("key") == nil })
	f.StartAll()
	require.NoError(t, f.WaitUntilConsistent())
	f.requireService("key")
}

// No message can reach the far side of a complete partition, which serves without a controller.
func TestRecoverRefusesWhileACutOffMajorityMayBeRunning(t *testing.T) {
	options := simulation.Options{StoreCount: 5, WitnessCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	far := f.NewPinnedClient(caches[1])
	f.moveRange("key", stores[2:]...)
	d, farNodes := f.findRoute("key").Range, []*simulation.Node{stores[3], stores[4], caches[1]}
	for _, witness := range d.Witnesses {
		farNodes = append(farNodes, f.FindNode(witness.Id))
	}
	f.partitionNodes(slices.DeleteFunc(slices.Clone(f.Nodes), func(n *simulation.Node) bool { return slices.Contains(farNodes, n) }), farNodes)
	f.waitUntilDead(stores[3:]...)
	for _, witness := range d.Witnesses { // The operator wrongly declares them lost too.
		f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: witness.Id}}})
	}

	f.RunFor(30 * time.Second)
	request := &zephyrv1.RecoverRequest{RangeId: d.RangeId, Confirm: true}
	require.Contains(t, f.sendRecover(request).GetError().GetMessage(), stores[3].Name+", "+stores[4].Name+" may still be running")
	require.NoError(t, far.PutAndWait("key"), "the old majority still acknowledges writes")

	for _, store := range stores[3:] {
		store.CutPower()
	}
	f.removeNodes(stores[3:]...)
	require.Nil(t, f.sendRecover(request).GetError())
	require.NoError(t, f.NewPinnedClient(caches[0]).PutAndWait("key"))
}

func TestSupersededRangeStaysFencedAfterItsWitnessesAreRevoked(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 8})
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	lost := stores[6:]
	f.moveRange("key", stores[5:]...)
	f.requireService("key")
	f.RunFor(time.Second)
	old := f.findRoute("key")
	for _, store := range lost {
		f.SetIsolated(store, true)
		store.Process.Pause()
	}
	f.waitUntilDead(lost...)
	f.removeNodes(lost...)
	// The second cache keeps the old route, and the old replicas are not removed.
	f.Filter = func(packet *simloop.Packet) bool {
		request := packet.Message.GetStoreRequest()
		return request.GetRemoveReplica() == nil && (request.GetReconfigure() == nil || request.RangeId != old.Range.RangeId) &&
			(packet.To != caches[1].Address || packet.Message.GetRoutingUpdate() == nil)
	}
	newID := f.sendRecover(&zephyrv1.RecoverRequest{RangeId: old.Range.RangeId, Confirm: true}).GetControlResponse().GetRecover().GetNewRangeId()
	f.moveRange("key", stores[3:6]...)
	for _, witness := range f.GetNodes(1, simulation.RoleWitness) {
		witness.Wipe()
		witness.Start()
		f.RunFor(5 * time.Second)
	}

	for _, store := range stores[3:6] {
		store.Kill()
	}
	f.transferController(1)
	f.Heal()
	for _, store := range lost {
		store.Process.Resume()
	}
	f.RunFor(10 * time.Second)
	lookup := &wire.Control{Cell: 1, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: old.Range.StartKey}}}
	outdated := f.NewPinnedClient(caches[1])
	require.Error(t, outdated.PutAndWait("key"))
	require.Error(t, outdated.GetAndWait("key"))
	require.Equal(t, newID, f.requireCall(lookup).GetLookupRange().Range.RangeId)
}
