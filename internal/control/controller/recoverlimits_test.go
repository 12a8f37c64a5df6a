package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

// No message of the recovery crosses the partition, so the restart looks like one with the controller down.
func TestKnownBugRemovedStoreThatRestartsBehindAPartitionServesTheOldRange(t *testing.T) {
	options := simulation.Options{StoreCount: 5, WitnessCount: 6}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores, caches := f.GetNodes(1, simulation.RoleStore), f.GetNodes(1, simulation.RoleCache)
	near, far, lost := f.NewPinnedClient(caches[0]), f.NewPinnedClient(caches[1]), stores[3:]
	f.moveRange("key", stores[2:]...)
	require.NoError(t, far.PutAndWait("key"))
	f.RunFor(time.Second)
	rangeID, witnesses := f.findRoute("key").Range.RangeId, f.listWitnesses("key")
	farNodes := slices.Concat(lost, witnesses, caches[1:2])
	f.partitionNodes(slices.DeleteFunc(slices.Clone(f.Nodes), func(n *simulation.Node) bool { return slices.Contains(farNodes, n) }), farNodes)
	lost[0].Kill() // lost[1] keeps running, and is no majority by itself.
	f.waitUntilDead(lost...)
	f.removeNodes(slices.Concat(lost[:1], witnesses)...)
	f.RunFor(30 * time.Second)
	require.Nil(t, f.recoverRange(rangeID))
	f.waitUntil("a write to the new range", func() bool { return near.PutAndWait("key") == nil })
	require.NoError(t, f.History.Check())

	lost[0].Start()
	f.waitUntil("a read of the old range", func() bool { return far.GetAndWait("key") == nil })
	require.Error(t, f.History.Check(), "the read is stale")
	require.NoError(t, far.PutAndWait("key"), "the old range acknowledges writes")
}

// Only the target knows whether the migration has finished, and no command declares a cell lost.
func TestKnownBugRecoverIsRefusedAfterTheLossOfAMigrationTarget(t *testing.T) {
	options := simulation.Options{CellCount: 2, StoreCount: 5}
	options.Controller.DeadTimeout = shortDeadTimeout
	f := newFixture(t, options)
	stores := f.GetNodes(1, simulation.RoleStore)
	f.split(1, 1)
	f.moveRange(rightKey, stores[2:]...)
	rangeID := f.findRoute(rightKey).Range.RangeId
	f.RunFor(5 * time.Second)
	migration := &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}
	f.caller.Call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: migration}}, time.Second, func(*wire.Message) {})
	require.True(t, f.RunUntil(func() bool { return len(f.findRoute(rightKey).Range.Replicas) > 3 }, time.Minute))
	for _, store := range slices.Concat(stores[3:], f.GetNodes(2, simulation.RoleStore)) {
		store.Destroy()
	}
	f.waitUntilDead(stores[3:]...)
	f.removeNodes(stores[3:]...)
	f.RunFor(2 * time.Minute)
	require.Contains(t, f.recoverRange(rangeID).GetMessage(), "may have migrated to cell 2")
}
