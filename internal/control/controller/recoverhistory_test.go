package controller_test

import (
	"strings"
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

// These tests recover ranges whose lost replicas have gone through changes that the survivor has missed.

// After split(1, 1), these keys are in different ranges.
const leftKey, rightKey = "", "key"

// splitOffKey is separated from rightKey by a split at "m".
const splitOffKey = "n"

func (f *fixture) recoverRange(rangeID uint64) *wire.Error {
	return f.sendRecover(&zephyrv1.RecoverRequest{RangeId: rangeID, Confirm: true}).GetError()
}

// killUntilDead leaves the machines running, so their addresses refuse connections.
func (f *fixture) killUntilDead(stores ...*simulation.Node) {
	for _, store := range stores {
		store.Kill()
	}
	f.waitUntilDead(stores...)
}

func (f *fixture) getLastVersion(store *simulation.Node, key string) uint64 {
	request := &wire.StoreRequest{RangeId: f.findRoute(key).Range.RangeId, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}}}
	reply := f.Call(func(done func(*wire.Message)) { f.Operator.CallStore(store.Address, request, done) })
	require.Nil(f.t, reply.GetError())
	return reply.GetRangeState().LastVersion
}

func newFixtureWithMerges(t *testing.T, storeCount int) (*fixture, []*simulation.Node) {
	options := simulation.Options{StoreCount: storeCount}
	options.Controller.DeadTimeout, options.Controller.SplitPinDuration, options.Controller.Policy.MergeDelay = shortDeadTimeout, time.Minute, time.Second
	f := newFixture(t, options)
	f.blockPlannedMoves()
	f.split(1, 1)
	return f, f.GetNodes(1, simulation.RoleStore)
}

func TestRecoveryOutranksAMergeWithARecoveredRange(t *testing.T) {
	f, stores := newFixtureWithMerges(t, 8)
	survivor := stores[3]
	f.moveRange(leftKey, stores[3:6]...)
	f.moveRange(rightKey, stores[5:]...)
	leftID := f.findRoute(leftKey).Range.RangeId
	f.killUntilDead(stores[6:]...)
	require.Nil(t, f.recoverRange(f.findRoute(rightKey).Range.RangeId))
	f.StartAll()
	require.NoError(t, f.WaitUntilConsistent())
	survivor.Kill()
	f.moveRange(leftKey, stores[4:7]...)
	f.moveRange(rightKey, stores[4:7]...)
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })
	f.requireService(rightKey)
	lostGeneration, lostVersion := f.findRoute(leftKey).Range.Generation, f.getLastVersion(stores[4], leftKey)

	for _, store := range stores[4:7] {
		store.Kill()
	}
	f.transferController(1)
	survivor.Start()
	f.waitUntilDead(stores[4:7]...)
	require.Nil(t, f.recoverRange(leftID))
	require.Greater(t, f.findRoute(leftKey).Range.Generation, lostGeneration+routing.RecoveryGenerationGap/2)
	require.Greater(t, f.getLastVersion(survivor, leftKey), lostVersion+1<<39)
}

func TestRecoveryOutranksAMergeWithAnOlderRange(t *testing.T) {
	f, stores := newFixtureWithMerges(t, 8)
	survivor := stores[3]
	f.moveRange(leftKey, stores[3:6]...)
	for range 5 {
		f.moveRange(rightKey, stores[5:]...)
		f.moveRange(rightKey, stores[4:7]...)
	}
	leftID, olderGeneration := f.findRoute(leftKey).Range.RangeId, f.findRoute(rightKey).Range.Generation
	survivor.Kill()
	f.moveRange(leftKey, stores[4:7]...)
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })

	for _, store := range stores[4:7] {
		store.Kill()
	}
	f.transferController(1)
	survivor.Start()
	f.waitUntilDead(stores[4:7]...)
	require.Nil(t, f.recoverRange(leftID))
	require.GreaterOrEqual(t, f.findRoute(leftKey).Range.Generation, olderGeneration+routing.RecoveryGenerationGap)
}

