package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// outdatedMigration is a lost cell that has taken a write after a migration. A store and the controller of cell 1 have missed the end of that migration.
type outdatedMigration struct {
	*lostCell
	joint *wire.Descriptor
	// earlyPosition is from before the migration, and latePosition from after the write.
	earlyPosition, latePosition uint64
}

func newOutdatedMigration(t *testing.T) *outdatedMigration {
	m := &outdatedMigration{}
	m.lostCell = newLostCell(t, func(l *lostCell) {
		l.requireSuccess(l.startMigration(rightKey, 1))
		l.RunFor(5 * time.Second)
		rangeID := l.getRangeID(rightKey)
		_, outdated, _ := l.getReplicas(rightKey)
		m.earlyPosition = l.inspectReplica(outdated, rangeID).AppliedPosition
		lastStep := l.holdLastMigrationStep(2)
		l.RunFor(time.Second)
		l.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.packet.To == outdated.Address })
		l.hideLaterDescriptors(rangeID, outdated)
		lastStep.stop()
		l.pollUntil("cell 2 takes a write", func() bool {
			put := method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey})
			return l.waitForReply(l.startCall(l.cache, put, time.Second)).GetError() == nil
		})
		m.joint = l.inspectReplica(outdated, rangeID).Range
		for _, store := range l.GetNodes(2, simulation.RoleStore)[:3] {
			m.latePosition = max(m.latePosition, l.inspectReplica(store, rangeID).AppliedPosition)
		}
	})
	m.declareLoss()
	m.pollUntil("the leases have run out", func() bool { return m.callReplaceCell(1).GetError().GetCode() != wire.Code_CODE_UNAVAILABLE })
	require.Contains(t, m.callReplaceCell(1).GetError().GetMessage(), "zephyr recover")
	return m
}

// checkWithBackup returns the objection of cell 1 to a replacement from a backup with these positions, or nil.
func (m *outdatedMigration) checkWithBackup(generation, minPosition, maxPosition uint64) (failure *wire.Error) {
	positions := &zephyrv1.BackupPositions{RangeId: m.joint.RangeId, Generation: generation, MinPosition: minPosition, MaxPosition: maxPosition}
	m.pollUntil("the replica is inspected", func() bool {
		check := &wire.ReplaceCell{Cell: 2, BackupPositions: []*zephyrv1.BackupPositions{positions}}
		failure = m.callController(&wire.Control{Cell: 1, Body: &wire.Control_ReplaceCell{ReplaceCell: check}}).GetError()
		return failure == nil || failure.Code == wire.Code_CODE_FAILED_PRECONDITION
	})
	return failure
}

func TestReplacementPrefersANewerBackupToTheReplicaOfAMigration(t *testing.T) {
	m := newOutdatedMigration(t)
	require.Nil(t, m.checkWithBackup(m.joint.Generation, m.latePosition, m.latePosition))
	m.ReplacedCell = 2
	require.Nil(t, m.callReplaceCell(0).GetError())
	m.finishReplacement()
}

// Every store of cell 1 but the stopped one has a replica, which blocks the creation of a range with its keys.
func TestReplacementRemovesTheReplicasThatBlockItsRange(t *testing.T) {
	l := newLostCell(t, func(l *lostCell) {
		l.requireSuccess(l.startMigration(rightKey, 1))
		l.RunFor(5 * time.Second)
		l.holdLastMigrationStep(2)
		l.RunFor(time.Second)
	})
	stores := l.GetNodes(1, simulation.RoleStore)
	joint := l.inspectReplica(stores[0], l.getRangeID(rightKey)).Range
	stores[3].Kill()
	m := &outdatedMigration{lostCell: l, joint: joint}
	m.declareLoss()
	require.Nil(t, m.checkWithBackup(joint.Generation, math.MaxUint64, math.MaxUint64))
	m.ReplacedCell = 2
	require.Nil(t, m.callReplaceCell(0).GetError())
	m.controller.stop()
	m.finishReplacement()
	stores[3].Start()
}

func TestReplacementPrefersTheReplicaOfAMigrationToAnOlderBackup(t *testing.T) {
	m := newOutdatedMigration(t)
	require.Contains(t, m.checkWithBackup(m.joint.Generation, m.earlyPosition, m.earlyPosition).GetMessage(), "the backup is not newer")
	require.Contains(t, m.checkWithBackup(m.joint.Generation, m.earlyPosition, math.MaxUint64).GetMessage(), "which loses writes")
	require.Contains(t, m.checkWithBackup(m.joint.Generation-1, math.MaxUint64, math.MaxUint64).GetMessage(), "zephyr recover")
	m.recoverRange(rightKey)
	m.pollUntil("cell 1 has no objection", func() bool { return m.callReplaceCell(1).GetError() == nil })
}
