package controller_test

import (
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

// The controller cannot tell these killed stores from running ones behind a firewall that rejects
// connections, and does not know whether a cache of cell 2 is on their side.
func TestRefusedConnectionsProveNothingInAClusterWithSeveralCells(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 5}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange("key", stores[2:]...)
	rangeID := f.findRoute("key").Range.RangeId
	f.killUntilDead(stores[3:]...)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "may still be running")

	f.removeNodes(stores[3:]...)
	require.Nil(t, f.recoverRange(rangeID))
	f.requireService("key")
}

// No message of the recovery crosses the partition, so each restart looks like one with the controller down.
func TestLostStoreThatRestartsBehindAPartitionServesNothing(t *testing.T) {
	t.Parallel()
	const withHolders = "the stores have position holders"
	for name, prepareLoss := range map[string]func(f *fixture, survivor *simulation.Node){
		withHolders:                            func(*fixture, *simulation.Node) {},
		"the witnesses vouch for the survivor": func(*fixture, *simulation.Node) {},
		"the survivor is recorded as absent": func(f *fixture, survivor *simulation.Node) {
			survivor.Kill()
			f.waitUntil("the absence", func() bool { return routing.FindReplicaOnStore(f.findRoute("key").Range, survivor.GetID()).IsAbsent })
		},
	} {
		for stoppedCount := 1; stoppedCount <= 2; stoppedCount++ {
			t.Run(fmt.Sprintf("%s/%d restart", name, stoppedCount), func(t *testing.T) {
				f := newFixture(t, simulation.Options{StoreCount: 6, WitnessCount: 7, HasNoPositionHolders: name != withHolders})
				stores := f.GetNodes(1, simulation.RoleStore)
				f.blockPlannedMoves()
				f.moveRange("key", stores[3:]...)
				f.requireRestartsServeNothing(stores[3], stores[4:], stoppedCount, func() { prepareLoss(f, stores[3]) })
			})
		}
	}
}

// The survivor has missed a move, so the lost stores need evidence only from each other.
func TestLostRangeThatRestartsWithAllItsVotersServesNothing(t *testing.T) {
	f := newFixture(t, simulation.Options{StoreCount: 7, WitnessCount: 7})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:6]...)
	f.requireRestartsServeNothing(stores[3], stores[4:], 3, func() {
		stores[3].Kill()
		f.moveRange("key", stores[4:]...)
	})
}

// requireRestartsServeNothing cuts lost off with a cache and four of seven witnesses, stops stoppedCount of them,
// recovers the range of "key" on survivor, and starts them again.
func (f *fixture) requireRestartsServeNothing(survivor *simulation.Node, lost []*simulation.Node, stoppedCount int, beforeLoss func()) {
	caches := f.GetNodes(1, simulation.RoleCache)
	near, far := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1])
	f.requireService("key")
	f.RunFor(time.Second)
	beforeLoss()
	f.waitUntil("a write to the old range", func() bool { return far.PutAndWait("key") == nil })
	f.RunFor(time.Second)
	rangeID, witnesses := f.findRoute("key").Range.RangeId, f.listWitnesses("key")
	others := slices.DeleteFunc(f.GetNodes(1, simulation.RoleWitness), func(n *simulation.Node) bool { return slices.Contains(witnesses, n) })
	witnesses = append(witnesses, others[0]) // A majority of the witnesses verifies the restarted disks.
	farNodes := slices.Concat(lost, witnesses, caches[1:2])
	f.partitionNodes(slices.DeleteFunc(slices.Clone(f.Nodes), func(n *simulation.Node) bool { return slices.Contains(farNodes, n) }), farNodes)
	for _, store := range lost[:stoppedCount] {
		store.Kill()
	}
	f.transferController(1)
	survivor.Kill()
	survivor.Start()
	f.waitUntilDead(lost...)
	f.removeNodes(slices.Concat(lost, witnesses)...)
	f.RunFor(30 * time.Second)
	require.Nil(f.t, f.recoverRange(rangeID))
	f.waitUntil("a write to the new range", func() bool { return near.PutAndWait("key") == nil })

	f.StartAll()
	f.RunFor(10 * time.Second)
	require.Error(f.t, far.GetAndWait("key"))
	require.Error(f.t, far.PutAndWait("key"))
	f.Heal()
	f.waitUntil("a read of the new range", func() bool { return far.GetAndWait("key") == nil })
	require.NoError(f.t, f.History.Check())
}

