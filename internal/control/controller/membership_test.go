package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const defaultLease = controller.DefaultLeaseDuration

func newHeartbeat(address string, incarnation uint64) *wire.Heartbeat {
	return &wire.Heartbeat{Node: &wire.Node{Role: simulation.RoleWitness, Cell: 1, Address: address}, Incarnation: incarnation}
}

func (f *fixture) sendHeartbeat(heartbeat *wire.Heartbeat) *wire.Message {
	return f.call(&wire.Control{Cell: 1, Body: &wire.Control_Heartbeat{Heartbeat: heartbeat}})
}

// isRevocation reports whether response tells a store that a witness is revoked.
func isRevocation(response *wire.HeartbeatResponse, witnessID uint32) bool {
	return response.RegistrationId == 0 && routing.IsRevoked(response.Roster, witnessID)
}

func TestRegistrationIsIdempotentAndNeverReusesAnID(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	register := func(incarnation uint64) uint32 {
		return f.sendHeartbeat(newHeartbeat("extra", incarnation)).GetControlResponse().GetHeartbeat().GetNodeId()
	}
	first := register(1)
	require.Equal(t, routing.NewNodeID(1, 7), first)
	f.restartController(1)
	require.Equal(t, first, register(1))
	require.Equal(t, first+1, register(2))

	old := newHeartbeat("extra", 1)
	old.NodeId = first
	response := f.sendHeartbeat(old).GetControlResponse().GetHeartbeat()
	require.True(t, response.IsRetired)
	require.Zero(t, response.LeaseMilliseconds)

	f.RunFor(time.Minute) // both IDs are revoked and leave the membership
	require.Equal(t, first+2, register(3))
}

func TestInvalidHeartbeatsAreRefused(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	for expected, modify := range map[string]func(*wire.Heartbeat){
		"belongs to cluster":                func(h *wire.Heartbeat) { h.ClusterId = 1 },
		"needs an address":                  func(h *wire.Heartbeat) { h.Node = nil },
		"unknown role":                      func(h *wire.Heartbeat) { h.Node.Role = 9 },
		"was not issued by cell 1":          func(h *wire.Heartbeat) { h.NodeId = routing.NewNodeID(2, 1) },
		"belongs to another data directory": func(h *wire.Heartbeat) { h.NodeId = routing.NewNodeID(1, 1) },
		// An ID from a later controller must never be called retired.
		"controller of cell 1": func(h *wire.Heartbeat) { h.NodeId = routing.NewNodeID(1, 99) },
	} {
		heartbeat := newHeartbeat("extra", 1)
		modify(heartbeat)
		require.Contains(t, f.sendHeartbeat(heartbeat).GetError().GetMessage(), expected)
	}
	require.Len(t, f.getStatus(1).Nodes, len(f.Nodes))
}

func TestShortOutagesChangeNoPlacement(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4, WitnessCount: 4})
	f.split(1, 3)
	f.RunFor(10 * time.Second)
	// Absences change the generations. A move, even an abandoned one, uses up a replica ID or an epoch.
	formatPlacements := func() (placements []string) {
		for _, route := range f.ListRoutes() {
			d := route.Range.CloneVT()
			d.Generation, d.PendingChildIds = 0, nil
			placements = append(placements, d.String())
		}
		return placements
	}
	placements := formatPlacements()
	for _, node := range slices.Concat(f.GetNodes(1, simulation.RoleStore)[:3], f.GetNodes(1, simulation.RoleWitness)[:2]) {
		id := node.GetID()
		node.CutPower()
		f.RunFor(6 * time.Second)
		require.Equal(t, "suspect", f.getNodeState(node))
		node.Start()
		f.waitUntil("the return of "+node.Name, func() bool { return f.getNodeState(node) == "live" })
		require.Equal(t, id, node.GetID())
	}
	require.Equal(t, placements, formatPlacements())
}

