package scenarios

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRecoverPlansWithTheAppliedStateOfASurvivorThatLacksImportedFiles(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	stores := s.GetNodes(1, simulation.RoleStore)
	s.finishChange(s.startMove(leftKey, stores[3:]...))
	s.RunFor(settleDelay)
	leader, staged, survivor := s.getReplicas(leftKey)
	s.SetPartition(simulation.ImporterAddress, survivor.Address, true)
	s.holdSnapshotChunks(survivor)
	s.waitForImport(s.startImport(asFiles))
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	applied := s.getAppliedPosition(survivor, leftKey)
	leader.Kill()
	staged.Kill()
	s.RunFor(member.DefaultDeadTimeout + 5*time.Second)

	caller := member.NewCaller(s.process, func(uint32) []string { return []string{stores[0].Address} })
	control := &wire.Control{Cell: 1, Body: &wire.Control_Recover{Recover: &zephyrv1.RecoverRequest{RangeId: s.getRangeID(leftKey)}}}
	reply := s.Call(func(done func(*wire.Message)) { caller.Call(control, callTimeout, done) })
	require.Nil(t, reply.GetError())
	require.Contains(t, reply.GetControlResponse().GetRecover().Description, survivor.Name+" at position "+routing.Position(applied).String()+";")
}

func TestRunChangesNoRangeThatWasRecoveredSinceItsStart(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 6})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	leader, follower, survivor := s.getReplicas(leftKey)
	survivor.Kill()
	i, run := s.NewImporter(throughLog), &wire.ImportRun{InputId: []byte("input"), Sequence: 1}
	loader, storageKeys := i.Loader.WithRecoveryCounts(importer.RecoveryCounts{{Count: 0}}), encodeImportedKeys()
	startStream := func(storageKeys [][]byte) {
		i.Start(func(ctx context.Context) error {
			return loader.Load(ctx, importer.Stream{Source: newImportSource(1, storageKeys...), Run: run, StartKey: encodeKey(firstImportedKey)})
		})
	}
	startStream(storageKeys[:1])
	s.waitForImport(i)
	leader.Kill()
	follower.Kill()
	survivor.Start()
	startStream(storageKeys[1:])
	s.RunFor(member.DefaultDeadTimeout + 5*time.Second)
	s.recoverRange(leftKey)
	s.waitUntil("the import ends", func() bool { return !i.IsRunning })
	require.ErrorIs(t, i.Err, importer.ErrRecovered)

	s.waitForImport(startRun(i, 2))
	s.requireImported(importedKeys...)
}
