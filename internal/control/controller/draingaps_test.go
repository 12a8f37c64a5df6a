package controller_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestDrainedStoreRefusesALateMoveAfterItsRestart(t *testing.T) {
	f, stores := newFixtureWithStores(t, 4)
	drained := stores[3]
	require.Nil(t, f.drain(drained).GetError())
	f.waitUntil("the drain", func() bool { return f.observeDrain(drained).GetIsFinished() })
	f.Filter = func(packet *simloop.Packet) bool {
		return packet.From != drained.Address || packet.Message.GetControl().GetHeartbeat() == nil
	}
	drained.Kill()
	drained.Start()
	f.RunFor(500 * time.Millisecond)
	move := &wire.Reconfigure{Stores: []*wire.Member{stores[0].GetMember(), stores[1].GetMember(), drained.GetMember()}}
	f.Operator.Reconfigure(f.findRoute("key"), move, func(*wire.Message) {})
	f.RunFor(time.Second)
	require.False(t, f.hasReplica(drained, f.findRoute("key").Range.RangeId))
}

func TestVoterThatHasMissedADrainDoesNotNeedTheDrainedStore(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores := f.GetNodes(1, simulation.RoleStore)
	other, absent, drained := stores[3], stores[4], stores[5]
	f.moveRange("key", stores[3:]...)
	f.requireService("key")
	absent.Kill()
	require.Nil(t, f.drain(drained).GetError())
	f.waitUntil("the drain", func() bool { return f.observeDrain(drained).GetIsFinished() })
	f.requireService("key")
	drained.Destroy()
	other.Kill()
	absent.Start()
	f.requireService("key")
}

func TestSystemRangesLeaveDrainedWitnesses(t *testing.T) {
	f := newFixture(t, simulation.Options{WitnessCount: 6})
	drained := f.GetNodes(1, simulation.RoleWitness)[:3]
	f.RunFor(2 * time.Second)
	for _, witness := range drained {
		require.Nil(t, f.drain(witness).GetError())
		f.waitUntil("the drain", func() bool { return f.observeDrain(witness).GetIsFinished() })
	}
	for _, witness := range drained {
		witness.Kill()
	}
	f.findController(1).Kill()
	require.NotNil(t, f.getStatus(1), "the other stores elect a controller")
}

func TestDrainDoesNotWaitForTheTimeoutOfAMoveToItsStore(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 4})
	target := f.GetNodes(1, simulation.RoleStore)[3]
	require.Nil(t, f.drain(target).GetError())
	f.split(1, 7)
	f.waitUntil("the first drain", func() bool { return f.observeDrain(target).GetIsFinished() })
	// The target learns of its drain before the first snapshot is offered.
	var offers []*simloop.Packet
	f.Filter = func(packet *simloop.Packet) bool {
		isOffer := packet.Message.GetStoreRequest().GetOfferSnapshot() != nil
		if isOffer {
			offers = append(offers, packet)
		}
		return !isOffer
	}
	require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Node: target.Name, Cancel: true}).GetError())
	f.waitUntil("a move to the fourth store", func() bool { return len(offers) > 0 })
	require.Nil(t, f.drain(target).GetError())
	f.RunFor(time.Second)
	f.Filter = nil
	for _, offer := range offers {
		offer.Deliver()
	}
	f.RunFor(8 * time.Second)
	require.True(t, f.observeDrain(target).GetIsFinished())
}

func TestCellThatKnowsOnlyRemovedCellsFindsTheRoot(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 4, CacheCount: 1})
	f.requireService("key")
	f.RunFor(2 * time.Second)
	// Cell 2 asks only the root's last stores and cells 1 to 3.
	for _, node := range f.Nodes {
		if node.Cell == 2 || node.Cell == 3 {
			node.Kill()
		}
	}
	f.RunFor(5 * time.Second)
	require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError())
	f.waitUntil("the drain", func() bool { return !slices.Contains(f.listCells(), 1) })
	f.killCell(1)
	for _, node := range f.Nodes {
		if node.Cell == 2 {
			node.Start()
		}
	}
	require.NoError(t, f.NewPinnedClient(f.GetNodes(2, simulation.RoleCache)[0]).GetAndWait("key"))
}

func TestRevokedWitnessIsDrainedAndStaysSoWhenItReturns(t *testing.T) {
	f := newFixture(t, simulation.Options{WitnessCount: 4})
	witness := f.GetNodes(1, simulation.RoleWitness)[0]
	witness.Kill()
	f.waitUntil("the revocation", func() bool { return f.getNodeState(witness) == "" })
	require.Nil(t, f.drain(witness).GetError())
	f.waitUntil("the drain", func() bool { return f.observeDrain(witness).GetIsFinished() })
	require.Equal(t, "drained", f.getStatus(1).DepartedNodes[0].State)
	witness.Start()
	f.waitUntil("its return", func() bool { return f.getNodeState(witness) == "drained" })
}

// holdVoterInJointConfiguration withholds the end of a migration of rangeID from one follower in cell 2.
func (f *fixture) holdVoterInJointConfiguration(rangeID uint64) {
	var follower *simulation.Node
	f.Filter = func(packet *simloop.Packet) bool {
		if route := f.Ranges.FindByID(rangeID); follower == nil && routing.GetIssuingCell(route.GetLeaderStoreId()) == 2 {
			stores := f.GetNodes(2, simulation.RoleStore)
			follower = stores[slices.IndexFunc(stores, func(n *simulation.Node) bool { return n.GetID() != route.LeaderStoreId })]
		}
		if batch := packet.Message.GetStoreBatch(); batch != nil && follower != nil && packet.To == follower.Address {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(message *wire.RaftMessage) bool { return message.RangeId == rangeID })
		}
		return true
	}
}

