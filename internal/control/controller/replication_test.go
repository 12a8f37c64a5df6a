package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/test/simulation"
)

// One disk is wiped, and the disk of the controller's host as soon as the status shows full
// replication. The host's messages to the other stores are slow, so they apply each step later.
func TestSecondDiskMayBeLostOnceTheStatusShowsFullReplication(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.requireService("key")
	stores, host := f.GetNodes(1, simulation.RoleStore), f.findController(1)
	wiped := stores[0]
	if wiped == host {
		wiped = stores[1]
	}
	oldID := wiped.GetID()
	for _, store := range stores {
		if store != host {
			f.SetLinkDelay(host.Address, store.Address, 40*time.Millisecond)
		}
	}
	wiped.Kill()
	wiped.Wipe()
	wiped.Start()
	f.waitUntil("a new ID", func() bool { return wiped.GetID() != 0 && wiped.GetID() != oldID && f.getNodeState(wiped) != "" })
	for deadline := f.Now() + time.Minute; f.getStatus(1).UnderReplicatedRangeCount > 0; f.RunFor(time.Millisecond) {
		require.Less(t, f.Now(), deadline)
	}
	for _, store := range stores {
		for _, route := range f.ListRoutes() {
			request := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}}}
			applied := f.Call(func(done func(*wire.Message)) { f.Operator.CallStore(store.Address, request, done) }).GetRangeState().GetRange()
			require.Len(t, applied.GetReplicas(), 3, "range %d on %s", route.Range.RangeId, store.Name)
			require.Nil(t, routing.FindReplicaOnStore(applied, oldID), "range %d on %s", route.Range.RangeId, store.Name)
		}
	}
	for _, store := range stores {
		store.CutPower()
	}
	host.Wipe()
	f.Heal()
	f.StartAll()
	require.NoError(t, f.WaitUntilConsistent())
	f.requireService("key")
}