func TestSupersededReplicasThatReachTheControllerElectNoLeader(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.moveRange("key", stores[2:]...)
	rangeID := f.findRoute("key").Range.RangeId
	stores[2].Kill()
	f.waitUntil("the absence", func() bool {
		return routing.FindReplicaOnStore(f.findRoute("key").Range, stores[2].GetID()).GetIsAbsent()
	})
	f.RunFor(time.Second) // Their disks then have the commit of the absence, so they need no evidence from the survivor.
	f.killUntilDead(stores[3:]...)
	stores[2].Start()
	f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })

	messageCount := 0
	f.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			if message.RangeId == rangeID {
				messageCount++
			}
		}
		request := packet.Message.GetStoreRequest()
		mayShowTombstone := packet.From == stores[2].Address && packet.Message.GetEvidenceResponse() != nil
		return !mayShowTombstone && request.GetRemoveReplica() == nil && request.GetReconfigure() == nil
	}
	f.StartAll()
	f.RunFor(10 * time.Second)
	require.Zero(t, messageCount)
}

func TestOnlyACurrentControllerListsTheRecoveriesToAMember(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	listRecoveries := func(storeID uint32) *wire.RecoveryList {
		request := &wire.Control_ListRecoveries{ListRecoveries: &wire.ListRecoveries{StoreId: storeID}}
		return f.call(&wire.Control{Cell: 1, Body: request}).GetControlResponse().GetListRecoveries()
	}
	f.killUntilDead(stores[4])
	removedID := stores[4].GetID()
	f.removeNodes(stores[4])
	require.Nil(t, listRecoveries(removedID))
	require.NotNil(t, listRecoveries(stores[3].GetID()))

	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetStoreBatch() == nil }
	require.Nil(t, listRecoveries(stores[3].GetID()))
}

// The store that is still running is no majority, but could vouch for one that restarts.
func TestRecoverRefusesWhileOneLostStoreMayBeRunning(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.moveRange("key", stores[2:]...)
	f.SetIsolated(stores[4], true)
	f.killUntilDead(stores[3])
	f.waitUntilDead(stores[4])
	require.Contains(t, f.recoverRange(f.findRoute("key").Range.RangeId).GetMessage(), stores[4].Name+" may still be running")
}

func TestWithoutAControllerARestartedStoreJoinsAQuorumButCompletesNone(t *testing.T) {
	options := simulation.Options{StoreCount: 6, HasNoPositionHolders: true} // With them, two of six stores commit nothing.
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.blockPlannedMoves()
	f.moveRange("key", stores[3:]...)
	f.requireService("key")
	f.RunFor(time.Second)
	for _, store := range stores[:3] {
		store.Kill()
	}
	for _, store := range stores[3:] {
		store.Kill()
		f.requireService("key")
		store.Start()
		f.RunFor(5 * time.Second)
	}

	for _, store := range stores[4:] {
		store.Kill()
		store.Start()
	}
	f.RunFor(10 * time.Second)
	require.Error(t, f.client.PutAndWait("key"))
	f.StartAll()
	f.requireService("key")
}

// startMigration returns once the range of rightKey has a learner in cell.
func (f *fixture) startMigration(cell uint32) {
	migration := &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: cell}
	f.caller.Call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: migration}}, time.Second, func(*wire.Message) {})
	require.True(f.t, f.RunUntil(func() bool { return len(f.findRoute(rightKey).Range.Replicas) > 3 }, time.Minute))
}

func (f *fixture) declareCellLost(cell uint32) {
	f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_DeclareCellLost{DeclareCellLost: &wire.DeclareCellLost{Cell: cell}}})
}

