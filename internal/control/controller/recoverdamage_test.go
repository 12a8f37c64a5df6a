package controller_test

import (
	"bytes"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// loseThreeOfFiveVoters leaves two survivors, which have rightKey in a table file, and four empty stores.
func loseThreeOfFiveVoters(t *testing.T) (f *fixture, survivors []*simulation.Node, rangeID uint64) {
	options := simulation.Options{StoreCount: 12, ReplicationFactor: 5}
	options.Controller.DeadTimeout, options.Store.CheckpointBytes = shortDeadTimeout, 1
	f = newFixture(t, options)
	f.blockPlannedMoves()
	stores := f.GetNodes(1, simulation.RoleStore)
	f.moveRange(rightKey, stores[3:8]...)
	for _, key := range []string{rightKey, "later"} { // Each checkpoint flushes the write before it.
		f.requireService(key)
		f.RunFor(time.Second)
	}
	f.killUntilDead(stores[5:8]...)
	return f, stores[3:5], f.findRoute(rightKey).Range.RangeId
}

func (f *fixture) restartWithDamagedKey(store *simulation.Node, key string) {
	store.CutPower()
	f.damageKey(store, key)
	store.Start()
	f.RunFor(5 * time.Second)
}

// damageKey flips a bit in the first page of each table file of store that has key.
func (f *fixture) damageKey(store *simulation.Node, key string) {
	image, damagedCount := store.SaveDisk(), 0
	for _, filePath := range store.ListFiles() {
		if _, isTable := table.ParseName(path.Base(filePath)); isTable {
			require.NoError(f.t, table.Dump(io.Discard, image, filePath, func(storedKey, _ []byte, _ bool) error {
				if bytes.Equal(storedKey, keys.Encode(simulation.Bucket, key)) {
					store.DamageFile(filePath, simulation.FlipBit(0))
					damagedCount++
				}
				return nil
			}))
		}
	}
	require.NotZero(f.t, damagedCount)
}

func TestRecoverSkipsADamagedSurvivor(t *testing.T) {
	for index, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			f, survivors, rangeID := loseThreeOfFiveVoters(t)
			f.restartWithDamagedKey(survivors[index], rightKey)
			require.Nil(t, f.recoverRange(rangeID))
			f.requireReads(rightKey)
		})
	}
}

func TestRecoverSkipsASurvivorThatIsDamagedAfterThePlan(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	survivors[0].Kill() // That empties its page cache.
	survivors[0].Start()
	f.RunFor(5 * time.Second)
	plan := f.sendRecover(&zephyrv1.RecoverRequest{RangeId: rangeID}).GetControlResponse().GetRecover()
	require.Contains(t, plan.GetDescription(), "from the replica on "+survivors[0].Name)
	f.damageKey(survivors[0], rightKey)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), survivors[0].Name+" is damaged")
	require.Nil(t, f.recoverRange(rangeID))
	f.requireReads(rightKey)
	f.requireService(rightKey)
}

func TestRecoverRefusesIfAllSurvivorsAreDamaged(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	for _, survivor := range survivors {
		f.restartWithDamagedKey(survivor, rightKey)
	}
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "zephyr salvage")
	f.StartAll()
	f.requireReads(rightKey)
}

// The filter stands in for a large replica.
func TestRecoverWaitsForTheScanOfASurvivor(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	scanEndsAt := f.Now() + time.Hour
	f.Filter = func(packet *simloop.Packet) bool {
		if packet.From == survivors[0].Address && packet.Message.GetEvidenceResponse() != nil && f.Now() < scanEndsAt {
			packet.Message.Body = &wire.Message_Error{Error: &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED}}
		}
		return true
	}
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, f.recoverRange(rangeID).GetCode())
	scanEndsAt = f.Now() + 2*time.Second
	require.Nil(t, f.recoverRange(rangeID))
}

func TestSecondSurvivorStaysUntilTheRecoveredRangeHasAMajority(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	f.Filter = func(packet *simloop.Packet) bool { return packet.Message.GetStoreRequest().GetSnapshotChunk() == nil }
	require.Nil(t, f.recoverRange(rangeID))
	hasOldReplica := func() bool { return f.hasReplica(survivors[0], rangeID) || f.hasReplica(survivors[1], rangeID) }
	f.RunFor(30 * time.Second)
	require.True(t, hasOldReplica())

	f.Filter = nil
	f.requireReads(rightKey)
	f.waitUntil("the removal of the old replica", func() bool { return !hasOldReplica() })
}

func TestSecondSurvivorOnAStoreOfTheRecoveredRangeStaysUntilItsSnapshot(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	f.killUntilDead(f.GetNodes(1, simulation.RoleStore)[8:]...)
	f.blockSnapshots()
	require.Nil(t, f.recoverRange(rangeID))
	f.RunFor(30 * time.Second)
	require.True(t, f.hasReplica(survivors[0], rangeID) || f.hasReplica(survivors[1], rangeID))

	f.Filter = nil
	f.requireReads(rightKey)
	f.waitUntil("the removal of the old replica", func() bool {
		return !f.hasReplica(survivors[0], rangeID) && !f.hasReplica(survivors[1], rangeID)
	})
}

// blockSnapshots stands in for a chosen survivor that meets damage after its last scan.
func (f *fixture) blockSnapshots() {
	f.Filter = func(packet *simloop.Packet) bool {
		return !packet.Message.GetStoreRequest().GetSnapshotChunk().GetIsLast()
	}
}