// loseMergedRange merges two ranges on survivor and lost, calls each of afterMerge, and kills lost.
// It returns the routes from before.
func (f *fixture) loseMergedRange(survivor *simulation.Node, lost []*simulation.Node, afterMerge ...func()) (left, right *wire.Route) {
	t := f.t
	f.moveRange(leftKey, lost[0], lost[1], survivor)
	f.moveRange(rightKey, lost[0], lost[1], survivor)
	left, right = f.findRoute(leftKey), f.findRoute(rightKey)
	transfer := &wire.Reconfigure{LeaderStoreId: lost[0].GetID()}
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Reconfigure(left, transfer, done) }).GetError())
	require.Nil(t, f.Call(func(done func(*wire.Message)) { f.Operator.Freeze(left.Range, right, done) }).GetError())
	f.RunFor(500 * time.Millisecond)
	// Only the lost stores learn of the merge.
	f.Filter = func(packet *simloop.Packet) bool {
		isFromLost := packet.From == lost[0].Address || packet.From == lost[1].Address
		isToLost := packet.To == lost[0].Address || packet.To == lost[1].Address
		return !isFromLost || isToLost || !strings.HasPrefix(packet.To, "store") || packet.Message.GetStoreRequest().GetInspectReplica() != nil
	}
	f.Operator.CommitMerge(f.findRoute(leftKey), f.findRoute(rightKey).Range, func(*wire.Message) {})
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })
	for _, action := range afterMerge {
		action()
	}
	f.killUntilDead(lost...)
	f.Filter = nil
	return left, right
}

func TestFrozenRangeIsRecoveredAfterItsLeftNeighbour(t *testing.T) {
	f, stores := newFixtureWithMerges(t, 5)
	survivor, lost := stores[2], stores[3:]
	left, right := f.loseMergedRange(survivor, lost)
	require.Contains(t, f.recoverRange(right.Range.RangeId).GetMessage(), "recover that range first")
	require.Nil(t, f.recoverRange(left.Range.RangeId))
	require.Nil(t, f.recoverRange(right.Range.RangeId))
	f.StartAll()
	require.NoError(t, f.WaitUntilConsistent())
	f.moveRange(rightKey, survivor, lost[0], lost[1])
	survivor.Kill()
	f.requireService(rightKey)
}

func TestLostStoresThatReturnBetweenTheRecoveriesOfAMergeDeleteNoKey(t *testing.T) {
	f, stores := newFixtureWithMerges(t, 5)
	survivor, lost := stores[2], stores[3:]
	f.requireService(rightKey)
	left, right := f.loseMergedRange(survivor, lost)
	f.blockPlannedMoves()
	require.Nil(t, f.recoverRange(left.Range.RangeId))
	f.StartAll()
	f.RunFor(5 * time.Second)
	move := &wire.Reconfigure{Stores: []*wire.Member{survivor.GetMember(), stores[0].GetMember(), lost[0].GetMember()}}
	f.Operator.Reconfigure(f.findRoute(leftKey), move, func(*wire.Message) {}) // Its snapshot overlaps the merged replica.
	f.RunFor(30 * time.Second)
	require.True(t, f.hasReplica(survivor, right.Range.RangeId), "the frozen replica")
	require.True(t, f.hasReplica(lost[0], left.Range.RangeId), "the merged replica")
	require.Equal(t, "unavailable", f.getRangeStatus(1, rightKey).State)

	require.Nil(t, f.recoverRange(right.Range.RangeId))
	f.waitUntil("a read", func() bool { return f.client.GetAndWait(rightKey) == nil })
	f.requireService(rightKey)
	f.waitUntil("the removal of the merged replica", func() bool { return !f.hasReplica(lost[0], left.Range.RangeId) })
}

// returnAfterMergeAndSplit starts the lost stores between two recoveries. The keys from "000" up to "m" are then only
// in the frozen replica of stores[2] and in a superseded one, and the later keys are in a range that no recovery overlaps.
func returnAfterMergeAndSplit(t *testing.T, writesAfterSplit bool) (f *fixture, stores []*simulation.Node, frozenID uint64) {
	f, stores = newFixtureWithMerges(t, 5)
	f.requireService(rightKey)
	f.requireService(splitOffKey)
	left, right := f.loseMergedRange(stores[2], stores[3:], func() {
		splitKeys := [][]byte{keys.Encode(simulation.Bucket, "m")}
		f.waitUntil("the split", func() bool {
			return f.Call(func(done func(*wire.Message)) { f.Operator.Split(f.findRoute(leftKey), splitKeys, done) }).GetError() == nil
		})
		if writesAfterSplit {
			f.requireService(splitOffKey)
		}
	})
	f.blockPlannedMoves()
	require.Nil(t, f.recoverRange(left.Range.RangeId))
	f.StartAll()
	f.RunFor(30 * time.Second)
	return f, stores, right.Range.RangeId
}

func (f *fixture) requireReads(keys ...string) {
	for _, key := range keys {
		f.waitUntil("a read of "+key, func() bool { return f.client.GetAndWait(key) == nil })
	}
	require.NoError(f.t, f.History.Check())
}