func TestRecoverAcceptsARangeWhoseMigrationTargetIsDeclaredLost(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 5}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.client = f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0])
	f.split(1, 1)
	f.moveRange(rightKey, stores[2:]...)
	f.requireService(rightKey)
	rangeID := f.findRoute(rightKey).Range.RangeId
	f.RunFor(5 * time.Second)
	f.startMigration(2)
	for _, store := range slices.Concat(stores[3:], f.GetNodes(2, simulation.RoleStore)) {
		store.Destroy()
	}
	f.waitUntilDead(stores[3:]...)
	f.removeNodes(stores[3:]...)
	f.RunFor(2 * time.Minute)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), `"zephyr remove --cell 2"`)

	f.declareCellLost(2)
	f.transferController(1)
	f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })
	f.waitUntil("a read", func() bool { return f.client.GetAndWait(rightKey) == nil })
	f.requireService(rightKey)
}

func TestRecoverAcceptsARangeWhoseTargetIsLostInTheLastStep(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2})
	f.client = f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0])
	f.split(1, 1)
	f.requireService(rightKey)
	f.RunFor(5 * time.Second)
	f.startMigration(2)
	require.True(t, f.RunUntil(func() bool { return f.findRoute(rightKey).Range.Cell == 2 }, time.Minute))
	rangeID := f.findRoute(rightKey).Range.RangeId
	for _, node := range f.Nodes {
		if node.Cell == 2 {
			node.Destroy()
		}
	}
	f.RunFor(10 * time.Second)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, f.recoverRange(rangeID).GetCode())

	f.declareCellLost(2)
	require.Equal(t, "unavailable", f.getRangeStatus(1, rightKey).State)
	f.transferController(1)
	f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })
	f.waitUntil("a read", func() bool { return f.client.GetAndWait(rightKey) == nil })
	f.requireService(rightKey)
}

// loseNewStoresInTheLastStep returns the ID of the range of rightKey, which was migrating to cell 2.
func loseNewStoresInTheLastStep(t *testing.T) (*fixture, uint64) {
	options := simulation.Options{CellCount: 2, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	systemMove := &wire.Reconfigure{} // The migration picks the first three stores, and the controller must survive them.
	for _, store := range f.GetNodes(2, simulation.RoleStore)[3:] {
		systemMove.Stores = append(systemMove.Stores, store.GetMember())
	}
	f.waitUntil("the move of the system range of cell 2", func() bool {
		return f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(f.Ranges.FindByID(3), systemMove, done) }).GetError() == nil
	})
	f.split(1, 1)
	f.requireService(rightKey)
	f.RunFor(5 * time.Second)
	f.startMigration(2)
	require.True(t, f.RunUntil(func() bool { return f.findRoute(rightKey).Range.Cell == 2 }, time.Minute))
	d := f.findRoute(rightKey).Range
	targets := slices.DeleteFunc(f.GetNodes(2, simulation.RoleStore), func(n *simulation.Node) bool { return routing.FindReplicaOnStore(d, n.GetID()) == nil })
	require.Len(t, targets, 3)
	f.killUntilDead(targets...)
	f.removeNodes(targets...)
	return f, d.RangeId
}

func TestNewControllerRecoversARangeWhoseNewStoresAreLostInTheLastStep(t *testing.T) {
	f, rangeID := loseNewStoresInTheLastStep(t)
	f.restartController(2)
	f.RunFor(time.Minute)

	require.Nil(t, f.sendRecover(&zephyrv1.RecoverRequest{Cell: 2, RangeId: rangeID, Confirm: true}).GetError())
	f.requireReads(rightKey)
	f.requireService(rightKey)
}

// newFixtureWithUnrecordedMigration migrates the range of rightKey to cell 2 while the root is down, and runs
// afterMigration. The next controller of cell 1 then knows the range only from an outdated replica.
func newFixtureWithUnrecordedMigration(t *testing.T, afterMigration func(f *fixture)) (f *fixture, rangeID uint64) {
	options := simulation.Options{CellCount: 3, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f = newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.moveRange(rightKey, stores[3:]...)
	rangeID = f.findRoute(rightKey).Range.RangeId
	f.RunFor(5 * time.Second)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetCellReport() == nil }
	stores[3].Kill()
	f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}}})
	require.EqualValues(t, 2, f.findRoute(rightKey).Range.Cell)
	afterMigration(f)
	stores[4].Destroy()
	stores[5].Destroy()
	f.transferController(1)
	stores[3].Start()
	f.waitUntilDead(stores[4:]...)
	f.removeNodes(stores[4:]...)
	return f, rangeID
}