func TestRevocationWaitsOutTheLastLeaseAcrossAFailover(t *testing.T) {
	f := newFixture(t, simulation.Options{WitnessCount: 5})
	lost := f.listUserRanges()[0].Range.Witnesses[:2]
	var lastLeaseAt, revokedAt time.Duration
	f.observeHeartbeatResponses(func(_ string, response *wire.HeartbeatResponse) {
		if response.NodeId == lost[0].Id && response.LeaseMilliseconds > 0 {
			lastLeaseAt = f.Now()
		}
		if revokedAt == 0 && isRevocation(response, lost[1].Id) { // The other one returns, and gives up its ID.
			revokedAt = f.Now()
		}
	})
	f.RunFor(time.Second)
	returning := f.FindNode(lost[0].Id)
	returning.CutPower()
	f.FindNode(lost[1].Id).CutPower()
	f.RunFor(defaultLease)
	f.GetNodes(1, simulation.RoleCache)[0].Process.Pause() // shortly before the intent, so that it stays registered
	f.waitUntil("the intent to revoke", func() bool { return f.getNodeState(returning) == "dead" })
	intentAt := f.Now()

	f.RunFor(defaultLease / 2)
	failoverAt := f.Now()
	f.restartController(1)
	returning.Start()
	f.waitUntil("the revocation", func() bool { return revokedAt != 0 })
	require.Less(t, lastLeaseAt, intentAt, "the next controller grants no lease either")
	require.Greater(t, revokedAt, failoverAt+defaultLease, "the next controller restarts the wait")
	require.NotEqual(t, lost[0].Id, returning.GetID())

	f.GetNodes(1, simulation.RoleCache)[0].Process.Resume()
	f.waitUntil("the replacement", func() bool { return f.countRanges(lost[0].Id)+f.countRanges(lost[1].Id) == 0 })
	f.requireService("key")
}

func TestWipedWitnessIsRevokedOnlyAfterItsLeaseWhileACacheIsSilent(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	witness := f.GetNodes(1, simulation.RoleWitness)[0]
	oldID, wipedAt, isRevoked := witness.GetID(), f.Now(), false
	f.observeHeartbeatResponses(func(_ string, response *wire.HeartbeatResponse) {
		isRevoked = isRevoked || isRevocation(response, oldID)
	})
	f.GetNodes(1, simulation.RoleCache)[0].CutPower()
	witness.Wipe()
	witness.Start()
	f.waitUntil("the replacement", func() bool { return f.countRanges(oldID) == 0 })
	require.False(t, isRevoked)
	f.waitUntil("the revocation", func() bool { return isRevoked })
	require.Greater(t, f.Now(), wipedAt+defaultLease*6/5, "the wait includes the margin for clock drift")
}

func TestControllerWithoutMajorityGrantsNoLease(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	host, leaseCount := f.findController(1), 0
	f.Filter = func(packet *simloop.Packet) bool {
		if packet.From == host.Address && packet.Message.GetControlResponse().GetHeartbeat().GetLeaseMilliseconds() > 0 {
			leaseCount++
		}
		return packet.Message.GetStoreBatch() == nil || packet.From != host.Address && packet.To != host.Address
	}
	f.RunFor(5 * time.Millisecond) // for the rounds that had completed
	leaseCount = 0
	// A restarted witness asks for a lease at once, before the host has noticed that it is cut off.
	witness := f.GetNodes(1, simulation.RoleWitness)[0]
	witness.Kill()
	witness.Start()
	f.RunFor(5 * time.Second)
	require.Zero(t, leaseCount)
}

func TestDeadStoreIsReplacedAndDropsItsReplicasOnReturn(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4})
	f.split(1, 5)
	f.requireService("002")
	store := f.findController(1)
	id := store.GetID()
	store.CutPower()
	f.waitUntil("the repair", func() bool { return f.countRanges(id) == 0 })
	require.Equal(t, "dead", f.getNodeState(store))
	require.Zero(t, f.getStatus(1).UnderReplicatedRangeCount)

	store.Start()
	for _, systemRangeID := range []uint64{1, 2} {
		f.waitUntil("the removal of the obsolete replica", func() bool { return !f.hasReplica(store, systemRangeID) })
	}
	require.NoError(t, f.WaitUntilConsistent())
	require.Equal(t, id, store.GetID())
	f.requireService("002")
}

func TestWipedStoreIsReplacedWithoutTheDeadTimeout(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.split(1, 3)
	store, wipedAt := f.GetNodes(1, simulation.RoleStore)[0], f.Now()
	oldID := store.GetID()
	store.Wipe()
	store.Start()
	require.NoError(t, f.WaitUntilConsistent())
	require.NotEqual(t, oldID, store.GetID())
	require.Less(t, f.Now()-wipedAt, 15*time.Second)
}