func TestRecoveryOfAFrozenRangeEndsAtANewerRange(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one controller": false, "two controllers": true} {
		t.Run(name, func(t *testing.T) {
			f, stores, frozenID := returnAfterMergeAndSplit(t, true)
			if isInterrupted {
				f.Filter = func(packet *simloop.Packet) bool {
					return len(packet.Message.GetStoreRequest().GetRecover().GetStores()) == 0
				}
				require.NotNil(t, f.recoverRange(frozenID))
				f.transferController(1)
			}
			f.Filter = nil
			require.Nil(t, f.recoverRange(frozenID))
			stores[2].CutPower()
			stores[2].Start()
			f.requireReads(rightKey, splitOffKey)
			f.requireService(rightKey)
			f.waitUntil("the merges", func() bool { return len(f.listUserRanges()) == 1 })
			require.NoError(t, f.WaitUntilConsistent())
			f.requireReads(rightKey, splitOffKey)
		})
	}
}

func TestRecoveryOfAFrozenRangeKeepsTheKeysOfALostNewerRange(t *testing.T) {
	f, stores, frozenID := returnAfterMergeAndSplit(t, false)
	f.killUntilDead(stores[3:]...)
	require.Contains(t, f.recoverRange(frozenID).GetMessage(), "some of its keys belong to a newer range")
	f.transferController(1)
	f.waitUntilDead(stores[3:]...)
	require.Nil(t, f.recoverRange(frozenID))
	f.requireReads(rightKey, splitOffKey)
}

func TestRecoverRefusesARangeThatHasMigratedWhileTheRootIsDown(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.moveRange(rightKey, stores[3:]...)
	rangeID := f.findRoute(rightKey).Range.RangeId
	f.RunFor(5 * time.Second)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetControl().GetCellReport() == nil }
	stores[3].Kill()
	f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}}})
	require.EqualValues(t, 2, f.findRoute(rightKey).Range.Cell)
	f.requireService(rightKey)
	stores[4].Kill()
	stores[5].Kill()
	f.partitionNodes(stores[3:4], f.GetNodes(2, simulation.RoleStore))
	f.transferController(1)
	stores[3].Start()
	f.waitUntilDead(stores[4:]...)

	failure := f.recoverRange(rangeID)
	f.Filter = nil
	f.Heal()
	f.RunFor(10 * time.Second)
	f.waitUntil("a read", func() bool { return f.client.GetAndWait(rightKey) == nil })
	require.NoError(t, f.History.Check())
	require.Contains(t, failure.GetMessage(), "have migrated")
}

func TestRecoveredRangeHasWitnessesAlthoughOneIsLost(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.moveRange(rightKey, stores[2:]...)
	f.GetNodes(1, simulation.RoleWitness)[0].Kill()
	f.killUntilDead(stores[3:]...)
	require.Nil(t, f.recoverRange(f.findRoute(rightKey).Range.RangeId))
	require.Len(t, f.findRoute(rightKey).Range.Witnesses, routing.WitnessCount)
	f.requireService(rightKey)
}

func TestFencedStoreIsOfferedNoLeadership(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.split(1, 12)
	f.moveRange(rightKey, stores[2:]...)
	f.RunFor(10 * time.Second)
	rangeID := f.findRoute(rightKey).Range.RangeId
	f.moveRange(rightKey, stores[2:]...)
	f.killUntilDead(stores[3:]...)
	// The recovery stays unfinished, so the returned stores stay fenced.
	transferCount := 0
	f.Filter = func(packet *simloop.Packet) bool {
		request := packet.Message.GetStoreRequest()
		if change := request.GetReconfigure(); len(change.GetStores()) == 0 &&
			(change.GetLeaderStoreId() == stores[3].GetID() || change.GetLeaderStoreId() == stores[4].GetID()) {
			transferCount++
		}
		return len(request.GetRecover().GetStores()) == 0 && (request.GetReconfigure() == nil || request.RangeId != rangeID)
	}
	require.NotNil(t, f.recoverRange(rangeID))
	f.StartAll()
	f.RunFor(30 * time.Second)
	require.Equal(t, "live", f.getNodeState(stores[3]))
	require.Zero(t, transferCount)
}