func TestRecoverRefusesARangeThatItsLostTargetHasPartlyPassedOn(t *testing.T) {
	f, rangeID := newFixtureWithUnrecordedMigration(t, func(f *fixture) {
		f.call(&wire.Control{Cell: 2, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "a", Cell: 3}}})
		require.EqualValues(t, 3, f.findRoute(rightKey).Range.Cell)
		for _, store := range f.GetNodes(2, simulation.RoleStore) {
			store.Destroy()
		}
	})
	f.declareCellLost(2)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "of cell 3")
}

func newFixtureWithDownTargetStores(t *testing.T) (*fixture, uint64) {
	return newFixtureWithUnrecordedMigration(t, func(f *fixture) {
		targets := f.GetNodes(2, simulation.RoleStore)[3:]
		f.moveRange(rightKey, targets...)
		f.RunFor(time.Second)
		f.moveRange(rightKey, targets...)
		for _, store := range targets {
			store.Kill()
		}
		f.transferController(2)
	})
}

func TestRecoverRefusesARangeWhoseStoresInTheTargetAreDown(t *testing.T) {
	f, rangeID := newFixtureWithDownTargetStores(t)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "of cell 2, which is down")
}

// The stores ask only the controller of cell 2 for recoveries.
func TestRemovedStoresOfTheTargetThatRestartServeNothing(t *testing.T) {
	f, rangeID := newFixtureWithDownTargetStores(t)
	targets := f.GetNodes(2, simulation.RoleStore)[3:]
	f.waitUntilDead(targets...)
	f.removeNodes(targets...)
	f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })
	near, far := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0]), f.NewPinnedClient(f.GetNodes(2, simulation.RoleCache)[0])
	f.waitUntil("a write to the new range", func() bool { return near.PutAndWait(rightKey) == nil })
	for _, store := range targets {
		store.Start()
	}
	f.RunFor(10 * time.Second)
	_ = far.GetAndWait(rightKey) // It may fail while the root is down.
	require.NoError(t, f.History.Check())

	f.Filter = nil
	f.waitUntil("a read of the new range", func() bool { return far.GetAndWait(rightKey) == nil })
	f.waitUntil("the removal of the migrated range", func() bool { return !f.hasReplica(targets[0], rangeID) })
	f.requireService(rightKey)
}

// The witnesses of cell 2 outlive the stores, and have just confirmed the entry of a cache that misses the new route.
func TestWitnessesOfTheTargetConfirmNoEntryAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, isCellLost := range map[string]bool{"lost cell": true, "removed stores": false} {
		t.Run(name, func(t *testing.T) {
			f, rangeID := newFixtureWithUnrecordedMigration(t, func(f *fixture) {
				f.moveRange(rightKey, f.GetNodes(2, simulation.RoleStore)[3:]...) // This ends the last step, which needs the old voters.
			})
			stores, cache := f.GetNodes(2, simulation.RoleStore), f.GetNodes(2, simulation.RoleCache)[0]
			near, far := f.NewPinnedClient(f.GetNodes(1, simulation.RoleCache)[0]), f.NewPinnedClient(cache)
			require.NoError(t, far.GetAndWait(rightKey))
			f.RunFor(time.Second)
			require.NoError(t, far.GetAndWait(rightKey))
			f.partitionNodes([]*simulation.Node{cache}, f.GetNodes(0, simulation.RoleStore))
			for index, store := range stores {
				if isCellLost || index >= 3 {
					store.Kill()
				}
			}
			if isCellLost {
				f.declareCellLost(2)
			} else {
				f.transferController(2)
				f.removeNodes(stores[3:]...)
			}
			f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })
			require.NoError(t, near.PutAndWait(rightKey))
			far.Get(rightKey, func(simulation.Value, *wire.Error) {})
			f.RunFor(5 * time.Second)
			require.NoError(t, f.History.Check())
		})
	}
}