// A new controller has no report of a range whose stores are all down. It must not conclude that
// nothing needs them.
func TestStoresOfAnUnreportedRangeKeepTheirIDs(t *testing.T) {
	options := simulation.Options{StoreCount: 6}
	options.Controller.DeadTimeout = 4 * time.Second
	f := newFixture(t, options)
	others := f.GetNodes(1, simulation.RoleStore)[3:]
	change := &wire.Reconfigure{}
	for _, store := range others {
		change.Stores = append(change.Stores, store.GetMember())
	}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.listUserRanges()[0], change, done) }).GetError())
	f.requireService("key")
	require.NoError(t, f.WaitUntilConsistent())

	for _, store := range others {
		store.CutPower()
	}
	f.restartController(1)
	f.RunFor(15 * options.Controller.DeadTimeout)
	f.StartAll()
	require.NoError(t, f.WaitUntilConsistent())
	for index, store := range others {
		require.Equal(t, change.Stores[index].Id, store.GetID())
	}

	// With every range known, a dead store that none of them needs is retired.
	others[0].CutPower()
	f.waitUntil("the retirement", func() bool { return f.getNodeState(others[0]) == "" })
	require.Zero(t, f.countRanges(others[0].GetID()))
}

func TestDrainEmptiesEachRole(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4, WitnessCount: 4})
	f.split(1, 5)
	nodes := []*simulation.Node{f.findController(1), f.FindNode(f.listUserRanges()[0].Range.Witnesses[0].Id), f.GetNodes(1, simulation.RoleCache)[0]}
	var cell *wire.Cell
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetCellReport(); report != nil {
			cell = report.Cell
		}
		return true
	}
	for _, node := range nodes {
		require.Nil(t, f.drain(node).GetError())
	}
	f.restartController(1)
	for _, node := range nodes {
		f.waitUntil("the drain of "+node.Name, func() bool { return f.getNodeState(node) == "drained" })
		require.Zero(t, f.drain(node).GetControlResponse().GetDrain().RemainingRangeCount)

		peers := f.GetNodes(1, node.Role)
		other := peers[(slices.Index(peers, node)+1)%len(peers)]
		require.Contains(t, f.drain(other).GetError().GetMessage(), "add one first")
	}
	require.NoError(t, f.WaitUntilConsistent())
	require.Zero(t, f.countRanges(nodes[0].GetID())+f.countRanges(nodes[1].GetID()))
	require.Equal(t, []string{"cache-1b"}, cell.CacheAddresses)
}

// A move that was planned before a store's retirement can arrive after it. The store is a voter by
// the time that it asks the controller, and giving up its data would count as a second lost disk.
func TestRetiredStoreThatHasBecomeAVoterKeepsItsID(t *testing.T) {
	for name, holdsResponse := range map[string]bool{"heartbeat after the move": false, "heartbeat before the move": true} {
		t.Run(name, func(t *testing.T) {
			options := simulation.Options{StoreCount: 4}
			options.Controller.DeadTimeout = 4 * time.Second
			f := newFixture(t, options)
			f.requireService("key")
			stores := f.GetNodes(1, simulation.RoleStore)
			spare, member := stores[3], stores[3].GetMember()
			spare.CutPower()
			f.waitUntil("the retirement", func() bool { return f.getNodeState(spare) == "" })

			var heldResponse *simloop.Packet
			f.Filter = func(packet *simloop.Packet) bool {
				if packet.To == spare.Address && packet.Message.GetControlResponse().GetHeartbeat().GetIsRetired() {
					heldResponse = packet
					return false
				}
				return holdsResponse || packet.From != spare.Address || packet.Message.GetControl().GetHeartbeat() == nil
			}
			spare.Start()
			require.True(t, f.RunUntil(func() bool { return !holdsResponse || heldResponse != nil }, time.Minute))
			change := &wire.Reconfigure{Stores: []*wire.Member{stores[0].GetMember(), stores[1].GetMember(), member}}
			require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.listUserRanges()[0], change, done) }).GetError())

			stores[0].Wipe()
			stores[0].Start()
			if f.Filter = nil; holdsResponse {
				heldResponse.Deliver()
			}
			f.requireService("key")
			require.NoError(t, f.WaitUntilConsistent())
			require.Equal(t, member.Id, spare.GetID())
		})
	}
}

func TestRetiredStoreWithOnlyObsoleteReplicasGetsANewID(t *testing.T) {
	options := simulation.Options{StoreCount: 4}
	options.Controller.DeadTimeout = 4 * time.Second
	f := newFixture(t, options)
	store := f.GetNodes(1, simulation.RoleStore)[0]
	retiredID := store.GetID()
	require.NotZero(t, f.countRanges(retiredID))
	store.CutPower()
	f.waitUntil("the retirement", func() bool { return f.getNodeState(store) == "" })
	store.Start()
	f.waitUntil("the new ID", func() bool { return store.GetID() > retiredID })
}