// requireReplicasUntilMajority requires that expectedCount of stores keep their replicas of rangeID until the end of blockSnapshots.
func (f *fixture) requireReplicasUntilMajority(rangeID uint64, expectedCount int, stores ...*simulation.Node) {
	countReplicas := func() (count int) {
		for _, store := range stores {
			if f.hasReplica(store, rangeID) {
				count++
			}
		}
		return count
	}
	f.RunFor(30 * time.Second)
	require.Equal(f.t, expectedCount, countReplicas())
	f.Filter = nil
	f.waitUntil("the removal of the old replicas", func() bool { return countReplicas() == 0 })
}

func TestReturnedStoresKeepTheirReplicasUntilTheRecoveredRangeHasAMajority(t *testing.T) {
	f, stores := newFixtureWithStores(t, 5)
	f.blockPlannedMoves()
	f.moveRange(rightKey, stores[2:]...)
	f.requireService(rightKey)
	f.RunFor(time.Second)
	rangeID := f.findRoute(rightKey).Range.RangeId
	f.killUntilDead(stores[3:]...)
	f.blockSnapshots()
	require.Nil(t, f.recoverRange(rangeID))
	f.StartAll()
	f.RunFor(10 * time.Second)
	require.Error(t, f.client.PutAndWait(rightKey), "the old majority must not serve")
	require.Len(t, f.getStatus(1).StoreFaults, 2)
	f.requireReplicasUntilMajority(rangeID, 2, stores[3:]...)
	f.requireService(rightKey)
}

func TestSurvivorsInAnotherCellStayUntilTheRecoveredRangeHasAMajority(t *testing.T) {
	f, rangeID := loseNewStoresInTheLastStep(t)
	f.blockSnapshots()
	f.waitUntil("the recovery", func() bool {
		return f.sendRecover(&zephyrv1.RecoverRequest{Cell: 2, RangeId: rangeID, Confirm: true}).GetError() == nil
	})
	f.requireReplicasUntilMajority(rangeID, 2, f.GetNodes(1, simulation.RoleStore)...)
	f.requireReads(rightKey)
}

func TestSecondSurvivorWithKeysBeyondTheRecoveredRangeStaysUntilThatHasAMajority(t *testing.T) {
	options := simulation.Options{StoreCount: 8, ReplicationFactor: 5}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	f.blockPlannedMoves()
	stores := f.GetNodes(1, simulation.RoleStore)
	survivors := stores[3:5]
	f.moveRange(leftKey, stores[3:]...)
	f.requireService("0")
	f.RunFor(time.Second)
	rangeID := f.findRoute(leftKey).Range.RangeId
	f.killUntilDead(survivors...)
	f.split(1, 1)
	f.moveRange(rightKey, stores[:3]...)
	f.killUntilDead(stores[5:]...)
	f.restartController(1)
	for _, store := range survivors {
		store.Start()
	}
	f.blockSnapshots()
	f.waitUntil("the recovery", func() bool { return f.recoverRange(rangeID) == nil })
	f.requireReplicasUntilMajority(rangeID, 1, survivors...)
	f.requireReads("0")
}

// Cell 1 keeps the recovered range's descriptor from before its split for the keys that stay in cell 2.
func TestReturnedStoresAreUnfencedAfterHalfOfTheRecoveredRangeHasLeftTheCell(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	survivor, lost := stores[3], stores[4:]
	f.placeRange("a", 1)
	f.blockPlannedMoves()
	f.moveRange("a", stores[3:]...)
	f.moveRange("0", stores[0], stores[1], lost[0])
	f.transferLeadership("a", lost[0])
	route := f.findRoute("a")
	isAllowed := func(packet *simloop.Packet) bool { // The other range keeps naming lost[0], which is therefore readmitted.
		request := packet.Message.GetStoreRequest()
		return request.GetRangeId() != routing.FirstUserRangeID || len(request.GetReconfigure().GetStores()) == 0
	}
	f.Filter = func(packet *simloop.Packet) bool { // Nobody else learns of the split.
		isFromLostStore := packet.From == lost[0].Address || packet.From == lost[1].Address
		return isAllowed(packet) && (!isFromLostStore || packet.To != survivor.Address && packet.Message.GetControl() == nil)
	}
	splitKeys := [][]byte{keys.Encode(simulation.Bucket, "n")}
	reply := f.Call(func(done func(*wire.Message)) { f.Operator.Split(route, splitKeys, done) })
	require.Nil(t, reply.GetError())
	f.RunFor(time.Second)
	rightRangeID := reply.GetRoute().Range.NextRangeId
	require.True(t, f.hasReplica(lost[1], rightRangeID))
	require.False(t, f.hasReplica(survivor, rightRangeID))
	f.killUntilDead(lost...)
	f.removeNodes(lost...)
	f.Filter = isAllowed
	require.Nil(t, f.recoverRange(route.Range.RangeId))
	f.placeRange("a", 2)
	f.placeRange("m", 2)
	f.placeRange("a", 1)

	f.StartAll()
	f.RunFor(30 * time.Second)
	require.Empty(t, f.getStatus(1).StoreFaults)
	require.False(t, f.hasReplica(lost[0], rightRangeID) || f.hasReplica(lost[1], rightRangeID))
}