func TestStatusNamesTheCellForWhichARecoveryWaits(t *testing.T) {
	f, rangeID := newFixtureWithDownTargetStores(t)
	targets := f.GetNodes(2, simulation.RoleStore)[3:]
	f.waitUntilDead(targets...)
	f.removeNodes(targets...)
	rootFilter := f.Filter
	f.Filter = func(packet *simloop.Packet) bool {
		control := packet.Message.GetControl()
		return rootFilter(packet) && (control.GetAddRecovery() == nil || control.Cell != 3)
	}
	require.NotNil(t, f.recoverRange(rangeID))
	require.Contains(t, fmt.Sprint(f.getStatus(1).BlockedRevocations), `"zephyr remove --cell 3"`)
	for _, store := range f.GetNodes(3, simulation.RoleStore) { // A cell that answers does not stay declared lost.
		store.Kill()
	}
	f.declareCellLost(3)
	f.waitUntil("the end of the recovery", func() bool { return len(f.getStatus(1).BlockedRevocations) == 0 })
}

func (f *fixture) getRangeStatus(cell uint32, key string) *zephyrv1.RangeStatus {
	query := &wire.ListRanges{IsLookup: true, StartKey: keys.Encode(simulation.Bucket, key)}
	return f.requireCall(&wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}}).GetListRanges().Ranges[0]
}

// The replaced store runs, and has deleted its replica.
func TestRecoverAcceptsASurvivorThatHasMissedAMove(t *testing.T) {
	t.Parallel()
	for _, changesController := range []bool{false, true} {
		t.Run(fmt.Sprint("changesController=", changesController), func(t *testing.T) {
			f := newFixture(t, simulation.Options{StoreCount: 7})
			stores := f.GetNodes(1, simulation.RoleStore)
			replaced, survivor, lost := stores[3], stores[4], stores[5:]
			f.blockPlannedMoves()
			f.moveRange("key", replaced, survivor, lost[0])
			f.requireService("key")
			f.RunFor(2 * time.Second)
			rangeID := f.findRoute("key").Range.RangeId
			survivor.Kill()
			f.moveRange("key", stores[4:]...)
			f.waitUntil("the removal", func() bool { return !f.hasReplica(replaced, rangeID) })
			for _, store := range lost {
				store.Kill()
			}
			if changesController {
				f.transferController(1)
			}
			survivor.Start()
			f.waitUntilDead(lost...)
			f.RunFor(5 * time.Second)

			require.Equal(t, "unavailable", f.getRangeStatus(1, "key").State)
			require.Nil(t, f.recoverRange(rangeID))
			f.waitUntil("a read", func() bool { return f.client.GetAndWait("key") == nil })
			f.requireService("key")
		})
	}
}

func TestRangeThatHasLostItsOldVotersInAMigrationIsUnavailable(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 2, StoreCount: 5})
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.moveRange(rightKey, stores[2:]...)
	f.RunFor(5 * time.Second)
	f.startMigration(2)
	require.True(t, f.RunUntil(func() bool { return f.findRoute(rightKey).Range.Cell == 2 }, time.Minute))
	f.Filter = func(packet *simloop.Packet) bool { // The configuration stays joint.
		return packet.To != stores[3].Address && packet.To != stores[4].Address
	}
	f.RunFor(100 * time.Millisecond)
	f.killUntilDead(stores[3:]...)
	status := f.getRangeStatus(2, rightKey)
	require.Len(t, status.Voters, 6)
	require.Equal(t, "unavailable", status.State)
	require.ElementsMatch(t, []string{stores[3].Address, stores[4].Address}, status.DownNodes)
	require.EqualValues(t, 1, f.getStatus(2).UnavailableRangeCount)

	f.Filter = nil
	f.StartAll()
	f.waitUntil("the end of the migration", func() bool { return f.getRangeStatus(2, rightKey).State == "healthy" })
}

func TestRecoverRefusesARangeWhoseVotersAwaitTheirSnapshots(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.moveRange("key", stores[2:]...)
	f.killUntilDead(stores[3:]...)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetStoreRequest().GetOfferSnapshot() == nil }
	require.Nil(t, f.recoverRange(f.findRoute("key").Range.RangeId))
	f.RunFor(5 * time.Second)
	require.Contains(t, f.recoverRange(f.findRoute("key").Range.RangeId).GetMessage(), "has a majority on stores")
}