func TestRangeThatAnOlderReleaseHasRecoveredMerges(t *testing.T) {
	f, stores := newFixtureWithMerges(t, 8)
	survivor := stores[5]
	f.moveRange(rightKey, stores[5:]...)
	f.killUntilDead(stores[6:]...)
	// The other two stores get the descriptor that the older release has made, and the survivor reports no more.
	f.Filter = func(packet *simloop.Packet) bool {
		request := packet.Message.GetStoreRequest()
		if offer := request.GetOfferSnapshot(); offer != nil && packet.From == survivor.Address {
			offer.State.Range.OriginalRangeId = 0
		}
		if recovery := request.GetRecover(); len(recovery.GetStores()) > 0 {
			recovery.Stores = []*wire.Member{survivor.GetMember(), stores[3].GetMember(), stores[4].GetMember()}
			for _, seed := range []*simulation.Node{stores[0], stores[1], stores[2], survivor} {
				f.SetPartition(survivor.Address, seed.Address, true)
			}
		}
		return request.GetReconfigure() == nil || packet.To != survivor.Address // A change would replicate its descriptor.
	}
	require.Nil(t, f.recoverRange(f.findRoute(rightKey).Range.RangeId))
	f.RunFor(500 * time.Millisecond)
	survivor.Destroy()
	require.Zero(t, f.findRoute(rightKey).Range.OriginalRangeId)
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })
	f.requireService(rightKey)
}

// A firewall that rejects connections looks like killed processes.
func TestRefusedConnectionsProveNothingWhileACacheIsMissing(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	cache := f.GetNodes(1, simulation.RoleCache)[0]
	f.moveRange(rightKey, stores[2:]...)
	rangeID := f.findRoute(rightKey).Range.RangeId
	cache.Kill()
	f.killUntilDead(stores[3:]...)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "may still be running")
	f.RunFor(30 * time.Second) // The registration expires.
	f.transferController(1)
	f.waitUntilDead(stores[3:]...)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "may still be running")

	cache.Start()
	f.RunFor(time.Second)
	require.Nil(t, f.recoverRange(rangeID))
}

const restoreVersion = uint64(1 << 48)

// sendRestoreMarker starts a restore with restoreVersion in the range of rightKey.
func (f *fixture) sendRestoreMarker() *wire.Error {
	route := f.findRoute(rightKey)
	load := &wire.Import{
		Generation: route.Range.Generation, MaxVersion: restoreVersion,
		Run: &wire.ImportRun{InputId: []byte("backup"), Sequence: 1}, Restore: &wire.RestoreMarker{Version: restoreVersion},
	}
	request := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_Import{Import: load}}
	return f.Call(func(done func(*wire.Message)) {
		f.Operator.CallStore(f.FindNode(route.LeaderStoreId).Address, request, done)
	}).GetError()
}

func TestRecoveryOutranksTheVersionsOfAMissedRestore(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.blockPlannedMoves()
	survivor := stores[2]
	f.moveRange(rightKey, stores[2:]...)
	survivor.Kill()
	f.RunFor(10 * time.Second)
	isDelivered := f.Filter
	f.Filter = func(packet *simloop.Packet) bool { // No store that has applied the marker reaches the controller.
		return isDelivered(packet) && packet.Message.GetControl().GetHeartbeat().GetStore().GetRestoreVersion() == 0
	}
	require.Nil(t, f.sendRestoreMarker())
	f.RunFor(100 * time.Millisecond)
	for _, store := range stores[3:] {
		store.Kill()
	}
	survivor.Start()
	f.transferController(1)
	f.waitUntilDead(stores[3:]...)
	require.Nil(t, f.recoverRange(f.findRoute(rightKey).Range.RangeId))
	require.Greater(t, f.getLastVersion(survivor, rightKey), restoreVersion+1<<39)
}

// Any cell can come to recover a range that has migrated.
func TestRestoreWaitsUntilEveryCellHasItsVersion(t *testing.T) {
	f := newFixture(t, simulation.Options{CellCount: 3})
	f.waitUntil("cell 1 knows all cells", func() bool {
		listing := &wire.Control{Cell: 1, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
		return len(f.requireCall(listing).GetListCells().GetCells()) == 3
	})
	for _, store := range f.GetNodes(3, simulation.RoleStore) {
		store.Destroy()
	}
	f.declareCellLost(3)
	stores := f.GetNodes(2, simulation.RoleStore)
	for _, store := range stores {
		store.Kill()
	}
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, f.sendRestoreMarker().GetCode())
	require.Less(t, f.getLastVersion(f.FindNode(f.findRoute(rightKey).LeaderStoreId), rightKey), restoreVersion)
	for _, store := range stores {
		store.Start()
	}
	f.waitUntil("the restore marker", func() bool { return f.sendRestoreMarker() == nil })
}
