package controller_test

import (
	"bytes"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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

// restartWithDamagedKey flips a bit in the first page of each table file of store that has key.
func (f *fixture) restartWithDamagedKey(store *simulation.Node, key string) {
	store.CutPower()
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
	store.Start()
	f.RunFor(5 * time.Second)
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

// The filter stands in for a chosen survivor that meets damage after its offer.
func TestSecondSurvivorOnAStoreOfTheRecoveredRangeStaysUntilItsSnapshot(t *testing.T) {
	f, survivors, rangeID := loseThreeOfFiveVoters(t)
	f.killUntilDead(f.GetNodes(1, simulation.RoleStore)[8:]...)
	f.Filter = func(packet *simloop.Packet) bool {
		return !packet.Message.GetStoreRequest().GetSnapshotChunk().GetIsLast()
	}
	require.Nil(t, f.recoverRange(rangeID))
	f.RunFor(30 * time.Second)
	require.True(t, f.hasReplica(survivors[0], rangeID) || f.hasReplica(survivors[1], rangeID))

	f.Filter = nil
	f.requireReads(rightKey)
	f.waitUntil("the removal of the old replica", func() bool {
		return !f.hasReplica(survivors[0], rangeID) && !f.hasReplica(survivors[1], rangeID)
	})
}