// Such a voter needs the votes of the old stores, which they give even without their replicas.
func TestCellDrainWaitsForANewVoterInTheJointConfiguration(t *testing.T) {
	for name, rangeID := range map[string]uint64{"root range": 1, "user range": routing.FirstUserRangeID} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithTwoKnownCells(t)
			f.RunFor(2 * time.Second)
			f.holdVoterInJointConfiguration(rangeID)
			require.Nil(t, f.sendDrain(1, &zephyrv1.DrainRequest{Cell: 1}).GetError())
			for range 2 {
				f.RunFor(20 * time.Second)
				require.Len(t, f.listCells(), 2)
				require.Contains(t, f.observeCellDrain(1).Obstacle, "cell 2 has yet to confirm")
				f.restartController(1)
			}
			f.Filter = nil
			f.waitUntil("the removal", func() bool { return len(f.listCells()) == 1 })
		})
	}
}

func TestStoreDrainWaitsForAVoterOfAnotherCellInTheJointConfiguration(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 5})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.RunFor(5 * time.Second)
	d := f.findRoute(rightKey).Range
	oldVoter := f.FindNode(d.Replicas[0].Store.Id)
	// A new controller would not know the voters at the start of the migration, and hold back every drain.
	controllerName := f.getStatus(1).Controller
	other := stores[slices.IndexFunc(stores, func(n *simulation.Node) bool {
		return routing.FindReplicaOnStore(d, n.GetID()) == nil && n.Name != controllerName
	})]
	f.holdVoterInJointConfiguration(d.RangeId)
	f.startMigration(2)
	f.RunFor(5 * time.Second)
	require.Nil(t, f.drain(other).GetError())
	f.waitUntil("the drain of a store that was no voter", func() bool { return f.observeDrain(other).GetIsFinished() })
	require.Nil(t, f.drain(oldVoter).GetError())
	f.RunFor(20 * time.Second)
	require.Contains(t, f.observeDrain(oldVoter).Obstacle, "cell 2 has yet to confirm")

	f.Filter = nil
	f.waitUntil("the drain", func() bool { return f.observeDrain(oldVoter).GetIsFinished() })
}

// placeRange makes key the start of a range in cell.
func (f *fixture) placeRange(key string, cell uint32) {
	split := &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: key, Cell: cell}
	f.waitUntil("the placement of "+key, func() bool {
		f.call(&wire.Control{Cell: f.findRoute(key).Range.Cell, Body: &wire.Control_Split{Split: split}})
		d := f.findRoute(key).Range
		return d.Cell == cell && routing.IsSettled(d) && bytes.Equal(d.StartKey, keys.Encode(simulation.Bucket, key))
	})
	f.RunFor(3 * time.Second)
}

// Cell 1 keeps the descriptor from before the split for the keys that stay in cell 2.
func TestDrainEndsAfterHalfOfARangeHasReturnedToItsCell(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 4})
	f.placeRange("z", 1)
	f.placeRange("a", 2)
	f.placeRange("m", 2)
	oldVoter := f.FindNode(f.findRoute("a").Range.Replicas[0].Store.Id)
	f.placeRange("a", 1)
	require.Nil(t, f.drain(oldVoter).GetError())
	f.waitUntil("the drain", func() bool { return f.observeDrain(oldVoter).GetIsFinished() })
}

func TestStoreThatKnowsOnlyDrainedStoresFindsTheController(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 6})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.RunFor(2 * time.Second)
	f.killUntilDead(stores[0])
	for _, store := range stores[1:3] {
		require.Nil(t, f.drain(store).GetError())
		f.waitUntil("the drain", func() bool { return f.observeDrain(store).GetIsFinished() })
		store.Destroy()
	}
	nodes := f.Nodes // The store's join addresses must have only the founders.
	f.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *simulation.Node) bool { return slices.Contains(stores[3:], n) })
	stores[0].Start()
	f.Nodes = nodes
	f.waitUntil("the return of the store", func() bool { return f.getNodeState(stores[0]) == "live" })
}

// See journal/bugs/drain-waits-for-broken-link.md.
func TestDrainEndsWithoutALinkBetweenTheLeaderAndItsOnlyTarget(t *testing.T) {
	f, stores := newFixtureWithStores(t, 4)
	f.moveRange("key", stores[:3]...)
	others := f.listStoresWithoutController()
	leader, drained := others[0], others[1]
	f.transferLeadership("key", leader)
	f.partitionNodes([]*simulation.Node{leader}, stores[3:])
	require.Nil(t, f.drain(drained).GetError())
	f.writeFor(2*time.Minute, f.client)
	require.True(t, f.observeDrain(drained).GetIsFinished())
	f.requireService("key")
	require.Equal(t, []string{fmt.Sprintf("The link between %s and %s is down, so neither can lead a range for the other. Check the network.",
		leader.Name, stores[3].Name)}, f.getStatus(1).StoreFaults)
	f.Heal()
	f.waitUntil("the repair of the link", func() bool { return len(f.getStatus(1).StoreFaults) == 0 })
}
